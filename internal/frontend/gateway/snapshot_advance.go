package gateway

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// advanceSnapshot makes the rest of the running execution see the writes up to position, which the token covers, or
// returns errRestart. If the execution has already read rows, that happens only if isRequired is set.
func (s *session) advanceSnapshot(position txn.Position, isRequired bool) error {
	src := s.source
	p := src.snapshot
	switch {
	case src.isDryRun:
		// The replay follows the token. Only an error of compilation, or one on a snapshot, would be final.
		if position.Era > src.era.number || p != nil && p.position.Less(position) {
			return errRestart
		}
		return nil
	case s.settings.ReadMode == ReadStale || p.covered == 0 || !p.position.Less(position) || src.hasReadRows && !isRequired || src.isOutdated:
		return nil
	case !p.isFixed:
		return errRestart
	}
	era, err := s.loadEra(position.Era)
	switch {
	case err != nil:
		return err
	case era.getCatalogPosition() != src.era.getCatalogPosition():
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
	if key.GetHome() != txn.Global || key.GetRelation() != catalog.RelationID {
		src.hasReadRows, src.hasReadSlots = true, src.hasReadSlots || key.GetRelation() == catalog.SlotRelation
	}
	if src.isOutdated {
		return newConflictError()
	}
	return nil
}

// runRestartableCall is runClientCall. If a function needs newer definitions than those of t's snapshot, it repeats
// call on a new snapshot, or returns 40001 if t has written or has a savepoint. If an earlier call has
// another result there, t keeps its snapshot and can read nothing more.
func (s *session) runRestartableCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	hasQueriedCatalog := t.source.newest != txn.Position{} && !t.writes && !t.sql.HasSavepoint()
	if t.source.hasReadRows || !t.canReopen() && !hasQueriedCatalog {
		result, err := s.runClientCall(t, call)
		if errors.Is(err, errRestart) {
			err = newConflictError()
		}
		return result, t.convertOutdatedError(err)
	}
	for {
		before, restoreAttempt, callCount := *t, t.sql.SaveAttempt(), len(s.listFunctionCalls())
		result, err := s.runClientCall(t, call)
		if !errors.Is(err, errRestart) {
			return result, t.convertOutdatedError(err)
		}
		*t = before
		restoreAttempt()
		s.rewindFunctions(callCount)
		if isMoved, err := s.tryMoveSnapshot(t); err != nil {
			return nil, err
		} else if !isMoved {
			t.source.isOutdated = true
		}
	}
}

// tryMoveSnapshot gives t, which has neither written nor read a row, a new snapshot. It keeps the old one, and returns false,
// if a result that the client has seen would differ under the new definitions.
func (s *session) tryMoveSnapshot(t *interactiveTransaction) (isMoved bool, err error) {
	before, p, era, snapshotTime := *t, t.source.snapshot, t.source.era, s.snapshotTime.Load()
	dependsOnCatalog := t.hasUsedDefinitions || t.source.newest != txn.Position{}
	if err := s.openSnapshot(t, nil); err != nil {
		return false, err
	}
	if !dependsOnCatalog || t.source.era.getCatalogPosition() == era.getCatalogPosition() || s.reproducesResults(t) {
		return true, nil
	}
	*t = before
	t.source.snapshot, t.source.era = p, era
	s.snapshotTime.Store(snapshotTime)
	return false, nil
}

// reproducesResults reports whether the calls of t, which have not written, have their earlier results on its snapshot.
func (s *session) reproducesResults(t *interactiveTransaction) bool {
	repeater := newFunctionRepeater(t.calls)
	fork := t.sql.Fork(s.checkInterrupt, repeater.repeatFunction)
	fork.RepeatGatewayCalls()
	// After a writeRefusal, t.calls is incomplete.
	recorder := workspace.NewRecorder(t.source, s.gateway.region, t.referenceOwner)
	return t.writeRefusal == nil && fork.ReproducesResults(t.source.era.catalog, recorder, t.bound) && len(*repeater) == 0
}

// convertOutdatedError returns 40001 instead of an error that the definitions of an outdated snapshot may have caused.
func (t *interactiveTransaction) convertOutdatedError(err error) error {
	if err != nil && t.source != nil && t.source.isOutdated && sqlerr.Convert(err).Code[:2] == "42" {
		return newConflictError()
	}
	return err
}
