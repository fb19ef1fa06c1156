// Package sequence implements nextval, setval, currval and lastval at a gateway.
package sequence

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/cache"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// A gateway reserves one value at a time, so that values are dense across the gateways of a region.
	// After rapidDrawCount reservations that were each used up within rapidDrawInterval it doubles their
	// size, up to maxReservedCount.
	rapidDrawCount    = 8
	rapidDrawInterval = 100 * time.Millisecond
	maxReservedCount  = 4096
	// sequenceCacheCapacity bounds the sequences with reserved values. Eviction skips those values.
	sequenceCacheCapacity = 4096
	// deadlinePollInterval is how long a wait for another session's reservation may outlast the statement's timeout.
	deadlinePollInterval = 10 * time.Millisecond

	sequenceLimitExceeded sqlerr.Code = "2200H"
)

// reservedValues is what one gateway has reserved of one sequence and not yet drawn.
type reservedValues struct {
	// semaphore has an element while a session uses the other fields.
	semaphore chan struct{}
	sql.Reservation
	remainingCount int64
	reservationSizer
}

// reservationSizer chooses the sizes of consecutive reservations.
type reservationSizer struct {
	reservedAt time.Time
	rapidCount int
}

// Allocator holds the values that one gateway has reserved. All its sessions share it.
type Allocator struct {
	topology *placement.Topology
	region   txn.Home
	// reservations is keyed by the key of a counter in home Global.
	reservations *cache.Cache[*reservedValues]
}

// NewAllocator returns the Allocator of a gateway in region.
func NewAllocator(topology *placement.Topology, region txn.Home) *Allocator {
	return &Allocator{topology: topology, region: region, reservations: cache.New[*reservedValues](sequenceCacheCapacity)}
}

// Session is the gateway session that calls the functions.
type Session interface {
	// CheckWritable fails in a read-only transaction.
	CheckWritable() error
	// CheckDeadline fails if the call in progress was canceled or has timed out.
	CheckDeadline() error
	// ReadGlobalRow reads a row of home Global in the current era.
	ReadGlobalRow(key txn.Key) (row.Row, error)
	// ReadQueuedResets returns the calls of setval on a sequence that any region has queued. Some may be published.
	ReadQueuedResets(counterID int64) ([]sql.CounterReset, error)
	// RunSideEffect sequences call outside the session's transaction, and returns its values.
	RunSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error)
	// MayCallSetval reports whether the running statement, or a later one of its request, may call setval.
	MayCallSetval() bool
}

// State is what one session has drawn. Only that session uses it.
type State struct {
	allocator *Allocator
	session   Session
	// currentValues holds currval by CounterID. lastSequence is that of the last nextval, or nil.
	currentValues map[int64]int64
	lastSequence  *catalog.Sequence
	// lastOrder is that of the statement that has set lastSequence.
	lastOrder catalog.StatementOrder
	// discardedFills has the statements whose fills were pending at DiscardValues.
	discardedFills []catalog.StatementOrder
	// resets holds by CounterID the last setval of the current attempt. resetCalls holds the calls of all attempts of the
	// request, so a call that first moved forward does not rewind the draws of a concurrent transaction in a retry.
	resets     map[int64]bufferedReset
	resetCalls map[resetKey]*resetCall
	// drawnCounters holds the CounterID of each sequence from which the request has drawn.
	drawnCounters map[int64]bool
}

// NewState returns the State of a session that has drawn no value.
func NewState(allocator *Allocator, session Session) *State {
	return &State{
		allocator: allocator, session: session, currentValues: map[int64]int64{},
		resets: map[int64]bufferedReset{}, resetCalls: map[resetKey]*resetCall{}, drawnCounters: map[int64]bool{},
	}
}

// SaveValues returns a function that undoes the later changes of currval, of lastval and of the attempt's calls of setval.
func (s *State) SaveValues() (restore func()) {
	currentValues, lastSequence, resets := maps.Clone(s.currentValues), s.lastSequence, maps.Clone(s.resets)
	lastOrder := s.lastOrder
	return func() {
		s.lastOrder = lastOrder
		s.currentValues, s.lastSequence, s.resets = maps.Clone(currentValues), lastSequence, maps.Clone(resets)
	}
}

// DrawValue returns the result of nextval, which NoteDraw must then get. apply is nil unless HasReset. The caller must then call
// it to count the draw in the current attempt, and a later attempt gets the same values from DrawValue.
func (s *State) DrawValue(sequence *catalog.Sequence) (drawn value.Value, apply func(), err error) {
	if err := s.session.CheckWritable(); err != nil {
		return value.Null, nil, err
	}
	if reset, exists := s.resets[sequence.CounterID]; exists {
		return s.drawAfterReset(sequence, reset)
	}
	drawn, err = s.drawSharedValue(sequence)
	return drawn, nil, err
}

func (s *State) drawSharedValue(sequence *catalog.Sequence) (_ value.Value, err error) {
	a := s.allocator
	var queued []sql.CounterReset
	if !s.drawnCounters[sequence.CounterID] { // a reset that is queued later is concurrent with the request
		if queued, err = s.session.ReadQueuedResets(sequence.CounterID); err != nil {
			return value.Null, err
		}
	}
	r, err := s.lockReservedValues(sequence.CounterID)
	if err != nil {
		return value.Null, err
	}
	defer func() { <-r.semaphore }()
	minIndex, err := s.followResets(r, sequence, queued)
	if err != nil {
		return value.Null, err
	}
	if err := s.discardOvertakenValues(r, sequence); err != nil {
		return value.Null, err
	}
	for r.remainingCount == 0 {
		if err := s.reserveValues(r, sequence, minIndex); err != nil {
			return value.Null, err
		}
		minIndex = 0 // r may now have another counter
	}
	drawn, err := a.findValue(sequence, r.Reservation)
	if err == nil {
		r.Index, r.remainingCount = r.Index+1, r.remainingCount-1
	}
	return drawn, err
}

func (a *Allocator) findValue(sequence *catalog.Sequence, r sql.Reservation) (value.Value, error) {
	drawn, exists := sequence.FindValue(a.region, a.topology.GetRegions().Count(), r.Base, r.SkippedCount, r.Index)
	if !exists {
		return value.Null, sqlerr.New(sequenceLimitExceeded, `nextval: region %q has drawn all its values of sequence "%s"`, a.topology.GetHomeName(a.region), sequence.Name)
	}
	return value.NewInt(drawn), nil
}

// NoteDraw makes drawn the result of currval, and of lastval unless a statement after order has drawn. A fill may run after those.
func (s *State) NoteDraw(sequence *catalog.Sequence, drawn int64, order catalog.StatementOrder) {
	if s.currentValues[sequence.CounterID] = drawn; !order.IsBefore(s.lastOrder) {
		s.lastSequence, s.lastOrder = sequence, order
	}
}

// lockReservedValues returns the gateway's values of the sequence with counterID. The caller must release their semaphore.
func (s *State) lockReservedValues(counterID int64) (*reservedValues, error) {
	key := sql.BuildCounterKey(txn.Global, counterID)
	r, isCached := s.allocator.reservations.GetBytes(key)
	if !isCached {
		r = &reservedValues{semaphore: make(chan struct{}, 1)}
		s.allocator.reservations.Put(string(key), r, 1)
	}
	for {
		select {
		case r.semaphore <- struct{}{}:
			return r, nil
		case <-time.After(deadlinePollInterval):
			if err := s.session.CheckDeadline(); err != nil {
				return nil, err
			}
		}
	}
}

func (r *reservationSizer) noteReservation() { r.reservedAt = time.Now() }

// chooseCount returns the size of the next reservation.
func (r *reservationSizer) chooseCount(sequence *catalog.Sequence) int64 {
	if time.Since(r.reservedAt) < rapidDrawInterval {
		r.rapidCount = min(r.rapidCount+1, rapidDrawCount+bits.Len(maxReservedCount))
	} else {
		r.rapidCount = max(r.rapidCount-2, 0)
	}
	const reservationsPerRange = 16
	return max(min(int64(1)<<max(r.rapidCount-rapidDrawCount, 0), maxReservedCount, sequence.RangeLength/reservationsPerRange), 1)
}

func (s *State) reserveValues(r *reservedValues, sequence *catalog.Sequence, minIndex int64) error {
	a := s.allocator
	skip := sql.CounterSkip{Generation: r.GetCounterGeneration(a.region), Index: max(minIndex, a.findFloorIndex(sequence, r.Reservation))}
	reserved, err := s.allocateValues(sql.AllocateNext, sequence, r.chooseCount(sequence), skip)
	if err != nil {
		return err
	}
	r.Reservation, r.remainingCount = reserved.Reservation, reserved.Count
	r.noteReservation()
	a.skipToFloor(r, sequence)
	return nil
}

// SetCurrentValue makes current the result of currval.
func (s *State) SetCurrentValue(sequence *catalog.Sequence, current int64) {
	s.currentValues[sequence.CounterID] = current
}

// GetCurrentValue implements currval.
func (s *State) GetCurrentValue(sequence *catalog.Sequence) (value.Value, error) {
	if current, isDefined := s.currentValues[sequence.CounterID]; isDefined {
		return value.NewInt(current), nil
	}
	return value.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `currval of sequence "%s" is not yet defined in this session`, sequence.Name)
}

// GetLastValue implements lastval.
func (s *State) GetLastValue(definitions *catalog.Catalog) (value.Value, error) {
	if err := definitions.CheckPendingDrawsSince(s.lastOrder); err != nil {
		return value.Null, err
	}
	if s.lastSequence == nil || !slices.ContainsFunc(definitions.ListSequences(), func(sequence *catalog.Sequence) bool { return sequence.ID == s.lastSequence.ID }) {
		return value.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
	}
	return value.NewInt(s.currentValues[s.lastSequence.CounterID]), nil
}

// PredictValue returns the result of the drawCount-th next DrawValue, assuming that no other session draws.
func (s *State) PredictValue(sequence *catalog.Sequence, drawCount int64) value.Value {
	return value.NewInt(s.currentValues[sequence.CounterID] + drawCount*sequence.Increment)
}

// DiscardValues makes currval and lastval undefined. pendingTables is the tables that the open transaction has yet to fill.
func (s *State) DiscardValues(pendingTables []*catalog.Table) {
	clear(s.currentValues)
	s.lastSequence, s.discardedFills = nil, nil
	for _, table := range pendingTables {
		for _, environment := range table.ListPendingEnvironments() {
			s.discardedFills = append(s.discardedFills, environment.StatementOrder)
		}
	}
}

// IsFillDiscarded reports whether DiscardValues has followed the statement at order, so that NoteDraw must not get the draws of its fill.
func (s *State) IsFillDiscarded(order catalog.StatementOrder) bool {
	return slices.Contains(s.discardedFills, order)
}
