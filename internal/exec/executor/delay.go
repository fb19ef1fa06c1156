package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	clockProbeInterval = 200 * time.Millisecond
	delaySampleCount   = 16
	// minClockStep is the change of the clock between two probes that counts as a step.
	minClockStep = 2 * time.Second
	// maxUsableRoundTrip bounds the round trip that eras allow for. A longer one includes a pause of either node, or
	// leads to a home that lags too far for gateways to send it records.
	maxUsableRoundTrip = 2 * time.Second
	// minRoundTripRise is how far a sample must exceed twice the fastest one to count as a rise.
	minRoundTripRise = 50 * time.Millisecond
	// maxJitterAllowance bounds what the spread of the samples adds to a position. A change of the delay looks like a wide spread.
	maxJitterAllowance = 30 * time.Millisecond
)

// delaySample is one probe of a home's leader.
type delaySample struct {
	// arrival is the leader's clock on receipt minus this node's clock on sending. It includes the
	// offset between the clocks, which is what a reserved position must allow for.
	arrival   time.Duration
	roundTrip time.Duration
}

// delayEstimate summarizes the newest probes of one home.
type delayEstimate struct {
	samples [delaySampleCount]delaySample
	delaySummary
}

// delaySummary is the part of a delayEstimate that logStatus copies.
type delaySummary struct {
	sampleCount int
	// arrival is the upper quartile of the samples plus twice its distance to the second highest:
	// one stall does not move it, and lasting load or jitter does.
	// A rise that the newest round trip does not explain is a shift of a clock, and counts at once.
	arrival time.Duration
	// roundTrip and clockOffset come from the fastest sample.
	roundTrip, clockOffset time.Duration
}

// delayEstimator measures the delay from this node to the leaders of each home.
type delayEstimator struct {
	*nodeContext
	homes []delayEstimate
	// usable is homes without the samples above maxUsableRoundTrip.
	usable     []delayEstimate
	timer      periodicTimer
	probeCount int
	// world holds the samples of worldLeader alone, whose clock may be ahead of that of its region's leader.
	world       delayEstimate
	worldLeader txn.NodeID
	// steppedAt is the time of the first probe after the last step of the clock.
	steppedAt txn.Time
}

func newDelayEstimator(node *nodeContext) *delayEstimator {
	regionCount := node.config.Topology.GetRegions().Count()
	return &delayEstimator{nodeContext: node, homes: make([]delayEstimate, regionCount), usable: make([]delayEstimate, regionCount)}
}

func (e *delayEstimate) addSample(sample delaySample) {
	e.samples[e.sampleCount%delaySampleCount] = sample
	e.sampleCount++
	fastest := sample
	arrivals, roundTrips := make([]time.Duration, 0, delaySampleCount), make([]time.Duration, 0, delaySampleCount)
	for _, sample := range e.samples[:min(e.sampleCount, delaySampleCount)] {
		if arrivals, roundTrips = append(arrivals, sample.arrival), append(roundTrips, sample.roundTrip); sample.roundTrip < fastest.roundTrip {
			fastest = sample
		}
	}
	upperQuartile, arrivalSpread := summarizeTail(arrivals)
	// A spread that the round trips lack is a shift of a clock, and no jitter.
	_, roundTripSpread := summarizeTail(roundTrips)
	e.arrival = max(upperQuartile+min(2*arrivalSpread, 2*roundTripSpread, maxJitterAllowance), sample.arrival-(sample.roundTrip-fastest.roundTrip))
	e.roundTrip, e.clockOffset = fastest.roundTrip, fastest.arrival-fastest.roundTrip/2
}

// summarizeTail sorts durations. spread is the distance from their upper quartile to the second highest.
func summarizeTail(durations []time.Duration) (upperQuartile, spread time.Duration) {
	slices.Sort(durations)
	upperQuartile = durations[len(durations)*3/4]
	return upperQuartile, max(durations[max(len(durations)-2, 0)]-upperQuartile, 0)
}

// getNewestRoundTrip returns 0 if there is no sample.
func (e *delayEstimate) getNewestRoundTrip() time.Duration {
	return e.samples[max(e.sampleCount-1, 0)%delaySampleCount].roundTrip
}

func (e *delayEstimate) isRising() bool { return isRise(e.roundTrip, e.getNewestRoundTrip()) }

func isRise(baseline, roundTrip time.Duration) bool { return roundTrip > 2*baseline+minRoundTripRise }

// isClockUsable reports whether other clocks have confirmed this node's. Before that it may be far off,
// and so would be the expiries and positions of records.
func (x *nodeContext) isClockUsable() bool {
	return x.config.IsClockUsable == nil || x.config.IsClockUsable()
}

// getDelay returns the estimate of the region that sequences home. For home world that is the region of
// its newest batch's leader.
func (d *delayEstimator) getDelay(home txn.Home) *delayEstimate {
	if topology := d.config.Topology; home == topology.GetWorld() {
		home = d.location.Region
		if leader := d.followers.byHome[topology.GetWorld()][0].leader; leader != 0 {
			home = topology.GetLocation(leader).Region
		}
	}
	return &d.homes[home]
}

// summarizeDelay returns what a position in home must allow for.
func (d *delayEstimator) summarizeDelay(home txn.Home) delaySummary {
	summary := d.getDelay(home).delaySummary
	if home == d.config.Topology.GetWorld() && d.world.sampleCount > 0 {
		summary.arrival = max(summary.arrival, d.world.arrival)
	}
	return summary
}

// probeClocks measures the delay to one leader of each home, taking the partitions in turn.
func (d *delayEstimator) probeClocks(now txn.Time) {
	// Samples from before a step would put positions and expiries as far from the logs' time.
	if probedAt := d.timer.firedAt; probedAt != 0 && now.Sub(probedAt).Abs() >= minClockStep {
		clear(d.homes)
		clear(d.usable)
		d.world, d.steppedAt = delayEstimate{}, now
	}
	if !d.isClockUsable() || !d.timer.fire(now, clockProbeInterval) {
		return
	}
	d.probeCount++
	worldLeader, isWorldProbed := d.followers.byHome[d.config.Topology.GetWorld()][0].leader, false
	if worldLeader != d.worldLeader {
		d.world, d.worldLeader = delayEstimate{}, worldLeader
	}
	for home := range d.homes {
		followers := d.followers.byHome[home]
		f := followers[d.probeCount%len(followers)]
		if f.leader == 0 {
			continue
		}
		d.config.Send(logserver.NewClockProbe(f.leader, now))
		isWorldProbed = isWorldProbed || f.leader == worldLeader
		if d.homes[home].isRising() {
			// If only the leader is slow, this sample keeps the region's round trip low, and with it the lead of eras.
			nextZone := (d.config.Topology.GetLocation(f.leader).Zone + 1) % placement.ZonesPerRegion
			d.config.Send(logserver.NewClockProbe(d.config.Topology.ListSequencers(f.stream)[nextZone], now))
		}
	}
	if worldLeader != 0 && !isWorldProbed {
		d.config.Send(logserver.NewClockProbe(worldLeader, now))
	}
}

func (d *delayEstimator) receiveClockReply(now txn.Time, m message.Message) error {
	sentAt, receivedAt, err := logserver.DecodeClockReply(m)
	if err != nil || sentAt < d.steppedAt || sentAt > now {
		return err
	}
	region := d.config.Topology.GetLocation(m.From).Region
	estimate := &d.homes[region]
	sample := delaySample{arrival: receivedAt.Sub(sentAt), roundTrip: now.Sub(sentAt)}
	if m.From == d.worldLeader {
		d.world.addSample(sample)
	}
	// A slow follower's sample would show a rise, which causes its next probe, and so delay all positions in its home.
	if d.isRegionLeader(now, m.From) || !isRise(estimate.getNewestRoundTrip(), now.Sub(sentAt)) {
		estimate.addSample(sample)
		if sample.roundTrip <= maxUsableRoundTrip {
			d.usable[region].addSample(sample)
		}
	}
	return nil
}

// isRegionLeader reports whether positions in the region of node must allow for the delay to node: it leads a
// partition of that home, or it leads home world while that home has no leader.
func (d *delayEstimator) isRegionLeader(now txn.Time, node txn.NodeID) bool {
	home := d.config.Topology.GetLocation(node).Region
	if slices.ContainsFunc(d.followers.byHome[home], func(f *follower) bool { return f.leader == node }) {
		return true
	}
	health := d.GetHomeHealth(now, home)
	return node == d.followers.byHome[d.config.Topology.GetWorld()][0].leader && (!health.IsKnown || health.Silence >= removalSilence)
}

// GetMaxRoundTrip returns the highest round trip to any region, of those up to maxUsableRoundTrip. The estimates take 3 s to follow a
// rise. If the newest samples of most regions show one, this node's own links are slow, and it counts at once:
// an era scheduled by the old value would start before any region knows it (journal/slow-region.md).
func (x *Executor) GetMaxRoundTrip() time.Duration {
	return x.delays.getMaxRoundTrip()
}

func (d *delayEstimator) getMaxRoundTrip() time.Duration {
	var highest time.Duration
	newest := make([]time.Duration, 0, txn.MaxRegionCount)
	for home := range d.homes {
		e := &d.homes[home]
		if highest = max(highest, d.usable[home].roundTrip); e.sampleCount > 0 && txn.Home(home) != d.location.Region {
			newest = append(newest, e.getNewestRoundTrip())
		}
	}
	if slices.Sort(newest); len(newest) > 0 {
		highest = max(highest, min(newest[(len(newest)-1)/2], maxUsableRoundTrip))
	}
	return highest
}
