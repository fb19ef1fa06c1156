package e2e

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// countStoredEntries returns the number of rows of a stopped node, and of the copies of values in its personal store.
func countStoredEntries(t *testing.T, node devcluster.Node, values ...string) (rowCount, valueCount int) {
	cache := pebble.NewCache(1 << 20)
	defer cache.Unref()
	store, err := lsm.Open(lsm.Options{
		FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "rows"), BlockCache: cache, Logger: slog.New(slog.DiscardHandler),
	}, 2)
	require.NoError(t, err)
	require.NoError(t, store.Scan([]byte{0}, []byte{0xFF}, false, func(_, _ []byte) (bool, error) {
		rowCount++
		return true, nil
	}))
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "personal", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, value := range values {
			valueCount += bytes.Count(data, []byte(value))
		}
	}
	return rowCount, valueCount
}

func TestDroppedRowsAreDeletedOnceNoSnapshotCanReadThem(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, RTT: devcluster.RTTNone, CheckpointInterval: 300 * time.Millisecond,
	}})
	writer, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	// An index of a new table has no build, whose progress would be a stored row too.
	for _, table := range []string{"kept", "dropped"} {
		writer.query("CREATE TABLE " + table + " (home region, id bigint, name personal.text, score bigint, PRIMARY KEY (home, id));" +
			"CREATE INDEX " + table + "_score ON " + table + " (home, score)")
		writer.query("INSERT INTO " + table + " VALUES ('eu', 1, 'one', 10), ('eu', 2, 'two', 20)")
	}
	reader.query("BEGIN")
	reader.requireRows("one", "SELECT name FROM dropped WHERE home = 'eu' AND id = 1")
	writer.query("DROP TABLE dropped")
	writer.query("DROP INDEX kept_score")
	// Without the open snapshot the rows would be deleted after 3 s.
	time.Sleep(5 * time.Second)
	waitForCheckpoints(t, cluster, 2)
	reader.requireRows("10;20", "SELECT score FROM dropped WHERE home = 'eu' ORDER BY id")
	// An erasure no longer reaches the dropped table, so its personal values are not readable.
	reader.requireCode("40001", "SELECT name FROM dropped WHERE home = 'eu' ORDER BY id")
	reader.query("ROLLBACK")

	node := cluster.GetNode("eu-c")
	waitUntil(t, "only the rows of the table kept are stored", func() bool {
		time.Sleep(4 * time.Second)
		applyFault(t, cluster.Kill, node.Name)
		rowCount, valueCount := countStoredEntries(t, node, "one", "two")
		require.NoError(t, cluster.Up(t.Context()))
		// Each of the four insertions has left a holder row.
		return rowCount == 2+4 && valueCount == 2
	})
	connect(t, cluster, node.Name).requireRows("one;two", "SELECT name FROM kept WHERE home = 'eu' ORDER BY id")
	requireEqualDigests(t, cluster)
}
