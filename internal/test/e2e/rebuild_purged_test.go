package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The replica of eu-c has the oldest personal sections, but receives later batches after the others have purged theirs.
func TestRebuildReadsPastPurgedBatches(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, NodesPerZone: 1, CheckpointInterval: 2 * time.Second, PurgeDeadline: 10 * time.Second, Capture: true,
	}})
	eu := connect(t, cluster, "eu-a-1")
	eu.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	applyFault(t, cluster.Kill, "eu-c")
	eu.query("INSERT INTO riders VALUES ('eu', 1, 'purged-canary')")
	for _, name := range []string{"eu-a-1", "eu-b-1"} {
		hasValue := func(directory string) bool {
			return len(listFilesWith(t, filepath.Join(cluster.GetNode(name).DataDirectory, directory), "purged-canary")) > 0
		}
		waitUntil(t, name+" has purged its personal log", func() bool { return hasValue("personal") && !hasValue("personal-log") })
	}
	applyFault(t, cluster.Kill, "eu")
	for _, name := range []string{"eu-a-1", "eu-b-1", "eu-c-1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetNode(name).DataDirectory, "rows")))
	}
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "takes all rows from region us")
	connect(t, cluster, "eu-c-1").requireRows("purged-canary", "SELECT name FROM riders WHERE home = 'eu'")
}
