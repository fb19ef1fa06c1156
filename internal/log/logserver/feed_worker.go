package logserver

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/stagetime"
)

const (
	slicingStage, compressionStage = "log_slicing", "log_compression"
	// minWorkerBytes is the size from which a task takes longer than waking a goroutine for it.
	minWorkerBytes = 32 << 10
	// maxWaitingTaskCount is the number of tasks at which a pass waits for the worker. The subscriptions' windows bound their bytes.
	maxWaitingTaskCount = 256
)

// feedWorker is a feed.Worker that takes large tasks out of the pass. Each home has its own, so the logs and mirrors
// of a node slice and compress in parallel. Only a pass may call ScheduleTask.
type feedWorker struct {
	runner      *Runner
	stage, home string
	meter       stagetime.Meter
	tasks       chan func() error
	// unfinishedCount includes the running task. A goroutine exists while it is positive.
	unfinishedCount atomic.Int32
	failure         atomic.Pointer[error]
}

func (r *Runner) openFeedWorker(stage, home string) *feedWorker {
	for _, w := range r.feedWorkers {
		if w.stage == stage && w.home == home {
			return w
		}
	}
	w := &feedWorker{runner: r, stage: stage, home: home, tasks: make(chan func() error, maxWaitingTaskCount)}
	r.feedWorkers = append(r.feedWorkers, w)
	return w
}

func (r *Runner) findBusiestWorker(stage string) stagetime.Reading {
	busiest := stagetime.Reading{Stage: stage}
	for _, w := range r.feedWorkers {
		if reading := w.meter.GetReading(w.stage, ""); w.stage == stage && reading.BusyTime > busiest.BusyTime {
			busiest = reading
		}
	}
	return busiest
}

// ScheduleTask implements feed.Worker.
func (w *feedWorker) ScheduleTask(byteCount int, task func() error) error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	if byteCount < minWorkerBytes && w.unfinishedCount.Load() == 0 {
		return task()
	}
	w.tasks <- task
	if w.unfinishedCount.Add(1) == 1 {
		w.runner.feedGoroutines.Go(w.runTasks)
	}
	return nil
}

func (w *feedWorker) runTasks() {
	for hasTask := true; hasTask; hasTask = w.unfinishedCount.Add(-1) > 0 {
		w.meter.StartTurn()
		if err := (<-w.tasks)(); err != nil {
			w.failure.Store(&err)
		}
		w.runner.flush()
		w.meter.EndTurn()
	}
}
