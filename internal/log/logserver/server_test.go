package logserver

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

var seedCount = flag.Int("seeds", 2, "number of seeds of TestStreamsAgreeUnderFaults")

// injectFaults crashes, isolates and skews random nodes, with loss and reordering throughout.
func (c *testCluster) injectFaults(duration time.Duration) {
	c.faultPercent = 3
	for end := c.now.Add(duration); c.now < end; {
		node := c.nodes[c.random.IntN(len(c.nodes))]
		switch c.random.IntN(8) {
		case 0, 1, 2:
			c.crashNode(node)
		case 3:
			node.isCutOff = true
		case 4:
			node.clockOffset = time.Duration(c.random.IntN(200)-100) * time.Millisecond
		default:
			c.startAllNodes()
		}
		c.advance(time.Duration(c.random.IntN(600_000)) * time.Microsecond)
	}
	c.faultPercent = 0
}

// containsText reports whether a file in one of node's directories contains text.
func (c *testCluster) containsText(node *testNode, directory string, text []byte) bool {
	names, err := node.fs.List("data/" + directory)
	c.check(err)
	for _, name := range names {
		file, err := node.fs.Open(node.fs.PathJoin("data", directory, name))
		c.check(err)
		data, err := io.ReadAll(file)
		c.check(err)
		c.check(file.Close())
		if bytes.Contains(data, text) {
			return true
		}
	}
	return false
}

func (c *testCluster) getReplicaStatus(node txn.NodeID, stream txn.Stream) ReplicaStatus {
	for _, status := range c.nodes[node-1].server.GetStatus().Replicas {
		if status.Stream == stream {
			return status
		}
	}
	c.t.Fatalf("node %d does not store stream %v", node, stream)
	return ReplicaStatus{}
}

// fetchReadIndex returns the replies of node's replicas, without letting any time pass.
func (c *testCluster) fetchReadIndex(node *testNode) []ReplicaProgress {
	request := NewReadIndexRequest(node.id, 1, c.topology.GetHomes().With(txn.Global))
	request.From = node.id
	c.check(node.server.Step(c.getClock(node), request))
	c.advance(0)
	return node.readIndexReplies
}

// requireReadIndexesCoverDeliveries checks every pair of zones that replies, each millisecond, until
// all replicas reply.
func (c *testCluster) requireReadIndexesCoverDeliveries() {
	for deadline := c.now.Add(10 * time.Second); ; c.advance(time.Millisecond) {
		replyCount := 0
		for region := range c.topology.GetRegions().All() {
			staleCounts := map[txn.Stream]int{}
			for _, id := range c.topology.ListRegionNodes(region) {
				delivered := maps.Clone(c.history.regionSeals[region])
				for _, reply := range c.fetchReadIndex(c.nodes[id-1]) {
					if replyCount++; reply.Appended.Less(delivered[reply.Stream]) {
						staleCounts[reply.Stream]++
					}
					require.Less(c.t, staleCounts[reply.Stream], 2, "stream %v in region %d", reply.Stream, region)
				}
			}
		}
		if replyCount == len(c.nodes)*len(c.streams) {
			return
		}
		require.Less(c.t, c.now, deadline, "a replica does not answer read index requests")
	}
}

// The cluster's history checks each delivery: all nodes see the same hash chain, before and after a
// crash of all of them, and no record appears twice.
func TestStreamsAgreeUnderFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		partitionCount := 1 + int(seed%2)
		t.Run(fmt.Sprintf("seed=%d,k=%d", seed, partitionCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, partitionCount)
			c.startLoad()
			c.injectFaults(14 * time.Second)
			for _, node := range c.nodes {
				c.crashNode(node)
			}
			c.startAllNodes()
			c.requireReadIndexesCoverDeliveries()
			c.requireCaughtUp()
			require.Greater(t, len(c.history.deliveredAt), 300)
			for _, node := range c.nodes {
				require.False(t, c.containsText(node, raftlog.PublicDirectory, []byte(canaryPrefix)))
				for home := range c.topology.GetRegions().All() {
					isFound := c.containsText(node, raftlog.PersonalDirectory, fmt.Append(nil, canaryPrefix, home))
					require.Equal(t, home == c.getRegion(node.id), isFound, "home %d on node %d", home, node.id)
				}
			}
		})
	}
}

func TestSameSeedGivesTheSameTrace(t *testing.T) {
	t.Parallel()
	computeTrace := func(seed uint64) uint64 {
		c := newTestCluster(t, seed, 1)
		c.startLoad()
		c.injectFaults(5 * time.Second)
		return c.trace.Sum64()
	}
	expected := computeTrace(7)
	require.Equal(t, expected, computeTrace(7))
	require.NotEqual(t, expected, computeTrace(8))
}

func TestTruncationWaitsForExecutorsAndMirrorsAndThenDeletesFiles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	eu, us := txn.Stream{Home: 0}, txn.Stream{Home: 1}
	c.advance(time.Second)
	canary := formatCanary(0, c.submitRecord(c.nodes[0], txn.NewHomeSet(0)).ID)
	c.nodes[2].isCheckpointFrozen = true
	c.advance(13 * time.Second)
	require.True(t, c.containsText(c.nodes[0], raftlog.PersonalDirectory, canary))
	require.LessOrEqual(t, c.getReplicaStatus(1, us).FirstSequence, c.nodes[2].checkpoint[1].Sequence+1)
	require.LessOrEqual(t, c.getReplicaStatus(4, us).FirstSequence, c.nodes[2].checkpoint[1].Sequence+1)

	c.nodes[2].isCheckpointFrozen = false
	c.advance(3 * time.Second)
	home := c.getReplicaStatus(4, us)
	require.Greater(t, home.FirstSequence, uint64(200))
	require.Greater(t, home.LastSequence-home.FirstSequence, uint64(txn.MaxRecordLifetime/txn.DormantAppendInterval)-2)
	for _, node := range c.nodes[:3] {
		require.False(t, c.containsText(node, raftlog.PersonalDirectory, canary))
		require.Less(t, node.server.GetStatus().SegmentCount, 25)
	}

	mirrored := c.getReplicaStatus(7, eu).LastSequence
	for _, node := range c.nodes[6:] {
		c.crashNode(node)
	}
	c.advance(12 * time.Second)
	require.LessOrEqual(t, c.getReplicaStatus(1, eu).FirstSequence, mirrored+10)
	require.LessOrEqual(t, c.getReplicaStatus(4, eu).FirstSequence, mirrored+10)
	c.startAllNodes()
	c.requireCaughtUp()
}

func TestReplicaBehindTheTruncationPointCatchesUpFromASnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	us, lagging := txn.Stream{Home: 1}, c.nodes[2]
	c.advance(time.Second)
	lagging.dropsRaftMessages = true
	c.advance(5 * time.Second)
	require.Greater(t, c.getReplicaStatus(2, us).FirstIndex, c.getReplicaStatus(lagging.id, us).LastIndex+1)
	lagging.dropsRaftMessages = false
	c.advance(300 * time.Millisecond)

	// The region can advance only if the restored replica survives a restart and acknowledges entries.
	c.crashNode(lagging)
	c.startAllNodes()
	c.crashNode(c.nodes[1])
	sequence := c.history.getTail(us).Sequence
	c.advance(2 * time.Second)
	require.Greater(t, c.getReplicaStatus(lagging.id, us).LastSequence, sequence)
}

// The delays are simulated, so this counts network hops and syncs rather than measuring speed.
func TestCommitPathsHaveNoAvoidableWaits(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(100 * time.Millisecond)
	for _, stream := range c.streams {
		require.EqualValues(t, 1, c.getReplicaStatus(1, stream).Leader)
	}
	c.advance(3 * time.Second)

	// At every phase of the grid, a record waits only for the next point.
	const minLatency = 3*zoneDelay + syncDelay + time.Millisecond
	var latencies []time.Duration
	for range txn.BusyAppendInterval / time.Millisecond {
		submittedAt := c.now
		local := c.submitRecord(c.nodes[1], txn.NewHomeSet(0))
		c.advance(4*txn.BusyAppendInterval + time.Millisecond)
		require.Contains(t, c.history.deliveredAt, homedID{local.ID, 0})
		latencies = append(latencies, c.history.deliveredAt[homedID{local.ID, 0}].Sub(submittedAt))
	}
	require.LessOrEqual(t, slices.Min(latencies), minLatency)
	require.Less(t, slices.Max(latencies), minLatency+txn.BusyAppendInterval)
	t.Log(latencies)

	fragment := c.submitRecord(c.nodes[1], txn.NewHomeSet(0, 1))
	c.advance(3*wideAreaDelay + 20*time.Millisecond + 2*txn.BusyAppendInterval)
	for _, stream := range c.streams[:2] {
		require.Contains(t, c.history.deliveredAt, homedID{fragment.ID, stream.Home})
		require.True(t, c.history.getTail(stream).Certificates[0].Seal.Covers(fragment.Position))
		require.Equal(t, c.history.getTail(txn.GlobalStream).Seal.Era, c.history.getTail(stream).Seal.Era)
	}
}

func TestLocalCommitsResumeWithinASecondOfLosingTheLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	c.crashNode(c.nodes[0])
	record := c.submitRecord(c.nodes[1], txn.NewHomeSet(0))
	c.advance(time.Second)
	require.Contains(t, c.history.deliveredAt, homedID{record.ID, 0})
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	server := c.nodes[0].server
	for from, m := range map[txn.NodeID]message.Message{
		2:  NewSubmit(1, txn.Stream{Home: 1}, nil, nil),
		4:  NewProgress(1, []StreamSequence{{Sequence: 1 << 40}}),
		5:  NewEraSchedule(1, []txn.Seal{{Era: 9}}),
		6:  {Kind: message.Outcome},
		99: NewClockProbe(1, 0),
	} {
		m.From = from
		require.Error(t, server.Step(c.now, m), "from node %d", from)
	}
	for kind := message.Raft; kind < message.SliceBatches; kind++ {
		for _, payload := range [][]byte{nil, bytes.Repeat([]byte{0xff}, 40), make([]byte, 40)} {
			require.Error(t, server.Step(c.now, message.Message{From: 2, Kind: kind, Public: payload}), "kind %d", kind)
		}
	}
	c.requireCaughtUp()
}

// The leader sends nothing for 900 ms after it has received a record.
func TestLargeRecordDoesNotCauseAnElection(t *testing.T) {
	t.Parallel()
	for byteCount, expectsElection := range map[int]bool{32 << 20: false, 1 << 10: true} {
		c := newTestCluster(t, 1, 1)
		c.advance(time.Second)
		leader, term := c.nodes[0], c.getReplicaStatus(2, txn.Stream{}).Term
		record := txn.Record{Header: txn.Header{Homes: txn.NewHomeSet(0)}, Program: make([]byte, byteCount)}
		submit := NewSubmit(leader.id, txn.Stream{}, record.Encode(), nil)
		submit.From = leader.id
		c.check(leader.server.Step(c.now, submit))
		leader.isCutOff = true
		c.advance(900 * time.Millisecond)
		require.Equal(t, expectsElection, c.getReplicaStatus(2, txn.Stream{}).Term > term)
	}
}
