package sequence

import (
	"maps"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A setval changes only its session's memory until its request has an outcome. The request's later draws count from the
// buffered call, and do not move the counter from which other sessions draw.

// resetKey identifies a call of setval across the attempts of one request.
type resetKey struct {
	counterID, base int64
	isDrawn         bool
	// previous is the attempt's state of the sequence before the call.
	previous bufferedReset
}

// resetCall is what the attempts of one request share about a call of setval.
type resetCall struct {
	sequence *catalog.Sequence
	// reset lacks LastDraw and Skip.
	reset sql.CounterReset
	// start is the state of the sequence when the call was first made. origin maps the indexes of later draws to values,
	// and its Index is the lowest of them.
	start  sql.Allocation
	origin sql.Reservation
	// intervals has the indexes of the later draws, in order.
	intervals []sql.IndexInterval
	sizer     reservationSizer
	// keptDrawCount is the number of draws that no attempt repeats.
	keptDrawCount int64
	// isRemoved is set by EmptyBuffer.
	isRemoved bool
}

// bufferedReset is an attempt's last setval on one sequence, and the number of its draws since.
type bufferedReset struct {
	*resetCall
	drawCount int64
}

// keepsCounter reports whether the gateway's region continues with the counter from which other sessions draw meanwhile.
func (c *resetCall) keepsCounter() bool {
	return c.reset.Advance != nil && !c.reset.Advance.RestartsRegion
}

// findIndex returns the index of the draw that follows drawCount others, or false if that is not reserved.
func (c *resetCall) findIndex(drawCount int64) (int64, bool) {
	next := c.origin.Index
	for _, interval := range c.intervals {
		if drawCount < interval.End-interval.Start {
			return interval.Start + drawCount, true
		}
		drawCount, next = drawCount-(interval.End-interval.Start), interval.End
	}
	return next, false
}

func (b bufferedReset) countDraws() int64 { return max(b.drawCount, b.keptDrawCount) }

// PrepareReset checks a setval to base, and returns the function that adds it to the current attempt. followsDraw is as in
// planAdvance.
func (s *State) PrepareReset(sequence *catalog.Sequence, base int64, isDrawn, followsDraw bool) (apply func(), err error) {
	if err := s.session.CheckWritable(); err != nil {
		return nil, err
	}
	if base < sequence.Min || base > sequence.Max {
		return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`, base, sequence.Name, sequence.Min, sequence.Max)
	}
	key := resetKey{sequence.CounterID, base, isDrawn, s.resets[sequence.CounterID]}
	call := s.resetCalls[key]
	if call == nil {
		if call, err = s.newResetCall(sequence, key, followsDraw); err != nil {
			return nil, err
		}
		s.resetCalls[key] = call
	}
	return func() {
		if s.setReset(bufferedReset{resetCall: call}); isDrawn {
			s.SetCurrentValue(sequence, base)
		}
	}, nil
}

func (s *State) setReset(b bufferedReset) {
	if !b.isRemoved {
		s.resets[b.reset.CounterID] = b
	}
}

func (s *State) newResetCall(sequence *catalog.Sequence, key resetKey, followsDraw bool) (_ *resetCall, err error) {
	a, previous := s.allocator, key.previous
	c := &resetCall{sequence: sequence, reset: sql.CounterReset{
		CounterID: key.counterID, Base: key.base, SkippedCount: value.NewBool(key.isDrawn).GetInt(), Increment: sequence.Increment,
		Region: a.region, RegionCount: a.topology.GetRegions().Count(),
	}}
	if previous.resetCall != nil && previous.reset.Advance == nil {
		c.start = previous.start
	} else if c.start, err = s.readCounter(sequence); err != nil {
		return nil, err
	} else {
		if previous.resetCall != nil {
			c.start.Index = max(c.start.Index, previous.start.Index)
		}
		if previous.resetCall != nil && previous.countDraws() > 0 {
			c.start.Index = max(c.start.Index, previous.findLastDraw().Index+1)
		}
		c.reset.Advance = s.planAdvance(sequence, c.start, key.base, key.isDrawn, followsDraw)
	}
	c.origin = sql.Reservation{Generation: c.start.Generation + 1, Base: key.base, SkippedCount: c.reset.SkippedCount}
	if advance := c.reset.Advance; advance != nil {
		c.origin.Base, c.origin.SkippedCount, c.origin.Floor = advance.Base, c.start.SkippedCount, advance.Floor
		c.origin.Index = a.findFloorIndex(sequence, c.origin)
		if previous.resetCall != nil {
			// Only the last call is published, so it includes the effects of the previous one.
			advance.MaxReplacedFloor = max(advance.MaxReplacedFloor, previous.reset.Advance.MaxReplacedFloor)
			advance.RestartsRegion = advance.RestartsRegion || previous.reset.Advance.RestartsRegion
		}
	}
	if !c.keepsCounter() {
		// No other session can draw from the new counter yet.
		c.intervals = []sql.IndexInterval{{Start: c.origin.Index, End: math.MaxInt64}}
	} else if previous.resetCall != nil {
		// The counter skips the previous call's intervals, so c takes what remains of them.
		for _, interval := range previous.intervals {
			if interval.Start = max(interval.Start, c.origin.Index, previous.findLastDraw().Index+1); interval.Start < interval.End {
				c.intervals = append(c.intervals, interval)
			}
		}
	}
	return c, nil
}

// drawAfterReset is DrawValue after b, a setval on sequence.
func (s *State) drawAfterReset(sequence *catalog.Sequence, b bufferedReset) (drawn value.Value, apply func(), err error) {
	b.sequence = sequence // ALTER SEQUENCE may have changed its bounds
	position, isReserved := b.origin, false
	if position.Index, isReserved = b.findIndex(b.countDraws()); !isReserved {
		skip := sql.CounterSkip{Generation: b.start.GetCounterGeneration(s.allocator.region), Index: position.Index}
		reserved, err := s.reserveAhead(b.resetCall, skip)
		if err != nil {
			return value.Null, nil, err
		}
		position.Index, b.intervals = reserved.Start, append(b.intervals, reserved)
	}
	drawn, err = s.allocator.findValue(b.sequence, position)
	b.drawCount = b.countDraws() + 1
	return drawn, func() { s.setReset(b) }, err
}

// reserveAhead reserves the lowest free indexes from skip on for c. It takes them from the gateway's values if those have any.
func (s *State) reserveAhead(c *resetCall, skip sql.CounterSkip) (sql.IndexInterval, error) {
	r, err := s.lockReservedValues(c.sequence.CounterID)
	if err != nil {
		return sql.IndexInterval{}, err
	}
	tail := sql.IndexInterval{Start: max(r.Index, skip.Index), End: r.Index + r.remainingCount}
	hasTail := tail.Start < tail.End && r.GetCounterGeneration(s.allocator.region) == skip.Generation
	if hasTail {
		r.remainingCount = tail.Start - r.Index
	}
	if <-r.semaphore; hasTail {
		return tail, nil
	}
	defer c.sizer.noteReservation()
	reserved, err := s.allocateValues(sql.AllocateAhead, c.sequence, c.sizer.chooseCount(c.sequence), skip)
	return sql.IndexInterval{Start: reserved.Index, End: reserved.Index + reserved.Count}, err
}

// HasReset reports whether the attempt has called setval on sequence.
func (s *State) HasReset(sequence *catalog.Sequence) bool {
	return s.resets[sequence.CounterID].resetCall != nil
}

// KeepDraws makes later attempts skip the values that this one has drawn from sequence since a setval.
func (s *State) KeepDraws(sequence *catalog.Sequence) {
	if b, exists := s.resets[sequence.CounterID]; exists {
		b.keptDrawCount = b.countDraws()
	}
}

// ListResetCounterIDs returns the sequences on which the attempt has called setval, in ascending order.
func (s *State) ListResetCounterIDs() []int64 {
	if len(s.resets) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(s.resets))
}

// ListResets returns the attempt's calls of setval.
func (s *State) ListResets() (resets []sql.CounterReset) {
	for _, counterID := range s.ListResetCounterIDs() {
		b := s.resets[counterID]
		reset, last := b.reset, b.findLastDraw()
		if b.countDraws() > 0 {
			drawn, _ := s.allocator.findValue(b.sequence, last) // drawAfterReset has found it
			lastDraw := drawn.GetInt()
			reset.LastDraw = &lastDraw
		}
		resets = append(resets, reset)
	}
	return resets
}

// findLastDraw returns b.origin with the Index of the last draw, or with that before the first if there is none.
func (b bufferedReset) findLastDraw() sql.Reservation {
	last := b.origin
	if last.Index--; b.countDraws() > 0 {
		last.Index, _ = b.findIndex(b.countDraws() - 1)
	}
	return last
}

// EmptyBuffer removes the calls of setval of all attempts. If isPublished is set, the gateway's next draws use the values that the draws after a
// setval have reserved and not used.
func (s *State) EmptyBuffer(isPublished bool) {
	for _, counterID := range s.ListResetCounterIDs() {
		b := s.resets[counterID]
		index, isReserved := b.findIndex(b.countDraws())
		if !isPublished || !isReserved || !b.keepsCounter() {
			continue
		}
		last := b.intervals[len(b.intervals)-1]
		if last.Start > b.findLastDraw().Index+1 {
			continue // readCounter would not count draws from it
		}
		if r, err := s.lockReservedValues(counterID); err == nil {
			// applyReset adds the published call, or discards the values if the counter has restarted since b.start.
			r.Reservation = b.start.Reservation
			r.Base, r.Index, r.remainingCount = b.origin.Base, index, last.End-index
			<-r.semaphore
		}
	}
	for _, call := range s.resetCalls {
		call.isRemoved = true
	}
	clear(s.resets)
	clear(s.resetCalls)
	clear(s.drawnCounters)
}
