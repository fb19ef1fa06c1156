// Package latency estimates quantiles of recent latencies, and decides when one is an outlier among its peers.
package latency

import (
	"slices"
	"time"
)

// OutlierMargin exceeds the ordinary delays of a busy machine, such as a sync or a time slice.
const OutlierMargin = 10 * time.Millisecond

// IsOutlier reports whether latency is far above reference, which is that of a peer with the same work. The
// comparison is relative, so a load that slows all machines makes none of them an outlier.
func IsOutlier(latency, reference time.Duration) bool { return latency > 2*reference+OutlierMargin }

// Window holds the newest samples of a latency.
type Window struct {
	// samples is a ring whose oldest element is at nextIndex once it is full. sorted has the same elements.
	samples, sorted []time.Duration
	nextIndex       int
}

// NewWindow returns an empty Window of capacity samples.
func NewWindow(capacity int) Window {
	return Window{samples: make([]time.Duration, 0, capacity), sorted: make([]time.Duration, 0, capacity)}
}

// AddSample replaces the oldest sample if the window is full.
func (w *Window) AddSample(sample time.Duration) {
	if len(w.samples) < cap(w.samples) {
		w.samples = append(w.samples, sample)
	} else {
		index, _ := slices.BinarySearch(w.sorted, w.samples[w.nextIndex])
		w.sorted = slices.Delete(w.sorted, index, index+1)
		w.samples[w.nextIndex], w.nextIndex = sample, (w.nextIndex+1)%len(w.samples)
	}
	index, _ := slices.BinarySearch(w.sorted, sample)
	w.sorted = slices.Insert(w.sorted, index, sample)
}

// GetPercentile returns the sample at percent, which is below 100. Missing samples count as 0, so a few slow
// ones are no tail of a new window.
func (w *Window) GetPercentile(percent int) time.Duration {
	if index := cap(w.samples)*percent/100 - (cap(w.samples) - len(w.sorted)); index >= 0 {
		return w.sorted[index]
	}
	return 0
}
