package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/sql"
)

// A write that has read a personal value can put it in its record as a new value. If the subject is erased in
// between, the record aborts, but the log has the value again. This file keeps purged_at from preceding that.

// maxGuessLag is how far behind the clock the first copy floor lies. A reconnaissance that reads older values is repeated.
const maxGuessLag = 500 * time.Millisecond

// beginCopy notes that the current call, which writes, has a stored personal value.
func (w *writeCoordinator) beginCopy() {
	if w.copyFloor.Load() == nil {
		w.copyFloor.Store(new(w.gateway.getCopyFloor()))
	}
}

func (g *Gateway) getCopyFloor() txn.Seal {
	return txn.Seal{Era: g.Executor.GetHomeEra(), Time: g.ReadClock().Add(-maxGuessLag)}
}

// coverGuessedValues returns a retryReason if attempt may hold the values of an erasure below the copy floor, which it then lowers.
// That erasure may have been confirmed since the read, so only a later read is safe.
func (w *writeCoordinator) coverGuessedValues(attempt *writeAttempt) error {
	floor, rows := w.copyFloor.Load(), attempt.guess.rows
	if floor == nil || rows == nil || len(attempt.request.Section) == 0 || !rows.values.Precedes(*floor) {
		return nil
	}
	w.copyFloor.Store(new(rows.values.Seal))
	return retryOutdatedDryRun
}

// markCopiedValues lets the nodes that checkpoint request, while it is pending, delay the erasures whose values it may hold.
// required is from sql.Transaction.ListRequiredReferences.
func (w *writeCoordinator) markCopiedValues(request *executor.Submission, latest *guess, required []txn.Reference) {
	floor := w.copyFloor.Load()
	if !w.isClient {
		// It has no personal arguments, so its values may all derive from stored ones.
		start := txn.Seal{Era: min(latest.era.number, w.gateway.Executor.GetHomeEra()), Time: w.gateway.getCopyFloor().Time.Add(-latest.duration)}
		floor = new(txn.MinSeal(start, *cmp.Or(floor, &start)))
	}
	if floor != nil {
		request.Section = purge.AppendCopyFloor(request.Section, *floor, required...)
	}
}

// runTrackedAttempts is runAttempts, as one call for the purposes of beginCopy if s has no client.
func (w *writeCoordinator) runTrackedAttempts(t *transaction) ([]*sql.Result, error) {
	if w.isClient || !w.gateway.tryAddInternalWriter(w.session) {
		return w.runAttempts(t)
	}
	defer w.gateway.removeInternalWriter(w.session)
	results, err := w.runAttempts(t)
	w.finishCopy(err)
	return results, err
}

// tryAddInternalWriter returns false if an enclosing write has added s.
func (g *Gateway) tryAddInternalWriter(s *session) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_, isPresent := g.internalWriters[s]
	g.internalWriters[s] = struct{}{}
	return !isPresent
}

func (g *Gateway) removeInternalWriter(s *session) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.internalWriters, s)
}

// finishCopy is called when the call has ended with err.
func (w *writeCoordinator) finishCopy(err error) {
	floor := w.copyFloor.Load()
	if floor == nil {
		return
	}
	end := txn.Seal{Era: max(w.token.Era, w.gateway.Executor.GetHomeEra()), Time: max(w.token.Time, w.gateway.ReadClock())}
	if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		end.Time = end.Time.Add(txn.MaxRecordLifetime)
	}
	w.gateway.Purge.AddCopy(purge.Copy{From: *floor, To: end})
	w.copyFloor.Store(nil)
}

// FindOldestCopy implements purge.Config.FindOldestCopy.
func (g *Gateway) FindOldestCopy() (oldest txn.Seal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, sessions := range []map[*session]struct{}{g.sessions, g.internalWriters} {
		for s := range sessions {
			if floor := s.writer.copyFloor.Load(); floor != nil && (oldest == txn.Seal{} || floor.Less(oldest)) {
				oldest = *floor
			}
		}
	}
	return oldest
}

// checkResentValues precedes the commit of an interactive transaction, whose client may have sent back a
// value that it has read. If that has been erased, the commit fails here, before any log has the value.
func (w *writeCoordinator) checkResentValues() error {
	t := w.interactive
	if t == nil || !t.writes || t.source == nil || t.source.samples.IsEmpty() {
		return nil
	}
	w.beginCopy()
	if !slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call != nil && call.Prepared.ReturnsPersonal }) {
		return nil
	}
	for range t.recorder.IterateStoredValues {
		t.source.expireValues()
		return t.source.checkErasures([]sql.PersonalOrigin{{}})
	}
	return nil
}
