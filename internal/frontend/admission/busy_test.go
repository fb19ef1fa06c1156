package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeIsBusyLongBeforeItSetsALimit(t *testing.T) {
	var c Controller
	observeWindow := func(schedulingDelay, delay time.Duration) {
		for range windowDuration / SampleInterval {
			require.Equal(t, NoLimit, c.Observe(Sample{Elapsed: SampleInterval, SchedulingDelay: schedulingDelay, Delay: delay}))
		}
	}
	observeWindow(2*busyDelay, 2*busyDelay)
	require.True(t, c.IsBusy())
	observeWindow(time.Millisecond, targetDelay/2)
	require.False(t, c.IsBusy(), "the lag of a dormant log")
	observeWindow(time.Millisecond, 2*targetDelay)
	require.True(t, c.IsBusy())
}
