package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// loseTwoZonesAfterAPurge leaves only eu-c, whose log has purged the personal sections of update. eu-c-2 was down for that.
func loseTwoZonesAfterAPurge(t *testing.T, regions []string, update string) *devtest.Cluster {
	cluster := purgeUpdateWhileANodeIsDown(t, regions, update)
	applyFault(t, cluster.Wipe, "eu-a")
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Start, "eu")
	return cluster
}

func purgeUpdateWhileANodeIsDown(t *testing.T, regions []string, update string) *devtest.Cluster {
	// Capture disables the encryption, so that eu-c-2 keeps its values.
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: regions, NodesPerZone: 2, PurgeDeadline: 10 * time.Second, LogRetention: time.Hour, Capture: true,
	}})
	session := connect(t, cluster, "eu-a-1")
	session.query("CREATE TABLE riders (home region, id int, name personal.text, state text, PRIMARY KEY (home, id))")
	session.query("INSERT INTO riders SELECT 'eu', id, 'old' FROM generate_series(1, 20) id")
	session.requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu'")
	waitForCheckpoints(t, cluster, 2)
	applyFault(t, cluster.Kill, "eu-c-2")
	session.query(update)
	connect(t, cluster, "eu-c-1").requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated'")
	updatedAt := time.Now()
	waitUntil(t, "eu-c-1 has purged the update", func() bool {
		node := cluster.GetNode("eu-c-1")
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "personal-log", "*.log"))
		return err == nil && len(paths) == 0 && readMetric(t, node, "domicile_purged_through_timestamp_seconds") > float64(updatedAt.Unix()+1)
	})
	return cluster
}

const updateRiderNames = "UPDATE riders SET name = 'new', state = 'updated' WHERE home = 'eu'"

func TestRecoverRebuildsANodeThatNeedsAPurgedSection(t *testing.T) {
	t.Parallel()
	cluster := loseTwoZonesAfterAPurge(t, []string{"eu", "us"}, updateRiderNames)
	recoverOnceReady(t, cluster, "It loses the personal values that are in none of its own files")
	connect(t, cluster, "eu-b-1").requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated'")
}

func TestRecoverReplaysTheBatchesOfASingleRegionWithoutTheirPurgedSections(t *testing.T) {
	t.Parallel()
	cluster := loseTwoZonesAfterAPurge(t, []string{"eu"}, updateRiderNames)
	recoverOnceReady(t, cluster, "It replays the later commits, but loses the personal values")
	session, outcomes := connect(t, cluster, "eu-b-1"), map[string]int{}
	session.requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated'")
	for id := 1; id <= 20; id++ {
		name, err := session.queryAvailable(fmt.Sprint("SELECT name FROM riders WHERE home = 'eu' AND id = ", id))
		outcomes[cmp.Or(name, getCode(err))]++
	}
	require.ElementsMatch(t, []string{"new", "XX001"}, slices.Collect(maps.Keys(outcomes)), "eu-c-1 has its values, and eu-c-2 must not return its old ones")
}

func TestRecoverReplaysPurgedBatchesThatHadNoPersonalSection(t *testing.T) {
	t.Parallel()
	cluster := loseTwoZonesAfterAPurge(t, []string{"eu"}, "UPDATE riders SET state = 'updated' WHERE home = 'eu'")
	recoverOnceReady(t, cluster, "is on eu-c-1")
	connect(t, cluster, "eu-b-1").requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated' AND name = 'old'")
}

func startWithOnlyZoneCIntact(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	for _, zone := range []string{"eu-a", "eu-b", "us-a", "us-b"} {
		applyFault(t, cluster.Wipe, zone)
	}
	applyFault(t, cluster.Start, "eu")
	applyFault(t, cluster.Start, "us")
}

// recoverBothRegionsFromZoneC wipes zones a and b of a stopped cluster, starts it, and requires that one run of recover succeeds.
func recoverBothRegionsFromZoneC(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	startWithOnlyZoneCIntact(t, cluster)
	waitUntil(t, "the plan of recover has all nodes", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu,us")
		return strings.Contains(output, "What may be lost") && !strings.Contains(output, "not answer") &&
			!strings.Contains(output, "A log needs two zones") && !strings.Contains(output, "with its data")
	})
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.NoError(t, cluster.Up(newProgressContext(t)))
}

func TestRecoverRebuildsFromARegionThatItAlsoRevives(t *testing.T) {
	t.Parallel()
	cluster := purgeUpdateWhileANodeIsDown(t, []string{"eu", "us"}, updateRiderNames)
	applyFault(t, cluster.Kill, "us")
	applyFault(t, cluster.Kill, "eu")
	recoverBothRegionsFromZoneC(t, cluster)
	connect(t, cluster, "eu-b-1").requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated'")
}

// After its restart, the mirror on us-c has no leader that could commit its last entry, which eu-c lacks.
func TestRecoverTakesBackTheLastBatchOfALeaderlessMirror(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE riders (home region, id int, PRIMARY KEY (home, id))")
	waitForCheckpoints(t, cluster, 1)
	applyFault(t, cluster.Kill, "eu-c")
	connect(t, cluster, "eu-a").query("INSERT INTO riders VALUES ('eu', 1), ('us', 1)")
	connect(t, cluster, "us-c").requireRows("2", "SELECT count(*) FROM riders")
	applyFault(t, cluster.Kill, "us-c")
	applyFault(t, cluster.Kill, "us")
	applyFault(t, cluster.Kill, "eu")
	recoverBothRegionsFromZoneC(t, cluster)
	connect(t, cluster, "eu-b").requireRows("2", "SELECT count(*) FROM riders")
}

func TestRecoverRebuildsFromARegionWithASilentZone(t *testing.T) {
	t.Parallel()
	cluster := purgeUpdateWhileANodeIsDown(t, []string{"eu", "us"}, updateRiderNames)
	for _, fault := range []func(string) ([]string, error){cluster.Kill, cluster.Wipe} {
		for _, zone := range []string{"eu-a", "eu-b", "us-a", "us-b"} {
			applyFault(t, fault, zone)
		}
	}
	applyFault(t, cluster.Start, "eu")
	applyFault(t, cluster.Start, "us-b")
	waitUntil(t, "the plan of recover gives up only us-a", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu,us")
		return strings.Contains(output, "empty disks:\n  us-a-1\n  us-a-2\n") && !strings.Contains(output, "\n  us-b-")
	})
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	for _, name := range []string{"eu-b-1", "us-b-1"} {
		waitUntilHealthy(t, cluster.GetNode(name))
		connect(t, cluster, name).requireRows("20", "SELECT count(*) FROM riders WHERE home = 'eu' AND state = 'updated'")
	}
}
