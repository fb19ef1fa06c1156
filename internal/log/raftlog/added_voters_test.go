package raftlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// addVoters reboots all replicas, with two added voters for each, whose stores have no group.
func (c *testCluster) addVoters() {
	var disks []*vfs.MemFS
	for _, r := range c.replicas {
		disks = append(disks, r.copyDisk())
	}
	c.formerVoters, c.inFlight = slices.Clone(c.voters), nil
	for range 2 * len(c.formerVoters) {
		fs := vfs.NewCrashableMem()
		config := newStoreConfig(fs)
		config.Self, config.Groups = txn.NodeID(len(c.voters)+1), nil
		store, err := Open(c.now, config)
		require.NoError(c.t, err)
		require.NoError(c.t, store.Close())
		c.voters, c.replicas, disks = append(c.voters, config.Self), append(c.replicas, nil), append(disks, fs)
	}
	for i, fs := range disks {
		c.startReplica(i, fs)
	}
}

// newClusterWithAddedVoters has nine voters. Of the three former ones, only replicas 0 and 1 have entry b.
func newClusterWithAddedVoters(t *testing.T) *testCluster {
	c, _ := newClusterWithLaggingReplica(t)
	c.addVoters()
	return c
}

func TestAddedVotersWaitForTheFormerOnes(t *testing.T) {
	c := newClusterWithAddedVoters(t)
	c.replicas[0].isCutOff, c.replicas[1].isCutOff = true, true
	c.requireNoElection()
	c.requireRecovered("a", "b")
	for _, r := range c.replicas[:len(c.formerVoters)] {
		r.isCutOff = true
	}
	c.advance(2 * time.Second)
	c.commit("c")
	c.requireRecovered("a", "b", "c")
}

func TestAddedVotersElectNoLaggingVoterAcrossRestarts(t *testing.T) {
	c := newClusterWithAddedVoters(t)
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft }
	c.advance(100 * time.Millisecond)
	require.Equal(t, PhaseTrailing, c.replicas[3].getPhase())
	c.replicas[0].isCutOff, c.replicas[1].isCutOff, c.holdMessage = true, true, nil
	c.requireNoElection()
	for i := 2; i < len(c.replicas); i++ {
		c.restartProcess(i, c.replicas[i].copyDisk())
	}
	c.requireNoElection()
	c.requireRecovered("a", "b")
}

func TestAddedVotersLoseACommitIfDisksAreTrusted(t *testing.T) {
	c, _ := newClusterWithLaggingReplica(t)
	c.options.UnsafeTrustDisk = true
	c.addVoters()
	c.replicas[0].isCutOff, c.replicas[1].isCutOff = true, true
	c.advance(3 * time.Second)
	c.commit("c")
	require.NotContains(t, c.replicas[3].applied, "b/alice")
}

func TestVotersAreAddedUnlessAQuorumOfTheFormerOnesIsWiped(t *testing.T) {
	c := newClusterWithAddedVoters(t)
	for _, i := range []int{0, 4, 8} {
		c.startReplica(i, vfs.NewCrashableMem())
	}
	c.requireRecovered("a", "b")

	c = newClusterWithAddedVoters(t)
	c.startReplica(0, vfs.NewCrashableMem())
	c.startReplica(1, vfs.NewCrashableMem())
	c.requireNoElection()
	require.Equal(t, []txn.NodeID{1, 2}, c.replicas[3].group.ListAwaitedPeers())
}

func TestCommitsSurviveRandomRestartsWhileVotersAreAdded(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSizedTestCluster(t, 5+int(seed%2), seed, Options{})
			c.electPreferredLeader()
			for _, i := range c.random.Perm(len(c.replicas) - 1)[:2] {
				c.replicas[1+i].isCutOff = true
			}
			c.commit("a")
			c.addVoters()
			// Raft messages of replicas that have the entry are slow, which favors the other candidates.
			c.holdMessage = func(m message.Message) bool {
				isSlow := m.Kind == message.Raft && c.replicas[m.From-1].group.GetStatus().LastIndex > 1
				return c.random.IntN(2) == 0 || isSlow && c.random.IntN(300) > 0
			}
			for range 30 {
				c.advance(time.Duration(1+c.random.IntN(200)) * time.Millisecond)
				i := c.random.IntN(len(c.replicas))
				restart := []func(int, *vfs.MemFS) *testReplica{c.startReplica, c.restartProcess}[c.random.IntN(2)]
				restart(i, c.replicas[i].copyDisk())
			}
			c.holdMessage = nil
			c.requireRecovered("a")
		})
	}
}

func TestStoreRefusesAMissingGroupThatWasNotAdded(t *testing.T) {
	config := newStoreConfig(vfs.NewCrashableMem())
	config.Groups = []GroupID{1}
	store, err := Open(startTime, config)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	config.Groups, config.AddedGroups = []GroupID{1, 2, 3}, []GroupID{3}
	_, err = Open(startTime, config)
	require.ErrorContains(t, err, "the files belong to")
}
