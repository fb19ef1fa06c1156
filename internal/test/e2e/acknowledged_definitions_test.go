package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLaggingGatewayUsesAcknowledgedDefinitions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true}})
	// migrate returns a session in mode whose gateway has seen setup, and has not yet received migration.
	migrate := func(t *testing.T, mode, setup, migration string) client {
		migrator, application := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
		application.query(setup)
		application.query("SET domicile.read_mode = " + mode)
		require.NoError(t, cluster.Delay(t.Context(), "eu-c", 60*time.Millisecond))
		t.Cleanup(func() { require.NoError(t, cluster.Heal(context.Background())) })
		migrator.query(migration)
		return application
	}

	for mode, otherRows := range map[string]string{"fresh": "", "session": ", ('us', 1, NULL)", "stale": ""} {
		t.Run("personal column in mode "+mode, func(t *testing.T) {
			table := "riders_" + mode
			application := migrate(t, mode, "CREATE TABLE "+table+" (home region, id int, phone text, PRIMARY KEY (home, id))",
				"ALTER TABLE "+table+" RENAME phone TO old_phone; ALTER TABLE "+table+" ADD COLUMN phone personal.text")
			application.query("INSERT INTO " + table + " (home, id, phone) VALUES ('eu', 1, 'canary-" + table + "')" + otherRows)
			abroad := connect(t, cluster, "us-a")
			abroad.continueSession(application)
			abroad.requireRows("1", "SELECT id FROM "+table+" WHERE home = 'eu'")
			require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary-"+table))
		})
	}

	t.Run("a failed query string commits nothing", func(t *testing.T) {
		const function = "CREATE OR REPLACE FUNCTION visit() RETURNS int LANGUAGE sql AS "
		application := migrate(t, "fresh", "CREATE TABLE visits (id int);"+function+"'SELECT 1'", function+"'INSERT INTO visits VALUES (1) RETURNING id'")
		application.requireCode("42P01", "SELECT visit(); SELECT FROM missing")
		application.requireRows("0", "SELECT count(*) FROM visits")
	})

	t.Run("COPY", func(t *testing.T) {
		application := migrate(t, "fresh", "CREATE TABLE transfers (payer int, payee int)", "DROP TABLE transfers; CREATE TABLE transfers (payee int, payer int)")
		_, err := application.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t2\n"), "COPY transfers FROM STDIN")
		require.NoError(t, err)
		application.requireRows("1|2", "SELECT payee, payer FROM transfers")
	})

	t.Run("parameter types", func(t *testing.T) {
		application := migrate(t, "session", "CREATE TABLE prices (amount real)", "DROP TABLE prices; CREATE TABLE prices (amount numeric)")
		_, err := application.PgConn().ExecParams(t.Context(), "INSERT INTO prices VALUES ($1)", [][]byte{[]byte("1234567.89")}, nil, nil, nil).Close()
		require.NoError(t, err)
		application.requireRows("1234567.89", "SELECT amount FROM prices")
	})

	t.Run("a zone behind slow links still writes", func(t *testing.T) {
		application := migrate(t, "fresh", "CREATE TABLE events (id int)", "TRUNCATE events")
		require.NoError(t, cluster.Delay(t.Context(), "eu-c", 60*time.Millisecond))
		application.query("INSERT INTO events VALUES (1)")
	})

	t.Run("setval", func(t *testing.T) {
		connect(t, cluster, "eu-c").query("CREATE SEQUENCE tickets")
		application := migrate(t, "session", "SELECT max(nextval('tickets')) FROM generate_series(1, 100)", "SELECT setval('tickets', 50000)")
		application.requireRows("50001", "SELECT nextval('tickets')")
	})
}

func TestStatementsFollowOtherSessionsDDL(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2}})

	t.Run("a function that no longer writes leaves the idempotency key", func(t *testing.T) {
		const function = "CREATE OR REPLACE FUNCTION record_visit() RETURNS int LANGUAGE sql AS "
		migrator, application := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-c")
		application.query("CREATE TABLE visits (id int PRIMARY KEY);" + function + "'INSERT INTO visits VALUES (1) RETURNING id'")
		application.query("SET domicile.idempotency_key = 'visit'")
		require.NoError(t, cluster.Delay(t.Context(), "eu-c", 120*time.Millisecond))
		t.Cleanup(func() { require.NoError(t, cluster.Heal(context.Background())) })
		migrator.query(function + "'SELECT 7'")
		application.requireRows("7", "SELECT record_visit()")
		application.query("INSERT INTO visits VALUES (2)")
		application.query("SET domicile.idempotency_key = 'visit'")
		application.requireCode("22023", "INSERT INTO visits VALUES (3)")
	})

	t.Run("the token covers the definitions", func(t *testing.T) {
		migrator := connect(t, cluster, "eu-a-1")
		migrator.query("CREATE TABLE coupons (id int PRIMARY KEY); CREATE TABLE dropped (id int)")
		migrator.query("TRUNCATE coupons; DROP TABLE dropped")
		expected := migrator.query("SHOW domicile.session_token")
		requests := [][]string{{"SELECT * FROM coupons"}, {"BEGIN", "SELECT * FROM coupons"}, {"SELECT * FROM dropped"}, {"INSERT INTO coupons VALUES ('x')"}}
		for id := range 8 {
			// Some of these are forwarded to the other node.
			requests = append(requests, []string{fmt.Sprint("SELECT * FROM coupons WHERE id = ", id)})
		}
		for _, texts := range requests {
			reader := connect(t, cluster, "eu-b-1")
			for _, text := range texts {
				_, _ = reader.queryAvailable(text)
			}
			require.GreaterOrEqual(t, reader.query("SHOW domicile.session_token"), expected, texts)
		}
	})

	t.Run("drivers recognize a changed plan", func(t *testing.T) {
		session := connect(t, cluster, "eu-a-1")
		session.query("CREATE TABLE cached (id int)")
		_, err := session.PgConn().Prepare(t.Context(), "all", "SELECT * FROM cached", nil)
		require.NoError(t, err)
		session.query("ALTER TABLE cached ADD COLUMN note text")
		_, err = session.PgConn().ExecPrepared(t.Context(), "all", nil, nil, nil).Close()
		failure, isPgError := errors.AsType[*pgconn.PgError](err)
		require.True(t, isPgError, err)
		require.Equal(t, "0A000 RevalidateCachedQuery", failure.Code+" "+failure.Routine)
	})

	t.Run("an unprepared statement returns the new columns", func(t *testing.T) {
		session := connect(t, cluster, "eu-a-1")
		session.query("CREATE TABLE widened (id int PRIMARY KEY)")
		rows, err := session.queryAcrossWrite(cluster, barrierStatement+"; INSERT INTO widened VALUES (1) RETURNING *", "ALTER TABLE widened ADD COLUMN note text")
		require.NoError(t, err)
		require.Equal(t, "1|NULL", rows)
	})
}
