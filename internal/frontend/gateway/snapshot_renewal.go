package gateway

import (
	"github.com/domicile-db/domicile/internal/base/txn"
)

// tryRenewSnapshot runs the calls of t again on a new snapshot, and reports whether they have the results that the client has
// seen. Otherwise t keeps its snapshot. It serves COPY FROM, whose rows may take longer to arrive than a snapshot lasts.
func (s *session) tryRenewSnapshot(t *interactiveTransaction) bool {
	if !t.canRenewSnapshot() || s.settings.ReadMode != t.readMode {
		return false
	}
	src, err := s.newCurrentSource()
	if err != nil {
		return false
	}
	position := txn.MaxPosition(src.snapshot.position, s.token)
	if t.schema != nil {
		// The DDL of t applies to one version of the catalog. Any other call fails if a definition that it uses has changed.
		position, err = s.selectLaterPosition(t, position)
	}
	return err == nil && t.source.snapshot.position.Less(position) && s.repeatCallsAt(t, position) == nil
}

// canRenewSnapshot reports whether the calls of t and their results are all that depends on its snapshot.
func (t *interactiveTransaction) canRenewSnapshot() bool {
	isRepeatable := t.canRepeatCalls() || t.schema != nil && !t.writesGlobalRows && t.hasRepeatableCalls()
	return isRepeatable && t.readMode != ReadStale && t.importedPosition == txn.Position{}
}
