package clock

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The zones of a region often share a time source, and their seals also order home world and the eras. So a majority of
// the regions overrides a median that is far from theirs. Regions exchange only their medians, so no correction feeds back.

const (
	// minVotingRegionCount is the smallest cluster in which the other regions are a majority.
	minVotingRegionCount = 3
	// maxRegionSkew is the difference up to which two medians agree. An override ends at half of it.
	maxRegionSkew = time.Second
	// confirmationTimeout is how long a node waits for other regions after its start or a step of the median, before the median suffices.
	confirmationTimeout = 2 * time.Second
	// maxUpdateInterval bounds what one update adds to pendingStep.duration, so that a stall of the process does not count.
	maxUpdateInterval = 5 * TickInterval
)

// majorityState is what a Clock knows beyond the wall clocks of its region.
type majorityState struct {
	// regions holds the medians of the other regions.
	regions []estimate
	// overriddenPeer is the corrected clock of a node of this region that has isOverridden set.
	overriddenPeer estimate
	isOverridden   bool
	// isSettled is set once the clock no longer waits for other regions. It has waited since awaitedAt.
	isSettled bool
	awaitedAt txn.Time
	step      pendingStep
}

// pendingStep is a step of the median that no majority has confirmed or overridden. The zero value means that there is none.
type pendingStep struct {
	// The process has run for duration between the step and updatedAt.
	duration  time.Duration
	updatedAt txn.Time
}

func (s *pendingStep) isPending() bool { return s.updatedAt != 0 }

func (c *Clock) hasVotingRegions() bool { return len(c.majority.regions) >= minVotingRegionCount }

func (e *estimate) isNear(other *estimate, tolerance time.Duration) bool {
	return (e.offset - other.offset).Abs() <= tolerance+e.uncertainty+other.uncertainty
}

// countAgreeingRegions counts the other regions whose medians are near candidate.
func (m *majorityState) countAgreeingRegions(monotonic txn.Time, candidate *estimate, tolerance time.Duration) (count int) {
	for i := range m.regions {
		if m.regions[i].isHeardWithin(monotonic, regionSampleLifetime) && m.regions[i].isNear(candidate, tolerance) {
			count++
		}
	}
	return count
}

// selectOffsetLocked returns the offset that the clock follows, given that of the zones' median.
func (c *Clock) selectOffsetLocked(monotonic txn.Time, own, median time.Duration) (offset time.Duration, hasMajority bool) {
	m, local, tolerance := &c.majority, &estimate{offset: median}, maxRegionSkew
	if m.isOverridden {
		tolerance /= 2
	}
	if 2*(m.countAgreeingRegions(monotonic, local, tolerance)+1) > len(m.regions) {
		m.isOverridden = false
		return median, true
	}
	for i := range m.regions {
		if region := &m.regions[i]; region.isHeardWithin(monotonic, regionSampleLifetime) && 2*m.countAgreeingRegions(monotonic, region, maxRegionSkew) > len(m.regions) {
			m.isOverridden = true
			return region.interpret(own, c.targetOffset, m.isSettled), true
		}
	}
	// Without a majority an override continues on the monotonic clock, and the region's other nodes adopt it.
	offset = median
	if m.isOverridden {
		offset = c.targetOffset
	} else if m.overriddenPeer.isFresh(monotonic) {
		offset = m.overriddenPeer.offset
	}
	if m.isOverridden = (offset - median).Abs() > tolerance; m.isOverridden {
		return offset, false
	}
	return median, false
}

// deferStepLocked returns the current target instead of offset for the first confirmationTimeout of a step without a majority.
// After a stall the other regions' samples have expired, and the zones reply first.
func (c *Clock) deferStepLocked(monotonic txn.Time, offset time.Duration, hasMajority bool) time.Duration {
	m := &c.majority
	if hasMajority || m.isOverridden || !m.isSettled || !c.hasVotingRegions() || (offset-c.targetOffset).Abs() <= maxRegionSkew {
		m.step = pendingStep{}
		return offset
	}
	if m.step.isPending() {
		m.step.duration += min(monotonic.Sub(m.step.updatedAt), maxUpdateInterval)
	}
	if m.step.updatedAt = monotonic; m.step.duration < confirmationTimeout {
		return c.targetOffset
	}
	return offset
}

// followMedianLocked sets the target from the offset of the zones' median.
func (c *Clock) followMedianLocked(monotonic txn.Time, own, median time.Duration) {
	m := &c.majority
	offset, hasMajority := c.selectOffsetLocked(monotonic, own, median)
	offset = c.deferStepLocked(monotonic, offset, hasMajority)
	if c.state != StateVerified {
		m.awaitedAt = monotonic
	}
	m.isSettled = m.isSettled || hasMajority || !c.hasVotingRegions() || c.state == StateGuessed || monotonic.Sub(m.awaitedAt) >= confirmationTimeout ||
		c.reference.isFresh(monotonic) && c.reference.isNear(&estimate{offset: offset}, maxRegionSkew)
	c.medianOffset = median
	c.setTargetLocked(monotonic, StateVerified, offset)
}
