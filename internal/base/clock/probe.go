package clock

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	probeInterval           = 200 * time.Millisecond
	unverifiedProbeInterval = 50 * time.Millisecond
	// sampleLifetime is how long a silent node's clock counts.
	sampleLifetime = time.Second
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
	return e.node != 0 && monotonic.Sub(e.heardAt) < sampleLifetime
}

// interpretSampleLocked returns own if e cannot tell the two clocks apart, so that network delays do not
// disturb a clock that is right. Otherwise a verified clock takes the offset within an inexact e that is
// nearest to its correction, so that they do not disturb the correction of one that is wrong.
func (c *Clock) interpretSampleLocked(e *estimate, own time.Duration) time.Duration {
	switch {
	case (e.offset - own).Abs() <= e.uncertainty:
		return own
	case c.state == StateVerified && e.uncertainty > maxMidpointError:
		return min(max(c.targetOffset, e.offset-e.uncertainty), e.offset+e.uncertainty)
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
// turn. Until the clock is verified it adds one node of each other region.
func (c *Clock) selectProbeTargetsLocked(monotonic txn.Time) []txn.NodeID {
	interval, topology := probeInterval, c.config.Topology
	if c.state != StateVerified {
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
	if c.state != StateVerified {
		for region := range topology.GetRegions().Without(c.location.Region).All() {
			targets = append(targets, selectNode(topology.ListRegionNodes(region)))
		}
	}
	c.probedAt = monotonic
	c.probeCount++
	return targets
}

// Step handles a message whose Kind.IsForClock. An error means that it was invalid and is ignored.
func (c *Clock) Step(m message.Message) error {
	if !c.config.Topology.HasNode(m.From) {
		return fmt.Errorf("clock message from unknown node %d", m.From)
	}
	r := codec.NewReader(m.Public)
	nonce, sentAt := r.GetFixed64(), txn.Time(r.GetInt())
	if m.Kind == message.ZoneClockReply {
		peerWall, peerCorrected := txn.Time(r.GetInt()), txn.Time(r.GetInt())
		if r.Finish() == nil && nonce == c.config.Nonce {
			c.recordReply(m.From, sentAt, peerWall, peerCorrected)
		}
	} else if r.Finish() == nil {
		c.sendReply(m)
	}
	return r.Finish()
}

// sendReply appends to the probe the wall clock, and the corrected clock if it is verified or else 0.
func (c *Clock) sendReply(probe message.Message) {
	var corrected txn.Time
	if c.GetState() == StateVerified {
		corrected = c.Read()
	}
	_, wall := c.config.Source()
	w := append(make(codec.Writer, 0, 48), probe.Public...)
	w.PutInt(int64(wall))
	w.PutInt(int64(corrected))
	c.config.Send(message.Message{To: probe.From, Kind: message.ZoneClockReply, Public: w})
}

func (c *Clock) recordReply(from txn.NodeID, sentAt, peerWall, peerCorrected txn.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monotonic, wall := c.config.Source()
	if sentAt > monotonic || monotonic.Sub(sentAt) > maxRoundTrip {
		return
	}
	if location := c.config.Topology.GetLocation(from); location.Region == c.location.Region && location.Zone != c.location.Zone {
		c.zones[location.Zone].addSample(from, sentAt, peerWall, monotonic)
	}
	if peerCorrected != 0 {
		c.reference.addSample(from, sentAt, peerCorrected, monotonic)
	}
	c.updateTargetLocked(monotonic, wall)
}
