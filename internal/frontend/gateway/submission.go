package gateway

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
)

// buildSubmission sets the request of attempt from its dry run. Like the other steps in this file, it may return a retryReason.
func (w *writeCoordinator) buildSubmission(t *transaction, history *attemptHistory, attempt *writeAttempt) error {
	guess := &attempt.guess
	isChanged, err := t.sql.ConcealRepeatedValues(t.bound)
	if err != nil {
		return err
	} else if isChanged {
		return retryConcealedValues
	}
	recordCalls, err := w.listRecordCalls(t, guess.era)
	if err != nil {
		return err
	}
	token := txn.MaxPosition(w.token, txn.Position{Era: w.minimumEra})
	request := &executor.Submission{Token: token, IsHomeSequenced: guess.erases, LateCount: history.lateCount, Copies: t.sql.ListForeignCopies()}
	request.Record = txn.Record{ReferenceOwner: t.referenceOwner, ReturnsPersonal: guess.returnsPersonal, Program: t.sql.EncodeProgram(recordCalls)}
	request.SetPersonalValues(guess.recorder.IterateStoredValues)
	if len(request.Section) > 0 {
		if err := w.awaitRepetitions(); err != nil {
			return err
		}
	}
	w.markCopiedValues(request, guess, t.sql.ListRequiredReferences(recordCalls))
	request.Section = append(request.Section, t.restoredValues...)
	homes := txn.NewHomeSet(txn.Global)
	if t.isGlobal {
		request.Record.Homes = homes
	} else {
		request.Record.Footprint = w.declareFootprint(t, &history.footprint, guess)
		if guess.erases {
			erasureguard.OmitUnusedHomes(&request.Record.Footprint, guess.recorder)
		}
		if !guess.recorder.TryDeclareBlindSpans(&request.Record.Footprint) {
			return retryBlindErasures
		}
		homes = request.Record.Footprint.CollectHomes()
	}
	attempt.recordCalls, attempt.request, attempt.homes = recordCalls, request, homes
	if err := w.limitHeldValues(t, request, guess); err != nil {
		return err
	}
	if guess.erases && (homes.Count() > 1 || t.isStaged) {
		if err := w.excludeErasures(t, attempt); err != nil {
			return err
		}
	} else if guess.erases {
		if err := w.prepareErasures(t, guess.recorder, &request.Record.Footprint); err != nil {
			return err
		}
	}
	if err = w.applyRecordLimits(request, guess, history.footprint.wasTooLarge); t.trySwitchToBlindErasures(err) {
		return retryBlindErasures
	}
	return err
}

// awaitConflicts waits for the quarantines and the reservations of the rows that attempt declares.
func (w *writeCoordinator) awaitConflicts(t *transaction, history *attemptHistory, attempt *writeAttempt) error {
	footprint := &attempt.request.Record.Footprint
	switch err := w.checkQuarantine(footprint, attempt.guess.ambiguousKey); {
	case errors.Is(err, errRestart):
		return retryOutdatedDryRun
	case sqlerr.HasCode(err, sqlerr.LockNotAvailable) && attempt.guess.hasAllBranches:
		// The row may be one that only an untaken branch or an earlier guess needs.
		t.skipsUntakenBranches, history.footprint = true, footprintState{}
		return retryFewerBranches
	case err != nil:
		return err
	}
	return convertRestart(w.awaitReservations(history.retries.priority, footprint))
}

// awaitPreconditions waits until the logs can accept the record of attempt, and makes the last checks before its submission.
func (w *writeCoordinator) awaitPreconditions(t *transaction, attempt *writeAttempt) error {
	if err := w.awaitGlobalMemory(t, attempt); err != nil {
		return err
	}
	if t.isGlobal && !t.isInternal {
		if err := w.prepareReclassification(attempt.guess.era, t); err != nil {
			return err
		}
	}
	if err := w.awaitHomes(attempt.homes); err != nil {
		return err
	}
	if w.commitsResets(t) {
		if err := w.awaitHomes(txn.NewHomeSet(txn.Global)); err != nil {
			return err
		}
	}
	if w.needsAnnouncement(t, attempt.guess.era) {
		if err := w.announceResets(attempt); err != nil {
			return err
		}
	}
	if err := w.checkClassification(t, attempt.guess.era); err != nil {
		return convertRestart(err)
	}
	return w.reserveKey(t)
}
