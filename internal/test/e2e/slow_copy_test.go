package e2e

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSlowCopyRenewsItsSnapshotIfEarlierResultsHold(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	other := connect(t, cluster, "eu")
	// In each text, @ is the table of the case. The first rows exceed a pipeline, so some run on the old snapshot.
	cases := []struct{ table, query, concurrentWrite, lastRow, expectedCode, expectedRows string }{
		{"other_table", "DELETE FROM @", "CREATE TABLE unrelated (id int)", "0\tlast person", "<nil>", "17001|0"},
		{"changed_table", "DELETE FROM @", "ALTER TABLE @ ADD CHECK (n IS NOT NULL)", "5\tlast person", "72000", "1|0"},
		{"unchanged", "DELETE FROM @", "SELECT 1", "0\tlast person", "<nil>", "17001|0"},
		{"blind_write", "UPDATE @ SET n = n + 1", "UPDATE @ SET n = 10", "5\tlast person", "<nil>", "17002|16"},
		{"changed_row", "SELECT n FROM @", "UPDATE @ SET n = 10", "5\tlast person", "72000", "1|10"},
		{"changed_count", "DELETE FROM @", "INSERT INTO @ VALUES (-1, 7, 'other person')", "5\tlast person", "72000", "2|7"},
		{"own_duplicate", "INSERT INTO @ (n) VALUES (5)", "SELECT 1", "5\tlast person", "23505", "1|0"},
		{"savepoint", "SAVEPOINT a; DELETE FROM @; ROLLBACK TO a; SAVEPOINT b; UPDATE @ SET n = 1", "SELECT 1", "0\tlast person", "<nil>", "17002|1"},
		{"locks", "SELECT pg_advisory_xact_lock(1); SELECT name FROM @ FOR UPDATE", "SELECT 1", "5\tlast person", "<nil>", "17002|5"},
		{"changed_value", "SELECT name FROM @", "UPDATE @ SET name = NULL", "5\tlast person", "72000", "0|NULL"},
		{"definition", "ALTER TABLE @ ADD token uuid DEFAULT gen_random_uuid(); CREATE INDEX ON @ (token)", "SELECT 1", "5\tlast person", "<nil>", "17002|5"},
		{"creation", "DROP TABLE @; CREATE TABLE @ (id serial PRIMARY KEY, n int UNIQUE, name personal.text)", "SELECT 1", "5\tlast person", "<nil>", "17001|5"},
	}
	for _, c := range cases {
		other.query("CREATE TABLE " + c.table + " (id serial PRIMARY KEY, n int UNIQUE, name personal.text)")
		other.query("INSERT INTO " + c.table + " (n, name) VALUES (0, 'first person')")
	}
	var (
		group    sync.WaitGroup
		sessions []client
		writers  []*io.PipeWriter
	)
	failures := make([]error, len(cases))
	for i, c := range cases {
		session := connect(t, cluster, "eu")
		session.query("SET statement_timeout = 0; BEGIN;" + strings.ReplaceAll(c.query, "@", c.table))
		other.query(strings.ReplaceAll(c.concurrentWrite, "@", c.table))
		reader, writer := io.Pipe()
		sessions, writers = append(sessions, session), append(writers, writer)
		group.Go(func() {
			input := io.MultiReader(strings.NewReader(strings.Repeat("\\N\tsome person\n", 17000)), reader, strings.NewReader(c.lastRow+"\n"))
			_, failures[i] = session.PgConn().CopyFrom(t.Context(), input, "COPY "+c.table+" (n, name) FROM STDIN")
		})
	}
	time.Sleep(shard.MaxSnapshotAge + time.Second)
	for _, writer := range writers {
		require.NoError(t, writer.Close())
	}
	group.Wait()
	for i, c := range cases {
		require.Equal(t, c.expectedCode, getCode(failures[i]), "%s: %v", c.table, failures[i])
		sessions[i].query("COMMIT")
		other.requireRows(c.expectedRows, "SELECT count(*), sum(n) FROM "+c.table+" WHERE name LIKE '% person'")
	}
}
