package raftlog

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

type testReplica struct {
	fs, memory              *vfs.MemFS
	store                   *Store
	group                   *Group
	applied                 []string
	restored                Snapshot
	isDiskStalled, isCutOff bool
	isPaused                bool
}

func (r *testReplica) ObserveAppend(Entry) error { return nil }

func (r *testReplica) Apply(entry Entry) error {
	if len(entry.Public) > 0 {
		r.applied = append(r.applied, string(entry.Public)+"/"+string(entry.Personal))
	}
	return nil
}

func (r *testReplica) CheckSnapshot(Snapshot, uint64) error { return nil }

func (r *testReplica) Restore(snapshot Snapshot) error {
	r.restored, r.applied = snapshot, nil
	return nil
}

// testCluster is replicas with 1 ms of network delay. replicas[0] is the preferred leader.
type testCluster struct {
	t        *testing.T
	now      txn.Time
	options  Options
	random   *rand.Rand
	voters   []txn.NodeID
	replicas []*testReplica
	inFlight []message.Message
	// witness holds exclusions as node witnessID. It is nil while it is down.
	witness *Store
	// formerVoters is set by addVoters.
	formerVoters []txn.NodeID
	// holdMessage may be nil. A message for which it returns true stays in flight.
	holdMessage func(message.Message) bool
}

const witnessID = 99

func newTestCluster(t *testing.T) *testCluster { return newSizedTestCluster(t, 3, 0, Options{}) }

func newSizedTestCluster(t *testing.T, voterCount int, seed uint64, options Options) *testCluster {
	c := &testCluster{
		t: t, now: startTime, options: options, random: rand.New(rand.NewPCG(seed, 0)), replicas: make([]*testReplica, voterCount),
	}
	for i := range c.replicas {
		c.voters = append(c.voters, txn.NodeID(i+1))
	}
	for i := range c.replicas {
		c.startReplica(i, vfs.NewCrashableMem())
	}
	return c
}

// startReplica replaces replica i with one that starts on fs after a reboot.
func (c *testCluster) startReplica(i int, fs *vfs.MemFS) *testReplica {
	return c.startProcess(i, fs, vfs.NewMem())
}

// restartProcess replaces replica i with one that starts on fs, and finds the mark of its predecessor.
func (c *testCluster) restartProcess(i int, fs *vfs.MemFS) *testReplica {
	return c.startProcess(i, fs, c.replicas[i].memory)
}

func (c *testCluster) startProcess(i int, fs, memory *vfs.MemFS) *testReplica {
	config := newStoreConfig(fs)
	config.Self, config.Groups, config.UnsafeTrustDisk = txn.NodeID(i+1), []GroupID{7}, c.options.UnsafeTrustDisk
	config.GetMembershipVersion, config.MarkFS, config.MarkPath = c.options.GetMembershipVersion, memory, "mark"
	config.ExclusionDelay = c.options.ExclusionDelay
	var witnesses []txn.NodeID
	if config.ExclusionDelay != 0 {
		witnesses = []txn.NodeID{witnessID}
	}
	if c.formerVoters != nil && i >= len(c.formerVoters) {
		config.AddedGroups = config.Groups
	}
	store, err := OpenOrSetAside(c.now, config)
	require.NoError(c.t, err)
	r := &testReplica{fs: fs, memory: memory, store: store}
	r.group, err = store.StartGroup(c.now, GroupConfig{
		Timing: Timing{50 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond},
		ID:     7, Voters: c.voters, FormerVoters: c.formerVoters, Witnesses: witnesses, PreferredLeader: 1, Rand: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		Send: func(m message.Message) {
			if bytes.Contains(m.Public, []byte("alice")) {
				c.t.Fatal("a personal section is in Message.Public")
			}
			m.From = config.Self
			c.inFlight = append(c.inFlight, m)
		},
	}, r)
	require.NoError(c.t, err)
	// The witness records no promise.
	r.group.CheckPromise(Promise{})
	c.replicas[i] = r
	return r
}

func (c *testCluster) isCutOff(node txn.NodeID) bool {
	if node == witnessID {
		return c.witness == nil
	}
	return c.replicas[node-1].isCutOff
}

func (c *testCluster) deliverMessage(m message.Message) {
	to := &testReplica{store: c.witness}
	if m.To != witnessID {
		to = c.replicas[m.To-1]
	}
	switch {
	case to.isPaused || c.isCutOff(m.From) || c.isCutOff(m.To):
	case m.Kind == message.ExclusionRequest:
		reply, err := to.store.AnswerExclusionRequest(m, c.random)
		require.NoError(c.t, err)
		reply.From = m.To
		c.inFlight = append(c.inFlight, reply)
	default:
		require.NoError(c.t, to.group.Step(c.now, m))
	}
}

func (c *testCluster) advanceWithError(duration time.Duration) error {
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(time.Millisecond) {
		messages := c.inFlight
		c.inFlight = nil
		for _, m := range messages {
			if c.holdMessage != nil && c.holdMessage(m) {
				c.inFlight = append(c.inFlight, m)
			} else {
				c.deliverMessage(m)
			}
		}
		for _, r := range c.replicas {
			if r.isPaused {
				continue
			}
			if err := r.group.Tick(c.now); err != nil {
				return err
			}
			if !r.isDiskStalled {
				runJob(c.t, r.store, c.now)
			}
		}
	}
	return nil
}

func (c *testCluster) advance(duration time.Duration) {
	require.NoError(c.t, c.advanceWithError(duration))
}

func (c *testCluster) electPreferredLeader() *testReplica {
	c.advance(20 * time.Millisecond)
	require.EqualValues(c.t, initialTerm+1, c.replicas[0].group.GetLeadershipTerm())
	return c.replicas[0]
}

func TestEntryCommitsOnlyWhenAQuorumHasSyncedIt(t *testing.T) {
	for synced := range 3 {
		c := newTestCluster(t)
		leader := c.electPreferredLeader()
		for i, r := range c.replicas {
			r.isDiskStalled = i != synced
		}
		require.NoError(t, leader.group.Propose([]byte("public"), []byte("alice")))
		c.advance(200 * time.Millisecond)
		for _, r := range c.replicas {
			require.Empty(t, r.applied)
		}
		c.replicas[(synced+1)%3].isDiskStalled = false
		c.advance(10 * time.Millisecond)
		for _, r := range c.replicas {
			require.Equal(t, []string{"public/alice"}, r.applied)
		}
	}
}

func TestCommitIndexAloneNeedsNoJob(t *testing.T) {
	c := newTestCluster(t)
	leader, follower := c.electPreferredLeader(), c.replicas[1]
	jobCount := follower.store.GetStatus().JobCount
	require.NoError(t, leader.group.Propose([]byte("public"), nil))
	c.advance(2 * time.Second)
	require.Len(t, follower.applied, 1)
	require.Equal(t, jobCount+1, follower.store.GetStatus().JobCount)
}

func TestElectionWaitsForDurableVotes(t *testing.T) {
	for _, stalled := range [][]int{{0}, {1, 2}} {
		c := newTestCluster(t)
		c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft }
		c.advance(20 * time.Millisecond)
		for _, i := range stalled {
			require.Equal(t, PhaseActive, c.replicas[i].group.GetStatus().Phase)
			c.replicas[i].isDiskStalled = true
		}
		c.holdMessage = nil
		c.advance(200 * time.Millisecond)
		require.Zero(t, c.replicas[0].group.GetStatus().Leader)
		c.replicas[stalled[0]].isDiskStalled = false
		c.electPreferredLeader()
	}
}

func TestLeaderSurvivesAFollowersReturnAndAStallOfAllNodes(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.replicas[2].isCutOff = true
	c.advance(3 * time.Second)
	c.replicas[2].isCutOff = false
	c.advance(time.Second)

	// The followers resume before the leader does.
	c.now, leader.isPaused = c.now.Add(5*time.Second), true
	c.advance(100 * time.Millisecond)
	leader.isPaused = false
	c.advance(time.Second)
	for _, r := range c.replicas {
		require.EqualValues(t, 1, r.group.GetStatus().Leader)
		require.EqualValues(t, initialTerm+1, r.group.GetStatus().Term)
	}
}

func TestIsolatedLeaderIsReplacedAndStepsDown(t *testing.T) {
	c := newTestCluster(t)
	oldLeader := c.electPreferredLeader()
	oldLeader.isCutOff = true
	require.NoError(t, oldLeader.group.Propose([]byte("lost"), nil))
	c.advance(550 * time.Millisecond)
	newLeader := c.replicas[c.replicas[1].group.GetStatus().Leader-1]
	require.EqualValues(t, initialTerm+2, newLeader.group.GetLeadershipTerm())
	require.NoError(t, newLeader.group.Propose([]byte("kept"), nil))
	c.advance(2 * time.Second)
	require.Zero(t, oldLeader.group.GetLeadershipTerm())
	require.Error(t, oldLeader.group.Propose([]byte("refused"), nil))
	oldLeader.isCutOff = false
	c.advance(200 * time.Millisecond)
	require.Equal(t, []string{"kept/"}, oldLeader.applied)
}

func TestLaggingReplicaTakesASnapshot(t *testing.T) {
	c := newTestCluster(t)
	leader, lagging := c.electPreferredLeader(), c.replicas[2]
	lagging.isCutOff = true
	for _, public := range []string{"a", "b", "c"} {
		require.NoError(t, leader.group.Propose([]byte(public), nil))
	}
	require.False(t, leader.group.Truncate(3, nil, nil), "entry 3 is not applied")
	c.advance(10 * time.Millisecond)
	require.True(t, leader.group.Truncate(3, []byte("a, b"), []byte("c")))
	lagging.isCutOff = false
	c.advance(200 * time.Millisecond)
	require.Equal(t, Snapshot{Index: 3, Term: initialTerm + 1, Data: []byte("a, b"), Attachment: []byte("c")}, lagging.restored)
	require.Equal(t, []string{"c/"}, lagging.applied)
}

func TestAnnouncedStallDelaysAnElectionByAtMostMaxStall(t *testing.T) {
	c := newTestCluster(t)
	leader, follower := c.electPreferredLeader(), c.replicas[1]
	leader.group.AnnounceStall(time.Hour)
	leader.isPaused = true
	c.advance(MaxStall)
	require.EqualValues(t, 1, follower.group.GetStatus().Leader)
	c.advance(time.Second)
	require.Greater(t, follower.group.GetStatus().Term, uint64(initialTerm+1))
}
