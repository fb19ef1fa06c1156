package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// errNeedsStaging ends the dry run of a global transaction that touches homed rows or leaves work on them.
var errNeedsStaging = errors.New("the transaction needs a staged schema change")

// schemaTransaction is what an interactive transaction knows once it has run DDL.
type schemaTransaction struct {
	// usedTables holds the tables whose rows its statements may have read or written.
	usedTables map[txn.RelationID]bool
	// examined is the last statement that was added to usedTables. COPY repeats one for each row.
	examined            *sql.Prepared
	hasNotedHomedWrites bool
}

// leavesPendingWork reports whether the call at index, which has just run, is the last and leaves pending work.
func (t *transaction) leavesPendingWork(index int) bool {
	c := t.sql.GetCatalog()
	return index == len(t.calls)-1 && c != nil && c.Stage == nil && len(c.ListPendingTables()) > 0
}

// refuseGlobalRecord returns the error of a dry run that has found that t cannot be one global record.
func (t *transaction) refuseGlobalRecord() error {
	switch {
	case !slices.ContainsFunc(t.calls, func(call Call) bool { return call.Statement.Parsed.Kind == parser.DDL }):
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
			if err = s.awaitStageEnd(); err != nil {
				return nil, err
			}
			results, err = s.Execute(calls)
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
	results, err := s.executeInteractive(calls)
	s.Rollback()
	if sqlerr.HasCode(err, sqlerr.SerializationFailure) {
		return nil, catalog.NewLockedError("a table")
	} else if err != nil {
		return results, err
	}
	bound := slices.Clone(t.bound)
	sequenced, err := s.commitDefinitions(t)
	if sequenced == nil {
		if err != nil {
			results = nil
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

// awaitStageEnd waits until the schema change that blocked a statement has ended.
func (s *session) awaitStageEnd() error {
	g := s.gateway
	for start := time.Now(); ; {
		if err := s.pause(pollInterval); err != nil {
			return err
		}
		era, err := s.loadEra(max(g.getNewestEra(), s.token.Era))
		if err != nil {
			return err
		}
		stage := era.catalog.Stage
		if stage == nil {
			s.observe(txn.Position{Era: era.number})
			return nil
		}
		if time.Since(start) >= unavailableAfter && (!g.isGlobalLogReachable() || stage.HasHomedRecord && g.checkReachable(stage.Home) != nil) {
			return sqlerr.New(sqlerr.LockNotAvailable, "the statement awaits a schema change of region %q whose outcome a cut has hidden", g.Topology.GetHomeName(stage.Home))
		}
		if err := s.checkLockTimeout(start); err != nil {
			return err
		}
	}
}

// canReopen reports whether t could move to a later snapshot unnoticed, because it has read nothing.
func (t *interactiveTransaction) canReopen() bool {
	return !t.writes && !t.sql.HasSavepoint() && t.recorder.GetAccesses().CollectHomes() == 0 && t.source.newest == txn.Position{}
}

// reopenAfterStage gives t a snapshot after the schema change that blocks it, or returns 40001.
func (s *session) reopenAfterStage(t *interactiveTransaction) error {
	if err := s.awaitStageEnd(); err != nil {
		return err
	}
	if !t.canReopen() {
		return newConflictError()
	}
	return s.openSnapshot(t, nil)
}

// runClientCall is runInteractiveCall with what a schema change, a lock or a savepoint adds to it.
func (s *session) runClientCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	if f := s.functions; f != nil && f.locks.TakeAcquiredFlag() {
		// The transaction reads what the previous holder of its lock wrote.
		if len(t.calls) > 0 && t.canReopen() {
			if err := s.openSnapshot(t, nil); err != nil {
				return nil, err
			}
		}
	}
	for {
		var result *sql.Result
		var err error
		if t.schema != nil || call.Statement.Parsed.Kind == parser.DDL {
			result, err = s.runSchemaCall(t, call)
		} else {
			result, err = s.runRecoverableCall(t, call)
		}
		if !catalog.IsLockedError(err) {
			return result, err
		}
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
	restoreAttempt, writeRefusal, callCount := t.sql.SaveAttempt(), t.writeRefusal, len(t.calls)
	result, err := s.runInteractiveCall(t, call)
	if err != nil && len(t.calls) == callCount {
		restoreAttempt()
		t.writeRefusal = writeRefusal
	}
	return result, err
}

// runSchemaCall runs a call of a transaction with DDL. The pending work of a table that its other
// statements use cannot wait for the commit, so it is done in the transaction.
func (s *session) runSchemaCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	c, isDefinition := t.getCatalog(t.source.era), call.Statement.Parsed.Kind == parser.DDL
	if err := c.CheckUnstaged(); err != nil {
		return nil, err
	}
	if t.schema == nil {
		t.schema = &schemaTransaction{usedTables: map[txn.RelationID]bool{}}
		for _, earlier := range t.bound {
			t.schema.addUsedTables(c, earlier.Prepared.ListTables()...)
		}
	}
	if isDefinition {
		return s.runDefinition(t, call)
	}
	if t.schema.examined != call.Statement.Prepared || t.schema.examined == nil {
		prepared, err := s.prepare(c, call.Statement)
		if err != nil {
			return nil, err
		}
		t.schema.examined = prepared
		t.schema.addUsedTables(c, prepared.ListTables()...)
		if len(prepared.ListTables()) == 0 {
			t.schema.examined = nil // ROLLBACK TO may restore pending work
		} else if err := s.completeUsedTables(t); err != nil {
			return nil, err
		}
	}
	return s.runRecoverableCall(t, call)
}

func (s *session) runDefinition(t *interactiveTransaction, call Call) (*sql.Result, error) {
	s.deadline, t.schema.examined = time.Time{}, nil
	if !t.schema.hasNotedHomedWrites && t.recorder.GetAccesses().CollectHomes() != 0 {
		if err := s.runInternalCall(t, sql.NewHomedWriteNote()); err != nil {
			return nil, err
		}
		t.schema.hasNotedHomedWrites = true
	}
	result, err := s.runRecoverableCall(t, call)
	if err != nil {
		return nil, err
	}
	return result, s.completeUsedTables(t)
}

// addUsedTables adds tables, and those that a delete from them may reach.
func (st *schemaTransaction) addUsedTables(c *catalog.Catalog, tables ...*catalog.Table) {
	reached := slices.Clone(tables)
	for i := 0; i < len(reached); i++ {
		st.usedTables[reached[i].ID] = true
		for _, child := range c.ListChildren(reached[i].ID) {
			if !slices.Contains(reached, child) {
				reached = append(reached, child)
			}
		}
	}
}

// completeUsedTables does the pending work that involves a used table.
func (s *session) completeUsedTables(t *interactiveTransaction) error {
	used := t.schema.usedTables
	listInvolved := func(table *catalog.Table) []txn.RelationID {
		return append(table.ListValidatingParents(), table.ID, cmp.Or(table.CopiedFrom, table.ID))
	}
	for {
		pending := t.getCatalog(t.source.era).ListPendingTables()
		index := slices.IndexFunc(pending, func(table *catalog.Table) bool {
			return slices.ContainsFunc(listInvolved(table), func(id txn.RelationID) bool { return used[id] })
		})
		if index < 0 {
			return nil
		}
		for _, id := range listInvolved(pending[index]) {
			used[id] = true
		}
		if err := s.runInternalCall(t, sql.NewTableCompletion(pending[index].ID)); err != nil {
			return err
		}
	}
}

func (s *session) runInternalCall(t *interactiveTransaction, internal sql.InternalCall) error {
	call, err := parseInternalCall(internal)
	if err == nil {
		_, err = s.runRecoverableCall(t, call)
	}
	return err
}
