package eventloop

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// manualScheduler runs tasks only when the test says so.
type manualScheduler []*Task

func (s *manualScheduler) Schedule(t *Task) { *s = append(*s, t) }

// channelSource has an event for each function that is sent to it, and calls that.
type channelSource struct {
	events  chan func()
	fetched func()
}

func (s *channelSource) FetchEvents(mayWait bool) bool {
	if s.fetched = nil; mayWait || len(s.events) > 0 {
		s.fetched = <-s.events
	}
	return s.fetched != nil
}

func (s *channelSource) DispatchEvents() { s.fetched() }

func startLoop(t *testing.T) (*Loop, chan<- func()) {
	source := &channelSource{events: make(chan func(), 1)}
	loop, err := NewLoop(source)
	require.NoError(t, err)
	t.Cleanup(func() {
		close(source.events)
		loop.Close()
	})
	return loop, source.events
}

func TestWakeSchedulesAParkedTaskOnce(t *testing.T) {
	var scheduler manualScheduler
	parkCount := 0
	Start(&scheduler, func(task *Task) {
		task.Wake()
		for ; parkCount < 2; parkCount++ {
			task.Park()
		}
	})
	task := scheduler[0]
	task.Run()
	require.Equal(t, 1, parkCount, "a Wake before Park must end only that Park")
	task.Wake()
	task.Wake()
	require.Len(t, scheduler, 2)
	task.Run()
	require.Equal(t, 2, parkCount)
	task.Wake()
	require.Len(t, scheduler, 2, "a finished task must not be scheduled")
}

// A lost wake-up would make this test time out.
func TestTasksPassTokensAroundARing(t *testing.T) {
	const taskCount, roundCount = 50, 2000
	loop, _ := startLoop(t)
	var tasks [taskCount]atomic.Pointer[Task]
	var counts [taskCount]atomic.Int32
	var finished sync.WaitGroup
	finished.Add(taskCount)
	for index := range taskCount {
		Start(loop, func(task *Task) {
			defer finished.Done()
			tasks[index].Store(task)
			for round := range int32(roundCount) {
				for counts[index].Load() < round {
					task.Park()
				}
				counts[(index+1)%taskCount].Add(1)
				tasks[(index+1)%taskCount].Load().Wake()
			}
		})
	}
	finished.Wait()
	for index := range counts {
		require.EqualValues(t, roundCount, counts[index].Load())
	}
}

func TestBlockedTasksDoNotStallTheOthers(t *testing.T) {
	const taskCount = 20
	loop, _ := startLoop(t)
	started, release := make(chan int, taskCount), make(chan struct{})
	defer close(release)
	for index := range taskCount {
		Start(loop, func(*Task) {
			started <- index
			<-release
		})
	}
	indexes := map[int]bool{}
	for range taskCount {
		indexes[<-started] = true
	}
	require.Len(t, indexes, taskCount)
}

func TestEventsAreDispatchedWhileEveryWorkerBlocksOrComputes(t *testing.T) {
	loop, events := startLoop(t)
	for index := range 20 {
		var isReleased atomic.Bool
		started, release, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		events <- func() {
			Start(loop, func(*Task) {
				for close(started); !isReleased.Load(); {
					if index%2 == 0 {
						<-release
					}
				}
				close(finished)
			})
		}
		<-started
		events <- func() {
			isReleased.Store(true)
			close(release)
		}
		<-finished
	}
}

func TestStepsRunInPlaceOfTheCoroutineUntilOneIsDone(t *testing.T) {
	var scheduler manualScheduler
	stepCount, hasResumed := 0, false
	Start(&scheduler, func(task *Task) {
		task.RunSteps(func() bool {
			stepCount++
			return stepCount == 3
		})
		hasResumed = true
		task.Yield()
	})
	for expectedCount := 1; expectedCount <= 3; expectedCount++ {
		require.False(t, hasResumed)
		if scheduler[0].Run(); expectedCount < 3 {
			scheduler[0].Wake()
		}
		require.Equal(t, expectedCount, stepCount)
		require.Len(t, scheduler, expectedCount+1)
	}
	require.True(t, hasResumed)
}
