package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

func TestOwnStallIsNotTheSilenceOfAHome(t *testing.T) {
	x, err := New(testStartTime, newTestConfig(func(message.Message) {}))
	require.NoError(t, err)
	now := testStartTime.Add(time.Minute)
	require.Equal(t, maxTickGap, x.GetHomeHealth(now, 0).Silence, "before the first tick after the stall")
	require.NoError(t, x.Tick(now))
	require.Equal(t, maxTickGap, x.GetHomeHealth(now, 0).Silence)

	for range time.Second / TickInterval {
		now = now.Add(TickInterval)
		require.NoError(t, x.Tick(now))
	}
	require.Equal(t, maxTickGap+time.Second, x.GetHomeHealth(now, 0).Silence)
}

func TestEraScheduleReachesTheLogReplicasOfOtherZones(t *testing.T) {
	recipients := map[txn.NodeID]bool{}
	x, err := New(testStartTime, newTestConfig(func(m message.Message) {
		if m.Kind == message.EraSchedule {
			recipients[m.To] = true
		}
	}))
	require.NoError(t, err)
	expected := map[txn.NodeID]bool{1: true, 2: true, 3: true}
	require.NoError(t, x.logs.appendGlobalBatch(testStartTime, &txn.Batch{Sequence: 1, Seal: txn.Seal{Era: 1, Time: testStartTime.Add(time.Second)}}))
	require.Equal(t, expected, recipients, "before the era starts")

	clear(recipients)
	require.NoError(t, x.Tick(testStartTime.Add(eraScheduleInterval)))
	require.Equal(t, expected, recipients, "after eraScheduleInterval")
}

// singleBatchSource is a log that ends with batch.
type singleBatchSource struct{ batch txn.Batch }

func (s singleBatchSource) GetSourceState() feed.SourceState {
	return feed.SourceState{FirstSequence: 1, LastSequence: s.batch.Sequence}
}

func (s singleBatchSource) ReadBatches(uint64, int) ([]feed.EncodedBatch, error) {
	var w codec.Writer
	s.batch.Encode(&w)
	return []feed.EncodedBatch{{Public: w}}, nil
}

// A replica that was paused during a recovery answers the subscriptions in its socket buffers.
func TestNodeExecutesNoGlobalBatchThatTheLogHasLost(t *testing.T) {
	var sent message.Message
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { sent = m }))
	require.NoError(t, err)
	f := x.followers.find(txn.GlobalStream)
	deliverBatch := func(sequence uint64, startTime txn.Time) {
		feed.NewSubscriber(feed.SubscriberConfig{
			Self: 1, Stream: f.stream, IsSliced: true, NextSequence: sequence, Sources: []txn.NodeID{2}, Send: x.config.Send,
		}).Tick(testStartTime)
		sent.From = 1
		request, err := feed.DecodeRequest(sent)
		require.NoError(t, err)
		source := singleBatchSource{txn.Batch{Sequence: sequence, Seal: txn.Seal{Era: txn.Era(sequence), Time: startTime}}}
		publisher := feed.NewPublisher(x.config.Topology, f.stream, source, func(m message.Message) {
			m.From = 2
			require.NoError(t, x.Step(testStartTime, m))
		})
		publisher.Receive(testStartTime, request)
		require.NoError(t, publisher.Tick(testStartTime))
	}
	deliverBatch(1, testStartTime)
	deliverBatch(2, testStartTime.Add(-time.Second))
	require.Equal(t, txn.Seal{Era: 1, Time: testStartTime}, f.seal)
	deliverBatch(2, testStartTime+1)
	require.Equal(t, txn.Seal{Era: 2, Time: testStartTime + 1}, f.seal)
}
