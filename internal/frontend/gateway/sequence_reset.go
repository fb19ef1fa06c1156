package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// Other sessions see a setval before its transaction commits, so it is published as late as possible, and only by an execution on a snapshot. That is
// before the first of: a draw from its sequence, the release of a lock, the commit, and the end of the request.

// errGuessedReset ends a dry run that would publish a setval that it has reached on guessed rows.
var errGuessedReset = errors.New("a call of setval depends on guessed rows")

func (s functionSession) CheckCallsReached() error {
	if src := s.source; src != nil && src.guesses != nil && src.hasReadRows {
		return errGuessedReset
	}
	return nil
}

// MayCallSetval also holds for a statement that compiles only after the DDL of an earlier one.
func (s functionSession) MayCallSetval() bool {
	return s.source != nil && slices.ContainsFunc(s.source.running.calls, func(call Call) bool {
		prepared, err := s.compile(s.source.running.catalog, call.Statement)
		return err != nil || prepared.CallsSetval
	})
}

func (s functionSession) WriteResets(counterIDs []int64, calls []sql.InternalCall) error {
	_, err := s.writeSideEffects(txn.Global, calls...)
	if f, ticket := s.functions, findTicket(err); ticket != nil {
		f.resetTicket = ticket
		if s.trackPendingWrite(ticket); f.pendingResets == nil {
			f.pendingResets = map[int64]*advisorylock.PendingWrites{}
		}
		for _, counterID := range counterIDs {
			f.pendingResets[counterID] = f.pendingWrites
		}
	}
	return err
}

func (s functionSession) PublishResets() error {
	if s.functions == nil {
		return nil
	}
	return s.convertResetError(s.functions.sequences.PublishResets())
}

// enforceResets precedes each write that may commit the transaction of the logged function calls. Its
// execution has ended.
func (s *session) enforceResets() error {
	if s.source = nil; s.functions == nil {
		return nil
	}
	return s.convertResetError(s.functions.sequences.EnforceResets())
}

// convertResetError returns the error, which may be errRestart, of an attempt whose setval has failed with err.
func (s *session) convertResetError(err error) error {
	switch {
	case !errors.Is(err, sequence.ErrSupersededReset):
		return s.hideUnknownOutcome(txn.Global, err)
	case s.interactive != nil:
		return newConflictError()
	}
	return errRestart
}

// settleResets ends the calls of setval of a request whose error is failure, and returns the error for the client. That is
// 40003 if one of them may still take effect.
func (s *session) settleResets(failure error) error {
	f := s.functions
	defer f.sequences.ClearResets()
	err := f.sequences.PublishResets()
	switch ticket := f.resetTicket; {
	case failure == nil && err != nil && s.interactive == nil:
		return err // the calls are the transaction's only write
	case ticket != nil && findTicket(failure) == nil:
		sideEffect := *ticket
		sideEffect.IsSideEffect = true
		return sideEffect.NewError("the statement has failed, but its setval may still take effect")
	case err == nil && (failure == nil || eval.FindRecoverableError(failure) != nil):
		// Any other error does not tell how far the transaction would have run.
		if err := f.sequences.UndoUnreachedResets(); err != nil {
			s.gateway.Logger.Warn("cannot undo the setval of a discarded attempt", "error", err)
		}
	}
	return cmp.Or(failure, err)
}

// awaitPendingResets returns once no earlier setval of the session can still change the sequence with counterID.
func (s *session) awaitPendingResets(counterID int64) error {
	for pending := s.functions.pendingResets; pending[counterID] != nil; {
		select {
		case <-pending[counterID].Done:
			s.observe(pending[counterID].Position)
			delete(pending, counterID)
		default:
			if err := s.pause(pollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
