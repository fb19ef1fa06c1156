package raftlog

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

var seedCount = flag.Uint64("seeds", 6, "number of seeds of TestCommitsSurviveRandomWipes")

var errNotRecovered = errors.New("the healed group has not recovered")

// copyDisk returns what a power loss would leave of the replica's files.
func (r *testReplica) copyDisk() *vfs.MemFS { return r.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (r *testReplica) getPhase() Phase { return r.group.GetStatus().Phase }

// commit commits an entry through the current leader.
func (c *testCluster) commit(public string) {
	c.t.Helper()
	index := slices.IndexFunc(c.replicas, func(r *testReplica) bool { return !r.isCutOff && r.group.GetLeadershipTerm() != 0 })
	require.GreaterOrEqual(c.t, index, 0, "the group has no leader")
	require.NoError(c.t, c.replicas[index].group.Propose([]byte(public), []byte("alice")))
	c.advance(10 * time.Millisecond)
	require.Contains(c.t, c.replicas[index].applied, public+"/alice")
}

// requireRecovered heals the network, and expects every replica to be active with the given entries.
func (c *testCluster) requireRecovered(expected ...string) {
	c.t.Helper()
	for _, r := range c.replicas {
		r.isCutOff = false
	}
	c.advance(3 * time.Second)
	for i := range expected {
		expected[i] += "/alice"
	}
	for _, r := range c.replicas {
		require.Equal(c.t, PhaseActive, r.getPhase())
		require.Equal(c.t, expected, r.applied)
	}
}

func TestNewGroupStartsOnlyWhenAllVotersHaveJoined(t *testing.T) {
	c := newTestCluster(t)
	c.replicas[2].isCutOff = true
	c.advance(5 * time.Second)
	require.Zero(t, c.replicas[0].group.GetStatus().Term)
	c.replicas[2].isCutOff = false
	c.advance(200 * time.Millisecond)
	c.commit("a")
}

// Only replicas 0 and 1 have entry b. If replica 1 lost it and then voted for replica 2, b would vanish.
func TestWipedReplicaDoesNotElectALaggingOne(t *testing.T) {
	for _, trustsDisk := range []bool{false, true} {
		c := newSizedTestCluster(t, 3, 0, Options{UnsafeTrustDisk: trustsDisk})
		c.advance(20 * time.Millisecond)
		c.commit("a")
		c.replicas[2].isCutOff = true
		c.commit("b")
		c.replicas[0].isCutOff, c.replicas[2].isCutOff = true, false
		for range 2 {
			c.startReplica(1, vfs.NewCrashableMem())
			c.advance(3 * time.Second)
			c.startReplica(1, c.replicas[1].copyDisk())
			c.advance(3 * time.Second)
			if trustsDisk {
				require.NotZero(t, c.replicas[2].group.GetLeadershipTerm(), "the scenario must elect replica 2 without the check")
				break
			}
			require.Zero(t, c.replicas[2].group.GetLeadershipTerm())
			require.Equal(t, PhaseFencing, c.replicas[1].getPhase())
		}
		if !trustsDisk {
			c.requireRecovered("a", "b")
		}
	}
}

// Replica 1 forgets that it elected replica 2, and must not help the old leader to commit.
func TestWipedReplicaDoesNotFollowADeposedLeader(t *testing.T) {
	c := newTestCluster(t)
	oldLeader := c.electPreferredLeader()
	oldLeader.isCutOff, oldLeader.isPaused = true, true
	c.advance(2 * time.Second)
	c.commit("kept")
	oldLeader.isCutOff, oldLeader.isPaused, c.replicas[2].isCutOff = false, false, true
	c.inFlight = nil
	c.startReplica(1, vfs.NewCrashableMem())
	require.NoError(t, oldLeader.group.Propose([]byte("lost"), nil))
	c.advance(3 * time.Second)
	require.Empty(t, oldLeader.applied)
	c.requireRecovered("kept")
}

// Replica 2 stands for a superseded incarnation, of which replica 1 learns only with the reply of replica 0.
func TestWipedReplicaDiscardsRepliesFromBeforeAMove(t *testing.T) {
	var membershipVersion uint64
	c := newSizedTestCluster(t, 3, 0, Options{GetMembershipVersion: func() uint64 { return membershipVersion }})
	c.advance(20 * time.Millisecond)
	c.commit("a")
	c.replicas[0].isCutOff = true
	c.startReplica(1, vfs.NewCrashableMem())
	c.advance(time.Second)
	require.Len(t, c.replicas[1].group.rejoin.replies, 1)
	membershipVersion++
	c.replicas[0].isCutOff, c.replicas[2].isCutOff = false, true
	c.advance(3 * time.Second)
	require.Equal(t, PhaseFencing, c.replicas[1].getPhase())
	c.requireRecovered("a")
}

func TestEachReplicaRejoinsFromAnEmptyOrOldDisk(t *testing.T) {
	for index := range 3 {
		for _, isEmpty := range []bool{false, true} {
			c := newTestCluster(t)
			c.electPreferredLeader()
			c.commit("a")
			disk := c.replicas[index].copyDisk()
			if isEmpty {
				disk = vfs.NewCrashableMem()
			}
			c.commit("b")
			r := c.startReplica(index, disk)
			c.advance(3 * time.Millisecond)
			require.True(t, r.group.log.state.hasLostData)
			c.requireRecovered("a", "b")

			// The rejoined replica is half of a quorum.
			c.replicas[(index+1)%3].isCutOff = true
			c.advance(2 * time.Second)
			c.commit("c")
		}
	}
}

func TestRejoinKeepsTheLeaderAndNeedsNoElectionTimeout(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.commit("a")
	require.True(t, leader.group.Truncate(2, []byte("a"), nil))
	wiped := c.startReplica(2, vfs.NewCrashableMem())
	c.advance(100 * time.Millisecond)
	require.Greater(t, leader.group.GetLeadershipTerm(), uint64(initialTerm+1))
	require.Equal(t, PhaseActive, wiped.getPhase())
	require.Equal(t, []byte("a"), wiped.restored.Data)
}

func TestRestartOnTheOwnDiskKeepsTheTerm(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.commit("a")
	c.startReplica(1, c.replicas[1].copyDisk())
	c.requireRecovered("a")
	require.EqualValues(t, initialTerm+1, leader.group.GetLeadershipTerm())
}

func TestTwoReplicasResumeWithoutTheThird(t *testing.T) {
	for returning := range 2 {
		c := newTestCluster(t)
		c.electPreferredLeader()
		c.commit("a")
		c.replicas[0].isCutOff, c.replicas[1].isCutOff = true, true
		c.advance(3 * time.Second)
		c.restartProcess(returning, c.replicas[returning].copyDisk())
		c.advance(evidenceDelay + time.Second)
		c.commit("b")
		c.requireRecovered("a", "b")
	}
}

// All replicas restart, and the disk of replica 1 lacks b. After a delay the leader has saved that
// acknowledgement. Without one, only the leader's longer log shows that something may be missing.
func TestOldDiskInARestartOfAllReplicas(t *testing.T) {
	for _, delay := range []time.Duration{0, promiseSaveInterval} {
		c := newTestCluster(t)
		c.electPreferredLeader()
		c.commit("a")
		oldDisk := c.replicas[1].copyDisk()
		c.replicas[2].isCutOff = true
		c.commit("b")
		c.advance(delay)
		c.commit("c")
		c.inFlight = nil
		c.startReplica(0, c.replicas[0].copyDisk())
		restored := c.startReplica(1, oldDisk)
		c.startReplica(2, c.replicas[2].copyDisk())
		c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft && m.From == 1 }
		c.advance(1500 * time.Millisecond)
		require.Equal(t, delay > 0, restored.group.log.state.hasLostData)
		for _, r := range c.replicas {
			require.Zero(t, r.group.GetLeadershipTerm())
		}
		c.holdMessage = nil
		c.requireRecovered("a", "b", "c")
	}
}

func TestTwoWipedReplicasStopTheGroup(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	c.commit("a")
	c.startReplica(0, vfs.NewCrashableMem())
	c.startReplica(1, vfs.NewCrashableMem())
	c.advance(5 * time.Second)
	for _, r := range c.replicas {
		require.Zero(t, r.group.GetLeadershipTerm())
	}
}

func TestCorruptEntryStopsTheLeaderWhichThenRejoins(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.replicas[2].isCutOff = true
	var expected []string
	for i := range 30 {
		expected = append(expected, fmt.Sprintf("public-%03d", i))
		c.commit(expected[i])
	}
	corruptText(t, leader.fs, findFiles(t, &leader.store.public, "public-001")[0], "public-001")
	c.replicas[2].isCutOff = false
	require.ErrorIs(t, c.advanceWithError(time.Second), ErrCorrupt)

	require.NoError(t, leader.store.Close())
	restarted := c.startReplica(0, leader.fs)
	listDirectories := func() []string {
		names, err := leader.fs.List(restarted.store.config.Directory)
		require.NoError(t, err)
		return names
	}
	suffix := fmt.Sprint(setAsideInfix, int64(c.now))
	require.ElementsMatch(t, []string{"log", "personal-log", "log" + suffix, "personal-log" + suffix}, listDirectories())
	require.Equal(t, PhaseFencing, restarted.getPhase())
	c.requireRecovered(expected...)
	c.advance(restarted.store.config.SegmentAge)
	c.commit("last")
	require.ElementsMatch(t, []string{"log", "personal-log", "log" + suffix}, listDirectories())
}

// diskFault may restart replica index on other files.
type diskFault func(c *testCluster, index int)

// wipeMinority wipes the replica unless a majority might then lack its data.
func wipeMinority(c *testCluster, index int) {
	lostCount := 0
	for _, r := range c.replicas {
		if r.group.log.state.hasLostData || r.group.log.state.term == 0 || r.getPhase() == PhaseVerifying {
			lostCount++
		}
	}
	if lostCount < len(c.replicas)/2 && !slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.isDiskStalled }) {
		c.startReplica(index, vfs.NewCrashableMem())
	}
}

// runRandomFaults applies loseDisk, and restarts and isolates replicas, while messages are delayed across
// restarts. It returns an error if two replicas ever commit different entries at one index.
func runRandomFaults(t *testing.T, seed uint64, options Options, loseDisk diskFault) (*testCluster, error) {
	c := newSizedTestCluster(t, 3+2*int(seed%2), seed, options)
	c.advance(50 * time.Millisecond)
	slowNode := 0
	c.holdMessage = func(m message.Message) bool {
		return c.random.IntN(2) == 0 || (int(m.From) == slowNode && c.random.IntN(100) > 0)
	}
	var committed []string
	for step := range 400 {
		index := c.random.IntN(len(c.replicas))
		switch r := c.replicas[index]; c.random.IntN(16) {
		case 0:
			loseDisk(c, index)
		case 1:
			c.startReplica(index, r.copyDisk())
		case 2:
			r.isCutOff = true
		case 3:
			r.isDiskStalled = true
		case 4:
			slowNode = index + 1
		case 5, 6, 7, 8, 9, 10:
			r.isCutOff, r.isDiskStalled = false, false
		}
		for _, r := range c.replicas {
			if r.group.GetLeadershipTerm() != 0 {
				_ = r.group.Propose(fmt.Append(nil, step), []byte("alice"))
			}
		}
		err := c.advanceWithError(time.Duration(1+c.random.IntN(150)) * time.Millisecond)
		if errors.Is(err, ErrFork) {
			return c, err
		}
		require.NoError(t, err)
		for i, r := range c.replicas {
			commonCount := min(len(r.applied), len(committed))
			if !slices.Equal(r.applied[:commonCount], committed[:commonCount]) {
				return c, fmt.Errorf("at step %d replica %d has applied %v, expected %v", step, i, r.applied, committed)
			}
			committed = append(committed, r.applied[commonCount:]...)
		}
	}
	c.holdMessage = nil
	for _, r := range c.replicas {
		r.isCutOff, r.isDiskStalled = false, false
	}
	c.advance(5 * time.Second)
	for i, r := range c.replicas {
		if len(r.applied) < len(committed) || !slices.Equal(r.applied[:len(committed)], committed) || r.getPhase() != PhaseActive {
			return c, fmt.Errorf("replica %d ends in phase %v with %v, expected %v: %w", i, r.getPhase(), r.applied, committed, errNotRecovered)
		}
	}
	return c, nil
}

func TestCommitsSurviveRandomWipes(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, err := runRandomFaults(t, seed, Options{}, wipeMinority)
			require.NoError(t, err)
			c.commit("last")
		})
	}
}

func TestRandomWipesLoseCommitsIfDisksAreTrusted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if _, err := runRandomFaults(t, 2*seed, Options{UnsafeTrustDisk: true}, wipeMinority); err != nil && !errors.Is(err, errNotRecovered) {
			return
		}
	}
	t.Fatal("no seed applied different entries at one index")
}
