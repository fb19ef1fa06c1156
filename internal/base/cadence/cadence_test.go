package cadence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsRiseAtOnceAndFallInSteps(t *testing.T) {
	var c Controller
	require.Equal(t, (*Controller)(nil).GetIntervals(), c.GetIntervals())
	for index, step := range []struct {
		utilization          float64
		expectedMicroseconds int64
	}{{0, 5000}, {0, 2500}, {0, 1250}, {0.5, 1250}, {1, 10_000}, {0.65, 10_000}, {0.65, 10_000}, {0, 5000}, {0, 2500}, {0.3, 1250}, {0.3, 2500}, {0.25, 2500}, {0.25, 2500}} {
		c.Observe(step.utilization)
		require.Equal(t, step.expectedMicroseconds, c.GetIntervals().Seal.Microseconds(), "step %d", index)
	}
}

func TestUtilizationIsThatOfTheScarcerBudget(t *testing.T) {
	previous, current := cpuTimes{busy: 1, total: 1, process: 1, elapsed: 1}, cpuTimes{busy: 3, total: 9, process: 2, elapsed: 2}
	require.InDelta(t, 0.25, current.computeUtilization(previous, 8), 1e-9)
	require.InDelta(t, 0.5, current.computeUtilization(previous, 2), 1e-9)
}

func TestMeterCountsTheWorkOfThisProcess(t *testing.T) {
	var meter Meter
	utilization, err := meter.MeasureUtilization()
	require.NoError(t, err)
	require.InDelta(t, 1, utilization, 0)
	for start := time.Now(); time.Since(start) < 20*time.Millisecond; { //nolint:revive // it must use CPU time
	}
	utilization, err = meter.MeasureUtilization()
	require.NoError(t, err)
	require.Positive(t, utilization)
}
