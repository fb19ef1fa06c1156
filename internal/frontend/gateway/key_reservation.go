package gateway

import (
	"cmp"
	"context"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
)

// maxUnusedReservationCount bounds Gateway.unusedReservations. A further one lasts until it is revoked.
const maxUnusedReservationCount = 4096

// unusedReservation is the reservation of an idempotency key by a global transaction that cannot commit.
type unusedReservation struct {
	claim *sql.IdempotencyClaim
	token txn.Position
	// ticket, unless it is nil, names the write of the reservation or of its removal. The reservation exists if that
	// ends in existingState.
	ticket        *txnstatus.Ticket
	existingState txnstatus.State
}

// reserveKey precedes each submission of t. It keeps homed transactions from claiming the key of a global one.
func (w *writeCoordinator) reserveKey(t *transaction) error {
	if t.globalClaim == nil || t.isKeyReserved {
		return nil
	}
	_, token, err := w.newNestedSession(internalTimeout).queryInternal(w.token, t.globalClaim.NewReservationChange(1))
	if t.isKeyReserved = err == nil; t.isKeyReserved || sql.IsDuplicateTransaction(err) {
		w.observe(token)
	} else if ticket := findTicket(err); ticket != nil {
		w.gateway.enqueueReservation(&unusedReservation{t.globalClaim, token, ticket, txnstatus.Committed})
	}
	return cmp.Or(w.hideUnknownOutcome(w.gateway.region, err), w.checkDeadline())
}

// tryRevokeReservations reports whether the global transactions that have reserved the key of claim are decided at the
// session's token. Their gateways may have failed.
func (w *writeCoordinator) tryRevokeReservations(claim sql.IdempotencyClaim) bool {
	_, err := w.writeSideEffects(txn.Global, claim.NewReservationRevocation())
	return err == nil || sql.IsDuplicateTransaction(err)
}

// releaseKey undoes reserveKey after a definite failure of t, in the background if the statement's timeout leaves no time.
func (w *writeCoordinator) releaseKey(t *transaction) {
	r := &unusedReservation{claim: t.globalClaim, token: w.token}
	if !r.tryRemoval(w.newNestedSession(cancelGrace)) {
		w.gateway.enqueueReservation(r)
	}
}

// tryRemoval reports whether r, which exists, is known to have been removed or replaced by a claim.
func (r *unusedReservation) tryRemoval(writer *session) bool {
	_, _, err := writer.queryInternal(r.token, r.claim.NewReservationChange(-1))
	r.ticket, r.existingState = findTicket(err), txnstatus.Aborted
	return err == nil || sql.IsDuplicateTransaction(err)
}

func (g *Gateway) enqueueReservation(r *unusedReservation) {
	select {
	case g.unusedReservations <- r:
	default:
		g.Logger.Warn("an idempotency key stays reserved for global transactions, since the queue of removals is full")
	}
}

// removeUnusedReservations removes each reservation at most once, since the row also counts those of other transactions.
func (g *Gateway) removeUnusedReservations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-g.unusedReservations:
			// awaitFinalAnswer returns only once the executor has stopped, which may follow the end of ctx.
			go g.removeReservation(ctx, r)
		}
	}
}

func (g *Gateway) removeReservation(ctx context.Context, r *unusedReservation) {
	for {
		if r.ticket != nil {
			answer := g.awaitFinalAnswer(r.ticket)
			if answer.State != r.existingState {
				return
			}
			r.token = txn.MaxPosition(r.token, answer.Position)
		}
		if r.tryRemoval(newSession(g, &Settings{StatementTimeout: internalTimeout})) || !clock.SleepUnlessDone(ctx, outcomePollInterval) {
			return
		}
	}
}
