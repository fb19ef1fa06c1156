package gateway

// tryRenewSnapshot runs the calls of t again on a new snapshot, and reports whether they have the results that the client has
// seen. Otherwise t must be rolled back. It serves COPY FROM, whose rows may take longer to arrive than a snapshot lasts.
func (s *session) tryRenewSnapshot(t *interactiveTransaction) bool {
	if !t.canRenewSnapshot() || s.settings.ReadMode != t.readMode {
		return false
	}
	catalogPosition := t.source.era.getCatalogPosition()
	return s.openSnapshot(t, nil) == nil && t.source.era.getCatalogPosition() == catalogPosition && s.repeatCalls(t) == nil
}

// canRenewSnapshot reports whether the calls of t and their results are all that depends on its snapshot.
func (t *interactiveTransaction) canRenewSnapshot() bool {
	// In mode stale, a new snapshot may be older.
	return t.readMode != ReadStale && t.canRepeatCalls() && t.canRebase()
}
