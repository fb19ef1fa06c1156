package e2e

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func (c client) copyRows(table string, data io.Reader) error {
	_, err := c.PgConn().CopyFrom(c.t.Context(), data, "COPY "+table+" FROM STDIN (FORMAT csv)")
	return err
}

// longCopyRowCount exceeds the length at which a pipeline becomes an interactive transaction.
const longCopyRowCount = 17000

func formatCopyRows(format func(id int) string) io.Reader {
	var rows strings.Builder
	for id := 1; id <= longCopyRowCount; id++ {
		rows.WriteString(format(id) + "\n")
	}
	return strings.NewReader(rows.String())
}

func TestCopyMatchesItsStatement(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})

	t.Run("a query keeps its parentheses", func(t *testing.T) {
		var output strings.Builder
		_, err := connect(t, cluster, "eu").PgConn().CopyTo(t.Context(), &output,
			`COPY ((SELECT (NOT true) IS NULL, ')' /* ) */, U&'\0061') UNION ALL (SELECT (true OR NULL) IS NULL, $$($$, 'b')) TO STDOUT (FORMAT csv)`)
		require.NoError(t, err)
		require.Equal(t, "f,),a\nf,(,b\n", output.String())
	})

	t.Run("an interval gets the unit of its column", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CREATE TABLE calls (duration interval minute, pauses interval minute[])")
		require.NoError(t, c.copyRows("calls", strings.NewReader("90,{2}\n")))
		c.requireRows("01:30:00|{00:02:00}", "SELECT * FROM calls")
	})

	t.Run("STABLE triggers see no row of their COPY", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query(`CREATE TABLE seats (id int PRIMARY KEY, earlier_count bigint); INSERT INTO seats VALUES (0, 1);
			CREATE FUNCTION count_seats() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
				NEW.earlier_count := (SELECT count(*) FROM seats WHERE id IN (0, NEW.id - 1, NEW.id));
				IF TG_WHEN = 'AFTER' AND NEW.earlier_count > 1 THEN RAISE 'row % sees its COPY', NEW.id; END IF;
				RETURN NEW;
			END $$;
			CREATE TRIGGER before_row BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION count_seats();
			CREATE TRIGGER after_row AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION count_seats()`)
		require.NoError(t, c.copyRows("seats (id)", strings.NewReader("-3\n-2\n-1\n")))
		require.NoError(t, c.copyRows("seats (id)", formatCopyRows(strconv.Itoa)))
		c.requireRows(fmt.Sprintf("1|%d", longCopyRowCount+4), "SELECT earlier_count, count(*) FROM seats GROUP BY 1")
	})

	t.Run("AFTER triggers follow the last row, and the tag omits the rows that a trigger skips", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query(`CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE firings (id serial PRIMARY KEY, entry text);
			CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				INSERT INTO firings (entry) SELECT concat_ws(' ', TG_WHEN, NEW.id, count(*)) FROM items;
				RETURN CASE WHEN NEW.id <> 2 THEN NEW END;
			END $$;
			CREATE TRIGGER first BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_firing();
			CREATE TRIGGER second AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_firing()`)
		tag, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n2\n3\n"), "COPY items FROM STDIN")
		require.NoError(t, err)
		require.Equal(t, "COPY 2", tag.String())
		c.requireRows("BEFORE 1 0;BEFORE 2 1;BEFORE 3 1;AFTER 1 2;AFTER 3 2", "SELECT entry FROM firings ORDER BY id")
	})

	for _, opening := range []string{"", "BEGIN; SAVEPOINT s"} {
		t.Run("a foreign key is checked after the last row", func(t *testing.T) {
			c := connect(t, cluster, "eu")
			c.query("DROP TABLE IF EXISTS employees; CREATE TABLE employees (id int PRIMARY KEY, manager_id int REFERENCES employees)")
			copyInTransaction := func(data io.Reader) error {
				if opening == "" {
					return c.copyRows("employees", data)
				}
				c.query(opening)
				// Nothing remains of a COPY that fails after a forward reference.
				require.Equal(t, "22P02", getCode(c.copyRows("employees", strings.NewReader("1,-1\n2,\nx,\n"))))
				c.query("ROLLBACK TO s")
				defer c.query("COMMIT")
				return c.copyRows("employees", data)
			}
			requireCopyError(t, "23503", 2, copyInTransaction(strings.NewReader("1,3\n2,9\n3,\n")))
			requireCopyError(t, "23503", 1, copyInTransaction(strings.NewReader("1,2\n")))
			c.requireRows("0", "SELECT count(*) FROM employees")
			require.NoError(t, copyInTransaction(formatCopyRows(func(id int) string { return fmt.Sprintf("%d,%d", id, longCopyRowCount+1-id) })))
			c.requireRows(fmt.Sprint(longCopyRowCount), "SELECT count(*) FROM employees")
			c.requireCode("42939", `INSERT INTO employees AS "domicile.copy_row" VALUES (0, -1)`)
		})
	}

	t.Run("a long one draws each value once and names a failing row", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CREATE TABLE events (id serial PRIMARY KEY, code int UNIQUE)")
		require.NoError(t, c.copyRows("events (code)", formatCopyRows(func(id int) string { return fmt.Sprint(id) })))
		c.requireRows(fmt.Sprint(longCopyRowCount), "SELECT count(*) FROM events WHERE id = code")
		requireCopyError(t, "23505", 16999, c.copyRows("events (code)", formatCopyRows(func(id int) string { return fmt.Sprint(id - 16998) })))
	})
}

func requireCopyError(t *testing.T, expectedCode string, expectedRowNumber int, err error) {
	t.Helper()
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expectedCode, failure.Code)
	require.Regexp(t, fmt.Sprintf(`^COPY failed at row %d\. Key`, expectedRowNumber), failure.Detail)
}
