package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMedianExcessSubtractsEachOperationsOwnRoundTrip(t *testing.T) {
	s := newStatistics()
	for roundTripMS, latenciesMS := range map[int][]int{100: {160, 180, 400}, 300: {310, 470}} {
		for _, latencyMS := range latenciesMS {
			s.getSeries(seriesKey{RoundTrip: time.Duration(roundTripMS) * time.Millisecond}).record(time.Duration(latencyMS)*time.Millisecond, time.Second, Counts{Completed: 1})
		}
	}
	require.InDelta(t, 20*time.Millisecond, s.computeMedianExcess(), float64(time.Millisecond))
}
