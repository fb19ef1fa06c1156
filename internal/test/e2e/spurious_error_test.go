package e2e

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestValidRequestsGetNoSpuriousError(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE jobs (id int); INSERT INTO jobs VALUES (1); CREATE TABLE global.tariffs (id int PRIMARY KEY)")

	t.Run("a key is free after its global write got 57014", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		for index := range 60 {
			setKey := fmt.Sprintf("SET domicile.idempotency_key = 'key%d';", index)
			session.query(fmt.Sprintf("%s SET statement_timeout = %d", setKey, 1+index%15))
			_, err := session.tryQuery(fmt.Sprintf("INSERT INTO global.tariffs VALUES (%d)", index))
			if session.query("RESET statement_timeout"); getCode(err) == "57014" {
				waitUntil(t, "a homed write can use the key", func() bool {
					_, err := session.tryQuery(setKey + "INSERT INTO jobs VALUES (0)")
					return err == nil
				})
			}
		}
	})

	t.Run("a lock after a catalog query and DDL", func(t *testing.T) {
		const lock = "SELECT pg_advisory_xact_lock(8)"
		session, holder := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
		for index, test := range []struct{ before, after, expectedRows, expectedCode string }{
			{"SELECT 'jobs'::regclass::oid, random(), current_setting('timezone') FROM pg_tables WHERE tablename = 'jobs'", "SELECT id FROM added0", "1", "<nil>"},
			{"SELECT count(*) FROM pg_tables", "SELECT pg_advisory_xact_lock(9)", "", "<nil>"},
			{"SELECT count(*) FROM pg_tables", "SELECT count(*) FROM pg_tables", "", "40001"},
			{"SELECT count(*) FROM pg_tables", "SELECT count(*) FROM jobs", "", "40001"},
			{"SELECT to_regclass('added4')", "SELECT id FROM added4", "", "40001"},
		} {
			session.query("BEGIN READ ONLY;" + test.before)
			holder.query(fmt.Sprintf("%s; CREATE TABLE added%d (id int); INSERT INTO added%[2]d VALUES (1); INSERT INTO jobs VALUES (0)", lock, index))
			session.query(lock)
			rows, err := session.tryQuery(test.after)
			require.Equal(t, []string{test.expectedRows, test.expectedCode}, []string{rows, getCode(err)}, test)
			session.query("ROLLBACK")
		}
	})

	t.Run("a stronger read mode after SAVEPOINT", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("SET domicile.read_mode = session")
		session.query("BEGIN; SAVEPOINT a; SET LOCAL domicile.read_mode = fresh")
		connect(t, cluster, "eu-b").query("CREATE TABLE runs (id int); INSERT INTO runs VALUES (1)")
		session.requireRows("1", "SELECT id FROM runs")
		session.query("INSERT INTO runs VALUES (2); ROLLBACK TO a; INSERT INTO runs VALUES (3); COMMIT")
		session.requireRows("1;3", "SELECT id FROM runs ORDER BY id")
	})

	t.Run("an unnamed statement during ADD COLUMN", func(t *testing.T) {
		session, migrator := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		migrator.query("SELECT pg_advisory_lock(-1)")
		var batch pgconn.Batch
		batch.ExecParams(barrierStatement, nil, nil, nil, nil)
		batch.ExecParams("UPDATE jobs SET id = id WHERE id = $1 RETURNING *", [][]byte{[]byte("1")}, nil, nil, nil)
		reader := session.PgConn().ExecBatch(t.Context(), &batch)
		migrator.awaitBarrierArrival()
		migrator.query("ALTER TABLE jobs ADD COLUMN priority int DEFAULT 7")
		migrator.query("SELECT pg_advisory_unlock(-1)")
		results, err := reader.ReadAll()
		require.NoError(t, err)
		require.Len(t, results[1].FieldDescriptions, 2)
		require.Equal(t, [][][]byte{{[]byte("1"), []byte("7")}}, results[1].Rows)

		// The client now relies on those columns.
		migrator.query("ALTER TABLE jobs ADD COLUMN note text")
		require.Equal(t, "0A000", getCode(session.PgConn().ExecPrepared(t.Context(), "", [][]byte{[]byte("1")}, nil, nil).Read().Err))
	})
}
