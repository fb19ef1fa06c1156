package gateway

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/reservation"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// A transaction reserves its rows once reserveAfter of its guesses were stale, or they had reserveAfterRowCount rows in all.
	reserveAfter, reserveAfterRowCount = 5, 4096
	// attemptsPerScope is 2 because the writes that were submitted before a reservation can still make one guess stale.
	attemptsPerScope = 2
	// A reservation must last until the outcome of the next attempt: minReservationDuration, plus reservationDurationFactor
	// times the duration of a reconnaissance.
	minReservationDuration, reservationDurationFactor = time.Second, 4
)

// retryState is what the stale guesses of one transaction have cost, and what it holds to avoid more.
type retryState struct {
	priority                  reservation.Priority
	staleCount, staleRowCount int
	// holder is nil while reservationCount is 0.
	holder           *reservation.Holder
	reservationCount int
	// leaveGate is nil unless the transaction has entered a retry gate.
	leaveGate func()
}

// prepareRetry follows an attempt that left footprint, and whose reconnaissance gave stale.
func (s *session) prepareRetry(t *transaction, r *retryState, stale *guess, footprint *txn.Footprint) {
	r.staleCount++
	r.staleRowCount += stale.recorder.GetAccesses().CountKeys() + stale.rows.readSize.SpanRowCount
	switch {
	case t.isGlobal:
	case (r.staleCount >= reserveAfter || r.staleRowCount >= reserveAfterRowCount) && !sql.IsPassStep(t.getHintKey()):
		scope := reservation.Scope(min(r.reservationCount/attemptsPerScope, int(reservation.ScopeRelations)))
		r.reservationCount++
		if r.holder == nil {
			r.holder = &reservation.Holder{Table: &s.gateway.Reservations, Priority: r.priority}
		}
		duration := time.Duration(scope+1) * (minReservationDuration + reservationDurationFactor*stale.duration)
		r.holder.Reserve(reservation.BuildSpans(footprint, scope), duration)
	case r.staleCount == gateRetriesAfter:
		r.leaveGate = s.enterRetryGate(t, footprint)
	}
}

func (s *session) finishRetries(r *retryState) {
	if r.leaveGate != nil {
		r.leaveGate()
	}
	if r.holder != nil {
		r.holder.Release()
	}
}

// awaitReservations waits while an older transaction has reserved a row that footprint may write. It then returns
// errRestart, since the guess is outdated.
func (s *session) awaitReservations(priority reservation.Priority, footprint *txn.Footprint) (err error) {
	table := &s.gateway.Reservations
	for !table.IsEmpty() {
		expiresAt, isFound := table.FindConflict(priority, footprint, s.wake)
		if !isFound {
			break
		}
		s.releaseSlot()
		if !s.deadline.IsZero() && s.deadline.Before(expiresAt) {
			expiresAt = s.deadline
		}
		if err := s.checkDeadline(); err != nil {
			return err
		}
		s.parkUntil(expiresAt)
		if s.gateway.hasStopped() {
			return newShutdownError()
		}
		err = errRestart
	}
	return err
}

// reserveResetRows follows a dry run that has reached a setval. That is published before t commits, so a write of the rows in
// guess during that time could leave a call in force that t does not reach. It returns errRestart if it has waited.
func (s *session) reserveResetRows(t *transaction, guess *guess) error {
	g, accesses := s.gateway, guess.recorder.GetAccesses()
	if t.priority.StartedAt == 0 || t.isGlobal || !s.ownsFunctionLog(t) || !g.isGlobalLogReachable() {
		return nil // in a cut, local writes must not wait for a publication that cannot succeed
	}
	footprint := g.buildFootprint(*accesses, accesses.CollectTakenHomes())
	reserved := footprint
	// A reservation of scanned ranges would serialize all transactions that insert into a table and then read its maximum.
	reserved.Spans = slices.DeleteFunc(slices.Clone(footprint.Spans), func(span txn.SpanAccess) bool { return span.Mode == txn.Read })
	if s.resetHolder == nil {
		// The priority differs from that of retryState.holder, and is younger, so that t does not wait for itself.
		s.resetHolder = &reservation.Holder{Table: &g.Reservations, Priority: reservation.Priority{StartedAt: t.priority.StartedAt + 1, ID: t.priority.ID}}
		// Retries do not extend it. Otherwise the waits of a queue of such transactions would add up to their timeouts.
		s.resetEndsAt = g.Now().Add(maxSideEffectDuration + minReservationDuration)
	}
	if remaining := s.resetEndsAt.Sub(g.Now()); remaining > 0 {
		s.resetFootprint = reserved
		s.resetHolder.Reserve(reservation.BuildSpans(&reserved, reservation.ScopeKeys), remaining)
	}
	return s.awaitReservations(t.priority, &footprint)
}

func (s *session) releaseResetRows() {
	if s.resetHolder != nil {
		s.resetHolder.Release()
		s.resetHolder = nil
	}
}

// renewResetRows extends the reservation of reserveResetRows during a lock wait.
func (s *session) renewResetRows() {
	if s.resetHolder != nil {
		s.resetEndsAt = s.gateway.Now().Add(maxSideEffectDuration + minReservationDuration)
		s.resetHolder.Reserve(reservation.BuildSpans(&s.resetFootprint, reservation.ScopeKeys), maxSideEffectDuration+minReservationDuration)
	}
}
