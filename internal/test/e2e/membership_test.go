package e2e

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func newProgressContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	t.Cleanup(cancel)
	return ctx
}

// describeMembers returns the number of virtual nodes and the state of each member of eu, or nil.
func describeMembers(t *testing.T, cluster *devtest.Cluster) map[string]memberState {
	client, err := cluster.NewMembershipClient()
	require.NoError(t, err)
	status, err := client.GetStatus(t.Context(), "eu")
	if err != nil {
		return nil
	}
	states := map[string]memberState{}
	for _, member := range status.Members {
		states[member.Name] = memberState{len(member.VirtualNodes), member.DescribeState()}
	}
	return states
}

type memberState struct {
	virtualNodeCount int
	state            string
}

func waitForMember(t *testing.T, cluster *devtest.Cluster, name string, expected memberState) {
	t.Helper()
	waitUntil(t, name+" is "+expected.state, func() bool { return describeMembers(t, cluster)[name] == expected })
}

// Every zone of eu is changed in turn, so that at the end most of its data has been copied from copies.
// The clients of the nodes that stay keep their connections, and must see no error and no wrong counter.
func TestAddingReplacingAndRemovingNodesFailsNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 3, Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, VirtualNodesPerZone: 2, PurgeDeadline: purgeDeadline,
	}})
	const workersPerNode = 3
	gateways := []string{"eu-a-1", "eu-b-1", "us-a-1"}
	createCounters(t, cluster, workersPerNode*len(gateways))
	people := createPurgeSchema(t, cluster)
	canaries := people.insertPerson(1, euZones...)

	var workers sync.WaitGroup
	var isFinished atomic.Bool
	var commitCount atomic.Int64
	stopWorkers := func() {
		isFinished.Store(true)
		workers.Wait()
	}
	defer stopWorkers()
	for id := range workersPerNode * len(gateways) {
		node := cluster.GetNode(gateways[id%len(gateways)])
		pool := openPool(t, cluster, node, "")
		workers.Go(func() {
			for expected := 1; !isFinished.Load() && assert.NoError(t, runRestartStep(t.Context(), pool, node.Region, id, expected), node.Name); expected++ {
				commitCount.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	requireState := func(name string, expected memberState) {
		t.Helper()
		waitForMember(t, cluster, name, expected)
		target := commitCount.Load() + 50
		waitUntil(t, "the clients have made progress", func() bool { return t.Failed() || commitCount.Load() >= target })
	}
	// The personal sections are gone by then, so the values can only come from a snapshot.
	people.erase(1)
	people.waitForErasure(1, "t|")

	require.ErrorContains(t, cluster.RemoveNode(newProgressContext(t), "eu-a-1"), "no other node of zone eu-a answers")
	for _, selector := range []string{"eu-a", "eu-a-2"} {
		name, err := cluster.AddNode(newProgressContext(t), selector, false)
		require.NoError(t, err)
		requireState(name, memberState{1, "ready"})
		requireState("eu-a-1", memberState{1, "ready"})
	}
	connect(t, cluster, "eu-a-2").requireRows(liveCanary, "SELECT name FROM people WHERE home = 'eu' AND id = 0")

	replaced := cluster.GetNode("eu-c-1")
	name, err := cluster.ReplaceNode(newProgressContext(t), replaced.Name)
	require.NoError(t, err)
	requireState(name, memberState{2, "ready"})
	fileNames, err := fs.Glob(os.DirFS(replaced.DataDirectory), "*")
	require.NoError(t, err)
	require.Equal(t, []string{"cluster-id", "cluster-id.copy", "cluster-version", "membership", "origin"}, fileNames, "only the ID, the version, the origin and the placement may be left")

	require.NoError(t, cluster.RemoveNode(newProgressContext(t), "eu-a-2"))
	requireState("eu-a-1", memberState{2, "ready"})
	require.Len(t, cluster.ReadManifest().Nodes, 6)
	stopWorkers()
	requireEqualDigests(t, cluster)

	// The cluster file alone would send eu-b-1's messages to eu-c-1, and would give eu-c-2 nothing to run.
	_, err = cluster.Wipe("eu-b-1")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetNode("eu-c").DataDirectory, "membership"), []byte("corrupt"), 0o600))
	restartAllNodes(t, cluster)
	for _, zone := range euZones {
		connect(t, cluster, zone).requireRows(liveCanary, "SELECT name FROM people WHERE home = 'eu' AND id = 0")
		require.Empty(t, people.findCanaries(zone, canaries...))
	}
	requireEqualDigests(t, cluster)
}

// The region is cut off throughout the rebuild. The paused node later resumes with its old log replicas.
func TestCutOffRegionRebuildsADeadNodeWhichLaterPurges(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, PurgeDeadline: purgeDeadline, RebuildAfter: 2 * time.Second, Secure: true,
	}})
	people := createPurgeSchema(t, cluster)
	canaries := people.insertPerson(1, euZones...)
	spare, err := cluster.AddNode(newProgressContext(t), "eu-c", true)
	require.NoError(t, err)
	waitForMember(t, cluster, spare, memberState{0, "spare"})

	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	_, err = cluster.Pause("eu-c-1")
	require.NoError(t, err)
	waitUntil(t, "the spare has the live value", func() bool { return len(people.findCanaries(spare, liveCanary)) > 0 })
	people.erase(1)
	people.waitForErasure(1, "f|eu-c-1")
	require.NotEmpty(t, people.findCanaries("eu-c-1", canaries...))

	_, err = cluster.Resume("eu-c-1")
	require.NoError(t, err)
	people.waitForErasure(1, "t|")
	require.Empty(t, people.findCanaries("eu-c-1", append(canaries, liveCanary)...))
	require.NoError(t, cluster.Heal(t.Context()))
	waitForMember(t, cluster, "eu-c-1", memberState{0, "spare"})
	waitForMember(t, cluster, spare, memberState{1, "ready"})

	// The region now depends on the rebuilt replicas.
	_, err = cluster.Kill("eu-b")
	require.NoError(t, err)
	rebuilt := connect(t, cluster, spare)
	rebuilt.query("INSERT INTO people VALUES ('eu', 2, 'later', NULL, 0)")
	rebuilt.requireRows(liveCanary+";;later", "SELECT coalesce(name, '') FROM people WHERE home = 'eu' ORDER BY id")

	// With eu-b down, a move out of eu-c would leave one replica.
	client, err := cluster.NewMembershipClient()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(newProgressContext(t))
	defer cancel()
	client.OnProgress = func(progress string) {
		if strings.Contains(progress, "on eu-b-1, but its node does not answer") {
			cancel()
		}
	}
	_, err = client.ApplyChange(ctx, membership.Change{Leave: spare})
	require.ErrorIs(t, err, context.Canceled)
	waitForMember(t, cluster, spare, memberState{1, "ready"})
}
