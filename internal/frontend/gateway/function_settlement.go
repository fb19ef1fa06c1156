package gateway

import (
	"cmp"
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
		return s.runAttempts(t)
	}
	var restoreSequences func()
	if t.restoreSequences != nil && s.functions != nil {
		restoreSequences = s.functions.sequences.SaveValues()
	}
	t.reachedCallCount = 0
	results, err := s.runAttempts(t)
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

// settleFunctions ends a call whose error is failure, and returns the error for the client. It performs the logged calls
// of setval, and makes the logged locks and unlocks final. If the outcome of the call is unknown, setval awaits a commit.
func (s *session) settleFunctions(failure error) error {
	f := s.functions
	if s.source = nil; f == nil {
		return failure
	}
	resets, commit := f.sequences.TakeResets(), f.commit
	f.functionLog, f.commit = functionLog{}, nil
	f.locks.SettleCounts()
	ticket, hasResets := findTicket(failure), len(resets) > 0
	if hasResets && ticket == nil && commit == nil {
		_, err := s.writeSideEffects(txn.Global, resets...)
		if ticket, resets = findTicket(err), nil; s.interactive != nil {
			err = s.hideUnknownOutcome(txn.Global, err)
		}
		failure = cmp.Or(failure, err)
	}
	if len(resets) == 0 && (ticket == nil || !hasResets && !f.locks.HasHolds()) {
		return failure
	}
	g, previous := s.gateway, f.pendingWrites
	pending := &advisorylock.PendingWrites{Done: make(chan struct{}), Position: s.token}
	if f.pendingWrites = pending; hasResets {
		f.pendingResets = pending
	}
	var position txn.Position
	var err error
	finishWrites := func() {
		position, err = g.finishWrites(ticket, pending.Position, resets)
		go pending.Finish(position, previous)
	}
	if ticket != nil {
		go finishWrites()
		return failure
	}
	if s.awaitDetached(finishWrites) && err == nil {
		s.observe(position)
		return failure
	}
	return cmp.Or(failure, newLostResultsError(*commit, "the transaction committed, but the outcome of its setval is not known"))
}

// awaitPendingResets returns once no earlier setval of the session can still take effect.
func (s *session) awaitPendingResets() error {
	for f := s.functions; f.pendingResets != nil; {
		select {
		case <-f.pendingResets.Done:
			s.observe(f.pendingResets.Position)
			f.pendingResets = nil
		default:
			if err := s.pause(pollInterval); err != nil {
				return err
			}
		}
	}
	return nil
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

// finishWrites sequences resets after token, unless ticket names a write that turns out not to commit. It returns once
// all outcomes are known, with a token that covers them.
func (g *Gateway) finishWrites(ticket *txnstatus.Ticket, token txn.Position, resets []sql.InternalCall) (txn.Position, error) {
	if ticket != nil {
		answer := g.awaitFinalAnswer(ticket)
		if answer.State != txnstatus.Committed {
			return token, nil
		}
		token = txn.MaxPosition(token, answer.Position)
	}
	if len(resets) == 0 {
		return token, nil
	}
	_, token, err := g.queryInternal(token, internalTimeout, resets...)
	if err != nil {
		g.Logger.Warn("a call of setval has failed or has an unknown outcome", "error", err)
	}
	if ticket := findTicket(err); ticket != nil {
		token = txn.MaxPosition(token, g.awaitFinalAnswer(ticket).Position)
	}
	return token, err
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
