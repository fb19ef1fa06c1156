package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneSampleShowsAShiftOfTheClocksButNotAStall(t *testing.T) {
	const arrival, roundTrip, shift = 114 * time.Millisecond, 273 * time.Millisecond, 24 * time.Millisecond
	var estimate delayEstimate
	for range delaySampleCount {
		estimate.addSample(delaySample{arrival: arrival, roundTrip: roundTrip})
	}
	estimate.addSample(delaySample{arrival: arrival + time.Second, roundTrip: roundTrip + time.Second})
	require.Equal(t, arrival, estimate.arrival)
	estimate.addSample(delaySample{arrival: arrival + shift, roundTrip: roundTrip})
	require.Equal(t, arrival+shift, estimate.arrival)
}
