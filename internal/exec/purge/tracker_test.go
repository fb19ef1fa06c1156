package purge

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

const startTime = txn.Time(1_700_000_000_000_000)

// testNode is node 1 of a region with three nodes.
type testNode struct {
	*Tracker
	t            *testing.T
	now          txn.Time
	state        LocalState
	frontier     txn.Seal
	log          strings.Builder
	requestCount int
	oldestCopy   txn.Seal
}

func newTestNode(t *testing.T, state LocalState) *testNode {
	cluster := config.Cluster{Regions: []string{"eu"}}
	for _, zone := range []string{"a", "b", "c"} {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: zone, Region: "eu", Zone: zone})
	}
	topology, err := cluster.BuildTopology()
	require.NoError(t, err)
	n := &testNode{t: t, now: startTime, state: state, frontier: state.Checkpoint.Through}
	n.Tracker = NewTracker(n.now, Config{
		Self: 1, Topology: topology, GetNodeName: func(id txn.NodeID) string { return string(rune('a' + id - 1)) },
		ListRetiredHosts: func() []string { return nil }, Deadline: DefaultDeadline, Logger: slog.New(slog.NewTextHandler(&n.log, nil)),
		Send: func(m message.Message) {
			if m.From = 1; m.To == 1 {
				require.NoError(t, n.Receive(n.now, m))
			}
		},
		ReadLocalState: func() LocalState { return n.state }, ReadFrontier: func() txn.Seal { return n.frontier },
		RequestCheckpoint: func() { n.requestCount++ }, FindOldestCopy: func() txn.Seal { return n.oldestCopy },
	})
	return n
}

// runRound delivers the node's own report, and one from each of the next len(points) nodes.
func (n *testNode) runRound(points ...Point) {
	n.now = n.now.Add(TickInterval)
	n.Tick(n.now)
	for i, point := range points {
		require.NoError(n.t, n.Receive(n.now, message.Message{From: txn.NodeID(i + 2), Public: encodeReport(point, txn.Seal{})}))
	}
}

func (n *testNode) mustPurgeFirst() bool { return n.MustPurgeFirst(func() txn.Time { return n.now }) }

func TestErasureIsConfirmedOnlyOnceEveryNodeAndHolderHasPurgedIt(t *testing.T) {
	erasure, earlier := txn.Position{Time: startTime - 10, TieBreak: 1}, txn.Position{Time: startTime - 20, TieBreak: 1}
	purged, behind := Point{Through: txn.Seal{Time: startTime}}, Point{Through: earlier.GetSeal()}
	waiting := Point{Through: purged.Through, Pending: []txn.Position{erasure}}
	n, holder := newTestNode(t, LocalState{Checkpoint: purged, LogsPurgedThrough: behind.Through}), purged
	n.AddHolder(func() Point { return holder })
	requirePending := func(expected string, points ...Point) {
		t.Helper()
		for range 8 {
			n.runRound(points...)
			require.False(t, n.GetConfirmedPoint().Covers(erasure))
		}
		require.True(t, n.GetConfirmedPoint().Covers(earlier))
		require.Equal(t, []string{expected}, n.ListPendingNodes(n.now, erasure.Time-1))
	}
	requirePending("a", purged, purged)
	n.state.LogsPurgedThrough, holder = purged.Through, behind
	requirePending("a", purged, purged)
	holder = purged
	requirePending("b", behind, purged)
	requirePending("c", purged, waiting)
	// Node c reports once and falls silent, so it may have copied the value from a peer since.
	n.runRound(purged, purged)
	requirePending("c", purged)
	n.runRound(purged, purged)
	require.True(t, n.GetConfirmedPoint().Covers(erasure))
	require.Error(t, n.Receive(n.now, message.Message{From: 4, Public: encodeReport(purged, txn.Seal{})}))
	require.Error(t, n.Receive(n.now, message.Message{From: 2, Public: []byte{0xFF}}))
}

func TestSilentNodeIsExemptOnlyWhileBothReplicasReportItKeyless(t *testing.T) {
	erasure := txn.Position{Time: startTime - 10, TieBreak: 1}
	early, late := Point{Through: txn.Seal{Time: startTime}}, Point{Through: txn.Seal{Time: startTime.Add(time.Minute)}}
	n := newTestNode(t, LocalState{Checkpoint: late, LogsPurgedThrough: late.Through})
	n.runRound(Point{}, Point{})
	isConfirmed := func(peerPoint Point, ownList, peerList []txn.NodeID) bool {
		n.config.ListKeylessReplicas = func() []txn.NodeID { return ownList }
		for range 4 {
			n.runRound()
			require.NoError(t, n.Receive(n.now, message.Message{From: 2, Public: encodeReport(peerPoint, txn.Seal{}, peerList...)}))
		}
		return n.GetConfirmedPoint().Covers(erasure)
	}
	silent := []txn.NodeID{3}
	require.False(t, isConfirmed(late, silent, nil))
	require.False(t, isConfirmed(late, nil, silent))
	require.Equal(t, []string{"c"}, n.ListPendingNodes(n.now, erasure.Time))
	require.False(t, isConfirmed(early, silent, silent), "the silent node's last records are not purged")
	require.True(t, isConfirmed(late, silent, silent))
	require.Empty(t, n.ListPendingNodes(n.now, erasure.Time))
}

func TestErasureWaitsForTheRecordOfATransactionThatReadItsValue(t *testing.T) {
	erasure, read, sequenced := txn.Position{Time: startTime - 10, TieBreak: 1}, txn.Seal{Time: startTime - 20}, txn.Seal{Time: startTime + 10}
	early, late := Point{Through: txn.Seal{Time: startTime}}, Point{Through: sequenced}
	n := newTestNode(t, LocalState{Checkpoint: late, LogsPurgedThrough: sequenced})
	isConfirmed := func(points ...Point) bool {
		for range 4 {
			n.runRound(points...)
		}
		require.True(t, n.GetConfirmedPoint().Covers(read.GetLastPosition()))
		return n.GetConfirmedPoint().Covers(erasure)
	}
	n.oldestCopy = read
	require.False(t, isConfirmed(early, early))
	require.Equal(t, []string{"a"}, n.ListPendingNodes(n.now, erasure.Time))
	n.AddCopy(Copy{From: read, To: sequenced})
	n.oldestCopy = txn.Seal{}
	require.False(t, isConfirmed(late, early))
	require.True(t, isConfirmed(late, late))
}

func TestPointStaysBoundedAndCoversNoPendingPosition(t *testing.T) {
	var pending []txn.Position
	for i := range 2 * maxPendingCount {
		pending = append(pending, txn.Position{Time: txn.Time(100 + i/3), TieBreak: uint64(i)})
	}
	point := NewPoint(txn.Seal{Time: startTime}, pending)
	require.Len(t, point.Pending, maxPendingCount)
	require.True(t, point.Covers(txn.Position{Time: 99}))
	for _, position := range pending {
		require.False(t, point.Covers(position))
	}
}

func TestNodeThatWasAwayPurgesBeforeItServes(t *testing.T) {
	recent, old := txn.Seal{Time: startTime.Add(-time.Minute)}, txn.Seal{Time: startTime.Add(-time.Hour)}
	for _, state := range []LocalState{{}, {Checkpoint: Point{Through: recent}}, {LogsStartSeal: recent}} {
		n := newTestNode(t, state)
		n.frontier.Time = n.now
		require.False(t, n.mustPurgeFirst())
	}
	for _, state := range []LocalState{{Checkpoint: Point{Through: old}}, {LogsStartSeal: old}} {
		state.OldestSegment, state.NewestSegment, state.IsCaughtUp = 5, 6, true
		n := newTestNode(t, state)
		n.runRound()
		require.False(t, n.mustPurgeFirst(), "an isolated node serves what it can")
		runRounds := func() bool {
			for range 3 {
				n.frontier.Time = n.now
				n.runRound()
			}
			return n.mustPurgeFirst()
		}
		require.True(t, runRounds())
		require.Positive(t, n.requestCount)
		n.state.Checkpoint.Through, n.state.OldestSegment = n.frontier, 6
		require.True(t, runRounds())
		// Two replicas of some rows are down, so the last old segment stays.
		for start := n.now; n.now.Sub(start) < 10*time.Minute; n.state.Checkpoint.Through = n.frontier {
			require.True(t, runRounds())
		}
		require.Contains(t, n.log.String(), "refuses clients until")
		n.state.OldestSegment = math.MaxUint32
		require.False(t, runRounds())
	}
}

func TestCorruptLogsOfUnknownAgeArePurgedBeforeServing(t *testing.T) {
	n := newTestNode(t, LocalState{HasCorruptLogs: true, IsCaughtUp: true})
	for range 5 {
		n.frontier.Time, n.state.Checkpoint.Through.Time = n.now, n.now
		n.runRound()
		require.True(t, n.mustPurgeFirst())
	}
	n.state.HasCorruptLogs, n.state.OldestSegment = false, 1
	n.runRound()
	require.False(t, n.mustPurgeFirst())
}

func TestNodeThatReturnsInTimeKeepsServingUntilItsFirstCheckpoint(t *testing.T) {
	stoppedAt := startTime.Add(time.Second - DefaultDeadline.GetMaxAbsence())
	n := newTestNode(t, LocalState{Checkpoint: Point{Through: txn.Seal{Time: stoppedAt}}, IsCaughtUp: true})
	for n.now.Sub(startTime) < time.Minute {
		n.frontier.Time = n.now
		require.False(t, n.mustPurgeFirst())
		n.runRound()
	}
}

func TestPausedNodeRefusesClientsBeforeItsNextTick(t *testing.T) {
	n := newTestNode(t, LocalState{Checkpoint: Point{Through: txn.Seal{Time: startTime}}, IsCaughtUp: true})
	n.runRound()
	require.False(t, n.mustPurgeFirst())
	n.now = n.now.Add(time.Hour)
	n.frontier.Time = n.now
	require.True(t, n.mustPurgeFirst())
}

func TestWarningPrecedesTheDeadline(t *testing.T) {
	n := newTestNode(t, LocalState{})
	backlog := Backlog{Count: 1, OldestAt: startTime}
	n.RecordBacklog(startTime.Add(2*time.Minute), backlog)
	require.Empty(t, n.log.String())
	n.RecordBacklog(startTime.Add(3*time.Minute), backlog)
	n.RecordBacklog(startTime.Add(3*time.Minute+time.Second), backlog)
	require.Equal(t, 1, strings.Count(n.log.String(), "[a b c]"))
}

func TestReplicasHavePurgedOnlyIfBothReportProgress(t *testing.T) {
	n := newTestNode(t, LocalState{})
	behind, ahead := Point{Through: txn.Seal{Time: startTime - 1}}, Point{Through: txn.Seal{Time: startTime + 1}}
	n.runRound(ahead)
	require.False(t, n.HaveReplicasPurged(n.now, startTime), "one replica has never reported")
	n.runRound(ahead, behind)
	require.False(t, n.HaveReplicasPurged(n.now, startTime), "one replica is stalled too")
	n.runRound(ahead, ahead)
	require.True(t, n.HaveReplicasPurged(n.now, startTime))
	require.False(t, n.HaveReplicasPurged(n.now.Add(silenceTimeout), startTime), "the replicas are down")
}
