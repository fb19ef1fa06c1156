package rowlock

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// testRegion connects the services of nodes 1 to 3. Node 1 leads at first.
type testRegion struct {
	t         *testing.T
	services  map[txn.NodeID]*Service
	now       txn.Time
	leader    txn.NodeID
	learnedAt txn.Time
	// failedNode neither sends nor receives.
	failedNode txn.NodeID
	messages   []message.Message
	timers     []func()
	nextSerial uint64
}

func newTestRegion(t *testing.T) *testRegion {
	r, nodes := &testRegion{t: t, services: map[txn.NodeID]*Service{}, leader: 1}, []txn.NodeID{1, 2, 3}
	for _, node := range nodes {
		r.services[node] = &Service{
			Self: node, ListRegionNodes: func() []txn.NodeID { return nodes },
			Send: func(m message.Message) {
				m.From = node
				r.messages = append(r.messages, m)
			},
			GetLeader: func() (txn.NodeID, txn.Time) { return r.leader, r.learnedAt },
			ReadClock: func() txn.Time { return r.now },
			Now:       func() time.Time { return time.Unix(0, 0).Add(r.now.Sub(0)) },
			RunAfter:  func(_ time.Duration, run func()) { r.timers = append(r.timers, run) },
		}
	}
	return r
}

func (r *testRegion) deliverMessages() {
	for ; len(r.messages) > 0; r.messages = r.messages[1:] {
		if m := r.messages[0]; m.From != r.failedNode && m.To != r.failedNode {
			require.NoError(r.t, r.services[m.To].Receive(m))
		}
	}
}

func (r *testRegion) advanceClock(duration time.Duration) {
	for range duration / repeatInterval {
		timers := slices.Clone(r.timers)
		r.now, r.timers = r.now.Add(repeatInterval), nil
		for _, run := range timers {
			run()
		}
		r.deliverMessages()
	}
}

func (r *testRegion) changeLeader(leader txn.NodeID) {
	r.now = r.now.Add(time.Millisecond)
	r.leader, r.learnedAt = leader, r.now
}

func (r *testRegion) lockRow(node txn.NodeID) *Owner {
	r.nextSerial++
	o := r.services[node].NewOwner(txn.ID{Origin: node, Serial: r.nextSerial})
	o.SetLocks(newUpdateRequest(0, 0, 7).locks, nil)
	r.deliverMessages()
	return o
}

func (r *testRegion) releaseOwner(o *Owner, commit txn.Position) {
	o.Release(commit)
	r.deliverMessages()
}

func (r *testRegion) requireStatus(expected Status, o *Owner) Result {
	result, isLeaderSilent := o.GetResult()
	require.Equal(r.t, expected, result.Status)
	require.False(r.t, isLeaderSilent)
	return result
}

func TestLockSurvivesLeaderChanges(t *testing.T) {
	r := newTestRegion(t)
	holder := r.lockRow(3)
	for index, leader := range []txn.NodeID{2, 1, 3, 2} {
		r.requireStatus(Granted, holder)
		r.changeLeader(leader)
		waiter, commit := r.lockRow(leader), txn.Position{Time: txn.Time(index + 1)}
		r.advanceClock(2 * leaseDuration)
		r.requireStatus(Waiting, waiter)
		r.releaseOwner(holder, commit)
		require.Equal(t, commit, r.requireStatus(Granted, waiter).LastCommit)
		holder = waiter
	}
}

func TestNewLeaderLearnsTheCommitsThatThePreviousOneReceived(t *testing.T) {
	r, commit := newTestRegion(t), txn.Position{Time: 9}
	r.releaseOwner(r.lockRow(3), commit)
	r.changeLeader(2)
	require.Equal(t, commit, r.requireStatus(Granted, r.lockRow(1)).LastCommit)
}

func TestGrantOfThePreviousLeaderIsIgnored(t *testing.T) {
	r := newTestRegion(t)
	holder, waiter := r.lockRow(1), r.lockRow(3)
	holder.Release(txn.Position{})
	require.NoError(t, r.services[1].Receive(r.messages[0]))
	r.messages = r.messages[1:]
	r.changeLeader(2)
	r.deliverMessages()
	r.requireStatus(Waiting, waiter)
	r.advanceClock(repeatInterval)
	r.requireStatus(Granted, waiter)
}

func TestRecoveryWithFailedNodeEndsAtItsTimeout(t *testing.T) {
	r := newTestRegion(t)
	r.lockRow(1)
	r.failedNode = 1
	r.changeLeader(2)
	waiter := r.lockRow(3)
	r.advanceClock(recoveryTimeout - repeatInterval)
	r.requireStatus(Waiting, waiter)
	r.advanceClock(repeatInterval)
	r.requireStatus(Granted, waiter)

	r.releaseOwner(waiter, txn.Position{})
	r.changeLeader(3)
	r.advanceClock(leaseDuration)
	r.requireStatus(Granted, r.lockRow(2))
}

func TestSilentLeaderIsReported(t *testing.T) {
	r := newTestRegion(t)
	r.failedNode = 1
	waiter := r.lockRow(2)
	r.now = r.now.Add(time.Minute)
	r.advanceClock(maxUnansweredCount * repeatInterval)
	r.requireStatus(Waiting, waiter)
	r.advanceClock(repeatInterval)
	_, isLeaderSilent := waiter.GetResult()
	require.True(t, isLeaderSilent)
}
