package clock

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	probeInterval           = 200 * time.Millisecond
	unverifiedProbeInterval = 50 * time.Millisecond
	// sampleLifetime is how long a silent node's clock counts.
	sampleLifetime = time.Second
	// Other regions get one in regionProbeRatio probes, which go to each of their zones in turn.
	regionProbeRatio     = 5
	regionSampleLifetime = regionProbeRatio * sampleLifetime
	// maxRoundTrip bounds the error of a sample to half of it.
	maxRoundTrip = 2 * time.Second
	// maxMidpointError is the uncertainty up to which a sample counts as its midpoint.
	maxMidpointError = 5 * time.Millisecond
	// driftDivisor bounds the drift between two clocks to that fraction of the elapsed time.
	driftDivisor = 1000
)

// estimate is the best current sample of another node's clock.
type estimate struct {
	node txn.NodeID
	// That clock was within uncertainty of offset at sampledAt.
	offset, uncertainty time.Duration
	sampledAt, heardAt  txn.Time
}

func (e *estimate) isFresh(monotonic txn.Time) bool {
	return e.isHeardWithin(monotonic, sampleLifetime)
}

func (e *estimate) isHeardWithin(monotonic txn.Time, lifetime time.Duration) bool {
	return e.node != 0 && monotonic.Sub(e.heardAt) < lifetime
}

// interpret returns own if e cannot tell the two clocks apart, so that network delays do not
// disturb a clock that is right. Otherwise a verified clock takes the offset within an inexact e that is
// nearest to its correction, so that they do not disturb the correction of one that is wrong.
func (e *estimate) interpret(own, correction time.Duration, isVerified bool) time.Duration {
	switch {
	case (e.offset - own).Abs() <= e.uncertainty:
		return own
	case isVerified && e.uncertainty > maxMidpointError:
		return min(max(correction, e.offset-e.uncertainty), e.offset+e.uncertainty)
	default:
		return e.offset
	}
}

// addSample keeps the more exact sample, unless the two contradict each other because a clock stepped.
func (e *estimate) addSample(node txn.NodeID, sentAt, reading, receivedAt txn.Time) {
	// The extra microseconds allow for the resolution of the readings.
	uncertainty := receivedAt.Sub(sentAt)/2 + 2*time.Microsecond
	offset := reading.Sub(sentAt + (receivedAt-sentAt)/2)
	oldUncertainty := e.uncertainty + receivedAt.Sub(e.sampledAt)/driftDivisor
	if e.node == 0 || uncertainty <= oldUncertainty || (offset-e.offset).Abs() > uncertainty+oldUncertainty {
		e.offset, e.uncertainty, e.sampledAt = offset, uncertainty, receivedAt
	}
	e.node, e.heardAt = node, receivedAt
}

// Tick probes other clocks and updates the correction.
func (c *Clock) Tick() {
	c.mutex.Lock()
	monotonic, wall := c.config.Source()
	c.updateTargetLocked(monotonic, wall)
	targets := c.selectProbeTargetsLocked(monotonic)
	c.mutex.Unlock()
	for _, target := range targets {
		var w codec.Writer
		w.PutFixed64(c.config.Nonce)
		w.PutInt(int64(monotonic))
		c.config.Send(message.Message{To: target, Kind: message.ZoneClockProbe, Public: w})
	}
}

// selectProbeTargetsLocked returns one node of each other zone, trying the nodes of a silent zone in
// turn. It adds one node of each other region, each time only while the clock is unverified or overridden, or defers a step.
func (c *Clock) selectProbeTargetsLocked(monotonic txn.Time) []txn.NodeID {
	interval, topology, isVerified := probeInterval, c.config.Topology, c.getStateLocked() == StateVerified
	if !isVerified {
		interval = unverifiedProbeInterval
	}
	if !monotonic.HasElapsed(c.probedAt, interval) {
		return nil
	}
	selectNode := func(nodes []txn.NodeID) txn.NodeID { return nodes[(c.location.Index+c.probeCount)%len(nodes)] }
	var targets []txn.NodeID
	for zone := range c.zones {
		if c.zones[zone].isFresh(monotonic) {
			targets = append(targets, c.zones[zone].node)
		} else if zone != c.location.Zone {
			targets = append(targets, selectNode(topology.ListZoneNodes(c.location.Region, zone)))
		}
	}
	if !isVerified || c.majority.isOverridden || c.majority.step.isPending() || c.hasVotingRegions() && c.probeCount%regionProbeRatio == 0 {
		for region := range topology.GetRegions().Without(c.location.Region).All() {
			nodes := topology.ListZoneNodes(region, c.probeCount%placement.ZonesPerRegion)
			// Probes of the same node need only one connection.
			index := c.location.Index
			if !c.majority.regions[region].isHeardWithin(monotonic, regionProbeRatio*probeInterval*3/2) {
				index += c.probeCount / placement.ZonesPerRegion
			}
			targets = append(targets, nodes[index%len(nodes)])
		}
	}
	c.probedAt = monotonic
	c.probeCount++
	return targets
}

// Step handles a message whose Kind.IsForClock. An error means that it was invalid and is ignored.
func (c *Clock) Step(m message.Message) error {
	if !c.config.Topology.IsActive(m.From) {
		return fmt.Errorf("clock message from unknown node %d", m.From)
	}
	r := codec.NewReader(m.Public)
	nonce, sentAt := r.GetFixed64(), txn.Time(r.GetInt())
	if m.Kind == message.ZoneClockReply {
		peer := readings{wall: txn.Time(r.GetInt()), median: txn.Time(r.GetInt()), corrected: txn.Time(r.GetInt()), isOverridden: r.GetBool()}
		if r.Finish() == nil && nonce == c.config.Nonce {
			c.recordReply(m.From, sentAt, peer)
		}
	} else if r.Finish() == nil {
		c.sendReply(m)
	}
	return r.Finish()
}

// readings is the clocks of a node that answers a probe. median and corrected are 0 until they are verified.
type readings struct {
	wall, median, corrected txn.Time
	isOverridden            bool
}

func (c *Clock) takeReadings() readings {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	monotonic, wall := c.config.Source()
	own := readings{wall: wall, isOverridden: c.majority.isOverridden}
	if c.state == StateVerified {
		own.median = monotonic.Add(c.medianOffset)
	}
	if c.getStateLocked() == StateVerified {
		own.corrected = monotonic.Add(c.getOffsetLocked(monotonic))
	}
	return own
}

// sendReply appends this node's readings to the probe.
func (c *Clock) sendReply(probe message.Message) {
	own := c.takeReadings()
	w := append(make(codec.Writer, 0, 48), probe.Public...)
	w.PutInt(int64(own.wall))
	w.PutInt(int64(own.median))
	w.PutInt(int64(own.corrected))
	w.PutBool(own.isOverridden)
	c.config.Send(message.Message{To: probe.From, Kind: message.ZoneClockReply, Public: w})
}

func (c *Clock) recordReply(from txn.NodeID, sentAt txn.Time, peer readings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monotonic, wall := c.config.Source()
	if sentAt > monotonic || monotonic.Sub(sentAt) > maxRoundTrip {
		return
	}
	location := c.config.Topology.GetLocation(from)
	isLocal := location.Region == c.location.Region
	if isLocal && location.Zone != c.location.Zone {
		c.zones[location.Zone].addSample(from, sentAt, peer.wall, monotonic)
	}
	if !isLocal && peer.median != 0 {
		c.majority.regions[location.Region].addSample(from, sentAt, peer.median, monotonic)
	}
	if peer.corrected != 0 {
		c.reference.addSample(from, sentAt, peer.corrected, monotonic)
		if isLocal && peer.isOverridden {
			c.majority.overriddenPeer.addSample(from, sentAt, peer.corrected, monotonic)
		}
	}
	c.updateTargetLocked(monotonic, wall)
}
