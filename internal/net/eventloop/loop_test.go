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
	var loop Loop
	var tasks [taskCount]atomic.Pointer[Task]
	var counts [taskCount]atomic.Int32
	var finished sync.WaitGroup
	finished.Add(taskCount)
	for index := range taskCount {
		Start(&loop, func(task *Task) {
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
	var loop Loop
	started, release := make(chan int, taskCount), make(chan struct{})
	defer close(release)
	for index := range taskCount {
		Start(&loop, func(*Task) {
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
