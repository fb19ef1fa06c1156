package latency

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentilesEqualThoseOfTheSortedNewestSamples(t *testing.T) {
	const capacity = 16
	random, window, samples := rand.New(rand.NewPCG(1, 2)), NewWindow(capacity), make([]time.Duration, capacity)
	for range 10 * capacity {
		sample := time.Duration(1 + random.IntN(capacity))
		window.AddSample(sample)
		samples = append(samples[1:], sample)
		for _, percent := range []int{0, 50, 85, 99} {
			require.Equal(t, slices.Sorted(slices.Values(samples))[capacity*percent/100], window.GetPercentile(percent))
		}
	}
}

func TestReadTimeIgnoresOnePauseAndFollowsTheDisk(t *testing.T) {
	var readTime ReadTime
	readTime.AddJob(time.Minute, 1)
	require.True(t, readTime.IsFast())
	for range 8 {
		readTime.AddJob(4*time.Millisecond, 4)
	}
	require.False(t, readTime.IsFast())
	for range 16 {
		readTime.AddJob(40*time.Microsecond, 4)
	}
	require.True(t, readTime.IsFast())
}
