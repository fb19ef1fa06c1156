package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/admission"
)

func TestCallBehindAFullQueueIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, queueLength = 8, 2
		limiter := admission.NewLimiter()
		limiter.SetLimit(limit)
		admissions := make(chan bool, limit+queueLength)
		for range limit + queueLength {
			go func() { admissions <- limiter.AcquireSlot(admission.MaxQueueTime) }()
		}
		synctest.Wait()
		start := time.Now()
		require.False(t, limiter.AcquireSlot(admission.MaxQueueTime))
		require.Zero(t, time.Since(start))
		for range queueLength {
			limiter.ReleaseSlot()
		}
		for range limit + queueLength {
			require.True(t, <-admissions)
		}
	})
}

func TestRefusalsWithoutBackoffFollowCPUTime(t *testing.T) {
	limiter := admission.NewLimiter()
	measureBudget := func(cpuTime time.Duration) (refusalCount int) {
		limiter.AddRefusalBudget(cpuTime)
		for limiter.TakeRefusalBudget() {
			refusalCount++
		}
		return refusalCount
	}
	require.Equal(t, 40, measureBudget(10*time.Millisecond))
	require.Zero(t, measureBudget(200*time.Microsecond))
	require.Equal(t, 1, measureBudget(200*time.Microsecond), "the remainder is kept")
	require.Equal(t, 1024, measureBudget(time.Hour))
}
