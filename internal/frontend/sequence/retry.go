package sequence

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A discarded attempt may have published a setval that the current one has not reached. Until it does, it draws from the
// counter that this call has replaced. If it never does, that counter becomes current again.

// publication is a setval that an attempt has sent to the global log.
type publication struct {
	resetCall
	// earlierValues is what later attempts have reserved for the draws before the call.
	earlierValues reservedValues
}

// findPublicationIndex returns the index of id among the publications of its sequence, or -1.
func (s *State) findPublicationIndex(id ResetID) int {
	return slices.IndexFunc(s.history.publications[id.counterID], func(p *publication) bool { return p.ResetID == id })
}

// listUnreachedPublications returns the publications on a sequence after that of the attempt's last setval. It returns none
// if that call has failed or has no publication of its own.
func (s *State) listUnreachedPublications(counterID int64) []*publication {
	last, _ := s.findLastReset(counterID)
	index := s.findPublicationIndex(last.ResetID)
	if last.number > 0 && (index < 0 || s.history.outcomes[last.ResetID] != nil) {
		return nil
	}
	return s.history.publications[counterID][index+1:]
}

// computeFinalGeneration returns sql.Reservation.Generation after publications, unless another session has called setval too.
func computeFinalGeneration(publications []*publication) int64 {
	return publications[0].start.Generation + int64(len(publications))
}

// reserveEarlierValues returns at least one value for a draw that precedes unreached. shared is what the gateway has reserved,
// and reset is the row of sequence in home Global.
func (s *State) reserveEarlierValues(shared *reservedValues, sequence *catalog.Sequence, reset sql.Reservation, unreached []*publication) (*reservedValues, error) {
	a, r := s.allocator, &unreached[0].earlierValues
	generation := r.GetCounterGeneration(a.region)
	if reset.GetCounterGeneration(a.region) == generation && reset.Generation > computeFinalGeneration(unreached) {
		// Another session's setval has skipped values.
		a.applyReset(r, sequence, reset)
	}
	if r.remainingCount > 0 {
		return r, nil
	} else if shared.remainingCount > 0 && shared.GetCounterGeneration(a.region) == generation && shared.GetFloor(a.region) == r.GetFloor(a.region) && shared.Base == r.Base {
		return shared, nil
	}
	count := r.chooseCount(sequence)
	values, err := s.session.RunSideEffect(a.region, sql.NewRetainedReservation(sequence.CounterID, count, generation, a.findFloorIndex(sequence, r.Reservation)))
	if err != nil {
		return nil, err
	} else if values[0].IsNull() {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, `a retry needs values of sequence "%s" from before its last %d restarts`, sequence.Name, sql.MaxRetainedCounterCount)
	}
	r.Index, r.remainingCount, r.reservedAt = values[0].GetInt(), count, time.Now()
	return r, nil
}

// UndoUnreachedResets follows the final attempt. It undoes the published calls of setval that this has not reached, unless
// another session has called setval meanwhile. A region that has drawn past a forward call continues from there.
func (s *State) UndoUnreachedResets() error {
	var counterIDs []int64
	var calls []sql.InternalCall
	for counterID := range s.history.publications {
		if unreached := s.listUnreachedPublications(counterID); len(unreached) > 0 {
			call := sql.NewCounterRestoration(counterID, computeFinalGeneration(unreached), s.allocator.topology.GetRegions().Count(), unreached[0].start)
			counterIDs, calls = append(counterIDs, counterID), append(calls, call)
		}
	}
	if len(calls) == 0 {
		return nil
	}
	return s.session.WriteResets(counterIDs, calls)
}
