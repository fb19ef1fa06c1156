package e2e

import (
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/status"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRunningNodesPurgeWhileTwoZonesAreDown(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")
	applyFault(t, c.Kill, "eu-c")
	erased := c.insertPerson(1)
	c.insertPerson(2)
	c.erase(1)
	applyFault(t, c.Kill, "eu-b")
	waitUntil(t, "the running node has purged", func() bool { return len(c.findCanaries("eu-a", erased...)) == 0 })

	// A node that returns alone cannot count the erasures.
	applyFault(t, c.Kill, "eu-a")
	applyFault(t, c.Start, "eu-c")
	waitUntil(t, "the node serves HTTP", func() bool {
		_, err := status.Fetch(t.Context(), http.DefaultClient, []string{c.GetNode("eu-c").HTTPURL})
		return err == nil
	})
	require.True(t, math.IsNaN(readMetric(t, c.GetNode("eu-c"), "domicile_unpurged_erasures")))

	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		c.writer = connect(t, c.Cluster, zone)
		c.writer.requireRows(liveCanary+";NULL;canary-2-name", "SELECT name FROM people ORDER BY id")
	}
	c.waitForErasure(1, "t|")
	c.requirePurged(erased, euZones...)
}

// The logs are then the only copy of some values outside zone a, so they must keep the live ones.
func TestRunningNodesPurgeWhileTwoReplicasAreDown(t *testing.T) {
	t.Parallel()
	const subjectCount = 20
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, PurgeDeadline: purgeDeadline}}))
	applyFault(t, c.Kill, "eu-b-2")
	applyFault(t, c.Kill, "eu-c-2")
	var erased []string
	for id := 1; id <= subjectCount; id++ {
		if canaries := c.insertPerson(id); id%2 == 0 {
			erased = append(erased, canaries...)
			c.erase(id)
		}
	}
	for _, node := range []string{"eu-a-1", "eu-a-2", "eu-b-1", "eu-c-1"} {
		waitUntil(t, node+" has purged", func() bool { return len(c.findCanaries(node, erased...)) == 0 })
	}
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a-2")
	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		c.writer = connect(t, c.Cluster, zone)
		c.writer.requireRows("10|10", "SELECT count(name), count(*) FILTER (WHERE id % 2 = 1 AND name = 'canary-' || id || '-name') FROM people WHERE home = 'eu' AND id > 0")
		c.writer.requireCode("23505", "INSERT INTO people VALUES ('eu', 99, 'twin', 'canary-1-phone', 0)")
		require.Zero(t, readMetric(t, c.GetNode(zone+"-2"), "domicile_missing_personal_values_total"))
	}
	c.waitForErasure(subjectCount, "t|")
}

// Node eu-a-1 cannot know which values of eu-a-2 are live, so its log must keep them all.
func TestNodeThatRestartsAlonePurges(t *testing.T) {
	t.Parallel()
	const subjectCount, metric = 12, "domicile_checkpoints_total"
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, PurgeDeadline: 2 * purgeDeadline}}))
	applyFault(t, c.Kill, "eu-c")
	applyFault(t, c.Kill, "eu-b-2")
	var erased []string
	for id := 1; id <= subjectCount; id++ {
		c.writer.query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, 'canary-%[1]d-name')", id))
	}
	waitForCheckpoint := func() {
		target := readMetric(t, c.GetNode("eu-a-1"), metric) + 2
		waitUntil(t, "eu-a-1 has checkpointed", func() bool { return readMetric(t, c.GetNode("eu-a-1"), metric) >= target })
	}
	waitForCheckpoint()
	for id := 2; id <= subjectCount; id += 2 {
		canary := fmt.Sprintf("canary-%d-name", id)
		if len(scanForCanaries(t, filepath.Join(c.GetNode("eu-a-1").DataDirectory, "personal"), canary)) > 0 {
			erased = append(erased, canary)
			c.erase(id)
		}
	}
	require.NotEmpty(t, erased)
	waitForCheckpoint()
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Start, "eu-a-1")
	waitUntil(t, "the restarted node has purged", func() bool { return len(c.findCanaries("eu-a-1", erased...)) == 0 })
	for id := 1; id <= subjectCount; id += 2 {
		require.NotEmpty(t, scanForCanaries(t, filepath.Join(c.GetNode("eu-a-1").DataDirectory, "personal-log"), fmt.Sprintf("canary-%d-name", id)), id)
	}

	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		connect(t, c.Cluster, zone).requireRows(fmt.Sprint(subjectCount-len(erased)), "SELECT count(*) FROM people WHERE home = 'eu' AND name = 'canary-' || id || '-name'")
	}
}
