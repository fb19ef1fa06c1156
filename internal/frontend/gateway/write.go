package gateway

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/reservation"
	"github.com/domicile-db/domicile/internal/sql"
)

// cancelGrace is how long a canceled statement still waits for the outcome of a submitted record.
const cancelGrace = time.Second

// writeCoordinator sequences a session's transactions: it runs the dry runs, builds and submits the records, and retries them.
type writeCoordinator struct {
	*session
	outcomes mailbox[shard.Outcome]
	// staleGuessPosition and staleGuessHomes are those of the last stale attempt in runAttempts. The retry's reads of those
	// homes wait for that position, since an owner whose log is paused would otherwise serve the same rows again.
	staleGuessPosition txn.Position
	staleGuessHomes    txn.HomeSet
	// copyFloor is set from beginCopy until finishCopy.
	copyFloor atomic.Pointer[txn.Seal]
}

func (w *writeCoordinator) initialize(s *session) {
	w.session = s
	w.outcomes.initialize(&s.requestContext, stageRowRead)
}

// attemptHistory is what the earlier attempts of a transaction pass on to the next.
type attemptHistory struct {
	footprint footprintState
	retries   retryState
	// lateCount counts the attempts that were not sequenced.
	lateCount int
}

// writeAttempt is one dry run and the record that follows from it.
type writeAttempt struct {
	guess       guess
	recordCalls []*sql.Call
	request     *executor.Submission
	homes       txn.HomeSet
	// globalGrowthBytes is what awaitGlobalMemory has reserved for the rows that the attempt adds to global tables.
	globalGrowthBytes int64
}

// retryReason is the error with which a step of runAttempts asks for another attempt. The current one has changed nothing.
type retryReason string

const (
	retryConcealedValues retryReason = "repeated values were concealed"
	retryBlindErasures   retryReason = "the erasures need other spans"
	retryFewerBranches   retryReason = "only an untaken branch may need a quarantined row"
	retryOutdatedDryRun  retryReason = "the dry run became outdated before its submission"
	retryNotSequenced    retryReason = "the record was not sequenced"
	retryStaleGuess      retryReason = "the execution left its footprint"
	retryTooLarge        retryReason = "the widened footprint exceeded the input limit"
)

func (r retryReason) Error() string { return "the transaction needs another attempt: " + string(r) }

// convertRestart returns retryOutdatedDryRun if err is errRestart, and otherwise err.
func convertRestart(err error) error {
	if errors.Is(err, errRestart) {
		return retryOutdatedDryRun
	}
	return err
}

// runAttempts sequences t, retrying until one attempt has a final outcome. At most one attempt takes effect,
// because the next starts only once the previous is known to have changed nothing.
func (w *writeCoordinator) runAttempts(t *transaction) ([]*sql.Result, error) {
	history := attemptHistory{retries: retryState{priority: reservation.Priority{StartedAt: w.gateway.ReadClock(), ID: t.referenceOwner}}}
	defer w.finishRetries(&history.retries)
	defer func() { w.staleGuessHomes = 0 }()
	for {
		results, err := w.runAttempt(t, &history)
		if _, isRetry := errors.AsType[retryReason](err); !isRetry {
			return results, err
		}
	}
}

// runAttempt returns the results of t, or a retryReason.
func (w *writeCoordinator) runAttempt(t *transaction, history *attemptHistory) (_ []*sql.Result, err error) {
	var attempt writeAttempt
	if attempt.guess, err = w.reconnoiterUntilConsistent(t, history.footprint.staleCount > 0); err != nil {
		if t.isGlobal {
			t.reachedCallCount = allFunctionCalls // the dry run saw one whole era
		}
		return nil, err
	}
	err = w.prepareSubmission(t, history, &attempt)
	if err == nil && attempt.request.BoundEra == 0 {
		err = w.finishEraConfirmation()
	}
	defer w.releaseGlobalMemory(&attempt)
	if err == nil {
		err = w.awaitPreconditions(t, &attempt)
	}
	if err != nil {
		return nil, cmp.Or(w.finishEraConfirmation(), err)
	}
	outcome, err := w.submit(&attempt)
	if w.isEraProvisional && err == nil && outcome.Status != shard.StatusNotSequenced {
		w.adoptSequencedEra(outcome.Position)
	}
	if err != nil || outcome.Status == shard.StatusCommitted {
		w.noteRecordedResets(t, findTicket(err))
	}
	if err != nil {
		t.reachedCallCount, w.isEraProvisional = allFunctionCalls, false
		return nil, err
	}
	if outcome.Status == shard.StatusCommitted {
		w.gateway.noteCommit(attempt.request, attempt.guess.era, &outcome)
	}
	w.recordAttempt(&attempt, &outcome)
	if err := w.classifyOutcome(t, history, &attempt, &outcome); err != nil {
		return nil, err
	}
	w.observe(outcome.Position)
	t.reachedCallCount = sql.CountGatewayCalls(outcome.Results)
	if err := w.awaitAcknowledgement(outcome, &attempt.request.Record.Footprint, attempt.homes, attempt.guess.erases); err != nil {
		return nil, err
	}
	t.isCommitRecorded = outcome.Status == shard.StatusCommitted
	return w.finishWrite(t, attempt.recordCalls, outcome, attempt.guess.recorder)
}

// prepareSubmission runs the steps after the dry run that may overlap the confirmation of the era.
func (w *writeCoordinator) prepareSubmission(t *transaction, history *attemptHistory, attempt *writeAttempt) error {
	if err := w.buildSubmission(t, history, attempt); err != nil {
		return err
	}
	w.assignEraConfirmation(attempt)
	if err := w.awaitConflicts(t, history, attempt); err != nil {
		return err
	}
	if err := w.coverGuessedValues(attempt); err != nil {
		return err
	}
	return w.attachSpeculation(t, attempt.request, &attempt.guess, attempt.homes)
}

// classifyOutcome returns nil if outcome has the results of t. Otherwise it returns a retryReason, having updated history,
// or the client's error.
func (w *writeCoordinator) classifyOutcome(t *transaction, history *attemptHistory, attempt *writeAttempt, outcome *shard.Outcome) error {
	record := &attempt.request.Record
	switch outcome.Status {
	case shard.StatusNotSequenced:
		if outcome.AreValuesTooLarge {
			return newValueLimitError()
		}
		history.lateCount++
		return cmp.Or[error](w.finishEraConfirmation(), retryNotSequenced)
	case shard.StatusStaleGuess:
		history.footprint.stale = attempt.guess.recorder.GetAccesses()
		history.footprint.staleCount++
		w.staleGuessPosition, w.staleGuessHomes = outcome.Position, attempt.homes
		w.prepareRetry(t, &history.retries, &attempt.guess, &record.Footprint)
		// The record may have met a catalog that this gateway has yet to use.
		w.observe(txn.Position{Era: outcome.Position.Era})
		return retryStaleGuess
	case shard.StatusTooLarge:
		if t.trySwitchToBlindErasures(newInputLimitError(record.InputLimit)) {
			return retryBlindErasures
		}
		if !attempt.guess.isWidened {
			w.observe(outcome.Position)
			return newInputLimitError(record.InputLimit)
		}
		// The rows that hints and retries have added may be the cause, so the next attempt starts without them.
		history.footprint = footprintState{wasTooLarge: true}
		return retryTooLarge
	}
	return nil
}

// submit sends one attempt and waits for its outcome.
func (w *writeCoordinator) submit(attempt *writeAttempt) (shard.Outcome, error) {
	g, request, homes := w.gateway, attempt.request, attempt.homes
	request.Done = w.outcomes.put
	footprint := request.Record.Footprint // the executor owns request until its outcome
	watch := g.startSealWatch(homes)
	g.Submitter.Submit(request)
	attempt.guess.rows.releaseMemory()
	if !w.awaitOutcome(homes, &footprint) {
		// The executor decides between an outcome that has just arrived and none, and keeps the evidence.
		g.Submitter.AbandonSubmission(request)
	}
	outcome, err := w.outcomes.receiveUntil(time.Time{})
	if err != nil {
		outcome.Status = executor.StatusUnknown
	}
	g.finishSealWatch(watch, &outcome)
	g.attemptCounters[g.getPath(homes)][min(outcome.Status, shard.StatusNotSequenced)].Inc()
	if outcome.Status == executor.StatusUnknown {
		ticket := executor.NewTicket(&request.Record, g.region)
		ticket.MayErase = request.IsHomeSequenced
		return outcome, ticket.NewError("the outcome of the transaction is not known yet")
	}
	return outcome, nil
}

// finishWrite returns the client's results for a final outcome.
func (w *writeCoordinator) finishWrite(t *transaction, recordCalls []*sql.Call, outcome shard.Outcome, recorder *workspace.Recorder) ([]*sql.Result, error) {
	results, err := t.sql.DecodeResults(recordCalls, outcome.Results)
	results = results[:min(len(results), len(t.bound))]
	if err != nil && outcome.Status == shard.StatusCommitted {
		return nil, newLostResultsError(outcome, "the transaction committed, but its results cannot be decoded")
	}
	isRefusedCommit := t.isStaged && len(results) == len(t.bound) && sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState)
	if err != nil && t.isInteractive && !isRefusedCommit && !sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded) && !sql.IsClaimError(err) && !sqlerr.HasCode(err, sqlerr.ForeignKeyViolation) {
		// The client saw the statement succeed. Only a deferred foreign key or eval.RowChanges.CommitError can still fail.
		return nil, newConflictError()
	}
	var values shard.PersonalIndex
	values.Add(outcome.Values)
	resolve := func(reference txn.Reference) ([]byte, bool) {
		if value, isFound := values.Find(reference); isFound {
			return value, true
		}
		return recorder.Resolve(reference)
	}
	for i := 0; i < len(results) && !t.isInteractive; i++ {
		if revealErr := t.sql.Reveal(results[i], resolve); revealErr != nil && err != nil {
			return nil, err
		} else if revealErr != nil {
			return nil, newLostResultsError(outcome, "the transaction committed, but a personal value in its results is unavailable here")
		}
	}
	return results, err
}

func newConflictError() error {
	return sqlerr.New(sqlerr.SerializationFailure, "could not serialize access due to concurrent update").
		WithHint("The transaction might succeed if retried.")
}

// awaitOutcome reports whether w.outcomes was filled before the deadline, the end of cancelGrace, the expiry of
// getInDoubtTimeout or the node's stop. homes and footprint are those of the submitted record.
func (w *writeCoordinator) awaitOutcome(homes txn.HomeSet, footprint *txn.Footprint) bool {
	const inDoubtPollInterval = 100 * time.Millisecond
	deadline, isCanceled, inDoubtTimeout := w.deadline, false, w.getInDoubtTimeout()
	isExtensible := deadline.IsZero() && inDoubtTimeout > 0
	if isExtensible {
		deadline = w.gateway.Now().Add(inDoubtTimeout)
	}
	for !w.outcomes.isFull() {
		if !isCanceled && w.isCanceled.Load() {
			isCanceled, isExtensible, deadline = true, false, w.getWaitDeadline(cancelGrace)
		}
		if !w.parkInStage(stageCommit+waitStage(w.gateway.getPath(homes)), deadline) {
			if !isExtensible || w.gateway.hasStopped() || w.gateway.isOutcomeHidden(homes, footprint, inDoubtTimeout) {
				return false
			}
			deadline = w.gateway.Now().Add(inDoubtPollInterval)
		}
	}
	return true
}
