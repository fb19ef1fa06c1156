package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// errNeedsStaging ends the dry run of a global transaction that touches homed rows or leaves work on them.
var errNeedsStaging = errors.New("the transaction needs a staged schema change")

// leavesPendingWork reports whether the call at index, which has just run and returned failure, is the last and leaves
// pending work, or needs that work to precede it.
func (t *transaction) leavesPendingWork(index int, failure error) bool {
	c := t.sql.GetCatalog()
	return c != nil && c.Stage == nil && len(c.ListPendingWork()) > 0 && (index == len(t.calls)-1 || catalog.FindUnfilledTable(failure) != "")
}

func hasDefinition(calls []Call) bool {
	return slices.ContainsFunc(calls, func(call Call) bool { return call.Statement.Parsed.Kind == parser.DDL })
}

func (s *session) commitSchemaChange(t *interactiveTransaction) ([]*sql.Result, error) {
	if erasureguard.HasErased(t.recorder) {
		return nil, newErasureScopeError(&t.transaction)
	}
	if err := s.prepareReclassification(t.source.era, &t.transaction); err != nil {
		return nil, err
	}
	return t.schema.Commit()
}

// refuseGlobalRecord returns the error of a dry run that has found that t cannot be one global record.
func (t *transaction) refuseGlobalRecord() error {
	switch {
	case !hasDefinition(t.calls):
		return globallog.NewHomedAccessError()
	case t.isInteractive:
		return newConflictError()
	}
	return errNeedsStaging
}

// retryForSchemaChange continues a transaction that was sent whole and gave results and err.
func (s *session) retryForSchemaChange(calls []Call, results []*sql.Result, err error) ([]*sql.Result, error) {
	for deadline := s.deadline; ; {
		switch s.deadline = deadline; {
		case errors.Is(err, errNeedsStaging):
			results, err = s.executeStaged(calls)
		case catalog.IsLockedError(err) || sql.IsCatalogConflict(err):
			s.rewindFunctions(0)
			if err = s.gateway.schemaChanges.AwaitStageEnd(schemaSession{s}); err != nil {
				return nil, err
			}
			results, err = s.executeCalls(calls)
		default:
			return results, err
		}
	}
}

// executeStaged runs calls on a snapshot to learn their schema change, and then commits them. The
// client has seen no result, so the commit verifies none.
func (s *session) executeStaged(calls []Call) ([]*sql.Result, error) {
	t := &interactiveTransaction{transaction: s.newTransaction()}
	s.interactive = t
	s.rewindFunctions(0)
	results, err := s.executeInteractive(calls)
	s.Rollback()
	if sqlerr.HasCode(err, sqlerr.SerializationFailure) {
		return nil, catalog.NewLockedError("a table")
	} else if err != nil {
		return results, err
	}
	bound := slices.Clone(t.bound)
	s.deadline = time.Time{}
	sequenced, err := s.commitSchemaChange(t)
	if sequenced == nil {
		if err != nil {
			results = nil
		}
		if err != nil && findTicket(err) == nil {
			s.rewindFunctions(0)
		}
		return results, err
	}
	results = nil
	for i, result := range sequenced[:min(len(sequenced), len(bound))] {
		if !bound[i].Prepared.Statement.IsInternal {
			results = append(results, result)
		}
	}
	return results, err
}

// canReopen reports whether t may be passed to tryMoveSnapshot during a call, because it has read nothing but definitions.
func (t *interactiveTransaction) canReopen() bool {
	return !t.sql.HasSavepoint() && t.isSnapshotUnused()
}

// isSnapshotUnused is canReopen between two calls, where a savepoint is no obstacle.
func (t *interactiveTransaction) isSnapshotUnused() bool {
	return !t.writes && t.recorder.GetAccesses().CollectHomes() == 0 && !t.source.hasReadRows && t.source.newest == txn.Position{}
}

// reopenAfterStage gives t a snapshot after the schema change that blocks it, or returns 40001.
func (s *session) reopenAfterStage(t *interactiveTransaction) error {
	if err := s.gateway.schemaChanges.AwaitStageEnd(schemaSession{s}); err != nil {
		return err
	}
	if !t.canReopen() {
		return newConflictError()
	}
	if isMoved, err := s.tryMoveSnapshot(t); isMoved || err != nil {
		return err
	}
	return newConflictError()
}

// runClientCall is runInteractiveCall with what a schema change or a savepoint adds to it.
func (s *session) runClientCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	for earlierCallCount := len(s.listFunctionCalls()); ; {
		var result *sql.Result
		var err error
		if t.schema != nil || call.Statement.Parsed.Kind == parser.DDL {
			result, err = schemaTransaction{schemaSession{s}, t}.runCall(call)
		} else {
			result, err = s.runRecoverableCall(t, call)
		}
		if !catalog.IsLockedError(err) {
			return result, err
		}
		s.rewindFunctions(earlierCallCount)
		if err := s.reopenAfterStage(t); err != nil {
			return nil, err
		}
	}
}

// runRecoverableCall is runInteractiveCall, and leaves t ready for ROLLBACK TO after an error.
func (s *session) runRecoverableCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	if !t.sql.HasSavepoint() {
		return s.runInteractiveCall(t, call)
	}
	t.restoreAttempt = t.sql.SaveAttempt()
	writeRefusal, callCount := t.writeRefusal, len(t.calls)
	isGlobal, writesGlobalRows, homes := t.isGlobal, t.writesGlobalRows, t.recorder.GetAccesses().CollectHomes()
	result, err := s.runInteractiveCall(t, call)
	if err != nil && len(t.calls) == callCount {
		t.restoreAttempt()
		if t.writeRefusal = writeRefusal; t.writesGlobalRows {
			// The call is not in the program, so it does not decide whether t is global or homed.
			t.isGlobal, t.writesGlobalRows = isGlobal, writesGlobalRows
			t.recorder.GetAccesses().KeepHomes(homes)
		}
		err = s.expectCatalogError(t, call.Statement, err)
	}
	return result, err
}

// expectCatalogError returns failure, the error of a statement that stays out of the record of t. If the catalog may have
// caused it, as a column's type does for an invalid literal, and t may continue, t commits only with an unchanged catalog.
func (s *session) expectCatalogError(t *interactiveTransaction, statement *Statement, failure error) error {
	sqlError, isSQL := errors.AsType[*sqlerr.Error](failure)
	if !isSQL || !t.sql.HasSavepoint() || sqlError.Code[:2] != "42" && sqlError.Code[:2] != "22" && statement.Parsed.Kind != parser.DDL {
		return failure
	}
	t.hasCatalogError = true
	check, err := parseInternalCall(sql.NewCatalogCheck(t.getCatalog(t.source.era).Version))
	if err == nil {
		_, err = s.runInteractiveCall(t, check)
	}
	return cmp.Or(err, failure)
}
