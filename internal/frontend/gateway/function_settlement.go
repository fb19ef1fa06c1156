package gateway

import (
	"math"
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
	if !s.ownsFunctionLog(t) {
		return s.runTrackedAttempts(t)
	}
	var restoreSequences func()
	if t.restoreSequences != nil && s.functions != nil {
		restoreSequences = s.functions.sequences.SaveValues()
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
		err = s.settleFunctions(err)
	}
	return results, err
}

// ownsFunctionLog is false for a step that the gateway adds to a client's transaction.
func (s *session) ownsFunctionLog(t *transaction) bool { return !s.isClient || !t.isInternal }

// settleFunctions ends a call whose error is failure, and returns the error for the client. It makes the logged locks and
// unlocks final, and publishes the remaining calls of setval. A transaction that may have committed has none.
func (s *session) settleFunctions(failure error) error {
	f := s.functions
	if s.source = nil; f == nil {
		return failure
	}
	err := s.settleResets(failure)
	f.functionLog = functionLog{}
	f.locks.SettleCounts()
	if ticket := findTicket(failure); ticket != nil && f.locks.HasHolds() {
		s.trackPendingWrite(ticket)
	}
	return err
}

// trackPendingWrite adds the write of ticket to the session's pendingWrites.
func (s *session) trackPendingWrite(ticket *txnstatus.Ticket) {
	g, previous, token := s.gateway, s.functions.pendingWrites, s.token
	pending := &advisorylock.PendingWrites{Done: make(chan struct{})}
	s.functions.pendingWrites = pending
	go func() {
		if answer := g.awaitFinalAnswer(ticket); answer.State == txnstatus.Committed {
			token = txn.MaxPosition(token, g.awaitEffectivePosition(ticket, answer.Position))
		}
		pending.Finish(token, previous)
	}()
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
