package executor

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/message"
)

const (
	// maxQueuedReadCount bounds the reads of other nodes that wait for a goroutine. Further ones are dropped.
	maxQueuedReadCount = 1 << 14
	// maxReadBatchSize bounds the reads that one goroutine serves before it sends their replies together.
	maxReadBatchSize = 8
)

// gatewayQueues holds the reads of other nodes' gateways until a goroutine serves them.
type gatewayQueues struct {
	readMutex sync.Mutex
	reads     []queuedRead
	// readWakeup has capacity 1. It wakes one goroutine, which wakes the next if it leaves reads behind.
	readWakeup chan struct{}
}

type queuedRead struct {
	message message.Message
	// mayPark is false once the read has waited. Its gateway then gets the reason, and asks again.
	mayPark bool
}

func newGatewayQueues() gatewayQueues {
	return gatewayQueues{readWakeup: make(chan struct{}, 1)}
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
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
		reply, hasReply, err := r.published.Load().shards.TryServeRead(read.message, wake)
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
