package logserver

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/stagetime"
)

const (
	validationStage, slicingStage, compressionStage = "log_validation", "log_slicing", "log_compression"
	backlogStage                                    = "log_backlog"
	// minWorkerBytes is the size from which a task takes longer than waking a goroutine for it.
	minWorkerBytes = 32 << 10
	// maxWaitingTaskCount is the number of tasks at which a pass waits for the worker. The subscriptions' windows bound their bytes.
	maxWaitingTaskCount = 256
)

// stageWorker is a feed.Worker that takes large tasks out of the pass. Each stage of each home has its own, so they
// all run in parallel. Only a pass may call ScheduleTask.
type stageWorker struct {
	runner      *Runner
	stage, home string
	meter       stagetime.Meter
	tasks       chan func() error
	// unfinishedCount includes the running task. A goroutine exists while it is positive.
	unfinishedCount atomic.Int32
	failure         atomic.Pointer[error]
}

func (r *Runner) openWorker(stage, home string) *stageWorker {
	for _, w := range r.workers {
		if w.stage == stage && w.home == home {
			return w
		}
	}
	w := &stageWorker{runner: r, stage: stage, home: home, tasks: make(chan func() error, maxWaitingTaskCount)}
	r.workers = append(r.workers, w)
	return w
}

func (r *Runner) findBusiestWorker(stage string) stagetime.Reading {
	busiest := stagetime.Reading{Stage: stage}
	for _, w := range r.workers {
		if reading := w.meter.GetReading(w.stage, ""); w.stage == stage && reading.BusyTime > busiest.BusyTime {
			busiest = reading
		}
	}
	return busiest
}

// ScheduleTask implements feed.Worker.
func (w *stageWorker) ScheduleTask(byteCount int, task func() error) error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	if byteCount < minWorkerBytes && w.unfinishedCount.Load() == 0 {
		return task()
	}
	w.tasks <- task
	if w.unfinishedCount.Add(1) == 1 {
		w.runner.workerGoroutines.Go(w.runTasks)
	}
	return nil
}

func (w *stageWorker) runTasks() {
	for hasTask := true; hasTask; hasTask = w.unfinishedCount.Add(-1) > 0 {
		w.meter.StartTurn()
		if err := (<-w.tasks)(); err != nil {
			w.failure.Store(&err)
		}
		w.runner.flush()
		if w.meter.EndTurn(); w.stage == validationStage {
			w.runner.requestPass()
		}
	}
}
