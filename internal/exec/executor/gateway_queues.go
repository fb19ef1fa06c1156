package executor

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxQueuedReadCount bounds the reads of other nodes that wait for a goroutine. Further ones are dropped.
	maxQueuedReadCount = 1 << 14
	// maxReadBatchSize bounds the reads that one goroutine serves before it sends their replies together.
	maxReadBatchSize = 8
)

// gatewayQueues keeps the requests of gateways off a Runner's exclusive lock, which stops every read.
type gatewayQueues struct {
	readMutex sync.Mutex
	reads     []queuedRead
	// readWakeup has capacity 1. It wakes one goroutine, which wakes the next if it leaves reads behind.
	readWakeup chan struct{}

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
	return gatewayQueues{readWakeup: make(chan struct{}, 1), submissionWakeup: make(chan struct{}, 1)}
}

// Submit calls Executor.Submit soon, and before any later Update. It never waits for the Executor.
func (r *Runner) Submit(request *Submission) {
	r.submissionMutex.Lock()
	defer r.submissionMutex.Unlock()
	r.submissions = append(r.submissions, request)
	signalWakeup(r.submissionWakeup)
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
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
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	if len(r.reads) < maxQueuedReadCount {
		r.reads = append(r.reads, read)
	}
	if len(r.reads) == 1 {
		signalWakeup(r.readWakeup)
	}
}

// takeReads moves the oldest queued reads to batch.
func (r *Runner) takeReads(batch []queuedRead) []queuedRead {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	count := copy(batch, r.reads)
	if clear(r.reads[:count]); count == len(r.reads) {
		r.reads = r.reads[:0]
	} else {
		r.reads = r.reads[count:]
		signalWakeup(r.readWakeup)
	}
	return batch[:count]
}

// startReadServers answers the reads of other nodes until ctx ends.
func (r *Runner) startReadServers(ctx context.Context, group *errgroup.Group) {
	// The spare goroutines keep the processors busy while some wait for the disk.
	const serversPerProcessor = 2
	for range serversPerProcessor * runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			for {
				select {
				case <-r.readWakeup:
					r.serveReads()
				case <-ctx.Done():
					return nil
				}
			}
		})
	}
}

func (r *Runner) serveReads() {
	replies := make([]message.Message, 0, maxReadBatchSize)
	for _, read := range r.takeReads(make([]queuedRead, maxReadBatchSize)) {
		var wake func()
		if read.mayPark {
			wake = func() { r.queueRead(queuedRead{message: read.message}) }
		}
		reply, hasReply, err := r.shards.Load().TryServeRead(read.message, wake)
		if hasReply {
			replies = append(replies, reply)
		} else if err != nil {
			r.logger.Warn("dropped a malformed message", "kind", read.message.Kind, "from", read.message.From, "error", err)
		}
	}
	for _, reply := range replies {
		r.send(reply)
	}
}
