package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// In zone eu-a each replica set has a process to itself, so its files show which set has a personal value.
func TestGrowthMovesPersonalValuesAndPurgesTheOldOwner(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: purgeDeadline}})
	const personCount = 16
	people, gateway := createPurgeSchema(t, cluster), connect(t, cluster, "eu-a-1")
	var names []string
	for id := 100; id < 100+personCount; id++ {
		names = append(names, fmt.Sprintf("moved-canary-%d", id))
		gateway.query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, '%s', NULL, 0)", id, names[id-100]))
	}
	requireNames := func(node string) {
		session := connect(t, cluster, node)
		for i, name := range names {
			session.requireRows(name, fmt.Sprintf("SELECT name FROM people WHERE home = 'eu' AND id = %d", 100+i))
		}
	}
	erased := people.insertPerson(1, euZones...)

	added, err := cluster.AddNode(newProgressContext(t), "eu-a", false)
	require.NoError(t, err)
	waitForMember(t, cluster, "eu-b-1", memberState{2, "ready"})
	requireNames(added)
	// The purge of this erasure covers every earlier log record and deletion.
	people.erase(1)
	people.waitForErasure(1, "t|")
	require.Empty(t, people.findCanaries("eu", erased...))
	require.Empty(t, people.findCanaries("us", names...))
	moved := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return len(people.findCanaries(added, name)) == 0 })
	require.NotEmpty(t, moved)
	require.Empty(t, people.findCanaries("eu-a-1", moved...))

	require.NoError(t, cluster.RemoveNode(newProgressContext(t), added))
	for _, zone := range euZones {
		waitForMember(t, cluster, zone+"-1", memberState{1, "ready"})
		requireNames(zone)
	}
	requireEqualDigests(t, cluster)
}
