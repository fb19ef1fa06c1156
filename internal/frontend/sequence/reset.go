package sequence

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// ErrSupersededReset reports that the attempt needs a setval that a discarded one has published and then replaced. The
// transaction must start again, and then reuses no earlier setval or draw.
var ErrSupersededReset = errors.New("a discarded attempt has replaced a call of setval")

// ResetID identifies a call of setval across the attempts of one request, which publish it at most once.
type ResetID struct {
	counterID, base int64
	// number counts the attempt's calls of setval on the sequence, from 1.
	number int32
	// restartCount is that of resetHistory.
	restartCount int32
	isDrawn      bool
}

// resetCall is a call of setval in the current attempt.
type resetCall struct {
	ResetID
	resetPlan
	sequence *catalog.Sequence
}

// resetHistory is what all attempts of one request share. Its maps are nil until the first setval.
type resetHistory struct {
	// plans holds the results of planReset since the last publication. The first result precedes the snapshot on
	// which the call is reached, so a call that moved forward then does not rewind the draws of a concurrent transaction.
	plans map[ResetID]resetPlan
	// outcomes has the error, or nil, of each call that PublishResets has handled.
	outcomes map[ResetID]error
	// publications has by CounterID those of the calls that it has sent, in order.
	publications map[int64][]*publication
	// restartCount counts the uses of ErrSupersededReset.
	restartCount int32
}

// PrepareReset checks a setval to base, and returns the function that adds it to the current attempt. It changes the
// sequence only with PublishResets. followsDraw is as in planReset.
func (s *State) PrepareReset(sequence *catalog.Sequence, base int64, isDrawn, followsDraw bool) (apply func(), err error) {
	if err := s.session.CheckWritable(); err != nil {
		return nil, err
	}
	if base < sequence.Min || base > sequence.Max {
		return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`, base, sequence.Name, sequence.Min, sequence.Max)
	}
	h, id := &s.history, ResetID{sequence.CounterID, base, s.GetResetID(sequence).number + 1, s.history.restartCount, isDrawn}
	if h.plans == nil {
		h.plans, h.outcomes, h.publications = map[ResetID]resetPlan{}, map[ResetID]error{}, map[int64][]*publication{}
	}
	plan, isKnown := h.plans[id]
	if !isKnown && !h.hasOutcome(id) {
		if earlier, isUnpublished := s.findLastReset(id.counterID); isUnpublished && earlier.advance == nil {
			plan = earlier.resetPlan
		} else if plan, err = s.planReset(sequence, base, isDrawn, followsDraw); err != nil {
			return nil, err
		} else if isUnpublished && plan.advance != nil {
			// One write publishes both calls, so it replaces every floor that the earlier one would.
			plan.advance.MaxReplacedFloor = max(plan.advance.MaxReplacedFloor, earlier.advance.MaxReplacedFloor)
		}
		h.plans[id] = plan
	}
	return func() {
		if s.resets[id.counterID] = append(s.resets[id.counterID], resetCall{id, plan, sequence}); isDrawn {
			s.SetCurrentValue(sequence, base)
		}
	}, nil
}

func (h *resetHistory) hasOutcome(id ResetID) bool {
	_, exists := h.outcomes[id]
	return exists
}

func (s *State) findLastReset(counterID int64) (last resetCall, isUnpublished bool) {
	calls := s.resets[counterID]
	if len(calls) == 0 {
		return resetCall{}, false
	}
	last = calls[len(calls)-1]
	return last, !s.history.hasOutcome(last.ResetID)
}

// GetResetID returns the setval that the attempt's next draw from sequence follows. Its number is 0 if there is none.
func (s *State) GetResetID(sequence *catalog.Sequence) ResetID {
	last, _ := s.findLastReset(sequence.CounterID)
	last.restartCount = s.history.restartCount
	return last.ResetID
}

// HasUnpublishedResets reports whether PublishResets would write.
func (s *State) HasUnpublishedResets() bool {
	for counterID := range s.resets {
		if _, isUnpublished := s.findLastReset(counterID); isUnpublished {
			return true
		}
	}
	return false
}

// PublishResets performs the attempt's calls of setval for all sessions, except those that it has handled before.
func (s *State) PublishResets() error {
	var counterIDs []int64
	var calls []sql.InternalCall
	for counterID := range s.resets {
		if last, isUnpublished := s.findLastReset(counterID); isUnpublished {
			counterIDs, calls = append(counterIDs, counterID), append(calls, last.newCall())
		}
	}
	if len(calls) == 0 {
		return nil
	}
	if err := s.session.CheckCallsReached(); err != nil {
		return err
	}
	h, err := &s.history, s.session.WriteResets(counterIDs, calls)
	for _, counterID := range counterIDs {
		last, _ := s.findLastReset(counterID)
		h.publications[counterID] = append(h.publications[counterID], &publication{last, reservedValues{Reservation: last.start}})
		for _, call := range slices.Backward(s.resets[counterID]) {
			if h.hasOutcome(call.ResetID) {
				break
			}
			h.outcomes[call.ResetID] = err
		}
	}
	clear(h.plans)
	return err
}

// EnforceResets returns nil once the attempt's last setval of each sequence is in force.
func (s *State) EnforceResets() error {
	for counterID := range s.resets {
		if err := s.enforceReset(counterID); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) enforceReset(counterID int64) error {
	last, isUnpublished := s.findLastReset(counterID)
	switch {
	case last.number == 0:
		return nil
	case isUnpublished:
		return s.PublishResets()
	case s.findPublicationIndex(last.ResetID) < len(s.history.publications[counterID])-1:
		s.history.restartCount++
		return ErrSupersededReset
	}
	return s.history.outcomes[last.ResetID]
}

// ClearResets ends a request.
func (s *State) ClearResets() {
	clear(s.resets)
	clear(s.drawnCounters)
	s.history = resetHistory{}
}
