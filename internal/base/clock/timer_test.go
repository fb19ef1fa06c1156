package clock

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerExpiresOnceForItsLastReset(t *testing.T) {
	for name, newTimer := range map[string]func(context.Context) Timer{"system": NewTimer, "runtime": newRuntimeTimer} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			timer := newTimer(ctx)
			for _, delay := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
				start := time.Now()
				timer.Reset(time.Hour)
				timer.Reset(delay)
				require.True(t, timer.Wait())
				require.GreaterOrEqual(t, time.Since(start), delay)
			}
			timer.Reset(0)
			timer.Reset(time.Hour)
			time.AfterFunc(10*time.Millisecond, cancel)
			require.False(t, timer.Wait())
		})
	}
}
