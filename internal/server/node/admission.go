package node

import (
	"context"
	"runtime"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// controlAdmission samples this node's queues for its admission.Controller, until ctx ends.
func (n *node) controlAdmission(ctx context.Context) error {
	controller := &n.gateway.Admission
	for sampledAt := time.Now(); ctx.Err() == nil; {
		tick, delay := clock.ScheduleTick(admission.SampleInterval)
		<-tick
		// A goroutine that a timer wakes runs next, so it must yield to wait as long as any other does.
		runtime.Gosched()
		if !n.executor.IsCaughtUp() {
			// The delay of a replay without clients must cause no refusal of the first of them.
			controller.Reset()
		}
		sample := n.gateway.MeasureExecutionLag()
		sample.Elapsed, sampledAt = time.Since(sampledAt), time.Now()
		sample.QueueDelay = max(sample.Elapsed-delay, n.poller.Loop.MeasureQueueDelay())
		controller.Observe(sample)
		n.reads.SetOverloaded(controller.IsBusy())
	}
	return nil
}
