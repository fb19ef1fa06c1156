package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// manualWorker is a feed.Worker whose tasks wait for runTasks.
type manualWorker struct{ tasks []func() error }

func (w *manualWorker) ScheduleTask(_ int, task func() error) error {
	w.tasks = append(w.tasks, task)
	return nil
}

func (w *manualWorker) runTasks(l *testLog) {
	for _, task := range w.tasks {
		require.NoError(l.t, task())
	}
	w.tasks = nil
	require.Zero(l.t, l.GetNextDeadline())
	l.advance(txn.LoadedAppendInterval)
}

func TestOneBatchIsSealedWhileAWorkerBuildsTheLast(t *testing.T) {
	l, worker := newTestLog(t, 0, 1), &manualWorker{}
	l.SetWorker(worker)
	l.committed = nil
	l.submit(l.newRecord(1))
	late := l.newFragment(2, l.now+1)
	l.advance(txn.BusyAppendInterval)
	require.Len(t, worker.tasks, 1)
	require.Empty(t, l.committed)

	// The first is a duplicate, and the unfinished batch's seal covers the second.
	l.submit(l.newRecord(1), late, l.newRecord(3))
	l.advance(5 * txn.LoadedAppendInterval)
	worker.runTasks(l)
	require.Len(t, l.committed, maxSealedCount)
	for i, expectedSerial := range []uint64{1, 3} {
		require.Len(t, l.committed[i].Entries, 1)
		header, err := txn.DecodeHeader(l.committed[i].Entries[0].Record)
		require.NoError(t, err)
		require.Equal(t, expectedSerial, header.ID.Serial)
	}
}

func TestBatchOfAnEarlierLeadershipIsNotAppended(t *testing.T) {
	l, worker := newTestLog(t, 0, 1), &manualWorker{}
	l.SetWorker(worker)
	l.committed = nil
	l.submit(l.newRecord(1))
	l.advance(txn.LoadedAppendInterval)
	l.StopLeading()
	l.StartLeading(l.now, l, l.tail)
	l.advance(0)
	worker.runTasks(l)
	require.Len(t, l.committed, 1)
	require.True(t, l.committed[0].StartsTerm)
	require.Empty(t, l.committed[0].Entries)
}
