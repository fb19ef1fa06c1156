package gateway

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
)

// The record of a transaction ends with its buffered calls of setval, so they commit with it. A global record publishes them. A
// homed one queues them, and the gateway publishes the queue before it answers. A request that commits no record publishes
// the calls of its final execution when it ends.

// resetLocation says where the calls of setval of a request are.
type resetLocation uint8

const (
	resetsInBuffer resetLocation = iota
	// resetsInHomedRecord and resetsInGlobalRecord mean that a record with the calls has committed, or still may.
	resetsInHomedRecord
	resetsInGlobalRecord
	// resetsPublished means that the calls have been published apart from the transaction, which may have failed.
	resetsPublished
)

// HasBufferedResets reports whether the current attempt has called setval.
func (s *session) HasBufferedResets() bool {
	return s.effects != nil && s.effects.sequences.ListResetCounterIDs() != nil
}

func (w *writeCoordinator) commitsResets(t *transaction) bool {
	return w.HasBufferedResets() && w.ownsEffects(t)
}

// declareResetRows adds the rows that the result of newResetCall writes to dryRun, which is of a homed transaction.
func (w *writeCoordinator) declareResetRows(dryRun *guess) error {
	if dryRun.rows != nil {
		dryRun.rows.stopObserving() // the write set of the dry run lacks those rows
	}
	for _, counterID := range w.effects.sequences.ListResetCounterIDs() {
		if _, err := dryRun.recorder.Get(sql.BuildCounterBacklogKey(w.gateway.region, counterID), kv.ForWrite); err != nil {
			return err
		}
	}
	return nil
}

// newResetCall returns the call that commits the buffered calls of setval. callCount is as in sql.NewResetPublication.
func (e *effectBuffer) newResetCall(isGlobal bool, callCount int) sql.InternalCall {
	resets := e.sequences.ListResets()
	for index := range resets {
		resets[index].AnnouncementID = e.announcement.ID
	}
	if isGlobal {
		return sql.NewResetPublication(callCount, resets)
	}
	return sql.NewResetEnqueue(callCount, resets)
}

// noteRecordedResets follows the submission of a record of t that has committed, or still may. In that case it has a ticket.
func (w *writeCoordinator) noteRecordedResets(t *transaction, ticket *txnstatus.Ticket) {
	if !w.commitsResets(t) {
		return
	}
	if w.effects.resetLocation = resetsInHomedRecord; t.isGlobal {
		w.effects.resetLocation = resetsInGlobalRecord
	} else {
		w.effects.announcement.noteHomedRecord(ticket)
	}
}

// finalizeResets publishes the calls of setval of a request whose error is failure, and returns the error for the client. That
// is 40003 if they may take effect later.
func (f *functionRunner) finalizeResets(failure error) error {
	e := f.effects
	switch {
	case e.resetLocation == resetsInBuffer:
		_, err := f.writeSideEffects(txn.Global, e.newResetCall(true, sql.AnyCallCount))
		if ticket := findTicket(err); ticket != nil && (failure != nil || f.interactive != nil) {
			return newPendingResetError(ticket)
		} else if err == nil {
			e.resetLocation = resetsPublished
		}
		return cmp.Or(failure, err)
	case e.resetLocation == resetsInHomedRecord && failure == nil:
		if committedAt := f.token; e.sequences.PublishQueuedResets(e.sequences.ListResetCounterIDs()) != nil {
			return f.gateway.newUnpublishedResetError(committedAt)
		}
	case e.resetLocation == resetsInHomedRecord:
		if ticket := findTicket(failure); ticket != nil {
			ticket.QueuesResets = true
			return sqlerr.Convert(ticket.NewError(sqlerr.Convert(failure).Message)).WithHint("%s", sqlerr.Convert(failure).Hint)
		}
	}
	return failure
}

func (g *Gateway) newUnpublishedResetError(committedAt txn.Position) error {
	ticket := txnstatus.Ticket{Header: txn.Header{ID: txn.ID{Origin: g.Self}, Position: committedAt}, IsCommitted: true, QueuesResets: true}
	return ticket.NewError("the transaction committed, but its setval is not published yet")
}

// TryPublishResets publishes only what every attempt would repeat. A transaction with DDL may still fail at an earlier statement.
func (s functionSession) TryPublishResets() (bool, error) {
	if !s.HasBufferedResets() {
		return true, nil
	} else if !s.IsAttemptCertain() || s.interactive != nil && !s.interactive.isInteractive {
		return false, nil
	}
	e := s.effects
	_, err := s.writeSideEffects(txn.Global, e.newResetCall(true, sql.AnyCallCount))
	s.finishAnnouncement() // the publication may have removed it
	if ticket := findTicket(err); ticket != nil {
		err = newPendingResetError(ticket)
		s.functions.trackPendingWrite(ticket, e.sequences.ListResetCounterIDs())
	} else if err != nil {
		return false, err
	}
	e.sequences.EmptyBuffer(err == nil)
	e.DiscardDraws()
	e.PublishedCalls = slices.Clone(e.Calls)
	return err == nil, err
}

func (s functionSession) DiscardAttempt() error {
	t := s.interactive
	if t != nil && t.isInteractive {
		return nil
	}
	s.effects.sequences.EmptyBuffer(false)
	if s.effects.DiscardDraws(); t != nil {
		// On its snapshot, errRestart would repeat only the running call. executeStaged repeats all after a conflict.
		return newConflictError()
	}
	return errRestart
}

// newPendingResetError returns the 40003 of a failed statement. ticket is that of the publication of its calls of setval.
func newPendingResetError(ticket *txnstatus.Ticket) error {
	ticket.IsSideEffect = true
	return ticket.NewError("the statement has failed, but its setval may still take effect")
}

// publishQueuedResets publishes the resets that the region has queued by token for the sequences with counterIDs, and returns a
// position after that.
func (g *Gateway) publishQueuedResets(token txn.Position, counterIDs []int64) (txn.Position, error) {
	s := newSession(g, &Settings{StatementTimeout: internalTimeout})
	s.token = token
	s.startCall()
	err := s.getEffects().sequences.PublishQueuedResets(counterIDs)
	return s.token, err
}

// awaitPendingResets returns once no earlier setval of the session can still change the sequence with counterID.
func (f *functionRunner) awaitPendingResets(counterID int64) error {
	for pending := f.effects.pendingResets; pending[counterID] != nil; {
		select {
		case <-pending[counterID].Done:
			f.observe(pending[counterID].Position)
			delete(pending, counterID)
		default:
			if err := f.pause(pollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
