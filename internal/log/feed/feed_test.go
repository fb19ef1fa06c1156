package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

type testSource struct {
	publisher *Publisher
	batches   *[]EncodedBatch
	// lag is the number of the newest batches that the source lacks.
	lag, truncatedCount int
	leader              txn.NodeID
	isDown              bool
}

func (s *testSource) GetSourceState() SourceState {
	return SourceState{FirstSequence: uint64(s.truncatedCount + 1), LastSequence: uint64(len(*s.batches) - s.lag), Leader: s.leader}
}

func (s *testSource) ReadBatches(sequence uint64, maxBytes int) ([]EncodedBatch, error) {
	available := (*s.batches)[sequence-1 : len(*s.batches)-s.lag]
	return available[:min(len(available), 1+maxBytes/len(available[0].Public))], nil
}

// testNetwork connects one subscriber to the replicas of stream {0, 0}, which are nodes 1, 3 and 5 of
// two regions with two nodes a zone. Node 1 leads.
type testNetwork struct {
	t           *testing.T
	now         txn.Time
	random      *rand.Rand
	lossPercent int
	batches     []EncodedBatch
	sources     map[txn.NodeID]*testSource
	subscriber  *Subscriber
	inFlight    []message.Message
	delivered   []Delivery
	lastSender  txn.NodeID
	lastError   error
	// delayLine has one element for each millisecond by which messages take longer.
	delayLine [][]message.Message
}

var sourceNodes = []txn.NodeID{1, 3, 5}

func newTestNetwork(t *testing.T, self txn.NodeID, isSliced bool) *testNetwork {
	n := &testNetwork{t: t, now: 1e15, random: rand.New(rand.NewPCG(1, 2)), sources: map[txn.NodeID]*testSource{}}
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, 2)
	for _, node := range sourceNodes {
		source := &testSource{batches: &n.batches, leader: 1}
		source.publisher = NewPublisher(topology, txn.Stream{}, source, n.newSender(node))
		n.sources[node] = source
	}
	n.subscriber = NewSubscriber(SubscriberConfig{Self: self, Sources: sourceNodes, IsSliced: isSliced, Send: n.newSender(self)})
	return n
}

func (n *testNetwork) newSender(from txn.NodeID) message.Sender {
	return func(m message.Message) {
		m.From = from
		n.inFlight = append(n.inFlight, m)
	}
}

// appendBatch adds a batch with one record in each bucket. A record's personal section names its bucket.
func (n *testNetwork) appendBatch(programBytes int, buckets ...txn.Bucket) {
	batch := txn.Batch{Sequence: uint64(len(n.batches) + 1)}
	var sections [][]byte
	for i, bucket := range buckets {
		record := txn.Record{Header: txn.Header{Buckets: []txn.Bucket{bucket}}, Program: make([]byte, programBytes)}
		batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(i), Record: record.Encode()})
		sections = append(sections, fmt.Append(nil, "personal-", bucket))
	}
	n.batches = append(n.batches, EncodeBatch(&batch, sections))
}

// advance runs for duration. Messages are lost, duplicated and delayed with lossPercent each.
func (n *testNetwork) advance(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; n.now = n.now.Add(time.Millisecond) {
		n.delayLine = append(n.delayLine, n.inFlight)
		messages := n.delayLine[0]
		n.inFlight, n.delayLine = nil, n.delayLine[1:]
		for _, m := range messages {
			if n.random.IntN(100) < n.lossPercent {
				n.inFlight = append(n.inFlight, m)
			}
			if n.random.IntN(100) >= n.lossPercent {
				n.deliverMessage(m)
			}
		}
		n.subscriber.Tick(n.now)
		for _, node := range sourceNodes {
			if source := n.sources[node]; !source.isDown {
				require.NoError(n.t, source.publisher.Tick(n.now))
			}
		}
	}
}

func (n *testNetwork) deliverMessage(m message.Message) {
	if m.Kind == message.Subscribe {
		request, err := DecodeRequest(m)
		require.NoError(n.t, err)
		if source := n.sources[m.To]; !source.isDown {
			source.publisher.Receive(n.now, request)
		}
		return
	}
	if m.To > 6 || m.Kind == message.MirrorBatches {
		require.Empty(n.t, m.Personal)
		require.NotContains(n.t, string(m.Public), "personal-")
	}
	deliveries, err := n.subscriber.Receive(n.now, m)
	if err != nil {
		n.lastError = err
	}
	for _, delivery := range deliveries {
		n.delivered, n.lastSender = append(n.delivered, delivery), m.From
		require.EqualValues(n.t, len(n.delivered), delivery.Batch.Sequence)
	}
}

// requireSource checks that, after the given time, a new batch arrives from the expected source.
func (n *testNetwork) requireSource(after time.Duration, expected txn.NodeID) {
	n.t.Helper()
	n.advance(after)
	n.appendBatch(0)
	n.advance(5 * time.Millisecond)
	require.Len(n.t, n.delivered, len(n.batches))
	require.Equal(n.t, expected, n.lastSender)
}

func TestSliceHasOwnRecordsAndPersonalSectionsOnlyAtHome(t *testing.T) {
	for self, expectedPersonal := range map[txn.NodeID][][]byte{2: {[]byte("personal-1"), []byte("personal-3")}, 8: nil} {
		n := newTestNetwork(t, self, true)
		n.appendBatch(0, 0, 1, 2, 3)
		n.appendBatch(0, 0)
		n.advance(5 * time.Millisecond)
		require.Len(t, n.delivered, 2)
		entries := n.delivered[0].Batch.Entries
		require.Len(t, entries, 2)
		require.Equal(t, []uint32{1, 3}, []uint32{entries[0].Index, entries[1].Index})
		require.Equal(t, expectedPersonal, n.delivered[0].Personal)
		require.Empty(t, n.delivered[1].Batch.Entries)
	}
}

func TestWholeSubscriptionHasNoPersonalSectionsEvenAtHome(t *testing.T) {
	n := newTestNetwork(t, 2, false)
	n.appendBatch(0, 0, 1)
	n.advance(5 * time.Millisecond)
	require.Equal(t, n.batches[0].Public, n.delivered[0].Encoded)
	require.Nil(t, n.delivered[0].Personal)
}

func TestStreamSurvivesLossDuplicationAndReordering(t *testing.T) {
	n := newTestNetwork(t, 2, true)
	n.lossPercent = 30
	for range 1000 {
		n.appendBatch(0, 1)
		n.advance(2 * time.Millisecond)
	}
	n.advance(time.Second)
	require.Len(t, n.delivered, 1000)
	require.NoError(t, n.lastError)
}

func TestSubscriberFailsOverAndReturnsOnceThePreferredSourceHasCaughtUp(t *testing.T) {
	n := newTestNetwork(t, 2, true)
	n.requireSource(time.Second, 1)
	n.sources[1].isDown = true
	n.requireSource(250*time.Millisecond, 3)
	n.sources[3].leader = 0
	n.requireSource(250*time.Millisecond, 5)

	for range 100 {
		n.appendBatch(0)
	}
	n.advance(probeInterval)
	n.sources[1].isDown, n.sources[1].lag = false, 100
	for range 4 {
		n.requireSource(probeInterval, 5)
	}
	n.sources[1].lag = 0
	n.requireSource(time.Second, 1)
	require.Empty(t, n.sources[5].publisher.subscriptions)
}

func TestSubscriberLeavesASourceThatHasALeaderButDoesNotAdvance(t *testing.T) {
	n := newTestNetwork(t, 2, true)
	for range 100 {
		n.appendBatch(0)
	}
	n.sources[1].lag = 100
	n.requireSource(stallTimeout+slicedTimeout, 3)
}

func TestWholeSubscriptionFollowsTheLeader(t *testing.T) {
	n := newTestNetwork(t, 7, false)
	n.requireSource(time.Second, 1)
	for _, source := range n.sources {
		source.leader = 5
	}
	// The next heartbeat names the leader, and both sources send until its first answer.
	n.requireSource(110*time.Millisecond, 5)
	require.Empty(t, n.sources[1].publisher.subscriptions)
}

func TestPausedSubscriberGetsOneWindowAndIsThenForgotten(t *testing.T) {
	const batchBytes = 300 << 10
	n := newTestNetwork(t, 2, true)
	n.advance(10 * time.Millisecond)
	n.subscriber.SetPaused(n.now, true)
	for range 100 {
		n.appendBatch(batchBytes, 1)
	}
	n.advance(subscriptionTimeout)
	require.Len(t, n.delivered, windowBytes/batchBytes+1)
	require.Empty(t, n.sources[1].publisher.subscriptions)
	n.subscriber.SetPaused(n.now, false)
	n.requireSource(100*time.Millisecond, 1)
}

func TestTruncatedSourceIsReportedAndReplaced(t *testing.T) {
	n := newTestNetwork(t, 2, true)
	n.appendBatch(0)
	n.sources[1].truncatedCount = 1
	n.requireSource(250*time.Millisecond, 3)
	require.ErrorIs(t, n.lastError, ErrTruncated)
}
