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

// The first node of each zone loses its rows. The second nodes are intact, and eu-a-1 has lost its personal values too.
func TestRecoverRebuildsARegionFromTheRowsOfAnother(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: 2 * time.Second, Capture: true,
	}})
	eu, us := connect(t, cluster, "eu-a-2"), connect(t, cluster, "us-a-1")
	us.query("CREATE TABLE riders (home region, id bigint, balance bigint, name personal.text, PRIMARY KEY (home, id), UNIQUE (home, name))")
	us.query("INSERT INTO riders VALUES ('us', 1, 0, 'us-canary'), ('eu', 0, 0, NULL)")
	eu.query("INSERT INTO riders VALUES ('eu', 1, 1, 'Ada'), ('eu', 2, 2, 'Bo'), ('eu', 3, 3, 'Cy'), ('eu', 4, 4, 'erased-canary'), ('eu', 5, 5, 'Ed')")
	waitForCheckpoints(t, cluster, 3)
	eu.query("INSERT INTO riders VALUES ('eu', 6, 6, 'Flo'), ('eu', 7, 7, 'Gus')")
	eu.query("CALL domicile.erase('riders', 'eu', 4)")
	applyFault(t, cluster.Kill, "eu")
	for _, name := range []string{"eu-a-1", "eu-b-1", "eu-c-1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetNode(name).DataDirectory, "rows")))
	}
	valueFiles, err := filepath.Glob(filepath.Join(cluster.GetNode("eu-a-1").DataDirectory, "personal", "*.values"))
	require.NoError(t, err)
	for _, path := range valueFiles {
		require.NoError(t, os.Remove(path))
	}
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "takes all rows from region us")

	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		session := connect(t, cluster, zone+"-1")
		session.requireRows("Ada Bo Cy Ed Flo Gus", "SELECT string_agg(name, ' ' ORDER BY id) FROM riders WHERE home = 'eu'")
		session.requireCode("23505", "INSERT INTO riders VALUES ('eu', 8, 8, 'Ada')")
		for _, node := range []string{zone + "-1", zone + "-2"} {
			require.Empty(t, listFilesWith(t, filepath.Join(cluster.GetNode(node).DataDirectory, "personal"), "canary"))
			require.NotRegexp(t, "lost_value_count=[1-9]", readText(t, cluster.GetNode(node).LogFile))
		}
	}
	require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary"))
	eu = connect(t, cluster, "eu-b-1")
	eu.query("UPDATE riders SET balance = balance + 1")
	eu.requireRows("37", "SELECT sum(balance) FROM riders")
	requireEqualDigests(t, cluster)
}
