package clock

import (
	"context"
	"time"
)

// Timer wakes one goroutine, until the context of NewTimer ends. On Linux an expiry wakes one thread. That of a
// runtime timer wakes three: the poller, one to look for more work, and the runtime's monitor.
type Timer interface {
	// Reset replaces any earlier expiry by one after delay. Any goroutine may call it.
	Reset(delay time.Duration)
	// Wait returns true at the next expiry, or false once the context has ended.
	Wait() bool
}

// runtimeTimer is the Timer of a system that offers no timer descriptor.
type runtimeTimer struct {
	timer *time.Timer
	done  <-chan struct{}
}

func newRuntimeTimer(ctx context.Context) Timer {
	timer := time.NewTimer(0)
	timer.Stop()
	return runtimeTimer{timer: timer, done: ctx.Done()}
}

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }

func (t runtimeTimer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.done:
		return false
	}
}

// SleepUnlessDone returns true after duration, or false once ctx has ended.
func SleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
