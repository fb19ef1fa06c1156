package gateway

import (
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
}

// prepareRetry follows an attempt that left footprint, and whose reconnaissance gave stale.
func (w *writeCoordinator) prepareRetry(t *transaction, r *retryState, stale *guess, footprint *txn.Footprint) {
	r.staleCount++
	r.staleRowCount += stale.recorder.GetAccesses().CountKeys() + stale.rows.readSize.SpanRowCount
	if !t.isGlobal && (r.staleCount >= reserveAfter || r.staleRowCount >= reserveAfterRowCount) && !sql.IsPassStep(t.getHintKey()) {
		scope := reservation.Scope(min(r.reservationCount/attemptsPerScope, int(reservation.ScopeRelations)))
		r.reservationCount++
		if r.holder == nil {
			r.holder = &reservation.Holder{Table: &w.gateway.Reservations, Priority: r.priority}
		}
		duration := time.Duration(scope+1) * (minReservationDuration + reservationDurationFactor*stale.duration)
		r.holder.Reserve(reservation.BuildSpans(footprint, scope), duration)
	}
}

func (w *writeCoordinator) finishRetries(r *retryState) {
	if r.holder != nil {
		r.holder.Release()
	}
}

// awaitReservations waits while an older transaction has reserved a row that footprint may write. It then returns
// errRestart, since the guess is outdated.
func (w *writeCoordinator) awaitReservations(priority reservation.Priority, footprint *txn.Footprint) (err error) {
	table := &w.gateway.Reservations
	for !table.IsEmpty() {
		expiresAt, isFound := table.FindConflict(priority, footprint, w.wake)
		if !isFound {
			break
		}
		if !w.deadline.IsZero() && w.deadline.Before(expiresAt) {
			expiresAt = w.deadline
		}
		if err := w.checkDeadline(); err != nil {
			return err
		}
		w.parkUntil(expiresAt)
		if w.gateway.hasStopped() {
			return newShutdownError()
		}
		err = errRestart
	}
	return err
}
