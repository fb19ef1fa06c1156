package gateway

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql"
)

// maxRecheckedAbsenceCount bounds the keys that are read again before a transaction is refused for its size.
const maxRecheckedAbsenceCount = 4096

// errAssumedAbsence ends a dry run that would wait, for a lock or in pg_sleep, although an earlier insert may have failed.
var errAssumedAbsence = errors.New("a wait depends on keys that were assumed to be absent")

// guessBounds tells whether the reads of a dry run, which go to several nodes at different times, are one state.
type guessBounds struct {
	pageCount, assumedAbsenceCount int
	newestVersion                  txn.Position
	lowestFrontier                 txn.Seal
}

func (b *guessBounds) addPage(page *shard.ReadResult) {
	if b.pageCount++; b.pageCount == 1 || page.Provenance.Frontier.Less(b.lowestFrontier) {
		b.lowestFrontier = page.Provenance.Frontier
	}
	b.newestVersion = txn.MaxPosition(b.newestVersion, page.Position)
}

// mayHaveCaused reports whether failure, which ended a dry run on g, might not occur on a snapshot.
func (g *guessedRows) mayHaveCaused(failure error) bool {
	b := &g.bounds
	switch {
	case b.pageCount+b.assumedAbsenceCount == 0:
		return false
	case sqlerr.HasCode(failure, sqlerr.ProgramLimitExceeded), sqlerr.HasCode(failure, sqlerr.OutOfMemory):
		// A second run would take as long, so it needs a reason.
		return g.hasPendingWrite || !b.lowestFrontier.Covers(b.newestVersion) ||
			b.assumedAbsenceCount > 0 && b.assumedAbsenceCount <= maxRecheckedAbsenceCount
	}
	return errors.Is(failure, functionlog.ErrChangedEffects) || isAccessRefusal(failure) ||
		sqlerr.HasCode(failure, sqlerr.FeatureNotSupported) || sqlerr.HasCode(failure, sqlerr.ObjectNotInPrerequisiteState)
}

// isAccessRefusal reports whether failure keeps a transaction out of the logs for the sake of privileges or personal values.
func isAccessRefusal(failure error) bool {
	sqlError, isSQL := errors.AsType[*sqlerr.Error](failure)
	return isSQL && (sqlError.Code == sqlerr.InsufficientPrivilege || sqlError.HasUncheckedArguments)
}

// runConfirmedDryRun is dryRun. An error that it returns is never sequenced, so one that may be due to wrong guesses must
// recur on a snapshot. Otherwise it returns errRestart.
func (w *writeCoordinator) runConfirmedDryRun(t *transaction, mode sql.RunMode, rows *guessedRows) (guess, error) {
	result, err := w.dryRun(t, mode, &source{guesses: rows})
	if err != nil && !t.isGlobal && rows.mayHaveCaused(err) {
		if _, err = w.dryRunOnSnapshot(t, mode, rows); err == nil {
			t.readsInsertedKeys, err = true, errRestart
		}
	}
	if errors.Is(err, errAssumedAbsence) {
		t.readsInsertedKeys, err = true, errRestart
	} else if errors.Is(err, functionlog.ErrChangedEffects) {
		err = newConflictError()
	}
	return result, err
}

// dryRunOnSnapshot is dryRun on a snapshot that covers rows and all that the region has acknowledged.
func (w *writeCoordinator) dryRunOnSnapshot(t *transaction, mode sql.RunMode, rows *guessedRows) (guess, error) {
	g := w.gateway
	index, err := w.reader.fetchReadIndex(txn.NewHomeSet(g.region))
	if err != nil {
		return guess{}, err
	}
	position := txn.MaxPosition(txn.MaxPosition(index[g.region].GetLastPosition(), w.token), rows.bounds.newestVersion)
	w.snapshotTime.Store(int64(max(position.Time, 1)))
	defer w.snapshotTime.Store(0)
	return w.dryRun(t, mode, &source{snapshot: &snapshot{position: position, covered: g.Topology.GetHomes().With(txn.Global), isFixed: true}})
}
