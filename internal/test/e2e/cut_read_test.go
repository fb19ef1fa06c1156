package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// While eu is cut off, a stale read of two homes needs old versions of eu's rows, and an index build
// can neither finish nor remove its definition.
func TestStaleReadAndIndexBuildDuringCut(t *testing.T) {
	const collectionDelay = 8 * time.Second
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{CheckpointInterval: time.Second}})
	builder, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	builder.query(schema)
	builder.query("INSERT INTO accounts VALUES ('eu', 1, 10), ('br', 1, 10)")
	builder.query("INSERT INTO people (home, id, visits) SELECT 'eu', id, id FROM generate_series(1, 20000) id")
	reader.continueSession(builder)
	hasIndex := func() bool {
		_, err := reader.tryQuery("BEGIN; DROP INDEX people_by_visits")
		reader.query("ROLLBACK")
		return err == nil
	}
	buildErrors := make(chan error, 1)
	go func() {
		_, err := builder.queryAvailable("CREATE INDEX people_by_visits ON people (home, visits)")
		buildErrors <- err
	}()
	for deadline := time.Now().Add(progressTimeout); !hasIndex(); {
		require.True(t, time.Now().Before(deadline), "timeout waiting for the definition of the index")
	}
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))

	waitUntil(t, "the cut is detected", func() bool {
		reader.query("UPDATE accounts SET balance = 10 WHERE home = 'eu' AND id = 1")
		_, err := reader.tryQuery("SELECT sum(balance) FROM accounts")
		return getCode(err) == "55R01"
	})
	reader.query("UPDATE accounts SET balance = 11 WHERE home = 'eu' AND id = 1")
	time.Sleep(collectionDelay)
	reader.query("SET domicile.read_mode = 'stale'")
	for _, prefix := range []string{"", "BEGIN; "} {
		rows, err := reader.tryQuery(prefix + "SELECT sum(balance) FROM accounts")
		require.NoError(t, err, prefix)
		require.Equal(t, "20", rows, prefix)
	}
	reader.query("COMMIT")

	reader.query("SET domicile.read_mode = 'fresh'")
	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, <-buildErrors, "a refused build must leave no index that makes its repetition fail")
	require.Contains(t, reader.query("EXPLAIN SELECT id FROM people WHERE home = 'eu' AND visits = 7"), "people_by_visits")
}
