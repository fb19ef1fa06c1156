package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// copyMemory returns a copy of the mark of replica i.
func (c *testCluster) copyMemory(i int) *vfs.MemFS {
	memory := vfs.NewMem()
	require.NoError(c.t, vfs.CopyAcrossFS(c.replicas[i].memory, "mark", memory, "mark"))
	return memory
}

// requireNoElection expects that no connected replica leads at any time in the next minute.
func (c *testCluster) requireNoElection() {
	c.t.Helper()
	for range 120 {
		c.advance(500 * time.Millisecond)
		for i, r := range c.replicas {
			require.True(c.t, r.isCutOff || r.group.GetLeadershipTerm() == 0, "replica %d leads", i)
		}
	}
}

// newClusterWithLaggingReplica commits b on replicas 0 and 1 only, and then cuts off replica 0. It returns
// the disk that replica 1 had before b.
func newClusterWithLaggingReplica(t *testing.T) (*testCluster, *vfs.MemFS) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	c.commit("a")
	oldDisk := c.replicas[1].copyDisk()
	c.replicas[2].isCutOff = true
	c.commit("b")
	c.replicas[0].isCutOff, c.replicas[2].isCutOff = true, false
	return c, oldDisk
}

func TestOldDiskWaitsForThePeerThatSharesItsCommits(t *testing.T) {
	for expectedPhase, start := range map[Phase]func(*testCluster, int, *vfs.MemFS) *testReplica{
		PhaseVerifying: (*testCluster).startReplica, PhaseFencing: (*testCluster).restartProcess,
	} {
		c, oldDisk := newClusterWithLaggingReplica(t)
		start(c, 1, oldDisk)
		// Each start adds a segment, which must not make the disk look current.
		for range 3 {
			c.requireNoElection()
			require.Equal(t, expectedPhase, c.replicas[1].getPhase())
			require.Equal(t, []txn.NodeID{1}, c.replicas[1].group.ListAwaitedPeers())
			c.restartProcess(1, c.replicas[1].copyDisk())
		}
		c.requireRecovered("a", "b")
	}
}

// Replica 0 has forgotten the acknowledgement of b. It replies, and fails before it has sent the entry.
func TestOldDiskKeepsTrailingAPeerThatHasFailed(t *testing.T) {
	c, oldDisk := newClusterWithLaggingReplica(t)
	c.startReplica(0, c.replicas[0].copyDisk())
	restored := c.startReplica(1, oldDisk)
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft }
	c.advance(20 * time.Millisecond)
	c.replicas[0].isCutOff, c.holdMessage = true, nil
	c.requireNoElection()
	require.Equal(t, PhaseTrailing, restored.getPhase())
	require.Equal(t, []txn.NodeID{1}, restored.group.ListAwaitedPeers())
	c.restartProcess(1, restored.copyDisk())
	c.requireNoElection()
	c.requireRecovered("a", "b")
}

// The old disk of replica 0 has uncommitted entries where it later acknowledged those of another leader.
func TestOldDiskDoesNotCommitEntriesThatTheLeaderHasReplaced(t *testing.T) {
	c := newTestCluster(t)
	deposed := c.electPreferredLeader()
	deposed.isCutOff = true
	for range 5 {
		require.NoError(t, deposed.group.Propose([]byte("lost"), nil))
	}
	c.advance(2 * time.Second)
	oldDisk := deposed.copyDisk()
	c.commit("a")
	c.requireRecovered("a")
	// This is what the peers reply while the acknowledgement is still in flight.
	for _, r := range c.replicas {
		r.store.promises.records = nil
	}
	c.inFlight = nil
	c.startReplica(0, oldDisk)
	c.requireRecovered("a")
}

func TestRebootedPeersElectAnOldDiskThatHasTheLongestLog(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	leader.isCutOff = true
	var oldDisk *vfs.MemFS
	for _, public := range []string{"a", "uncommitted"} {
		oldDisk = leader.copyDisk()
		require.NoError(t, leader.group.Propose([]byte(public), []byte("alice")))
		c.advance(10 * time.Millisecond)
	}
	require.Equal(t, PhaseFencing, c.restartProcess(0, oldDisk).getPhase())
	c.startReplica(1, c.replicas[1].copyDisk())
	c.startReplica(2, c.replicas[2].copyDisk())
	c.requireRecovered("a")
}

func TestEvidenceOverridesTheMark(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	oldDisk, oldMemory := c.replicas[1].copyDisk(), c.copyMemory(1)
	c.commit("a")
	restored := c.startProcess(1, oldDisk, oldMemory)
	require.True(t, restored.group.mark.isProven)
	c.advance(3 * time.Millisecond)
	require.Equal(t, PhaseFencing, restored.getPhase())
	c.requireRecovered("a")
}

func TestMarkIsNoProofForANodeThatHasForgottenAMove(t *testing.T) {
	membershipVersion := uint64(1)
	c := newSizedTestCluster(t, 3, 0, Options{GetMembershipVersion: func() uint64 { return membershipVersion }})
	c.electPreferredLeader().isCutOff = true
	membershipVersion = 0
	c.restartProcess(1, c.replicas[1].copyDisk())
	c.requireNoElection()
	c.requireRecovered()
}

func TestMarkThatCannotBeWrittenIsRemoved(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	readOnlyFile, err := leader.memory.Open("mark")
	require.NoError(t, err)
	leader.store.mark.file = readOnlyFile
	c.commit("a")
	names, err := leader.memory.List("")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestRebootsResumeInTurnAndTogether(t *testing.T) {
	for _, voterCount := range []int{3, 6, 18} {
		c := newSizedTestCluster(t, voterCount, 0, Options{})
		c.advance(time.Second)
		c.commit("a")
		for i := range 3 {
			c.startReplica(i, c.replicas[i].copyDisk())
			c.requireRecovered("a")
		}
		for i, r := range c.replicas {
			c.startReplica(i, r.copyDisk())
		}
		c.requireRecovered("a")
		c.commit("b")
	}
}

// The last three voters are a region. Afterwards the rebooted voter is needed for a quorum.
func TestVoterRebootsDuringACut(t *testing.T) {
	for _, voterCount := range []int{9, 12, 18} {
		c := newSizedTestCluster(t, voterCount, 0, Options{})
		c.advance(time.Second)
		for _, r := range c.replicas[voterCount-3:] {
			r.isCutOff = true
		}
		c.commit("a")
		rebooted := c.startReplica(1, c.replicas[1].copyDisk())
		c.advance(evidenceDelay + time.Second)
		require.Equal(t, PhaseActive, rebooted.getPhase())
		for _, r := range c.replicas[voterCount/2+1:] {
			r.isCutOff = true
		}
		c.restartProcess(0, c.replicas[0].copyDisk())
		c.advance(evidenceDelay + 2*time.Second)
		c.commit("b")
		c.requireRecovered("a", "b")
	}
}

// Replicas 0 to 2 commit an entry. Two of them return on old disks, and each must not count the other's reply.
func TestOldDisksDoNotVouchForEachOther(t *testing.T) {
	c := newSizedTestCluster(t, 5, 0, Options{})
	c.advance(time.Second)
	oldDisks := []*vfs.MemFS{c.replicas[1].copyDisk(), c.replicas[2].copyDisk()}
	c.replicas[3].isCutOff, c.replicas[4].isCutOff = true, true
	c.commit("a")
	c.replicas[0].isCutOff, c.replicas[3].isCutOff, c.replicas[4].isCutOff = true, false, false
	for i, oldDisk := range oldDisks {
		c.startReplica(i+1, oldDisk)
	}
	c.requireNoElection()
	c.requireRecovered("a")
}

// newOldDiskFault returns a fault that restarts a replica, with or without its mark, on any disk that it has had
// at an earlier call. A majority keeps its data. With restoresMemory, the mark is as old as the disk.
func newOldDiskFault(restoresMemory bool) diskFault {
	type backup struct{ disk, memory *vfs.MemFS }
	backups := map[int][]backup{}
	var restored []int
	return func(c *testCluster, index int) {
		for i, r := range c.replicas {
			backups[i] = append(backups[i], backup{disk: r.copyDisk(), memory: c.copyMemory(i)})
		}
		restored = slices.DeleteFunc(restored, func(i int) bool {
			r := c.replicas[i]
			return i == index || r.getPhase() == PhaseActive && !r.isDiskStalled
		})
		if len(restored) >= len(c.replicas)/2 {
			c.restartProcess(index, c.replicas[index].copyDisk())
			return
		}
		old := backups[index][c.random.IntN(len(backups[index]))]
		if !restoresMemory {
			old.memory = []*vfs.MemFS{c.replicas[index].memory, vfs.NewMem()}[c.random.IntN(2)]
		}
		restored = append(restored, index)
		// Without the peers' records, only the proofs protect the commits.
		for _, r := range c.replicas {
			r.store.promises.records = nil
		}
		c.startProcess(index, old.disk.CrashClone(vfs.CrashCloneCfg{}), old.memory)
	}
}

func TestCommitsSurviveRandomOldDisks(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, err := runRandomFaults(t, seed, Options{}, newOldDiskFault(false))
			require.NoError(t, err)
			c.commit("last")
		})
	}
}

func TestRandomOldDisksLoseCommitsIfTheMarkIsRestoredToo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		_, err := runRandomFaults(t, 2*seed, Options{}, newOldDiskFault(true))
		if err != nil && !errors.Is(err, errNotRecovered) {
			return
		}
	}
	t.Fatal("no seed applied different entries at one index")
}
