package clock

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// tick is a reading of the process clock that goroutines wait for.
type tick struct {
	requestedAt, deadline txn.Time
	reached               chan struct{}
}

// tickSource serves all periodic loops of a process from one Timer.
type tickSource struct {
	timer Timer
	mutex sync.Mutex
	ticks []tick
}

var getTickSource = sync.OnceValue(func() *tickSource {
	s := &tickSource{timer: NewTimer(context.Background())}
	go func() {
		for s.timer.Wait() {
			s.mutex.Lock()
			s.fireTicksLocked(ReadProcessClock())
			s.mutex.Unlock()
		}
	}()
	return s
})

// fireTicksLocked also fires a tick if the clock has stepped back to before its request. It sets the timer for the rest.
func (s *tickSource) fireTicksLocked(now txn.Time) {
	nextDeadline := txn.NoDeadline
	s.ticks = slices.DeleteFunc(s.ticks, func(t tick) bool {
		if t.requestedAt <= now && now < t.deadline {
			nextDeadline = min(nextDeadline, t.deadline)
			return false
		}
		close(t.reached)
		return true
	})
	if nextDeadline != txn.NoDeadline {
		s.timer.Reset(nextDeadline.Sub(now))
	}
}

// ScheduleTick returns a channel that is closed at the next multiple of interval on the process clock, which is after
// delay. Loops that use it wake together, so an idle process wakes less often.
func ScheduleTick(interval time.Duration) (reached <-chan struct{}, delay time.Duration) {
	s := getTickSource()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := ReadProcessClock()
	deadline := now.GetNextMultiple(interval)
	for _, t := range s.ticks {
		if t.deadline == deadline {
			return t.reached, deadline.Sub(now)
		}
	}
	added := tick{requestedAt: now, deadline: deadline, reached: make(chan struct{})}
	s.ticks = append(s.ticks, added)
	s.fireTicksLocked(now)
	return added.reached, deadline.Sub(now)
}

// WaitForTick returns true at the next multiple of interval, or false once ctx has ended.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	reached, _ := ScheduleTick(interval)
	select {
	case <-reached:
		return true
	case <-ctx.Done():
		return false
	}
}

// IterateTicks yields the process clock at once and then at each multiple of interval, until ctx ends.
func IterateTicks(ctx context.Context, interval time.Duration) iter.Seq[txn.Time] {
	return func(yield func(txn.Time) bool) {
		for ctx.Err() == nil && yield(ReadProcessClock()) {
			WaitForTick(ctx, interval)
		}
	}
}
