package admission

import "time"

const (
	// congestedDelay is the mean delay above which a window is congested.
	congestedDelay = 50 * time.Millisecond
	windowDuration = 200 * time.Millisecond
	// burstDuration is how long windows must be congested before the queue counts as standing.
	burstDuration = time.Second
	// After a stall, a node at 75% utilization needs three times as long for its backlog. So stallFactor times the longest
	// interval between two samples, up to maxStallDuration, extends burstDuration.
	stallFactor      = 4
	maxStallDuration = time.Second
	// Refusals hold the delay near their threshold, so the queue stands until the mean delay has been at most drainedDelay
	// for recoveryDuration.
	drainedDelay     = MaxQueueDelay / 2
	recoveryDuration = time.Second
)

// window is the sum of consecutive samples.
type window struct {
	elapsed, delaySum time.Duration
	sampleCount       int
}

// addSample returns the elapsed time and the mean delay of the window that this sample completes, or zeros.
func (w *window) addSample(elapsed, delay time.Duration) (windowElapsed, meanDelay time.Duration) {
	w.elapsed, w.delaySum, w.sampleCount = w.elapsed+elapsed, w.delaySum+delay, w.sampleCount+1
	if w.elapsed >= windowDuration {
		windowElapsed, meanDelay, *w = w.elapsed, w.delaySum/time.Duration(w.sampleCount), window{}
	}
	return windowElapsed, meanDelay
}

// queueDetector distinguishes a standing queue from a burst or a stall, as CoDel does.
type queueDetector struct {
	window window
	// congestedTime and drainedTime cover the latest consecutive windows of that kind.
	congestedTime, drainedTime time.Duration
	// longestStall covers the congested windows and the current one.
	longestStall time.Duration
	isStanding   bool
}

// observe takes the delay that was measured elapsed after the previous one.
func (d *queueDetector) observe(elapsed, delay time.Duration) {
	d.longestStall = max(d.longestStall, elapsed)
	// A longer stall counts no further, or it would use up the time for its own backlog.
	elapsed, meanDelay := d.window.addSample(min(elapsed, maxStallDuration), delay)
	switch {
	case elapsed == 0:
	case meanDelay > congestedDelay:
		d.congestedTime, d.drainedTime = d.congestedTime+elapsed, 0
		d.isStanding = d.isStanding || d.congestedTime >= burstDuration+stallFactor*min(d.longestStall, maxStallDuration)
	case meanDelay > drainedDelay:
		d.congestedTime, d.drainedTime, d.longestStall = 0, 0, 0
	default:
		d.congestedTime, d.drainedTime, d.longestStall = 0, d.drainedTime+elapsed, 0
		d.isStanding = d.isStanding && d.drainedTime < recoveryDuration
	}
}
