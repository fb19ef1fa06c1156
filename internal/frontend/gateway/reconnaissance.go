package gateway

import (
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// guess is the result of a dry run.
type guess struct {
	era                     *eraState
	recorder                *workspace.Recorder
	rows                    *guessedRows
	erases, returnsPersonal bool
	// ambiguousKey is the key of a bounded add that would wait for a quarantined one, or nil.
	ambiguousKey txn.Key
	// results is those of the calls that have succeeded, unless the transaction is interactive.
	results []*sql.Result
	// isWidened is set if the record declares more than recorder has.
	isWidened bool
	// hasAllBranches is set if recorder includes the branches that were not taken.
	hasAllBranches bool
	duration       time.Duration
}

// maxImmediateRestartCount bounds the reconnaissances that are repeated without a pause. Further ones would spin on the
// same local rows.
const maxImmediateRestartCount = 8

// reconnoiterUntilConsistent repeats reconnoiter while it returns errRestart. After a success, the era may still be provisional.
func (w *writeCoordinator) reconnoiterUntilConsistent(t *transaction, isRetry bool) (guess, error) {
	for restartCount := 0; ; restartCount++ {
		if restartCount > maxImmediateRestartCount {
			if err := w.sleep(pollInterval); err != nil {
				return guess{}, err
			}
		}
		if err := w.checkDeadline(); err != nil {
			return guess{}, err
		}
		latest, err := w.reconnoiter(t, isRetry)
		if err == nil {
			return latest, nil
		}
		if err := w.finishEraConfirmation(); err != nil {
			return guess{}, err
		}
		if !errors.Is(err, errRestart) && !t.trySwitchToBlindErasures(err) {
			return latest, err
		}
	}
}

// reconnoiter runs t on the newest local data to learn its footprint and to evaluate its personal
// computations. A first local attempt declares only the branches that it took, which keeps the cost
// of replay low. A retry, and any attempt whose retry would cross a border, covers all branches.
func (w *writeCoordinator) reconnoiter(t *transaction, isRetry bool) (guess, error) {
	rows := &guessedRows{mayAssumeAbsence: !isRetry && !t.readsInsertedKeys}
	if w.gateway.mayResolve(t) && t.blindPolicy == nil {
		rows.startObserving(&w.callMemory)
	}
	if t.skipsUntakenBranches {
		return w.runConfirmedDryRun(t, sql.Reconnaissance, rows)
	}
	if !isRetry {
		first, err := w.runConfirmedDryRun(t, sql.Reconnaissance, rows)
		if err != nil || first.recorder.GetAccesses().CollectHomes().Without(w.gateway.region) == 0 {
			return first, err
		}
	}
	return w.runConfirmedDryRun(t, sql.ReconnaissanceAllBranches, rows)
}

// dryRun runs t on src, which has only its guesses or its snapshot set. It returns errRestart if it should be repeated.
func (w *writeCoordinator) dryRun(t *transaction, mode sql.RunMode, src *source) (_ guess, runError error) {
	g, rows := w.gateway, src.guesses
	if w.ownsEffects(t) {
		w.rewindFunctions(0)
	}
	if t.hasSettledCalls {
		w.functions.startVerification(t)
	}
	era, err := w.loadWriteEra(t.isGlobal)
	if err != nil {
		return guess{}, err
	}
	src.session, src.era, src.isDryRun, w.source = w.session, era, true, src
	startedAt := g.Now()
	result := guess{era: era, recorder: workspace.NewRecorder(src, g.region, t.referenceOwner), rows: rows, hasAllBranches: mode == sql.ReconnaissanceAllBranches}
	if w.restartExecution(&result.recorder.Resolver); rows != nil {
		rows.pages, src.recorder = &src.pages, result.recorder
	}
	if t.blindPolicy != nil && !t.isGlobal {
		result.recorder.AllowBlindErasures(t.blindPolicy)
		defer func() {
			if result.recorder.ExcludeAccessedBlindSpans() {
				runError = errRestart
			}
		}()
	}
	if rows.isObserving() && !t.isInteractive {
		result.recorder.StartTrace()
	}
	var store kv.Store = result.recorder
	var detector *ambiguityDetector
	if quarantine := g.Executor.GetQuarantine(); quarantine != nil {
		detector = &ambiguityDetector{Recorder: result.recorder, quarantine: quarantine}
		store = detector
	}
	t.sql.Restart()
	var failure error
	for i := range t.calls {
		if failure != nil && t.isStaged && t.bound[i] != nil {
			continue // the catalog lacks the DDL that has not run
		}
		if err := w.bindCall(t, era, i); err != nil {
			w.observe(era.getCatalogPosition())
			return guess{}, err
		}
		prepared := t.bound[i].Prepared
		if prepared.WritesGlobal && !t.isGlobal && !t.isStaged && !t.isInteractive {
			// A routine was replaced after the calls were classified.
			t.isGlobal = true
			return guess{}, errRestart
		}
		result.erases, result.returnsPersonal = result.erases || prepared.Erases, result.returnsPersonal || prepared.ReturnsPersonal && !t.isInteractive
		if failure != nil {
			continue
		}
		src.recordOrigins = prepared.WritesHomed && (prepared.UsesPersonal || i+1 < len(t.calls))
		src.running = runningCalls{transaction: t.sql, catalog: t.getCatalog(era), calls: t.calls[i:], bound: t.bound[i:]}
		w.functions.verification.Expected = t.calls[i].functionCalls
		var guessedResult *sql.Result
		restoreSettings := w.applyCallSettings(&t.calls[i])
		guessedResult, failure = t.sql.Run(t.getCatalog(era), store, t.bound[i], mode)
		if failure == nil && i == len(t.calls)-1 {
			failure = t.sql.CheckDeferredKeys(store, t.bound[i])
		}
		restoreSettings()
		t.calls[i].hasTimedOut = failure != nil && (t.calls[i].Settings != nil || w.hasChangedTimeout) && isTimeoutError(failure)
		if failure == nil && !t.isInteractive {
			// This stands for the real result, which cannot be refused.
			failure = w.chargeResult(&result.recorder.Resolver, guessedResult)
			result.results = append(result.results, guessedResult)
		}
		if failure != nil && t.bound[i].IsExpectedFailure(failure) {
			failure = nil
		}
		if failure == nil && t.hasSettledCalls {
			failure = w.functions.verification.FinishStatement()
		}
		if t.isGlobal && (result.recorder.GetAccesses().CollectHomes() != 0 || t.leavesPendingWork(i, failure)) {
			return guess{}, t.refuseGlobalRecord()
		}
		if err := w.classifyFailure(t, failure); err != nil {
			if w.observe(era.getCatalogPosition()); t.isGlobal {
				w.observe(src.newest)
			}
			return guess{}, err
		}
	}
	if !t.isGlobal && w.commitsResets(t) {
		if err := w.declareResetRows(&result); err != nil {
			return guess{}, err
		}
	}
	if detector != nil {
		result.ambiguousKey = detector.ambiguousKey
	}
	result.duration = g.measureSince(startedAt)
	return result, nil
}

// classifyFailure returns nil if the transaction must be sequenced although its dry run failed. An
// error that depends on rows is only a guess, and execution at a position gives the real outcome.
func (w *writeCoordinator) classifyFailure(t *transaction, failure error) error {
	if failure == nil {
		return nil
	}
	if errors.Is(failure, kv.ErrStaleGuess) {
		// Guesses are not one snapshot, and two of them contradicted each other.
		return errRestart
	}
	sqlError, isSQLError := errors.AsType[*sqlerr.Error](failure)
	// A replay cannot meet the failure of a gateway function, unless the memo holds it.
	if !isSQLError || w.effects != nil && w.effects.HasFailed && eval.FindRecoverableError(failure) == nil {
		return failure
	}
	if sql.IsCatalogConflict(failure) {
		return failure // the dry run saw one whole era, and no later one restores its catalog
	}
	if sqlError.HasUncheckedArguments {
		return failure
	}
	if !sqlError.IsRaised {
		switch sqlError.Code {
		case sqlerr.SerializationFailure:
			// A value was erased between two reads.
			return errRestart
		case sqlerr.InsufficientPrivilege, sqlerr.FeatureNotSupported, sqlerr.ProgramLimitExceeded,
			sqlerr.OutOfMemory, sqlerr.QueryCanceled, sqlerr.HomeUnavailable, sqlerr.AdminShutdown, sqlerr.DataCorrupted:
			return failure
		}
	}
	if t.isGlobal && t.isInteractive && !sql.IsClaimError(failure) {
		return newConflictError()
	} else if t.isGlobal {
		// The dry run saw one whole era, so its error is real. DDL that fails is never logged, since
		// it may hold a literal that the personal type check has not reached.
		return failure
	}
	return nil
}

// bindCall makes t.bound[index] valid for the catalog that the call sees.
func (w *writeCoordinator) bindCall(t *transaction, era *eraState, index int) error {
	if bound := t.bound[index]; bound != nil && bound.Prepared.IsCurrent(t.getCatalog(era)) {
		return nil
	} else if bound != nil && t.isInteractive && bound.Prepared.IsOutdatedByUpgrade(t.getCatalog(era)) {
		return w.rebindAfterUpgrade(t, era, index)
	} else if bound != nil && (t.isInteractive || t.isDeferred && bound.Prepared.HasChangedRoutine(t.getCatalog(era))) {
		// The text and the types of a deferred call follow from the earlier definition of its routine.
		return newConflictError()
	}
	prepared, err := w.prepareInTransaction(t, era, t.calls[index].Statement)
	if err == nil {
		t.bound[index], err = w.bindArguments(t.sql, t.getCatalog(era), prepared, t.calls[index], t.calls)
	}
	return err
}
