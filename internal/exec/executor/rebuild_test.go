package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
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
		_, err = convertForeignState(source.now, config, minTime, built.State, built.PersonalState)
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
