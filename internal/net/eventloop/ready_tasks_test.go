package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const modelRunTime = 100 * time.Microsecond

// countRuns returns the runs of each priority in a second, if each task is ready again at once with its priority.
func countRuns(taskCounts map[Priority]int) map[Priority]int {
	r, runCounts := readyTasks{freeBackgroundCount: 1}, map[Priority]int{}
	for priority, count := range taskCounts {
		for range count {
			r.push(&Task{priority: priority})
		}
	}
	for now := modelRunTime; now <= time.Second; now += modelRunTime {
		t := r.pop(now-modelRunTime, modelRunTime)
		if runCounts[t.priority]++; t.priority == Background {
			r.finishBackground(now, modelRunTime)
		}
		t.readyAt = now
		r.push(t)
	}
	return runCounts
}

func TestLowerPrioritiesGetOnlyTheirMinimumShare(t *testing.T) {
	runCounts := countRuns(map[Priority]int{Normal: 10, NewRequest: 1000, Background: 1000})
	require.InDelta(t, 2000, runCounts[Background], 10)
	require.InDelta(t, 1000, runCounts[NewRequest], 50)
	require.Equal(t, map[Priority]int{Urgent: 10000}, countRuns(map[Priority]int{Urgent: 1, Normal: 10, NewRequest: 10}))
	require.Equal(t, map[Priority]int{Background: 10000}, countRuns(map[Priority]int{Background: 10}))
}

func TestCallbackFollowsAWholeBatchOfRequests(t *testing.T) {
	var r readyTasks
	for range 100 {
		r.push(&Task{priority: NewRequest})
	}
	callback, requestCount := &Task{}, 0
	for task := r.pop(0, modelRunTime); task != callback; task = r.pop(0, modelRunTime) {
		if requestCount++; requestCount == 1 {
			r.push(callback)
		}
	}
	require.EqualValues(t, requestBatchTime/modelRunTime, requestCount)
}

func TestBackgroundTasksAreBoundedAndRunInTheOrderOfTheirStart(t *testing.T) {
	r := readyTasks{freeBackgroundCount: 1}
	for _, startedAt := range []time.Duration{3, 1, 2} {
		r.push(&Task{priority: Background, startedAt: startedAt})
	}
	for expected := range time.Duration(3) {
		task := r.pop(0, modelRunTime)
		require.Equal(t, expected+1, task.startedAt)
		require.True(t, r.isEmpty())
		r.finishBackground(0, 0)
	}
}

func TestBlockingCallOfABackgroundTaskStallsNoOther(t *testing.T) {
	loop, _ := startLoop(t)
	const taskCount = 200
	started, finished, release := make(chan struct{}), make(chan any), make(chan struct{})
	for range taskCount {
		StartWithPriority(loop, Background, func(task *Task) {
			defer func() { finished <- recover() }()
			task.RunBlocking(func() {
				started <- struct{}{}
				<-release
				panic("value")
			})
		})
	}
	for range taskCount {
		<-started
	}
	close(release)
	for range taskCount {
		require.Equal(t, "value", <-finished)
	}
}
