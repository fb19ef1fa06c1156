package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestIdempotencyKeyScope(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE payments (amount int CHECK (amount > 0));
		CREATE FUNCTION get_quotient(n int) RETURNS int LANGUAGE sql AS 'SELECT n / n';
		CREATE FUNCTION add_payment(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO payments VALUES (n) RETURNING amount'`)
	const insert, showKey = "INSERT INTO payments VALUES (1)", "SHOW domicile.idempotency_key"
	connectWithKey := func(t *testing.T) (client, string) {
		c, key := connect(t, cluster, "eu-a"), fmt.Sprintf("%x", t.Name())
		c.query("SET domicile.idempotency_key = '" + key + "'")
		return c, key
	}

	// Each case is a list of query strings, of which any may fail.
	for texts, isKeyKept := range map[string]bool{
		"SELECT 1 / 0":                                                true,
		"SELECT get_quotient(0)":                                      true,
		"SELECT count(*), lower('A') FROM missing":                    true,
		"SET missing = 1":                                             true,
		"BEGIN | SELECT 1 | ROLLBACK":                                 true,
		"BEGIN READ ONLY | SELECT 1 / 0 | SELECT 1 | END":             true,
		"BEGIN | SAVEPOINT s | SELECT 1 / 0 | ROLLBACK TO s | COMMIT": true,

		"BEGIN | SELECT 1 / 0 | ROLLBACK":                                                         false,
		"BEGIN | SAVEPOINT s | SELECT 1 / 0 | ROLLBACK":                                           false,
		"BEGIN READ ONLY | " + insert + " | ROLLBACK":                                             false,
		"SELECT 1 / 0; SHOW TimeZone; " + insert:                                                  false,
		"SELECT * FROM missing; " + insert:                                                        false,
		"SELECT add_payment(1) FROM missing":                                                      false,
		"INSERT INTO missing VALUES (1)":                                                          false,
		"INSERT INTO":                                                                             false,
		"COPY missing FROM STDIN":                                                                 false,
		"BEGIN | SAVEPOINT s | INSERT INTO missing VALUES (1) | ROLLBACK TO s | COMMIT":           false,
		"BEGIN | SAVEPOINT s | INSERT INTO payments VALUES (0) | ROLLBACK TO s | COMMIT":          false,
		"BEGIN | SAVEPOINT a | SAVEPOINT b | " + insert + " | RELEASE b | ROLLBACK TO a | COMMIT": false,
		"BEGIN | SAVEPOINT s | CREATE TABLE undone (id int) | ROLLBACK TO s | COMMIT":             false,
	} {
		t.Run(texts, func(t *testing.T) {
			c, key := connectWithKey(t)
			for text := range strings.SplitSeq(texts, " | ") {
				_, _ = c.tryQuery(text)
			}
			require.Equal(t, isKeyKept, c.query(showKey) == key)
			require.Equal(t, "<nil>", c.tryWithKey(key, insert))
		})
	}

	t.Run("an invalid parameter ends the key", func(t *testing.T) {
		c, _ := connectWithKey(t)
		require.Equal(t, "22P02", getCode(c.PgConn().ExecParams(t.Context(), "INSERT INTO payments VALUES ($1)", [][]byte{[]byte("x")}, nil, nil, nil).Read().Err))
		c.requireRows("", showKey)
	})

	t.Run("a write that is skipped after an error ends the key", func(t *testing.T) {
		c, _ := connectWithKey(t)
		var batch pgconn.Batch
		batch.ExecParams("SELECT * FROM missing", nil, nil, nil, nil)
		batch.ExecParams(insert, nil, nil, nil, nil)
		require.Equal(t, "42P01", getCode(c.PgConn().ExecBatch(t.Context(), &batch).Close()))
		c.requireRows("", showKey)
	})

	for data, expectedCode := range map[string]string{"": "<nil>", "x\n": "22P02"} {
		t.Run("a COPY that stores no row ends the key", func(t *testing.T) {
			c, _ := connectWithKey(t)
			_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(data), "COPY payments FROM STDIN")
			require.Equal(t, expectedCode, getCode(err))
			c.requireRows("", showKey)
		})
	}

	t.Run("ROLLBACK TO undoes only the use of a key after its savepoint", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query("BEGIN; " + insert + "; SAVEPOINT s; SET LOCAL domicile.idempotency_key = 'undone'; " + insert + "; ROLLBACK TO s; COMMIT")
		require.Equal(t, "<nil>", c.tryWithKey("undone", insert))
		for _, body := range []string{insert + "; SAVEPOINT s; " + insert + "; ROLLBACK TO s", "SAVEPOINT s; " + insert + "; ROLLBACK TO s; " + insert} {
			require.Equal(t, "<nil>", c.tryWithKey(body, "BEGIN; "+body+"; COMMIT"))
			require.Equal(t, "22023", c.tryWithKey(body, insert))
			require.Equal(t, "23505", c.tryWithKey(body, "BEGIN; "+body+"; COMMIT"))
			c.query("ROLLBACK")
		}
	})

	for amount, expectedCode := range map[string]string{"1": "55000", "2": "<nil>"} {
		t.Run("no write takes the key after a changed plan, and the same one is refused", func(t *testing.T) {
			const text = "INSERT INTO payments VALUES ($1) RETURNING *"
			c, key := connectWithKey(t)
			_, err := c.PgConn().Prepare(t.Context(), "outdated", text, nil)
			require.NoError(t, err)
			connect(t, cluster, "eu-a").query("ALTER TABLE payments ADD COLUMN added_" + amount + " int")
			require.Equal(t, "0A000", getCode(c.PgConn().ExecPrepared(t.Context(), "outdated", [][]byte{[]byte("1")}, nil, nil).Read().Err))
			require.Equal(t, expectedCode, getCode(c.PgConn().ExecParams(t.Context(), text, [][]byte{[]byte(amount)}, nil, nil, nil).Read().Err))
			c.requireRows("", showKey)
			require.Equal(t, "<nil>", c.tryWithKey(key, insert))
		})
	}

	t.Run("a resend whose argument has a new type is refused", func(t *testing.T) {
		const (
			text          = "SELECT add_dated_payment($1)"
			routineFormat = "CREATE FUNCTION add_dated_payment(paid_at %[1]s) RETURNS %[1]s LANGUAGE sql AS 'INSERT INTO payments VALUES (1) RETURNING paid_at'"
		)
		migrator, arguments := connect(t, cluster, "eu-a"), [][]byte{[]byte("2027-01-01")}
		migrator.query(fmt.Sprintf(routineFormat, "timestamp"))
		c, _ := connectWithKey(t)
		_, err := c.PgConn().Prepare(t.Context(), "outdated", text, nil)
		require.NoError(t, err)
		migrator.query("DROP FUNCTION add_dated_payment;" + fmt.Sprintf(routineFormat, "timestamptz"))
		require.Equal(t, "0A000", getCode(c.PgConn().ExecPrepared(t.Context(), "outdated", arguments, nil, nil).Read().Err))
		require.Equal(t, "55000", getCode(c.PgConn().ExecParams(t.Context(), text, arguments, nil, nil, nil).Read().Err))
	})
}

func TestFailedReadIsADuplicateOnlyBeforeAWriteWithItsKey(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	const (
		setKey = "SET domicile.idempotency_key = 'claimed'; "
		read   = "SELECT note FROM payments; "
		insert = "INSERT INTO payments VALUES (1); "
	)
	original := connect(t, cluster, "eu-a")
	original.query("CREATE TABLE payments (amount int, note text)")
	original.query(`CREATE FUNCTION get_double(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
		CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO payments VALUES (n) RETURNING amount';
		CREATE FUNCTION pay_if_positive(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n > 0 THEN pay(n) END'`)
	const (
		nestedCall  = "SET domicile.idempotency_key = 'nested'; SELECT get_double(pay_if_positive(length(note))) FROM payments"
		droppedCall = "SET domicile.idempotency_key = 'dropped'; SELECT dropped_routine(1)"
	)
	original.query("CREATE FUNCTION dropped_routine(n int) RETURNS int LANGUAGE sql AS 'SELECT pay(n)'; INSERT INTO payments VALUES (1, 'tip')")
	original.query(nestedCall)
	original.query(droppedCall + "; DROP FUNCTION dropped_routine")
	original.query(setKey + read + insert + "ALTER TABLE payments DROP COLUMN note")
	for _, each := range []struct{ text, expectedCode string }{
		{setKey + read + insert, "23505"},
		{setKey + read + "SET TimeZone = 'UTC'; " + insert, "23505"},
		{setKey + read + insert + "RESET domicile.idempotency_key", "23505"},
		{setKey + "BEGIN; " + read + insert + "COMMIT", "23505"},
		{setKey + read + "BEGIN; SAVEPOINT s; " + insert + "RELEASE s; COMMIT", "23505"},
		{nestedCall, "23505"},
		{droppedCall, "23505"},

		{setKey + read + "DELETE FROM payments", "42703"},
		{setKey + "SELECT get_double(missing)", "42703"},
		{setKey + "SELECT public.get_double(length(note)) FROM payments", "42703"},
		{setKey + read + "SET domicile.idempotency_key = 'unclaimed'; " + insert, "42703"},
		{setKey + read + "RESET domicile.idempotency_key; " + insert, "42703"},
		{setKey + read + "RESET ALL; " + insert, "42703"},
		{"BEGIN; " + setKey + read + "ROLLBACK; " + insert, "42703"},
		{"BEGIN; SET LOCAL domicile.idempotency_key = 'claimed'; " + read + "COMMIT; " + insert, "42703"},
		{"BEGIN; SAVEPOINT s; " + setKey + read + "ROLLBACK TO s; " + insert + "COMMIT", "42703"},
	} {
		t.Run(each.text, func(t *testing.T) {
			_, err := connect(t, cluster, "eu-a").tryQuery(each.text)
			require.Equal(t, each.expectedCode, getCode(err))
		})
	}

	t.Run("a skipped write of a later transaction ends the key", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query(setKey)
		_, err := c.tryQuery(read + "COMMIT; " + insert)
		require.Equal(t, "42703", getCode(err))
		c.requireRows("", "SHOW domicile.idempotency_key")
	})
}

func TestFailedParseIsNoDuplicateAfterAPreparedChangeOfTheKey(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	const setKey, insert = "SET domicile.idempotency_key = 'claimed'", "INSERT INTO payments (note) VALUES ('tip')"
	connect(t, cluster, "eu-a").query("CREATE TABLE payments (amount int, note text)")
	connect(t, cluster, "eu-a").query(setKey + "; " + insert + "; ALTER TABLE payments DROP note")
	// The server cannot tell the last batch from one with a cached SET of another key.
	for _, first := range []string{"SET domicile.idempotency_key = 'unclaimed'", "RESET domicile.idempotency_key", "ROLLBACK", "SET TimeZone = 'UTC'"} {
		t.Run(first, func(t *testing.T) {
			c, batch := connect(t, cluster, "eu-a"), &pgx.Batch{}
			c.query(setKey)
			// pgx prepares both statements before it executes the first.
			batch.Queue(first)
			batch.Queue(insert)
			require.Equal(t, "42703", getCode(c.SendBatch(t.Context(), batch).Close()))
			c.requireRows("", "SHOW domicile.idempotency_key")
		})
	}

	t.Run("an executed SET applies", func(t *testing.T) {
		batch := &pgconn.Batch{}
		batch.ExecParams(setKey, nil, nil, nil, nil)
		batch.ExecParams(insert, nil, nil, nil, nil)
		require.Equal(t, "23505", getCode(connect(t, cluster, "eu-a").PgConn().ExecBatch(t.Context(), batch).Close()))
	})
}
