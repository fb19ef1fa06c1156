package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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

// An open snapshot holds the move after its switch, and a cut then keeps the global log from taking the next step.
func TestCutAfterASwitchDoesNotDelayThePurgeOfTheOldOwner(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: purgeDeadline}})
	const personCount = 12
	people, reader := createPurgeSchema(t, cluster), connect(t, cluster, "eu-b-1")
	var erased []string
	for id := 1; id <= personCount; id++ {
		erased = append(erased, people.insertPerson(id)...)
	}
	people.writer.query("INSERT INTO people SELECT 'eu', id, 'kept', NULL, 0 FROM generate_series(100, 199) id")
	members, err := cluster.NewMembershipClient()
	require.NoError(t, err)
	isMoveInPhase := func(phase string) bool {
		status, err := members.GetStatus(t.Context(), "eu")
		return err == nil && strings.HasPrefix(status.Move, phase)
	}
	added, err := cluster.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	reader.query("BEGIN")
	reader.query("SELECT count(*) FROM people")
	var growth errgroup.Group
	ctx := newProgressContext(t)
	growth.Go(func() error {
		_, err := cluster.AddNode(ctx, added, false)
		return err
	})
	waitUntil(t, "the buckets have switched", func() bool { return isMoveInPhase("switching") })
	// For 60 s after a cut, stale reads protect the versions from 3 s before it.
	protectedUntil := people.writer.query("SELECT now() + interval '6 s'")
	waitUntil(t, "the switch is 6 s old", func() bool { return people.writer.query("SELECT now() > '"+protectedUntil+"'") == "t" })
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	reader.query("ROLLBACK")

	for id := 1; id <= personCount; id++ {
		people.erase(id)
	}
	people.waitForErasure(personCount, "t|")
	for _, node := range []string{"eu-a-1", added, "eu-b-1", "eu-c-1"} {
		require.Empty(t, people.findCanaries(node, erased...), node)
	}
	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, growth.Wait())
	connect(t, cluster, added).requireRows("100", "SELECT count(*) FROM people WHERE home = 'eu' AND name = 'kept'")
}
