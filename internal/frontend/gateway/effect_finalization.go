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
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// allFunctionCalls, as a number of calls, keeps those of the whole attempt.
	allFunctionCalls = math.MaxInt
	// outcomePollInterval is the pause between two questions about a write whose outcome is unknown.
	outcomePollInterval = 50 * time.Millisecond
)

// write sequences t, and leaves the session with the function calls of the execution that counts.
func (s *session) write(t *transaction) ([]*sql.Result, error) {
	if !s.ownsEffects(t) {
		return s.runTrackedAttempts(t)
	}
	var restoreSequences func()
	if t.restoreSequences != nil && s.effects != nil {
		restoreSequences = s.effects.sequences.SaveValues()
	}
	t.reachedCallCount = 0
	results, err := s.runTrackedAttempts(t)
	hasDiverged := s.verification.hasDiverged || t.reachedCallCount < len(s.listFunctionCalls())
	s.verification = callVerification{}
	if t.hasSettledCalls && (err != nil || !hasDiverged) {
		// The statements that ran for the client count.
		if s.rewindFunctions(0); restoreSequences != nil {
			restoreSequences()
		}
	}
	if s.rewindFunctions(t.reachedCallCount); !s.isClient {
		err = s.finalizeEffects(err)
	}
	return results, err
}

// ownsEffects is false for a step that the gateway adds to a client's transaction.
func (s *session) ownsEffects(t *transaction) bool { return !s.isClient || !t.isInternal }

// finalizeEffects ends a call whose error is failure, and returns the error for the client. It makes the logged locks and
// unlocks final, and publishes the calls of setval.
func (s *session) finalizeEffects(failure error) error {
	e := s.effects
	if s.source = nil; e == nil {
		return failure
	}
	counterIDs := e.sequences.ListResetCounterIDs()
	if counterIDs != nil {
		failure = s.finalizeResets(failure)
	}
	e.sequences.EmptyBuffer(failure == nil || e.resetLocation == resetsPublished)
	e.functionLog = functionLog{}
	e.locks.SettleCounts()
	if ticket := findTicket(failure); ticket != nil && (e.locks.HasHolds() || counterIDs != nil) {
		s.trackPendingWrite(ticket, counterIDs)
	}
	return failure
}

// trackPendingWrite adds the write of ticket, and the publication of its setval of the sequences with counterIDs, to the
// session's pendingWrites.
func (s *session) trackPendingWrite(ticket *txnstatus.Ticket, counterIDs []int64) {
	g, previous, token := s.gateway, s.effects.pendingWrites, s.token
	pending := &advisorylock.PendingWrites{Done: make(chan struct{})}
	s.effects.pendingWrites = pending
	for _, counterID := range counterIDs {
		s.effects.pendingResets[counterID] = pending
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
func (s *session) listRecordCalls(t *transaction, era *eraState) ([]*sql.Call, error) {
	var trailing []sql.InternalCall
	if s.commitsResets(t) {
		trailing = append(trailing, s.effects.newResetCall(t.isGlobal, len(s.effects.calls)))
	}
	if t.isGlobal {
		if tickets := s.listLockTickets(); len(tickets) > 0 {
			trailing = append(trailing, sql.NewLockFenceCheck(tickets))
		}
	}
	calls := slices.Clip(t.bound)
	for _, internal := range trailing {
		call, err := parseInternalCall(internal)
		if err != nil {
			return nil, err
		}
		prepared, err := s.prepareInTransaction(t, era, call.Statement)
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
func (s *session) awaitDetached(work func()) bool {
	var isFinished atomic.Bool
	go func() {
		work()
		isFinished.Store(true)
		s.wake()
	}()
	s.releaseSlot()
	deadline := s.gateway.Now().Add(s.limitTimeout(internalTimeout))
	for isWaiting := true; isWaiting && !isFinished.Load() && !s.isCanceled.Load(); {
		isWaiting = s.parkUntil(deadline)
	}
	return isFinished.Load()
}
