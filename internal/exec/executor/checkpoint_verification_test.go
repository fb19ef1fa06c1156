package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

func newVerificationReply(from txn.NodeID, result logserver.BatchVerification) message.Message {
	reply := logserver.NewBatchVerificationReply(1, result)
	reply.From = from
	return reply
}

// Without a subscription, the node neither applies a batch nor learns that it needs a snapshot.
func TestNodeSubscribesOnlyAfterTheLogHasVerifiedItsCheckpoint(t *testing.T) {
	sentCounts := map[message.Kind]int{}
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { sentCounts[m.Kind]++ }))
	require.NoError(t, err)
	f, batch := x.followers.find(txn.Stream{}), logserver.SealedBatch{StreamSequence: logserver.StreamSequence{Sequence: 7}, SealTime: testStartTime}
	f.sequence, f.seal.Time = batch.Sequence, batch.SealTime
	built, err := x.TakeCheckpoint().Build()
	require.NoError(t, err)
	require.NoError(t, x.Reload(testStartTime, built.State, built.PersonalState))

	now := testStartTime
	for range 60 {
		now = now.Add(time.Second)
		require.NoError(t, x.Tick(now))
	}
	require.Zero(t, sentCounts[message.Subscribe])
	require.NotZero(t, sentCounts[message.BatchVerificationRequest])
	deliverResult := func(result logserver.BatchVerification) error {
		return x.Step(now, newVerificationReply(2, result))
	}
	require.NoError(t, deliverResult(logserver.BatchVerification{Batch: batch}))
	require.False(t, x.recovery.mayFollowLogs())
	require.NoError(t, deliverResult(logserver.BatchVerification{Batch: batch, IsValid: true}))
	require.NoError(t, x.Tick(now))
	require.NotZero(t, sentCounts[message.Subscribe])

	x.followers.find(txn.Stream{}).sequence++
	require.NoError(t, deliverResult(logserver.BatchVerification{Batch: batch, IsValid: true, IsFinal: true}))
	require.False(t, x.recovery.mayFollowLogs(), "the last batch came from a log that was not confirmed")
	batch.Sequence++
	require.ErrorIs(t, deliverResult(logserver.BatchVerification{Batch: batch, IsFinal: true}), errForkedCheckpoint)
	require.NoError(t, deliverResult(logserver.BatchVerification{Batch: batch, IsValid: true, IsFinal: true}))
	require.True(t, x.recovery.isCheckpointVerified())
}

// truncatedSource is a log that starts at batch 100.
type truncatedSource struct{ feed.Source }

func (truncatedSource) GetSourceState() feed.SourceState {
	return feed.SourceState{FirstSequence: 100, LastSequence: 100}
}

func TestRunningNodeTakesNoSnapshotBeforeTheLogHasVerifiedItsRows(t *testing.T) {
	var requests []message.Message
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { requests = append(requests, m) }))
	require.NoError(t, err)
	f, batch := x.followers.find(txn.Stream{}), logserver.SealedBatch{StreamSequence: logserver.StreamSequence{Sequence: 7}, SealTime: testStartTime}
	f.sequence, f.seal.Time = batch.Sequence, batch.SealTime
	f.subscriber.Tick(testStartTime)
	requests[0].From = 1
	request, err := feed.DecodeRequest(requests[0])
	require.NoError(t, err)
	publisher := feed.NewPublisher(x.config.Topology, f.stream, truncatedSource{}, func(m message.Message) {
		m.From = 1
		require.NoError(t, x.Step(testStartTime, m))
	})
	publisher.Receive(testStartTime, request)
	require.NoError(t, publisher.Tick(testStartTime))
	require.NoError(t, x.Step(testStartTime, newVerificationReply(x.config.Self, logserver.BatchVerification{Batch: batch, IsValid: true, IsFinal: true})))
	require.NoError(t, x.Tick(testStartTime))
	require.False(t, x.isAwaitingSnapshot())

	require.NoError(t, x.Step(testStartTime, newVerificationReply(2, logserver.BatchVerification{Batch: batch, IsValid: true, IsFinal: true})))
	require.NoError(t, x.Tick(testStartTime))
	require.True(t, x.isAwaitingSnapshot())
}

func TestNodeAnnouncesNoEraBeforeTheLogHasVerifiedItsCheckpoint(t *testing.T) {
	sentCounts := map[message.Kind]int{}
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { sentCounts[m.Kind]++ }))
	require.NoError(t, err)
	f, batch := x.followers.find(txn.Stream{}), logserver.SealedBatch{StreamSequence: logserver.StreamSequence{Sequence: 7}, SealTime: testStartTime}
	f.sequence, f.seal.Time = batch.Sequence, batch.SealTime
	x.followers.byHome[x.config.Topology.GetWorld()][0].leader = 2
	x.recovery.requireVerification()

	now := testStartTime
	for _, isFinal := range []bool{false, true} {
		now = now.Add(eraScheduleInterval)
		require.NoError(t, x.Step(now, newVerificationReply(2, logserver.BatchVerification{Batch: batch, IsValid: true, IsFinal: isFinal})))
		require.NoError(t, x.Tick(now))
		require.Equal(t, isFinal, sentCounts[message.EraSchedule] > 0)
		require.Equal(t, isFinal, sentCounts[message.WorldEraSchedule] > 0)
	}
}
