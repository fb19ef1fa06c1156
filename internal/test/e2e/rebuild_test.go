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

func TestRebuildFinishesAfterAWriteFromAbroadInANewEra(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, CheckpointInterval: 2 * time.Second}})
	us := connect(t, cluster, "us-a")
	us.query("CREATE TABLE riders (home region, id bigint, balance bigint, PRIMARY KEY (home, id))")
	us.query("INSERT INTO riders VALUES ('eu', 1, 0), ('eu', 2, 0)")
	waitForCheckpoints(t, cluster, 2)
	applyFault(t, cluster.Kill, "eu")
	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		tableFiles, err := filepath.Glob(filepath.Join(cluster.GetNode(zone).DataDirectory, "rows", "*.sst"))
		require.NoError(t, err)
		for _, path := range tableFiles {
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	applyFault(t, cluster.Start, "eu")
	waitUntil(t, "the global log opens an era", func() bool {
		_, err := us.tryQuery("CREATE TABLE IF NOT EXISTS other (id int PRIMARY KEY)")
		return err == nil
	})
	us.query("SET statement_timeout = '3s'")
	// The outcome depends on whether the executors of eu have reported to its log yet.
	_, _ = us.tryQuery("UPDATE riders SET balance = 1 WHERE home = 'eu' AND id = 1")

	recoverOnceReady(t, cluster, "takes all rows from region us")
	us = connect(t, cluster, "us-a")
	us.query("UPDATE riders SET balance = 2 WHERE home = 'eu'")
	eu := connect(t, cluster, "eu-b")
	eu.continueSession(us)
	eu.requireRows("4", "SELECT sum(balance) FROM riders")
	requireEqualDigests(t, cluster)
}
