package gateway

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// advanceSnapshot makes the rest of the running execution see the writes up to position, which the token covers, or
// returns errRestart. If the execution has already read rows, or a catalog that has changed since, that happens only if isRequired is set.
func (s *session) advanceSnapshot(position txn.Position, isRequired bool) error {
	src := s.source
	p := src.snapshot
	switch {
	case src.isDryRun:
		// The replay follows the token. Only an error of compilation, or a setval on a snapshot, would be final.
		if position.Era > src.era.number || p != nil && p.position.Less(position) {
			return errRestart
		}
		return nil
	case s.settings.ReadMode == ReadStale || p.covered == 0 || !p.position.Less(position) || src.hasReadRows && !isRequired:
		return nil
	case !p.isFixed:
		return errRestart
	}
	era, err := s.loadEra(position.Era)
	switch {
	case err != nil:
		return err
	case era.getCatalogPosition() != src.era.getCatalogPosition():
		if !isRequired && s.interactive.keepsCatalog {
			return nil
		}
		// The statement must be compiled again.
		return errRestart
	case src.hasReadRows:
		src.isOutdated = true
	default:
		p.position, src.era, s.interactive.startedAt = position, era, s.gateway.Now()
		s.snapshotTime.Store(max(int64(position.Time), s.snapshotTime.Load()))
	}
	return nil
}

// noteRowRead precedes each read that starts at key.
func (src *source) noteRowRead(key txn.Key) error {
	if key.GetHome() == txn.Global && key.GetRelation() == catalog.RelationID {
		return nil
	}
	if src.hasReadRows = true; src.isOutdated {
		return newConflictError()
	}
	return nil
}

// runRestartableCall is runClientCall. If a function needs newer definitions than those of t's snapshot, it repeats
// call on a new snapshot, or returns 40001 if t has used the old one.
func (s *session) runRestartableCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	t.keepsCatalog = t.source.newest != txn.Position{} && !t.writes && !t.sql.HasSavepoint()
	if t.source.hasReadRows || !t.canReopen() {
		result, err := s.runClientCall(t, call)
		if t.keepsCatalog = false; errors.Is(err, errRestart) {
			err = newConflictError()
		}
		return result, err
	}
	for {
		before, restoreAttempt, callCount := *t, t.sql.SaveAttempt(), len(s.listFunctionCalls())
		result, err := s.runClientCall(t, call)
		if !errors.Is(err, errRestart) {
			return result, err
		}
		*t = before
		restoreAttempt()
		s.rewindFunctions(callCount)
		if err := s.openSnapshot(t, nil); err != nil {
			return nil, err
		}
	}
}
