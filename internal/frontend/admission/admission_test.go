package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// observeFor gives controller the same sample for duration, and returns the last limit.
func observeFor(controller *admission.Controller, duration time.Duration, sample admission.Sample) (limit int) {
	sample.Elapsed = admission.SampleInterval
	for range duration / admission.SampleInterval {
		limit = controller.Observe(sample)
	}
	return limit
}

func TestBurstsAndStallsSetNoLimit(t *testing.T) {
	var controller admission.Controller
	for range 10 {
		require.Equal(t, admission.NoLimit, observeFor(&controller, 600*time.Millisecond, admission.Sample{Delay: time.Second, InFlightCount: 4000}))
		require.Equal(t, admission.NoLimit, controller.Observe(admission.Sample{Elapsed: time.Minute, Delay: time.Minute, InFlightCount: 4000}))
		require.Equal(t, admission.NoLimit, observeFor(&controller, 200*time.Millisecond, admission.Sample{InFlightCount: 4000}))
	}
}

func TestSlowOrPausedNodeKeepsTheMinimumAndRecovers(t *testing.T) {
	for name, sample := range map[string]admission.Sample{"slow": {Delay: time.Second, InFlightCount: 3}, "paused": {IsPaused: true, InFlightCount: 4000}} {
		var controller admission.Controller
		require.Equal(t, admission.MinLimit, observeFor(&controller, time.Minute, sample), name)
		require.Equal(t, admission.NoLimit, observeFor(&controller, 2*time.Second, admission.Sample{InFlightCount: 3}), name)
	}
}

// By Little's law, a saturated node's delay is its calls in flight divided by its capacity.
func TestLimitFollowsCapacity(t *testing.T) {
	const clientCount = 4000
	var controller admission.Controller
	limit := admission.NoLimit
	for _, callsPerSecond := range []int{10_000, 3000, 40_000} {
		for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += admission.SampleInterval {
			inFlightCount := min(limit, clientCount)
			delay := time.Duration(inFlightCount) * time.Second / time.Duration(callsPerSecond)
			limit = controller.Observe(admission.Sample{
				Elapsed: admission.SampleInterval, Delay: delay, InFlightCount: inFlightCount, HasWaited: limit < clientCount,
			})
			if elapsed > 10*time.Second {
				require.InDelta(t, 50, delay.Milliseconds(), 10, "capacity %d", callsPerSecond)
			}
		}
	}
}

func TestLimiterQueuesBrieflyAndThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := admission.NewLimiter()
		require.True(t, limiter.AcquireSlot(admission.MaxQueueTime))
		require.True(t, limiter.AcquireSlot(admission.MaxQueueTime))
		limiter.SetLimit(1)
		admissions := make(chan bool)
		startCall := func() {
			go func() { admissions <- limiter.AcquireSlot(admission.MaxQueueTime) }()
			synctest.Wait()
		}
		startCall()
		limiter.ReleaseSlot()
		require.False(t, <-admissions, "a slot above the limit is not passed on")
		startCall()
		limiter.ReleaseSlot()
		require.True(t, <-admissions)
		require.Equal(t, admission.Sample{InFlightCount: 1, HasWaited: true}, limiter.TakeSample())
		limiter.ReleaseSlot()
		require.Equal(t, admission.Sample{}, limiter.TakeSample())
		require.Equal(t, uint64(1), limiter.GetRefusedCount())
	})
}

func TestLimiterAllocatesNothingBelowItsLimit(t *testing.T) {
	limiter := admission.NewLimiter()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		limiter.AcquireSlot(admission.MaxQueueTime)
		limiter.ReleaseSlot()
	}))
}
