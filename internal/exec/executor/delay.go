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
	// arrival is the upper quartile of the samples: one stall does not move it, and lasting load does.
	// A rise that the newest round trip does not explain is a shift of a clock, and counts at once.
	arrival time.Duration
	// roundTrip and clockOffset come from the fastest sample.
	roundTrip, clockOffset time.Duration
}

type delayEstimator struct {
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

func newDelayEstimator(topology *placement.Topology) delayEstimator {
	regionCount := topology.GetRegions().Count()
	return delayEstimator{homes: make([]delayEstimate, regionCount), usable: make([]delayEstimate, regionCount)}
}

func (e *delayEstimate) addSample(sample delaySample) {
	e.samples[e.sampleCount%delaySampleCount] = sample
	e.sampleCount++
	fastest := sample
	arrivals := make([]time.Duration, 0, delaySampleCount)
	for _, sample := range e.samples[:min(e.sampleCount, delaySampleCount)] {
		if arrivals = append(arrivals, sample.arrival); sample.roundTrip < fastest.roundTrip {
			fastest = sample
		}
	}
	slices.Sort(arrivals)
	e.arrival = max(arrivals[len(arrivals)*3/4], sample.arrival-(sample.roundTrip-fastest.roundTrip))
	e.roundTrip, e.clockOffset = fastest.roundTrip, fastest.arrival-fastest.roundTrip/2
}

// getNewestRoundTrip returns 0 if there is no sample.
func (e *delayEstimate) getNewestRoundTrip() time.Duration {
	return e.samples[max(e.sampleCount-1, 0)%delaySampleCount].roundTrip
}

func (e *delayEstimate) isRising() bool { return isRise(e.roundTrip, e.getNewestRoundTrip()) }

func isRise(baseline, roundTrip time.Duration) bool { return roundTrip > 2*baseline+minRoundTripRise }

// isClockUsable reports whether other clocks have confirmed this node's. Before that it may be far off,
// and so would be the expiries and positions of records.
func (x *Executor) isClockUsable() bool {
	return x.config.IsClockUsable == nil || x.config.IsClockUsable()
}

// getDelay returns the estimate of the region that sequences home. For home world that is the region of
// its newest batch's leader.
func (x *Executor) getDelay(home txn.Home) *delayEstimate {
	if topology := x.config.Topology; home == topology.GetWorld() {
		home = x.location.Region
		if leader := x.followers.byHome[topology.GetWorld()][0].leader; leader != 0 {
			home = topology.GetLocation(leader).Region
		}
	}
	return &x.delays.homes[home]
}

// summarizeDelay returns what a position in home must allow for.
func (x *Executor) summarizeDelay(home txn.Home) delaySummary {
	summary := x.getDelay(home).delaySummary
	if home == x.config.Topology.GetWorld() && x.delays.world.sampleCount > 0 {
		summary.arrival = max(summary.arrival, x.delays.world.arrival)
	}
	return summary
}

// probeClocks measures the delay to one leader of each home, taking the partitions in turn.
func (x *Executor) probeClocks(now txn.Time) {
	// Samples from before a step would put positions and expiries as far from the logs' time.
	if probedAt := x.delays.timer.firedAt; probedAt != 0 && now.Sub(probedAt).Abs() >= minClockStep {
		clear(x.delays.homes)
		clear(x.delays.usable)
		x.delays.world, x.delays.steppedAt = delayEstimate{}, now
	}
	if !x.isClockUsable() || !x.delays.timer.fire(now, clockProbeInterval) {
		return
	}
	x.delays.probeCount++
	worldLeader, isWorldProbed := x.followers.byHome[x.config.Topology.GetWorld()][0].leader, false
	if worldLeader != x.delays.worldLeader {
		x.delays.world, x.delays.worldLeader = delayEstimate{}, worldLeader
	}
	for home := range x.delays.homes {
		followers := x.followers.byHome[home]
		f := followers[x.delays.probeCount%len(followers)]
		if f.leader == 0 {
			continue
		}
		x.config.Send(logserver.NewClockProbe(f.leader, now))
		isWorldProbed = isWorldProbed || f.leader == worldLeader
		if x.delays.homes[home].isRising() {
			// If only the leader is slow, this sample keeps the region's round trip low, and with it the lead of eras.
			nextZone := (x.config.Topology.GetLocation(f.leader).Zone + 1) % placement.ZonesPerRegion
			x.config.Send(logserver.NewClockProbe(x.config.Topology.ListSequencers(f.stream)[nextZone], now))
		}
	}
	if worldLeader != 0 && !isWorldProbed {
		x.config.Send(logserver.NewClockProbe(worldLeader, now))
	}
}

func (x *Executor) receiveClockReply(now txn.Time, m message.Message) error {
	sentAt, receivedAt, err := logserver.DecodeClockReply(m)
	if err != nil || sentAt < x.delays.steppedAt || sentAt > now {
		return err
	}
	region := x.config.Topology.GetLocation(m.From).Region
	estimate := &x.delays.homes[region]
	sample := delaySample{arrival: receivedAt.Sub(sentAt), roundTrip: now.Sub(sentAt)}
	if m.From == x.delays.worldLeader {
		x.delays.world.addSample(sample)
	}
	// A slow follower's sample would show a rise, which causes its next probe, and so delay all positions in its home.
	if x.isRegionLeader(now, m.From) || !isRise(estimate.getNewestRoundTrip(), now.Sub(sentAt)) {
		estimate.addSample(sample)
		if sample.roundTrip <= maxUsableRoundTrip {
			x.delays.usable[region].addSample(sample)
		}
	}
	return nil
}

// isRegionLeader reports whether positions in the region of node must allow for the delay to node: it leads a
// partition of that home, or it leads home world while that home has no leader.
func (x *Executor) isRegionLeader(now txn.Time, node txn.NodeID) bool {
	home := x.config.Topology.GetLocation(node).Region
	if slices.ContainsFunc(x.followers.byHome[home], func(f *follower) bool { return f.leader == node }) {
		return true
	}
	health := x.GetHomeHealth(now, home)
	return node == x.followers.byHome[x.config.Topology.GetWorld()][0].leader && (!health.IsKnown || health.Silence >= removalSilence)
}

// GetMaxRoundTrip returns the highest round trip to any region, of those up to maxUsableRoundTrip. The estimates take 3 s to follow a
// rise. If the newest samples of most regions show one, this node's own links are slow, and it counts at once:
// an era scheduled by the old value would start before any region knows it (journal/slow-region.md).
func (x *Executor) GetMaxRoundTrip() time.Duration {
	var highest time.Duration
	newest := make([]time.Duration, 0, txn.MaxRegionCount)
	for home := range x.delays.homes {
		e := &x.delays.homes[home]
		if highest = max(highest, x.delays.usable[home].roundTrip); e.sampleCount > 0 && txn.Home(home) != x.location.Region {
			newest = append(newest, e.getNewestRoundTrip())
		}
	}
	if slices.Sort(newest); len(newest) > 0 {
		highest = max(highest, min(newest[(len(newest)-1)/2], maxUsableRoundTrip))
	}
	return highest
}
