package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestShortTickIsNotDelayedByALongOne(t *testing.T) {
	const interval = 3 * time.Millisecond
	ScheduleTick(1000 * time.Hour)
	for range 5 {
		deadline := ReadProcessClock().GetNextMultiple(interval)
		require.True(t, WaitForTick(t.Context(), interval))
		require.GreaterOrEqual(t, ReadProcessClock(), deadline)
	}
}

func TestTickFiresAtItsDeadlineOrAfterABackwardStep(t *testing.T) {
	for now, expectedPendingCount := range map[txn.Time]int{99: 0, 100: 1, 199: 1, 200: 0} {
		source := tickSource{timer: NewTimer(t.Context()), ticks: []tick{{requestedAt: 100, deadline: 200, reached: make(chan struct{})}}}
		source.fireTicksLocked(now)
		require.Len(t, source.ticks, expectedPendingCount, now)
	}
}
