package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/eventloop"
)

const serviceTime = 100 * time.Microsecond

// modelNode is a queue with one processor. A request's wait starts when the running node finds it, as in an event loop.
type modelNode struct {
	Controller
	now, sampledAt, polledAt  time.Duration
	arrivalCredit             float64
	arrivalTimes              []time.Duration
	servedCount, refusedCount int
}

// runLoad offers utilization times the capacity for duration.
func (n *modelNode) runLoad(utilization float64, duration time.Duration) {
	for end := n.now + duration; n.now < end; n.now += serviceTime {
		n.arrivalCredit, n.polledAt = n.arrivalCredit+utilization*float64(n.now-n.polledAt)/float64(serviceTime), n.now
		for ; n.arrivalCredit >= 1; n.arrivalCredit-- {
			n.arrivalTimes = append(n.arrivalTimes, n.now)
		}
		var delay time.Duration
		for isRefused := true; isRefused && len(n.arrivalTimes) > 0; {
			delay, n.arrivalTimes = n.now-n.arrivalTimes[0], n.arrivalTimes[1:]
			if isRefused = n.IsExpired(eventloop.QueueWait{Duration: delay, OtherTaskCount: len(n.arrivalTimes)}); isRefused {
				n.refusedCount++
			} else {
				n.servedCount++
			}
		}
		if elapsed := n.now - n.sampledAt; elapsed >= SampleInterval {
			n.sampledAt = n.now
			n.Observe(Sample{Elapsed: elapsed, QueueDelay: max(delay, elapsed-SampleInterval)})
		}
	}
}

func TestOverloadKeepsTheGoodputAndEndsWithTheLoad(t *testing.T) {
	for _, utilization := range []float64{1.2, 2, 4} {
		var n modelNode
		n.runLoad(utilization, 3*time.Second)
		n.servedCount = 0
		n.runLoad(utilization, 10*time.Second)
		require.EqualValues(t, 10*time.Second/serviceTime, n.servedCount)
		require.Less(t, n.now-n.arrivalTimes[0], 2*MaxQueueDelay)
		require.Equal(t, MinConcurrency, n.GetGuaranteedConcurrency())
		n.runLoad(0.9, 2*time.Second)
		require.Equal(t, NoLimit, n.GetGuaranteedConcurrency())
		require.False(t, n.IsBusy())
	}
}

func TestStallsOfANodeWithHeadroomCauseNoRefusal(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		var n modelNode
		for range 5 {
			n.now += stall
			n.runLoad(0.7, 3*stall)
		}
		require.Zero(t, n.refusedCount, stall)
	}
}

func TestFewClientsAreNeverRefused(t *testing.T) {
	var c Controller
	for range 200 {
		c.Observe(Sample{Elapsed: SampleInterval, QueueDelay: time.Second, ExecutionLag: time.Second})
	}
	require.False(t, c.IsExpired(eventloop.QueueWait{Duration: time.Hour, OtherTaskCount: MinConcurrency - 1}))
	require.True(t, c.IsExpired(eventloop.QueueWait{Duration: time.Hour, OtherTaskCount: MinConcurrency}))
	for range MinConcurrency {
		c.BeginCall()
	}
	require.NoError(t, c.CheckWrite())
	c.BeginCall()
	require.Error(t, c.CheckWrite())
}

func TestStandingLagRefusesOnlyWrites(t *testing.T) {
	for _, sample := range []Sample{{Elapsed: SampleInterval, ExecutionLag: 2 * congestedDelay}, {Elapsed: SampleInterval, IsPaused: true}} {
		var c Controller
		for range 2 * MinConcurrency {
			c.BeginCall()
		}
		for range burstDuration / SampleInterval {
			c.Observe(sample)
			require.NoError(t, c.CheckWrite())
		}
		for range windowDuration / SampleInterval {
			c.Observe(sample)
		}
		require.Equal(t, NewRefusal(), c.CheckWrite())
		require.False(t, c.IsExpired(eventloop.QueueWait{Duration: time.Hour, OtherTaskCount: MinConcurrency}))
		c.Observe(Sample{Elapsed: SampleInterval})
		require.NoError(t, c.CheckWrite())
		require.EqualValues(t, 1, c.GetRefusedCount())
	}
}

func TestLongScanKeepsAThirdOfItsSpeedDuringOverload(t *testing.T) {
	measureScan := func(pageCount int, isOverloaded bool) time.Duration {
		var pace ScanPace
		start := time.Unix(1, 0)
		now := start
		for range pageCount {
			now = now.Add(time.Millisecond)
			now = now.Add(pace.AddPage(now, isOverloaded))
		}
		return now.Sub(start)
	}
	require.Equal(t, 801*time.Millisecond, measureScan(801, false))
	require.Equal(t, 2401*time.Millisecond, measureScan(801, true))
	require.Equal(t, pagesPerPause*time.Millisecond, measureScan(pagesPerPause, true))
}

// observeFor gives c the same sample for duration, and reports whether c was overloaded after any of them.
func observeFor(c *Controller, duration time.Duration, sample Sample) (wasOverloaded bool) {
	sample.Elapsed = SampleInterval
	for range duration / SampleInterval {
		c.Observe(sample)
		wasOverloaded = wasOverloaded || c.IsOverloaded()
	}
	return wasOverloaded
}

func TestBurstsAndALongStallAreNoOverload(t *testing.T) {
	var c Controller
	for range 10 {
		require.False(t, observeFor(&c, 600*time.Millisecond, Sample{QueueDelay: time.Second, ExecutionLag: time.Second}))
		c.Observe(Sample{Elapsed: time.Minute, QueueDelay: time.Minute, ExecutionLag: time.Minute})
		require.False(t, c.IsOverloaded())
		require.False(t, observeFor(&c, 200*time.Millisecond, Sample{}))
	}
}

func TestSlowOrPausedNodeRecovers(t *testing.T) {
	for _, sample := range []Sample{{QueueDelay: time.Second}, {ExecutionLag: time.Second}, {IsPaused: true}} {
		var c Controller
		require.True(t, observeFor(&c, time.Minute, sample), "%+v", sample)
		observeFor(&c, 2*time.Second, Sample{})
		require.Equal(t, NoLimit, c.GetGuaranteedConcurrency(), "%+v", sample)
	}
}

func TestNodeIsBusyLongBeforeItIsOverloaded(t *testing.T) {
	var c Controller
	require.False(t, observeFor(&c, windowDuration, Sample{QueueDelay: 2 * busyDelay}))
	require.True(t, c.IsBusy())
	require.False(t, observeFor(&c, windowDuration, Sample{QueueDelay: time.Millisecond, ExecutionLag: congestedDelay / 2}))
	require.False(t, c.IsBusy(), "the lag of a dormant log")
	require.False(t, observeFor(&c, windowDuration, Sample{QueueDelay: time.Millisecond, ExecutionLag: 2 * congestedDelay}))
	require.True(t, c.IsBusy())
}

func TestAdmittedCallAllocatesNothing(t *testing.T) {
	var c Controller
	require.Zero(t, testing.AllocsPerRun(100, func() {
		c.BeginCall()
		_, _ = c.IsExpired(eventloop.QueueWait{}), c.CheckWrite()
		c.EndCall()
	}))
}
