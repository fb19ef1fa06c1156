package forwarding

import (
	"context"
	"runtime"
	"sync"
)

const (
	// maxQueuedJobCount bounds the jobs that wait for a worker. Further ones are dropped.
	maxQueuedJobCount = 1 << 12
	// The spare workers keep the processors and the disk's queue busy while some wait for the disk.
	spareWorkerCount = 32
)

// Workers is a queue of jobs for long-lived goroutines, whose stacks have grown to what a statement needs.
type Workers chan func()

// NewWorkers returns an empty queue.
func NewWorkers() Workers { return make(Workers, maxQueuedJobCount) }

// Schedule implements Config.Schedule.
func (w Workers) Schedule(job func()) {
	select {
	case w <- job:
	default:
	}
}

// Run runs the jobs until ctx ends.
func (w Workers) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for range runtime.GOMAXPROCS(0) + spareWorkerCount {
		goroutines.Go(func() {
			for {
				select {
				case job := <-w:
					job()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	goroutines.Wait()
}
