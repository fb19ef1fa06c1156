package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// With two nodes a zone, the first has the home's log, and the second the mirrors.
func startTwoNodePurgeCluster(t *testing.T, regions ...string) purgeCluster {
	return createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions, NodesPerZone: 2, PurgeDeadline: purgeDeadline}}))
}

const retainedSubjectCount = 12

// insertSubjects also gives all subjects one value with one reference.
func (c purgeCluster) insertSubjects() (evenCanaries []string) {
	for id := 1; id <= retainedSubjectCount; id++ {
		if canaries := c.insertPerson(id); id%2 == 0 {
			evenCanaries = append(evenCanaries, canaries...)
		}
	}
	c.writer.query("INSERT INTO notes SELECT home, id, 2, 'common-note' FROM people WHERE home = 'eu' AND id > 0")
	return evenCanaries
}

func (c purgeCluster) eraseEvenSubjects() {
	for id := 2; id <= retainedSubjectCount; id += 2 {
		c.erase(id)
	}
}

func (c purgeCluster) requireOddSubjects(selector string) {
	connect(c.t, c.Cluster, selector).requireRows(fmt.Sprint(retainedSubjectCount/2), `SELECT count(*) FROM people p JOIN notes n ON (n.home, n.person_id) = (p.home, p.id)
		WHERE p.home = 'eu' AND p.id > 0 AND n.id = 2 AND p.name = 'canary-' || p.id || '-name' AND n.body = 'common-note'`)
}

func (c purgeCluster) waitForTwoCheckpoints(node string) {
	const metric = "domicile_checkpoints_total"
	target := readMetric(c.t, c.GetNode(node), metric) + 2
	waitUntil(c.t, node+" has checkpointed", func() bool { return readMetric(c.t, c.GetNode(node), metric) >= target })
}

func (c purgeCluster) waitForPurge(node string, canaries []string) {
	waitUntil(c.t, node+" has purged", func() bool { return len(c.findCanaries(node, canaries...)) == 0 })
}

func TestIsolatedNodePurgesTheValuesOfOtherNodesRows(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkPurgeOfIsolatedNode(t, isRestarted)
		})
	}
}

func checkPurgeOfIsolatedNode(t *testing.T, isRestarted bool) {
	c := startTwoNodePurgeCluster(t, "eu")
	// The logs must now keep every live value, and these two nodes will replay them.
	applyFault(t, c.Kill, "eu-b-2")
	applyFault(t, c.Kill, "eu-c-2")
	erased := c.insertSubjects()
	c.eraseEvenSubjects()
	c.waitForTwoCheckpoints("eu-a-2")
	require.NoError(t, c.Cut(t.Context(), "eu-a-1", ""))
	if isRestarted {
		c.waitForTwoCheckpoints("eu-a-1")
		applyFault(t, c.Kill, "eu-a-1")
		applyFault(t, c.Start, "eu-a-1")
	}
	c.waitForPurge("eu-a-1", erased)
	for id := 1; id <= retainedSubjectCount; id += 2 {
		for _, live := range []string{fmt.Sprintf("canary-%d-name", id), "common-note"} {
			require.NotEmpty(t, scanForCanaries(t, filepath.Join(c.GetNode("eu-a-1").DataDirectory, "personal-log"), live), live)
		}
	}

	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		c.requireOddSubjects(zone)
	}
}

func TestTransactionInDoubtDoesNotStopTheScrub(t *testing.T) {
	t.Parallel()
	c := startTwoNodePurgeCluster(t, "eu", "br")
	writer := connect(t, c.Cluster, "eu-a-1")
	writer.query("SET statement_timeout = '3s'")
	waitUntil(t, "a write is in doubt", func() bool {
		const update = "UPDATE people SET score = score + 1 WHERE home = 'eu' AND id = 0; DELETE FROM notes WHERE home = 'br' AND person_id = 0"
		require.NoError(t, c.Heal(t.Context()))
		if _, err := writer.tryQuery(update); err != nil {
			return false
		}
		require.NoError(t, c.Cut(t.Context(), "eu", ""))
		_, writeErr := writer.tryQuery(update)
		_, readErr := writer.tryQuery("SELECT score FROM people WHERE home = 'eu' AND id = 0")
		return getCode(writeErr) == "40003" && getCode(readErr) == "55P03"
	})
	applyFault(t, c.Kill, "br")
	applyFault(t, c.Kill, "eu-b-2")
	applyFault(t, c.Kill, "eu-c-2")
	erased := c.insertSubjects()
	c.eraseEvenSubjects()
	for _, zone := range euZones {
		c.waitForPurge(zone+"-1", erased)
	}

	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		c.requireOddSubjects(zone)
	}
}

func TestNodeThatReturnsWhileTwoReplicasAreDownPurgesAndServes(t *testing.T) {
	t.Parallel()
	c := startTwoNodePurgeCluster(t, "eu")
	applyFault(t, c.Kill, "eu-a-2")
	applyFault(t, c.Kill, "eu-b-2")
	c.writer = connect(t, c.Cluster, "eu-c-2")
	erased := c.insertSubjects()
	applyFault(t, c.Kill, "eu-c-1")
	c.eraseEvenSubjects()
	c.waitForPurge("eu-a-1", erased)
	time.Sleep(purge.Deadline(purgeDeadline).GetMaxAbsence())

	applyFault(t, c.Start, "eu-c-1")
	waitUntilHealthy(t, c.GetNode("eu-c-1"))
	require.Empty(t, c.findCanaries("eu-c-1", erased...))
	c.requireOddSubjects("eu-c-1")

	require.NoError(t, c.Up(t.Context()))
	for _, zone := range euZones {
		c.requireOddSubjects(zone)
	}
}
