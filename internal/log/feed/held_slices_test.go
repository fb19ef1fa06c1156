package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

type countingSource struct {
	testSource
	readCount int
}

func (s *countingSource) ReadBatches(sequence uint64, maxBytes int) ([]EncodedBatch, error) {
	batches, err := s.testSource.ReadBatches(sequence, maxBytes)
	s.readCount += len(batches)
	return batches, err
}

// Each executor handles its messages at random times. One that pauses falls behind by more than maxHeldCost.
func TestExecutorsThatCatchUpShareTheReadsOfABatch(t *testing.T) {
	const zoneSize, batchCount, recordBytes = 4, 400, 70 << 10
	const heldCount = maxHeldCost / (zoneSize * recordBytes)
	n := newTestNetwork(t, 1, true)
	for range batchCount {
		n.appendBatch(recordBytes, 0, 1, 2, 3)
	}
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, zoneSize)
	zone := topology.ListZoneNodes(1, 0)
	for pause, expectedReadCount := range map[time.Duration]int{0: batchCount, 2 * time.Second: 2*batchCount - heldCount - int(minWindowDuration/txn.BusyAppendInterval)} {
		source, random := &countingSource{testSource: testSource{batches: &n.batches, leader: 1}}, rand.New(rand.NewPCG(1, 2))
		var queues [zoneSize][]message.Message
		var subscribers [zoneSize]*Subscriber
		publisher := NewPublisher(topology, txn.Stream{}, source, func(m message.Message) {
			m.From = zone[0]
			queues[m.To-zone[0]] = append(queues[m.To-zone[0]], m)
		})
		for i, node := range zone {
			subscribers[i] = NewSubscriber(SubscriberConfig{Self: node, Sources: zone[:1], IsSliced: true, Send: func(m message.Message) {
				m.From = node
				request, err := DecodeRequest(m)
				require.NoError(t, err)
				publisher.Receive(n.now, request)
			}})
			subscribers[i].Tick(n.now)
		}
		for start := n.now; n.now < start.Add(pause+2*time.Second); n.now = n.now.Add(time.Millisecond) {
			require.NoError(t, publisher.Tick(n.now))
			for i, subscriber := range subscribers {
				if len(queues[i]) == 0 || random.IntN(2) == 0 || i == 0 && n.now < start.Add(pause) {
					continue
				}
				deliveries, err := subscriber.Receive(n.now, queues[i][0])
				require.NoError(t, err)
				for _, delivery := range deliveries {
					require.Len(t, delivery.Batch.Entries, 1)
					require.EqualValues(t, i, delivery.Batch.Entries[0].Index)
				}
				queues[i] = queues[i][1:]
			}
		}
		for _, subscriber := range subscribers {
			require.EqualValues(t, batchCount+1, subscriber.GetNextSequence())
		}
		require.InDelta(t, expectedReadCount, source.readCount, 3, "a pause of %v", pause)
	}
}
