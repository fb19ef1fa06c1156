package raftlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

// newRestartableWitness starts a witness with a mark, and returns the function that restarts its process.
func (c *testCluster) newRestartableWitness() (restartWitness func()) {
	disk, memory := vfs.NewCrashableMem(), vfs.NewMem()
	restartWitness = func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		config := newStoreConfig(disk)
		config.MarkFS, config.MarkPath = memory, "mark"
		store, err := Open(c.now, config)
		require.NoError(c.t, err)
		c.witness = store
	}
	restartWitness()
	return restartWitness
}

func newClusterWithRestartableHolders(t *testing.T) (c *testCluster, restartHolders func()) {
	c = newSizedTestCluster(t, 3, 0, Options{ExclusionDelay: testExclusionDelay})
	restartWitness := c.newRestartableWitness()
	c.electPreferredLeader()
	c.isolateReplica(2)
	c.commit("a")
	return c, func() {
		restartWitness()
		c.restartProcess(0, c.replicas[0].copyDisk())
	}
}

func TestRebootResumesAlthoughBothHoldersRestart(t *testing.T) {
	c, restartHolders := newClusterWithRestartableHolders(t)
	for range 2 {
		c.startReplica(1, c.replicas[1].copyDisk())
		restartHolders()
		restartHolders()
		c.isolateReplica(2)
		c.commit("b")
	}
	c.requireRecovered("a", "b", "b")
}

func TestRestartOfAHolderRestoresNoReleasedExclusion(t *testing.T) {
	c, restartHolders := newClusterWithRestartableHolders(t)
	oldDisk := c.replicas[1].copyDisk()
	c.replicas[0].isCutOff, c.replicas[2].isCutOff = true, false
	c.advance(testExclusionDelay)
	c.commit("b")
	c.startReplica(1, oldDisk)
	restartHolders()
	c.isolateReplica(2)
	c.requireNoElection()
	c.requireRecovered("a", "b")
}

func TestRestartDropsAnExclusionWhoseBoundWasNotSynced(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		c := newTestCluster(t)
		holder, replica := c.electPreferredLeader(), replicaID{node: 2, group: 7}
		holder.isDiskStalled = !isSynced
		require.NoError(t, holder.group.Propose([]byte("a"), nil))
		c.advance(10 * time.Millisecond)
		request := exclusionRequest{
			group: 7, nonce: 1, action: holdExclusion, exclusion: exclusion{id: 1, peer: 3, partner: 1}, bound: c.replicas[1].group.log.getBound(),
			token: holder.store.openExclusionRecord(replica, 1, c.random).token,
		}
		_, err := holder.store.AnswerExclusionRequest(message.Message{From: 2, Public: request.encode()}, c.random)
		require.NoError(t, err)
		require.Equal(t, request.exclusion, holder.store.exclusions[replica].exclusion)
		require.Equal(t, isSynced, c.restartProcess(0, holder.copyDisk()).store.exclusions[replica] != nil)
	}
}

func TestCommitsSurviveRandomOldDisksWithRestartedHolders(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var restartWitness func()
			restoreOldDisk := newOldDiskFault(false)
			c, err := runRandomFaults(t, 2*seed, Options{ExclusionDelay: 400 * time.Millisecond}, func(c *testCluster, index int) {
				if restartWitness == nil {
					restartWitness = c.newRestartableWitness()
				}
				restartWitness()
				if other := c.random.IntN(len(c.replicas)); other != index {
					c.restartProcess(other, c.replicas[other].copyDisk())
				}
				restoreOldDisk(c, index)
			})
			require.NoError(t, err)
			c.commit("last")
		})
	}
}
