package executor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestRebuildNeedsACheckpointThatHasFinishedTheRecordsOfTheHome(t *testing.T) {
	config := newTestConfig(func(message.Message) {})
	foreign := config
	foreign.Self, foreign.EstimateStepCount = 4, func([]byte) int { return 1 << 30 }
	x, err := New(testStartTime, foreign)
	require.NoError(t, err)
	source := &startingNode{Executor: x, t: t, now: testStartTime}
	convertCheckpoint := func(minTime txn.Time) error {
		checkpoint := source.TakeCheckpoint()
		built, err := checkpoint.Build()
		require.NoError(t, err)
		source.FinishCheckpoint(checkpoint)
		_, err = convertForeignState(source.now, config, 4, minTime, built.State, built.PersonalState)
		return err
	}
	source.appendTransaction()
	require.ErrorContains(t, convertCheckpoint(source.now), "unfinished transactions")
	source.finishJob()
	source.appendBatch()
	require.ErrorContains(t, convertCheckpoint(source.now+1), "has not reached")
	require.NoError(t, convertCheckpoint(source.now))
}

func TestExecutorReportsToItsLogsThatItAwaitsASnapshot(t *testing.T) {
	var sent []message.Message
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { sent = append(sent, m) }))
	require.NoError(t, err)
	require.NoError(t, x.RequireSnapshot(errRebuildRequested))
	require.NoError(t, x.Tick(testStartTime))
	require.Contains(t, sent, logserver.NewReplayProgress(x.config.Self, sequencer.ReplayProgress{}))
}

// oneBatchLog is a feed.Source.
type oneBatchLog struct{ batch feed.EncodedBatch }

func (oneBatchLog) GetSourceState() feed.SourceState {
	return feed.SourceState{FirstSequence: 1, LastSequence: 1}
}

func (l oneBatchLog) ReadBatches(uint64, int) ([]feed.EncodedBatch, error) {
	return []feed.EncodedBatch{l.batch}, nil
}

func TestRebuildReadsTheSectionThatOnlyOneReplicaHolds(t *testing.T) {
	for holder := txn.NodeID(1); holder <= 3; holder++ {
		var requests []message.Message
		config, reference := newTestConfig(func(m message.Message) { requests = append(requests, m) }), txn.Reference{Slot: 1}
		x, err := New(testStartTime, config)
		require.NoError(t, err)
		c := &checkpointWorker{runner: NewRunner(x)}
		require.NoError(t, c.runner.StartRebuild(RebuildRequest{Source: 4, Logs: []LogSuffix{{0, 1, 1}, {0, 2, 1}, {0, 3, 1}}}))
		requests = nil
		require.NoError(t, c.tickRebuild(testStartTime))
		for _, request := range slices.Clone(requests) {
			record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: config.Self}, Homes: txn.NewHomeSet(0)}}
			batch := feed.EncodeBatch(&txn.Batch{Sequence: 1, Entries: []txn.Entry{{Record: record.Encode()}}}, [][]byte{personal.Values{}.Append(reference, []byte("Ada"))})
			if request.To != holder {
				batch.Personal = []byte{0}
				require.True(t, raftlog.IsPurged(batch.Personal))
			}
			publisher := feed.NewPublisher(config.Topology, txn.Stream{}, oneBatchLog{batch}, func(reply message.Message) {
				reply.From = request.To
				c.receiveLoggedValues(testStartTime, reply)
			})
			request.From = config.Self
			decoded, err := feed.DecodeRequest(request)
			require.NoError(t, err)
			publisher.Receive(testStartTime, decoded)
			require.NoError(t, publisher.Tick(testStartTime))
		}
		value, _ := c.rebuild.values.Find(reference)
		require.Equal(t, "Ada", string(value), "replica %d", holder)
	}
}
