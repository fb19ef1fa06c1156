package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql"
)

// tryRenewSnapshot runs the calls of t again on a new snapshot, and reports whether they have the results that the client has
// seen. Otherwise t must be rolled back. It serves COPY FROM, whose rows may take longer to arrive than a snapshot lasts.
func (s *session) tryRenewSnapshot(t *interactiveTransaction) bool {
	if !t.canRenewSnapshot() || s.settings.ReadMode != t.readMode {
		return false
	}
	catalogPosition := t.source.era.getCatalogPosition()
	if s.openSnapshot(t, nil) != nil || t.source.era.getCatalogPosition() != catalogPosition {
		return false
	}
	src := t.source
	defer src.finishCalls()
	defer s.functions.startRepetition(&t.transaction)()
	for i, bound := range t.bound {
		src.running = runningCalls{transaction: t.sql, catalog: src.era.catalog, calls: t.calls[i:], bound: t.bound[i:]}
		s.source, src.recordOrigins, s.functions.verification.expected = src, mayWrite(bound.Prepared), t.calls[i].functionCalls
		if !t.sql.ReproducesResult(src.era.catalog, t.recorder, bound) || s.functions.verification.finishStatement() != nil || s.functions.verification.hasDiverged {
			return false
		}
	}
	return true
}

// canRenewSnapshot reports whether the calls of t and their results are all that depends on its snapshot.
func (t *interactiveTransaction) canRenewSnapshot() bool {
	// In mode stale, a new snapshot may be older.
	return t.readMode != ReadStale && t.schema == nil && !t.isGlobal && t.writeRefusal == nil && !t.source.isOutdated && t.canRebase() &&
		!slices.ContainsFunc(t.calls, func(call Call) bool { return call.Portal.IsCursor || call.Portal.RowLimit > 0 }) &&
		!slices.ContainsFunc(t.bound, func(bound *sql.Call) bool { return bound.Prepared.Erases })
}
