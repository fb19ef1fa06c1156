package executor

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// maxQueuedReadJobCount bounds the reads of other nodes that wait for a goroutine. Further ones are dropped.
const maxQueuedReadJobCount = 1 << 14

// gatewayQueues holds the reads of other nodes' gateways that need storage or have waited, until a goroutine serves them.
type gatewayQueues struct {
	readJobs chan *shard.ReadJob
	// queueReadJob never blocks.
	queueReadJob func(*shard.ReadJob)
}

func newGatewayQueues() gatewayQueues {
	jobs := make(chan *shard.ReadJob, maxQueuedReadJobCount)
	return gatewayQueues{readJobs: jobs, queueReadJob: func(job *shard.ReadJob) {
		select {
		case jobs <- job:
		default:
		}
	}}
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

// receiveReads handles a message of kind ReadRequest on the caller's goroutine. It never waits for execution, and reads from
// storage only while that is cached.
func (r *Runner) receiveReads(m message.Message) {
	err := r.published.Load().shards.ReceiveReads(m, func(job *shard.ReadJob) {
		if job.IsBrief() && !r.IsReadingDisk() {
			r.serveReadJob(job)
		} else {
			r.queueReadJob(job)
		}
	})
	if err != nil {
		r.logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
	}
}

func (r *Runner) serveReadJob(job *shard.ReadJob) {
	r.published.Load().shards.RunReadJob(job, r.queueReadJob)
}

// startReadServers runs the queued jobs until ctx ends.
func (r *Runner) startReadServers(ctx context.Context, group *errgroup.Group) {
	// The spare goroutines keep the processors and the disk's queue busy while some wait for the disk.
	for range runtime.GOMAXPROCS(0) + loaderCount {
		group.Go(func() error {
			for {
				select {
				case job := <-r.readJobs:
					r.serveReadJob(job)
				case load := <-r.localLoads:
					r.TryRead(&load.request)
					load.wake()
				case <-ctx.Done():
					return nil
				}
			}
		})
	}
}

// runReadJob stands in for the read servers of a Runner, if the caller of Step has none.
func (x *Executor) runReadJob(job *shard.ReadJob) { x.shards.RunReadJob(job, x.runReadJob) }
