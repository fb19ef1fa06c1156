package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// An open snapshot holds the move after its switch, and a cut then keeps the global log from taking the next step. In zone
// eu-a each replica set has a process to itself, so its files show which set has a personal value.
func TestGrowthPurgesTheOldOwnerDespiteACut(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: purgeDeadline}})
	const personCount = 12
	people, reader := createPurgeSchema(t, cluster), connect(t, cluster, "eu-b-1")
	var erased, kept []string
	for id := 1; id <= personCount; id++ {
		erased = append(erased, people.insertPerson(id)...)
	}
	for id := 100; id < 100+personCount; id++ {
		kept = append(kept, people.insertPerson(id)[0])
	}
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
	moved := slices.DeleteFunc(slices.Clone(kept), func(name string) bool { return len(people.findCanaries(added, name)) == 0 })
	require.NotEmpty(t, moved)
	require.Empty(t, people.findCanaries("eu-a-1", moved...))
	require.Empty(t, people.findCanaries("us", kept...))

	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, growth.Wait())
	const keptNames = "SELECT string_agg(name, ',' ORDER BY id) FROM people WHERE home = 'eu' AND id >= 100"
	connect(t, cluster, added).requireRows(strings.Join(kept, ","), keptNames)
	require.NoError(t, cluster.RemoveNode(newProgressContext(t), added))
	for _, zone := range euZones {
		waitForMember(t, cluster, zone+"-1", memberState{1, "ready"})
		connect(t, cluster, zone).requireRows(strings.Join(kept, ","), keptNames)
	}
	requireEqualDigests(t, cluster)
}
