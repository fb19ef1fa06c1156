package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// Once the budget of refusals is spent, a refused session's next call starts one to three times minBackoff
// after the refusal. A refusal costs a round trip's system calls, so clients that retried at once would take
// the CPU from the admitted calls (journal/admission-control.md).
const minBackoff = 250 * time.Millisecond

// GetLimiter returns the limiter of clients' calls.
func (g *Gateway) GetLimiter() *admission.Limiter { return g.limiter }

// IsBusy is admission.Controller.IsBusy of this node.
func (g *Gateway) IsBusy() bool { return g.isBusy.Load() }

// controlAdmission measures this node's queueing delay and sets the limit, until ctx ends.
func (g *Gateway) controlAdmission(ctx context.Context) {
	var controller admission.Controller
	var previousCPUTime time.Duration
	for sampledAt := time.Now(); ctx.Err() == nil; {
		tick, delay := clock.ScheduleTick(admission.SampleInterval)
		<-tick
		// A goroutine that a timer wakes runs next, so it must yield to wait as long as a session does.
		runtime.Gosched()
		if !g.Executor.IsCaughtUp() {
			// The delay of a replay without clients must leave no limit for the first of them.
			controller = admission.Controller{}
		}
		health := g.getHomeHealth(g.region)
		sample := g.limiter.TakeSample()
		sample.Elapsed, sampledAt = time.Since(sampledAt), time.Now()
		sample.SchedulingDelay = sample.Elapsed - delay
		sample.Delay, sample.IsPaused = sample.SchedulingDelay, health.IsPaused
		// The lag of a silent home is that of an election or a lost quorum, and no sign of load.
		if health.Silence < maxSilence {
			sample.Delay = max(sample.Delay, g.measureExecutionLag())
		}
		limit := controller.Observe(sample)
		g.isBusy.Store(controller.IsBusy())
		g.Reads.SetOverloaded(controller.IsBusy() || limit != admission.NoLimit)
		if g.limiter.SetLimit(limit); limit != admission.NoLimit {
			cpuTime := readProcessCPUTime()
			g.limiter.AddRefusalBudget(cpuTime - previousCPUTime)
			previousCPUTime = cpuTime
		}
	}
}

// measureExecutionLag returns how far this node is behind what its region's log has committed. The age of the frontier would
// also include the log's commit latency, which no refusal at this node shortens.
func (g *Gateway) measureExecutionLag() time.Duration {
	return g.Reads.GetNewestIndex().Time.Sub(g.getFrontier(g.region).Time)
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// acquireSlot returns 53000 if the node is overloaded. It admits the gateway's own work, which is bounded,
// and the later statements of an open transaction, whose refusal would waste the earlier ones.
func (s *session) acquireSlot() error {
	if !s.isClient || s.hasSlot || s.interactive != nil && s.interactive.source != nil {
		return nil
	}
	if !s.backoffEnd.IsZero() {
		if err := s.awaitBackoff(); err != nil {
			return err
		}
	}
	if s.hasSlot = s.gateway.limiter.TryAcquireSlot() || s.gateway.limiter.AcquireSlot(s.limitTimeout(admission.MaxQueueTime)); !s.hasSlot {
		if !s.gateway.limiter.TakeRefusalBudget() {
			s.backoffEnd = s.gateway.Now().Add(minBackoff + rand.N(2*minBackoff))
		}
		return sqlerr.New(sqlerr.InsufficientResources, "this node is overloaded").WithHint("Retry with backoff.")
	}
	return nil
}

// awaitBackoff delays the call that follows a refusal, unless the overload has ended.
func (s *session) awaitBackoff() error {
	end := s.backoffEnd
	if s.backoffEnd = (time.Time{}); s.gateway.limiter.GetLimit() == admission.NoLimit {
		return nil
	}
	return cmp.Or(s.sleep(end.Sub(s.gateway.Now())), s.checkDeadline())
}

// releaseSlot frees the slot of the call in progress, if it has one. A call does so before it waits for
// another region, so that a slow region cannot use up the slots of local work.
func (c *requestContext) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.gateway.limiter.ReleaseSlot()
	}
}
