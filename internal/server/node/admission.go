package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// controlAdmission samples this node's queues for its admission.Controller, until ctx ends.
func (n *node) controlAdmission(ctx context.Context) error {
	controller := &n.gateway.Admission
	var a, b, c, k time.Duration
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
		sample.QueueDelay, sample.SchedulingDelay = n.poller.Loop.MeasureQueueDelay(), sample.Elapsed-delay
		sample.IsSaturated = n.cadence.IsSaturated()
		controller.Observe(sample)
		a, b, c, k = a+sample.Elapsed-delay, b+n.poller.Loop.MeasureQueueDelay(), c+sample.ExecutionLag, k+1
		if k == 40 {
			f, _ := os.OpenFile("/tmp/overload/trace.txt", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			fmt.Fprintln(f, time.Now().Format("04:05"), n.own.Name, "sched", (a / k).Milliseconds(), "queue", (b / k).Milliseconds(), "lag", (c / k).Milliseconds(), controller.IsOverloaded(), controller.GetRefusedCount(), runtime.NumGoroutine(), n.sqlServer.GetSessionCount())
			f.Close()
			a, b, c, k = 0, 0, 0, 0
		}
		n.reads.SetOverloaded(controller.IsBusy())
	}
	return nil
}
