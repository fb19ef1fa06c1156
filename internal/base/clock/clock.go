// Package clock gives a node the median of its region's three zone clocks, so that one wrong clock
// affects nothing. A majority of the regions overrides a median that is wrong.
//
// A Clock counts on the node's monotonic clock, and adds an offset that follows the median of the wall
// clocks. So a step of the node's own wall clock does not reach it even for a moment. It is a state
// machine without goroutines or I/O of its own, and is safe for concurrent use.
package clock

import (
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// TickInterval is how often Tick must be called.
	TickInterval = 10 * time.Millisecond
	// maxSlew is the largest correction that is made gradually, by 1/slewDivisor of the elapsed time.
	// Larger ones are steps. They follow a start with a wrong clock, or two wrong clocks.
	maxSlew     = 100 * time.Millisecond
	slewDivisor = 10
	// guessTimeout is how long a started node with two clocks that disagree waits for a third.
	guessTimeout = time.Second
)

// State says what a Clock's reading rests on.
type State uint8

const (
	// StateUnverified reads the node's own clock as of its start. Nothing may be sealed by it.
	StateUnverified State = iota
	// StateGuessed reads the earlier of two clocks that disagree. A log recovers from seals in the past,
	// but never from seals in the future.
	StateGuessed
	// StateVerified is right as long as at most one zone's clock is wrong.
	StateVerified
)

// Source returns the node's monotonic and wall clocks. The monotonic one starts at the wall clock.
type Source func() (monotonic, wall txn.Time)

// Config configures a Clock.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Source   Source
	Send     message.Sender
	// Nonce is random, and keeps out the replies to an earlier process.
	Nonce uint64
}

// Clock is the corrected clock of one node. All of its offsets are relative to the monotonic clock.
type Clock struct {
	config   Config
	location placement.Location

	mutex sync.RWMutex
	state State
	// The offset was startOffset at monotonic time startedAt, and moves toward targetOffset.
	startedAt                 txn.Time
	startOffset, targetOffset time.Duration
	// medianOffset is targetOffset before any override by other regions.
	medianOffset time.Duration
	majority     majorityState

	// zones holds the wall clocks of the other zones, and reference the corrected clock of any
	// verified node.
	zones     [placement.ZonesPerRegion]estimate
	reference estimate
	// disagreedAt is when an unverified clock first had two clocks that disagree, or 0.
	disagreedAt txn.Time
	probedAt    txn.Time
	probeCount  int
}

// New returns a Clock in StateUnverified.
func New(config Config) *Clock {
	regions := make([]estimate, config.Topology.GetRegions().Count())
	return &Clock{config: config, location: config.Topology.GetLocation(config.Self), majority: majorityState{regions: regions}}
}

// Read returns the corrected time. It decreases only in a step.
func (c *Clock) Read() txn.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	monotonic, _ := c.config.Source()
	return monotonic.Add(c.getOffsetLocked(monotonic))
}

// GetState returns the clock's state.
func (c *Clock) GetState() State {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getStateLocked()
}

func (c *Clock) getStateLocked() State {
	if c.state == StateVerified && !c.majority.isSettled {
		return StateUnverified
	}
	return c.state
}

// IsUsable reports whether logs may be sealed by the clock.
func (c *Clock) IsUsable() bool { return c.GetState() != StateUnverified }

// GetWallClockError returns how far the node's own wall clock is ahead of the corrected time.
func (c *Clock) GetWallClockError() time.Duration {
	_, wall := c.config.Source()
	return wall.Sub(c.Read())
}

func (c *Clock) getOffsetLocked(monotonic txn.Time) time.Duration {
	limit := (monotonic.Sub(c.startedAt) / slewDivisor).Truncate(time.Microsecond)
	return min(max(c.targetOffset, c.startOffset-limit), c.startOffset+limit)
}

func (c *Clock) setTargetLocked(monotonic txn.Time, state State, target time.Duration) {
	c.startedAt, c.startOffset = monotonic, c.getOffsetLocked(monotonic)
	if (target - c.startOffset).Abs() > maxSlew {
		c.startOffset = target
	}
	c.state, c.targetOffset = state, target
}

// updateTargetLocked takes the median of three offsets. Where a zone is silent, the current offset or
// that of a verified node stands in for it.
func (c *Clock) updateTargetLocked(monotonic, wall txn.Time) {
	own := wall.Sub(monotonic)
	offsets := append(make([]time.Duration, 0, len(c.zones)), own)
	for i := range c.zones {
		if c.zones[i].isFresh(monotonic) {
			offsets = append(offsets, c.zones[i].interpret(own, c.medianOffset, c.state == StateVerified))
		}
	}
	isPair := len(offsets) == 2
	switch {
	case len(offsets) == len(c.zones):
	case c.state == StateVerified:
		offsets = append(offsets, c.medianOffset, c.medianOffset)
	case isPair && (offsets[0]-offsets[1]).Abs() <= maxSlew:
		offsets = append(offsets, own)
	case c.reference.isFresh(monotonic):
		reference := c.reference.interpret(own, 0, false)
		offsets = append(offsets, reference, reference)
	default:
		if isPair && c.disagreedAt == 0 {
			c.disagreedAt = monotonic
		}
		if isPair && monotonic.Sub(c.disagreedAt) >= guessTimeout {
			c.setTargetLocked(monotonic, StateGuessed, slices.Min(offsets))
		}
		return
	}
	offsets = offsets[:len(c.zones)]
	slices.Sort(offsets)
	c.followMedianLocked(monotonic, own, offsets[1])
}
