package raftlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const testExclusionDelay = time.Second

// startWitness replaces the witness with one that holds no exclusion.
func (c *testCluster) startWitness() {
	store, err := Open(c.now, newStoreConfig(vfs.NewCrashableMem()))
	require.NoError(c.t, err)
	c.witness = store
}

// newClusterWithExcludedReplica commits a after replicas 0 and 1 have excluded replica 2, which is cut off.
func newClusterWithExcludedReplica(t *testing.T, hasWitness bool) *testCluster {
	c := newSizedTestCluster(t, 3, 0, Options{ExclusionDelay: testExclusionDelay})
	if hasWitness {
		c.startWitness()
	}
	c.electPreferredLeader()
	c.isolateReplica(2)
	c.commit("a")
	return c
}

// isolateReplica cuts off only replica index, until the others have had time to elect a leader and exclude it.
func (c *testCluster) isolateReplica(index int) {
	for i, r := range c.replicas {
		r.isCutOff = i == index
	}
	c.advance(evidenceDelay + testExclusionDelay + 2*time.Second)
}

func TestRebootsResumeWhileAPeerHasLongBeenDown(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		c := newClusterWithExcludedReplica(t, hasWitness)
		for _, index := range []int{0, 1, 1, 0} {
			c.startReplica(index, c.replicas[index].copyDisk())
			c.advance(evidenceDelay + time.Second)
			c.commit("b")
		}
		c.requireRecovered("a", "b", "b", "b", "b")
	}
}

func TestExclusionIsRenewedWithoutAWitnessThatHasFailed(t *testing.T) {
	c := newClusterWithExcludedReplica(t, true)
	c.witness = nil
	c.advance(testExclusionDelay)
	c.startReplica(1, c.replicas[1].copyDisk())
	c.isolateReplica(2)
	c.commit("b")
}

// Replica 0 never learns that the witness has released the exclusion, and that the others have committed b.
func TestReleasedExclusionIsNoProof(t *testing.T) {
	c := newClusterWithExcludedReplica(t, true)
	oldDisk := c.replicas[1].copyDisk()
	var delayed []message.Message
	c.holdMessage = func(m message.Message) bool {
		if m.Kind == message.ExclusionRequest && m.From == 2 {
			delayed = append(delayed, m)
		}
		return false
	}
	c.advance(time.Second)
	c.holdMessage = nil
	c.replicas[0].isCutOff, c.replicas[2].isCutOff = true, false
	c.advance(testExclusionDelay)
	c.commit("b")
	c.startReplica(1, oldDisk)
	c.inFlight = delayed
	c.isolateReplica(2)
	c.requireNoElection()
	require.Equal(t, []txn.NodeID{3}, c.replicas[1].group.ListAwaitedPeers())
	c.requireRecovered("a", "b")
}

// Replica 0 would confirm the exclusion to an old disk of replica 1, so that must not commit without it.
func TestExclusionWithoutAWitnessBindsUntilThePartnerOrAnOperatorReleasesIt(t *testing.T) {
	c := newClusterWithExcludedReplica(t, false)
	restarted := c.restartProcess(1, c.replicas[1].copyDisk())
	c.isolateReplica(0)
	c.requireNoElection()
	require.Equal(t, []txn.NodeID{1}, restarted.group.ListAwaitedPeers())
	c.acceptLoss(1)
	c.commit("b")
	c.requireRecovered("a", "b")
}

func TestRebootReleasesTheExclusionsThatBothPeersHold(t *testing.T) {
	c := newClusterWithExcludedReplica(t, true)
	c.isolateReplica(0)
	listHeld := func() (held []txn.NodeID) {
		for _, i := range []int{0, 2} {
			held = append(held, c.replicas[i].store.exclusions[replicaID{node: 2, group: 7}].exclusion.peer)
		}
		return held
	}
	require.Equal(t, []txn.NodeID{3, 1}, listHeld())
	c.startReplica(1, c.replicas[1].copyDisk())
	c.requireRecovered("a")
	require.Equal(t, []txn.NodeID{0, 0}, listHeld())
}

// Replicas 1 and 2 have started a term that replica 0 lacks.
func TestPartnerHoldsNoExclusionBeforeItHasCaughtUp(t *testing.T) {
	c := newClusterWithExcludedReplica(t, true)
	c.isolateReplica(0)
	bound := c.replicas[1].group.log.getBound()
	holder, replica := c.replicas[0].store, replicaID{node: 2, group: 7}
	request := exclusionRequest{group: 7, nonce: 1, action: holdExclusion, exclusion: exclusion{id: 1, peer: 3, partner: 1}, bound: bound}
	for _, isCaughtUp := range []bool{false, true} {
		request.token = holder.openExclusionRecord(replica, request.nonce, c.random).token
		_, err := holder.AnswerExclusionRequest(message.Message{From: 2, Public: request.encode()}, c.random)
		require.NoError(t, err)
		require.Equal(t, isCaughtUp, holder.exclusions[replica].exclusion == request.exclusion)
		c.requireRecovered("a")
	}
}

func TestCommitsSurviveRandomOldDisksWithExclusions(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			restoreOldDisk := newOldDiskFault(false)
			c, err := runRandomFaults(t, 2*seed, Options{ExclusionDelay: 400 * time.Millisecond}, func(c *testCluster, index int) {
				switch c.random.IntN(8) {
				case 0:
					c.witness = nil
				case 1, 2:
					c.startWitness()
				}
				restoreOldDisk(c, index)
			})
			require.NoError(t, err)
			c.commit("last")
		})
	}
}
