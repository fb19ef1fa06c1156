package gateway

import (
	"cmp"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql"
)

// deferredCallCount is the number of calls of a deferred transaction without appendErasureCheck.
const deferredCallCount = 2

// appendErasureCheck ends t with a write that only a successful dry run declares. So an attempt whose dry run has failed
// cannot commit, and the backups need not know of its erasures.
func (t *transaction) appendErasureCheck() error {
	call, err := parseInternalCall(sql.NewErasureCheck())
	t.calls, t.bound = append(t.calls, call), append(t.bound, nil)
	// A duplicate key must fail the dry run, before the backups get the erasures.
	t.readsInsertedKeys = true
	return err
}

// prepareErasures precedes the submission of an attempt of t that may erase. recorder has its dry run.
//
// No client waits for the acknowledgement of a deferred call, so its effects are the only sign that it is done. Its
// erasures therefore enter the backups before they can commit.
func (w *writeCoordinator) prepareErasures(t *transaction, recorder *workspace.Recorder, footprint *txn.Footprint) error {
	if !t.isDeferred {
		return w.checkErasedHolders(t, recorder)
	}
	writes := erasureguard.CollectPendingWrites(recorder)
	next := erasureguard.TentativeErasures{Transaction: t.referenceOwner, AttemptNumber: 1, Home: writes.Home, Rows: writes.Rows}
	erasureguard.RestrictErasures(footprint, writes.Keys)
	if mayCommit := len(t.calls) == deferredCallCount || writes.HasDeletion; !mayCommit {
		next.Rows = nil
	}
	if previous := t.tentativeErasures; previous != nil {
		if next.AttemptNumber = previous.AttemptNumber + 1; next.Rows == nil {
			next.Home = previous.Home
		}
	} else if next.Rows == nil {
		return nil
	}
	if err := w.awaitHomes(txn.NewHomeSet(next.Home)); err != nil {
		return err
	}
	t.tentativeErasures = &next
	return cmp.Or(w.storeTentativeErasures(next), w.checkDeadline())
}

// excludeErasures takes an attempt with several homes or with DDL, whose statements may erase. It fails if the dry run has erased. Otherwise
// it takes the pending erasures out of the footprint, so that a replay which erases is retried.
func (w *writeCoordinator) excludeErasures(t *transaction, attempt *writeAttempt) error {
	recorder, footprint := attempt.guess.recorder, &attempt.request.Record.Footprint
	writes := erasureguard.CollectPendingWrites(recorder)
	if writes.Rows != nil {
		return newErasureScopeError(t)
	}
	// This cancels the tentative erasures of an earlier attempt.
	if err := w.prepareErasures(t, recorder, footprint); err != nil {
		return err
	}
	erasureguard.RestrictErasures(footprint, writes.Keys)
	attempt.homes, attempt.guess.erases, attempt.request.IsHomeSequenced = footprint.CollectHomes(), false, false
	return nil
}

// maxHolderCheckDuration bounds the wait of checkErasedHolders for a repository that does not answer.
const maxHolderCheckDuration = 10 * time.Second

// checkErasedHolders returns the repository's refusal of the erasures in recorder, the dry run of t. If the repository cannot be
// reached, they commit unchecked, unless a backup may have another holder of a key.
func (w *writeCoordinator) checkErasedHolders(t *transaction, recorder *workspace.Recorder) error {
	writes := erasureguard.CollectPendingWrites(recorder)
	erasures := erasureguard.TentativeErasures{Transaction: t.referenceOwner, Home: writes.Home, Rows: writes.Rows}
	if erasures.Rows == nil || t.isInternal {
		return nil
	}
	if err := w.awaitHomes(txn.NewHomeSet(erasures.Home)); err != nil {
		return err
	}
	// An unreachable repository must leave the erasure time to commit.
	timeout := maxHolderCheckDuration
	if !w.deadline.IsZero() {
		timeout = min(timeout, w.getRemainingTime()/2)
	}
	ctx, cancel := w.newCancelableContext(timeout)
	defer cancel()
	checkErr := w.gateway.PrepareErasures(ctx, erasures)
	if err := w.checkDeadline(); err != nil {
		return err
	} else if refusal, isRefusal := errors.AsType[*sqlerr.Error](checkErr); isRefusal {
		return refusal
	}
	return nil
}

func (s *session) storeTentativeErasures(erasures erasureguard.TentativeErasures) error {
	ctx, cancel := s.newBackupContext()
	defer cancel()
	erasures.CommitDeadline = s.gateway.ReadClock().Add(internalTimeout + txn.MaxRecordLifetime)
	if err := s.gateway.PrepareErasures(ctx, erasures); err == nil || sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState) {
		return err
	}
	return sqlerr.New(sqlerr.HomeUnavailable, "the erasure needs the backups of home %q, and cannot reach them all", s.gateway.Topology.GetHomeName(erasures.Home)).
		WithHint("Run 'domicile backup list'. Mount the backup again, or delete it.")
}

// cancelErasures cancels the tentative entries of the deferred call t unless its outcome is unknown, and returns failure,
// its result. It does so after a commit too: the replay may have erased less than the dry run, and recordErasures has
// stored what it did erase.
func (s *session) cancelErasures(t *transaction, failure error) error {
	last := t.tentativeErasures
	if last == nil || !t.isCommitRecorded && sqlerr.HasCode(failure, sqlerr.StatementCompletionUnknown) && !sqlerr.Convert(failure).IsRaised {
		return failure
	}
	s.startCall()
	err := s.storeTentativeErasures(erasureguard.TentativeErasures{Transaction: last.Transaction, AttemptNumber: last.AttemptNumber + 1, Home: last.Home})
	if t.isCommitRecorded {
		// The call cannot be retried. After an error, the purge settles the entries.
		return failure
	}
	return cmp.Or(err, failure)
}
