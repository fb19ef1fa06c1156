import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.*;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.*;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import org.postgresql.util.PGInterval;

/** Uses JDBC behind HikariCP as an application does. The PG* environment variables name the gateway. */
public class CheckJdbc {
    interface Check { void run(Connection connection) throws Exception; }

    static void assertEqual(Object expected, Object actual) {
        if (!Objects.deepEquals(expected, actual)) throw new AssertionError("expected " + expected + ", found " + actual);
    }

    static void assertState(String expected, Callable<?> action) throws Exception {
        try {
            action.call();
        } catch (SQLException error) {
            assertEqual(expected, error.getSQLState());
            return;
        }
        throw new AssertionError("expected SQLSTATE " + expected);
    }

    static List<String> listColumn(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) values.add(rows.getString(column));
        return values;
    }

    /** From its fifth execution on, the statement is prepared on the server and its results are binary. */
    static void checkTypes(Connection connection) throws Exception {
        Object[] values = {"eu", 1L, true, (short) -7, new BigDecimal("12345.678"), 0.1, "tab\t'x'\\", new byte[] {0, -1}, UUID.randomUUID(),
            LocalDate.of(2024, 2, 29), OffsetDateTime.parse("2024-02-29T01:02:03.456789Z"), new PGInterval("2 days 00:00:03"), "{\"a\": [1]}",
            new Integer[] {1, null, 3}, "Ada"};
        PreparedStatement insert = connection.prepareStatement("INSERT INTO samples VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?::jsonb, ?, ?) RETURNING *");
        for (long id = 1; id <= 7; id++) {
            values[1] = id;
            for (int index = 0; index < values.length; index++) insert.setObject(index + 1, values[index]);
            ResultSet row = insert.executeQuery();
            row.next();
            for (int index = 0; index < values.length; index++) {
                Object expected = values[index];
                assertEqual(expected, expected instanceof Integer[] ? row.getArray(index + 1).getArray()
                    : expected instanceof byte[] ? row.getBytes(index + 1)
                    : expected instanceof String ? row.getString(index + 1) : row.getObject(index + 1, expected.getClass()));
            }
        }
    }

    static void checkBatchesAndSavepoints(Connection connection) throws Exception {
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        PreparedStatement insert = connection.prepareStatement("INSERT INTO accounts VALUES ('eu', ?, ?, 10)", new String[] {"id"});
        for (int id = 0; id < 250; id++) {
            insert.setInt(1, id);
            insert.setString(2, "name " + id);
            insert.addBatch();
        }
        assertEqual(250, Arrays.stream(insert.executeBatch()).sum());
        assertEqual(250, listColumn(insert.getGeneratedKeys(), "id").size());
        Savepoint savepoint = connection.setSavepoint();
        assertState("23505", insert::execute);
        assertState("25P02", insert::execute);
        connection.rollback(savepoint);
        connection.commit();
    }

    /** The result set is a suspended portal, which must survive an error in a later savepoint. */
    static void checkFetchSize(Connection connection) throws Exception {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        Statement query = connection.createStatement();
        query.setFetchSize(60);
        ResultSet rows = query.executeQuery("SELECT name FROM accounts WHERE home = 'eu' ORDER BY id");
        Savepoint savepoint = connection.setSavepoint();
        assertState("25006", () -> connection.createStatement().execute("DELETE FROM accounts"));
        connection.rollback(savepoint);
        assertEqual("name 249", listColumn(rows, "name").get(249));
        connection.commit();
    }

    static void checkCopy(Connection connection) throws Exception {
        var copy = connection.unwrap(PGConnection.class).getCopyAPI();
        assertEqual(1L, copy.copyIn("COPY accounts FROM STDIN CSV", new StringReader("us,1,,5\n")));
        StringWriter output = new StringWriter();
        copy.copyOut("COPY (SELECT * FROM accounts WHERE home = 'us') TO STDOUT CSV", output);
        assertEqual("us,1,,5\n", output.toString());
    }

    /** After getParameterMetaData, the driver declares the described types. */
    static void checkEnums(Connection connection) throws Exception {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO trips VALUES (?, ?, ?)");
        for (int id = 1; id <= 7; id++) {
            insert.setInt(1, id);
            insert.setObject(2, "requested", Types.OTHER);
            insert.setObject(3, "{accepted}", Types.OTHER);
            assertEqual("trip_state", insert.getParameterMetaData().getParameterTypeName(2));
            assertEqual(1, insert.executeUpdate());
        }
        PreparedStatement query = connection.prepareStatement("SELECT count(*) FROM trips WHERE state = ANY(?)");
        query.setArray(1, connection.createArrayOf("trip_state", new String[] {"requested", "completed"}));
        assertEqual(List.of("7"), listColumn(query.executeQuery(), "count"));
    }

    static void checkCancel(Connection connection) throws Exception {
        Statement statement = connection.createStatement();
        statement.setQueryTimeout(1);
        assertState("57014", () -> statement.execute("SELECT pg_sleep(3600)"));
    }

    static void checkMetadata(Connection connection) throws Exception {
        DatabaseMetaData metadata = connection.getMetaData();
        assertEqual(List.of("accounts"), listColumn(metadata.getTables(null, "public", "acc%", new String[] {"TABLE"}), "TABLE_NAME"));
        assertEqual(List.of("text", "int8", "text", "int8"), listColumn(metadata.getColumns(null, "public", "accounts", "%"), "TYPE_NAME"));
        assertEqual(List.of("home", "id"), listColumn(metadata.getPrimaryKeys(null, "public", "accounts"), "COLUMN_NAME"));
        assertEqual("public", connection.getSchema());
    }

    public static void main(String[] arguments) throws Exception {
        Map<String, String> environment = System.getenv();
        HikariConfig config = new HikariConfig();
        config.setJdbcUrl("jdbc:postgresql://" + environment.get("PGHOST") + ":" + environment.get("PGPORT") + "/domicile");
        config.setMaximumPoolSize(1);
        for (String property : List.of("user", "password", "options", "sslmode", "sslrootcert")) {
            config.addDataSourceProperty(property, environment.getOrDefault("PG" + property.toUpperCase(Locale.ROOT), ""));
        }
        try (HikariDataSource pool = new HikariDataSource(config)) {
            for (Check check : List.<Check>of(CheckJdbc::checkTypes, CheckJdbc::checkBatchesAndSavepoints, CheckJdbc::checkFetchSize,
                    CheckJdbc::checkCopy, CheckJdbc::checkEnums, CheckJdbc::checkCancel, CheckJdbc::checkMetadata)) {
                try (Connection connection = pool.getConnection()) {
                    check.run(connection);
                }
            }
        }
    }
}
