package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	// releasedVotersArchive holds the data directories of a killed cluster of release v0.1, in which only
	// formerVoterZones had voters of the cross-region logs.
	releasedVotersArchive = "testdata/e670546-five-regions.tar.xz"
	releasedWriteCount    = 3
)

var (
	fiveRegionSettings = devcluster.Settings{Regions: []string{"eu", "us", "in", "br", "jp"}, RTT: devcluster.RTTNone}
	formerVoterZones   = []string{"eu-a", "us-b", "in-c", "br-a", "jp-b"}
)

// incrementCounters writes to home world and to a global table.
func (c client) incrementCounters(expected int) {
	c.requireRows(fmt.Sprint(expected), `UPDATE counters SET n = n + 1 WHERE home = 'world' AND id = 1 RETURNING n`)
	c.requireRows(fmt.Sprint(expected), `UPDATE global.totals SET n = n + 1 RETURNING n`)
}

// writeReleasedVotersArchive leaves the last writes on only three of the five voters.
func writeReleasedVotersArchive(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: fiveRegionSettings, Executable: *releasedExecutable})
	c := connect(t, cluster, "in-a")
	c.query(`CREATE TABLE counters (home region, id int, n int, PRIMARY KEY (home, id)); CREATE TABLE global.totals (id int PRIMARY KEY, n int)`)
	c.query(`INSERT INTO counters VALUES ('world', 1, 0)`)
	c.query(`INSERT INTO global.totals VALUES (1, 0)`)
	for _, zone := range formerVoterZones[:2] {
		applyFault(t, cluster.Kill, zone)
	}
	for i := range releasedWriteCount {
		c.incrementCounters(i + 1)
	}
	killAllNodes(t, cluster)
	runTar(t, "-cJf", releasedVotersArchive, "--owner=0", "--group=0", "-C", cluster.GetDirectory(), "data")
}

func TestUpgradeGivesEveryZoneAVoter(t *testing.T) {
	t.Parallel()
	if *releasedExecutable != "" {
		require.True(t, t.Run("write the archive", writeReleasedVotersArchive))
	}
	cluster := devtest.Create(t, devtest.Options{Settings: fiveRegionSettings})
	runTar(t, "-xJf", releasedVotersArchive, "-C", cluster.GetDirectory())
	require.NoError(t, cluster.Up(t.Context()))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	c := connect(t, cluster, "eu-b")
	c.incrementCounters(releasedWriteCount + 1)
	c.query(`INSERT INTO counters SELECT h, 1, 0 FROM unnest(ARRAY['eu', 'us', 'in', 'br', 'jp']) h`)
	for _, zone := range formerVoterZones {
		applyFault(t, cluster.Kill, zone)
	}
	c.incrementCounters(releasedWriteCount + 2)
	restartAllNodes(t, cluster)
	connect(t, cluster, "jp").incrementCounters(releasedWriteCount + 3)
	requireEqualDigests(t, cluster)
}
