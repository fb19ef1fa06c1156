package gateway

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// allFunctionCalls, as a number of calls, keeps those of the whole attempt.
	allFunctionCalls = math.MaxInt
	// outcomePollInterval is the pause between two questions about a write whose outcome is unknown.
	outcomePollInterval = 50 * time.Millisecond
)

// write sequences t, and leaves the session with the function calls of the execution that counts.
func (w *writeCoordinator) write(t *transaction) ([]*sql.Result, error) {
	if !w.ownsEffects(t) {
		return w.runTrackedAttempts(t)
	}
	var restoreSequences func()
	if t.restoreSequences != nil && w.effects != nil {
		restoreSequences = w.effects.sequences.SaveValues()
	}
	t.reachedCallCount = 0
	results, err := w.runTrackedAttempts(t)
	hasDiverged := w.functions.verification.HasDiverged || t.reachedCallCount < len(w.listFunctionCalls())
	w.functions.verification = functionlog.Verification{}
	if t.hasSettledCalls && (err != nil || !hasDiverged) {
		// The statements that ran for the client count.
		if w.rewindFunctions(0); restoreSequences != nil {
			restoreSequences()
		}
	}
	if w.rewindFunctions(t.reachedCallCount); !w.isClient {
		err = w.functions.finalizeEffects(err)
	}
	return results, err
}

// ownsEffects is false for a step that the gateway adds to a client's transaction.
func (w *writeCoordinator) ownsEffects(t *transaction) bool { return !w.isClient || !t.isInternal }

// finalizeEffects ends a call whose error is failure, and returns the error for the client. It makes the logged locks and
// unlocks final, and publishes the calls of setval.
func (f *functionRunner) finalizeEffects(failure error) error {
	e := f.effects
	if f.source = nil; e == nil {
		return failure
	}
	counterIDs := e.sequences.ListResetCounterIDs()
	if counterIDs != nil {
		failure = f.finalizeResets(failure)
	}
	e.sequences.EmptyBuffer(failure == nil || e.resetLocation == resetsPublished)
	f.finishAnnouncement()
	e.functionLog = functionLog{}
	e.locks.SettleCounts()
	if ticket := findTicket(failure); ticket != nil && (e.locks.HasHolds() || counterIDs != nil) {
		f.trackPendingWrite(ticket, counterIDs)
	}
	return failure
}

// trackPendingWrite adds the write of ticket, and the publication of its setval of the sequences with counterIDs, to the
// session's pendingWrites.
func (f *functionRunner) trackPendingWrite(ticket *txnstatus.Ticket, counterIDs []int64) {
	g, previous, token := f.gateway, f.effects.pendingWrites, f.token
	pending := &advisorylock.PendingWrites{Done: make(chan struct{})}
	f.effects.pendingWrites = pending
	for _, counterID := range counterIDs {
		f.effects.pendingResets[counterID] = pending
	}
	go func() {
		if answer := g.awaitFinalAnswer(ticket); answer.State == txnstatus.Committed {
			token = txn.MaxPosition(token, g.awaitEffectivePosition(ticket, answer.Position))
			for waiter := newSession(g, &Settings{}); ; {
				var err error
				if token, err = g.publishQueuedResets(token, counterIDs); err == nil || waiter.sleep(outcomePollInterval) != nil {
					break
				}
			}
		}
		pending.Finish(token, previous)
	}()
}

// listRecordCalls returns the calls of t's record. Those of t precede its buffered calls of setval and, in a global record, a
// check of the session's holds.
func (w *writeCoordinator) listRecordCalls(t *transaction, era *eraState) ([]*sql.Call, error) {
	var trailing []sql.InternalCall
	if w.needsAnnouncement(t, era) {
		w.assignAnnouncementID()
	}
	if w.commitsResets(t) {
		trailing = append(trailing, w.effects.newResetCall(t.isGlobal, len(w.effects.Calls)))
	}
	if t.isGlobal {
		if tickets := w.listLockTickets(); len(tickets) > 0 {
			trailing = append(trailing, sql.NewLockFenceCheck(tickets))
		}
	}
	calls := slices.Clip(t.bound)
	for _, internal := range trailing {
		call, err := parseInternalCall(internal)
		if err != nil {
			return nil, err
		}
		prepared, err := w.prepareInTransaction(t, era, call.Statement)
		if err != nil {
			return nil, err
		}
		bound, err := t.sql.Bind(prepared, call.Arguments)
		if err != nil {
			return nil, err
		}
		calls = append(calls, bound)
	}
	return calls, nil
}

// findTicket returns the ticket in err, or nil if err is not a 40003 of this gateway.
func findTicket(err error) *txnstatus.Ticket {
	if !sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) || sqlerr.Convert(err).IsRaised {
		return nil
	}
	if ticket, isValid := txnstatus.ParseTicket(sqlerr.Convert(err).Detail); isValid {
		return &ticket
	}
	return nil
}

// awaitFinalAnswer returns once the record of ticket is no longer pending, or the node has stopped.
func (g *Gateway) awaitFinalAnswer(ticket *txnstatus.Ticket) txnstatus.Answer {
	if ticket.IsCommitted {
		return txnstatus.Answer{State: txnstatus.Committed, Position: ticket.Position}
	}
	for s := newSession(g, &Settings{}); ; {
		if answer, err := s.fetchAnswer(ticket); err == nil && answer.State != txnstatus.Pending || s.sleep(outcomePollInterval) != nil {
			return answer
		}
		s.advanceGlobalLog(ticket)
	}
}

// awaitDetached starts work that must finish even if the call in progress is canceled or times out. It waits until then,
// for at most internalTimeout, and reports whether work has finished.
func (c *requestContext) awaitDetached(work func()) bool {
	var isFinished atomic.Bool
	go func() {
		work()
		isFinished.Store(true)
		c.wake()
	}()
	deadline := c.gateway.Now().Add(c.limitTimeout(internalTimeout))
	for isWaiting := true; isWaiting && !isFinished.Load() && !c.isCanceled.Load(); {
		isWaiting = c.parkUntil(deadline)
	}
	return isFinished.Load()
}
