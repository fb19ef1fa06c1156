package logserver

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeedWorkerKeepsTheOrderOfSmallAndLargeTasks(t *testing.T) {
	const taskCount = 4 * maxWaitingTaskCount
	runner := &Runner{flush: func() {}}
	worker, release, finishedCount := runner.openFeedWorker("stage", "home"), make(chan struct{}), 0
	require.NoError(t, worker.ScheduleTask(minWorkerBytes, func() error {
		<-release
		return nil
	}))
	for i := range taskCount {
		if i == maxWaitingTaskCount/2 {
			require.Zero(t, finishedCount)
			close(release)
		}
		require.NoError(t, worker.ScheduleTask(i%3*minWorkerBytes/2, func() error {
			if finishedCount++; finishedCount != i+1 {
				return errors.New("a task has overtaken another")
			}
			return nil
		}))
	}
	failure := errors.New("failure")
	require.NoError(t, worker.ScheduleTask(minWorkerBytes, func() error { return failure }))
	runner.feedGoroutines.Wait()
	require.Equal(t, taskCount, finishedCount)
	require.ErrorIs(t, worker.ScheduleTask(0, nil), failure)
}
