package executor

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/txn"
)

// readQueueCapacity bounds the reads of other nodes that wait for a goroutine. Further ones are dropped.
const readQueueCapacity = 1 << 14

// gatewayQueues keeps the requests of gateways off a Runner's exclusive lock, which stops every read.
type gatewayQueues struct {
	reads chan queuedRead

	submissionMutex sync.Mutex
	// submissions has at most one element for each session.
	submissions []*Submission
	// submissionWakeup has capacity 1 and signals that submissions is not empty.
	submissionWakeup chan struct{}
}

type queuedRead struct {
	message message.Message
	// mayPark is false once the read has waited. Its gateway then gets the reason, and asks again.
	mayPark bool
}

func newGatewayQueues() gatewayQueues {
	return gatewayQueues{reads: make(chan queuedRead, readQueueCapacity), submissionWakeup: make(chan struct{}, 1)}
}

// Submit calls Executor.Submit soon, and before any later Update. It never waits for the Executor.
func (r *Runner) Submit(request *Submission) {
	r.submissionMutex.Lock()
	defer r.submissionMutex.Unlock()
	r.submissions = append(r.submissions, request)
	select {
	case r.submissionWakeup <- struct{}{}:
	default:
	}
}

func (r *Runner) submitQueuedLocked(now txn.Time) {
	r.submissionMutex.Lock()
	requests := r.submissions
	r.submissions = nil
	select {
	case <-r.submissionWakeup:
	default:
	}
	r.submissionMutex.Unlock()
	for _, request := range requests {
		r.executor.Submit(now, request)
	}
}

func (r *Runner) queueRead(read queuedRead) {
	select {
	case r.reads <- read:
	default:
	}
}

// startReadServers answers the reads of other nodes until ctx ends.
func (r *Runner) startReadServers(ctx context.Context, group *errgroup.Group) {
	// The spare goroutines keep the processors busy while some wait for the disk.
	const serversPerProcessor = 2
	for range serversPerProcessor * runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			for {
				select {
				case read := <-r.reads:
					r.serveRead(read)
				case <-ctx.Done():
					return nil
				}
			}
		})
	}
}

func (r *Runner) serveRead(read queuedRead) {
	var wake func()
	if read.mayPark {
		wake = func() { r.queueRead(queuedRead{message: read.message}) }
	}
	r.View(func(x *Executor) {
		if err := x.shards.TryServeRead(read.message, wake); err != nil {
			x.config.Logger.Warn("dropped a malformed message", "kind", read.message.Kind, "from", read.message.From, "error", err)
		}
	})
}
