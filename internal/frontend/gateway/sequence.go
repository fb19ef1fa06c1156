package gateway

import (
	"math/bits"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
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

	sequenceLimitExceeded sqlerr.Code = "2200H"
)

// reservedValues is what one gateway has reserved of one sequence and not yet drawn.
type reservedValues struct {
	// semaphore has an element while a session uses the other fields.
	semaphore chan struct{}
	sql.Reservation
	remainingCount int64
	reservedAt     time.Time
	rapidCount     int
}

func (s *session) drawValue(sequence *catalog.Sequence) (value.Value, error) {
	g := s.gateway
	if s.settings.IsReadOnly {
		return value.Null, newReadOnlyError()
	}
	era, err := s.loadCurrentEra()
	if err != nil {
		return value.Null, err
	}
	key := sql.BuildCounterKey(txn.Global, sequence.CounterID)
	reset, err := era.global.Get(key, 0)
	if err != nil {
		return value.Null, err
	}
	r, isCached := g.sequences.GetBytes(key)
	if !isCached {
		r = &reservedValues{semaphore: make(chan struct{}, 1)}
		g.sequences.Put(string(key), r, 1)
	}
	if err := s.lockReservedValues(r); err != nil {
		return value.Null, err
	}
	defer func() { <-r.semaphore }()
	if r.remainingCount == 0 || r.Generation < sql.DecodeReservation(reset).Generation {
		if err := s.reserveValues(r, sequence); err != nil {
			return value.Null, err
		}
	}
	drawn, exists := sequence.FindValue(g.region, g.Topology.GetRegions().Count(), r.Base, r.SkippedCount, r.Index)
	if !exists {
		return value.Null, sqlerr.New(sequenceLimitExceeded, `nextval: region %q has drawn all its values of sequence "%s"`, g.Topology.GetHomeName(g.region), sequence.Name)
	}
	r.Index, r.remainingCount = r.Index+1, r.remainingCount-1
	s.functions.currentValues[sequence.CounterID], s.functions.lastSequence = drawn, sequence
	return value.NewInt(drawn), nil
}

func (s *session) lockReservedValues(r *reservedValues) error {
	for {
		select {
		case r.semaphore <- struct{}{}:
			return nil
		case <-time.After(rapidDrawInterval):
			if err := s.checkDeadline(); err != nil {
				return err
			}
		}
	}
}

func (s *session) reserveValues(r *reservedValues, sequence *catalog.Sequence) error {
	if time.Since(r.reservedAt) < rapidDrawInterval {
		r.rapidCount = min(r.rapidCount+1, rapidDrawCount+bits.Len(maxReservedCount))
	} else {
		r.rapidCount = max(r.rapidCount-2, 0)
	}
	const reservationsPerRange = 16
	count := max(min(int64(1)<<max(r.rapidCount-rapidDrawCount, 0), maxReservedCount, sequence.RangeLength/reservationsPerRange), 1)
	values, err := s.runSideEffect(s.gateway.region, sql.NewReservation(sequence.CounterID, count))
	if err != nil {
		return err
	}
	if r.Reservation = sql.DecodeReservation(values[0].GetBytes()); r.Generation == 0 {
		r.Base = sequence.First
	}
	r.remainingCount, r.reservedAt = count, time.Now()
	return nil
}

func (s *session) setSequenceValue(sequence *catalog.Sequence, base int64, isDrawn bool) (value.Value, error) {
	if s.settings.IsReadOnly {
		return value.Null, newReadOnlyError()
	}
	if base < sequence.Min || base > sequence.Max {
		return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`, base, sequence.Name, sequence.Min, sequence.Max)
	}
	_, err := s.runSideEffect(txn.Global, sql.NewCounterReset(sequence.CounterID, base, isDrawn))
	if err == nil && isDrawn {
		s.functions.currentValues[sequence.CounterID] = base
	}
	return value.NewInt(base), err
}

// DiscardSequences implements Session.
func (s *session) DiscardSequences() {
	if s.functions != nil {
		clear(s.functions.currentValues)
		s.functions.lastSequence = nil
	}
}
