package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A staged change applies to one version of the whole catalog. If other DDL has replaced that, an interactive transaction
// runs its DDL again on the new one. Its homed record verifies the results of its other statements, as it always does.

// maxRebaseCount bounds those runs, which no timeout does.
const maxRebaseCount = 8

// commitWithRebase commits t, an interactive transaction with DDL.
func (s *session) commitWithRebase(t *interactiveTransaction) error {
	for rebaseCount := 0; ; rebaseCount++ {
		original, base, homes := t.transaction, t.source.era.catalog, t.recorder.GetAccesses().CollectHomes() // the commit adds calls to t
		_, failure := s.commitSchemaChange(t)
		if !sql.IsCatalogConflict(failure) || rebaseCount == maxRebaseCount || !original.canRebase() {
			return failure
		}
		*t = interactiveTransaction{transaction: original}
		if err := s.gateway.schemaChanges.AwaitStageEnd(schemaSession{s}); err != nil {
			return err
		} else if !s.rebaseTransaction(t, base, homes) {
			return failure
		}
	}
}

// canRebase is false if t.calls may lack a statement that failed, or if the client has seen a personal value, whose erasure
// a new snapshot would not notice.
func (t *transaction) canRebase() bool {
	for i, bound := range t.bound {
		if p := bound.Prepared; p.IsSavepoint() || p.UsesPersonal && p.ReturnsRows || slices.ContainsFunc(t.calls[i].functionCalls, functionlog.HasEffect) {
			return false
		}
	}
	return true
}

// rebaseTransaction moves the client's calls of t, which have run in base and used homes, to a new snapshot. It reports
// whether their tables and the results of the DDL are unchanged.
func (s *session) rebaseTransaction(t *interactiveTransaction, base *catalog.Catalog, homes txn.HomeSet) bool {
	calls, bound := t.calls, t.bound
	t.calls, t.bound = make([]Call, 0, len(calls)), make([]*sql.Call, 0, len(calls))
	t.isGlobal, t.writes, s.interactive = false, true, t
	defer s.Rollback()
	defer s.functions.startRepetition(&t.transaction)()
	if s.openSnapshot(t, nil) != nil {
		return false
	}
	defer t.source.finishCalls()
	t.schema = s.gateway.schemaChanges.BeginChange(schemaTransaction{schemaSession{s}, t})
	isChanged := func(table *catalog.Table) bool {
		before, after := base.FindTable(table.Schema, table.Name), t.source.era.catalog.FindTable(table.Schema, table.Name)
		return (before == nil) != (after == nil) || before != nil && before.Version != after.Version
	}
	for i, call := range calls {
		switch prepared := bound[i].Prepared; {
		case prepared.Statement.IsInternal: // t.schema adds it again
		case prepared.Statement.Kind == parser.DDL:
			if !s.repeatDefinition(t, call, bound[i]) {
				return false
			}
		case (i == 0 || prepared != bound[i-1].Prepared) && slices.ContainsFunc(prepared.ListTables(), isChanged), s.rebindCall(t, call, bound[i], homes) != nil:
			return false
		}
	}
	return true
}

// repeatDefinition runs call as the next of t, and reports whether it has the result of original.
func (s *session) repeatDefinition(t *interactiveTransaction, call Call, original *sql.Call) bool {
	call.original, s.functions.verification.Expected = original, call.functionCalls
	callCount := len(t.bound)
	if _, err := s.runClientCall(t, call); err != nil || s.functions.verification.FinishStatement() != nil || s.functions.verification.HasDiverged {
		return false
	}
	return slices.ContainsFunc(t.bound[callCount:], func(rebound *sql.Call) bool {
		return !rebound.Prepared.Statement.IsInternal && rebound.ExpectsSameResult(original)
	})
}

// rebindCall appends call to t without running it, with the arguments and the expected result of original.
func (s *session) rebindCall(t *interactiveTransaction, call Call, original *sql.Call, homes txn.HomeSet) error {
	prepared, err := s.prepareInTransaction(&t.transaction, t.source.era, call.Statement)
	if err != nil {
		return err
	}
	rebound, err := original.Rebind(prepared)
	if err == nil {
		// A statement that has used no home needs a homed record too, since nothing else verifies it.
		err = t.schema.AssumeStatement(prepared, homes.With(s.gateway.region))
	}
	t.calls, t.bound = append(t.calls, call), append(t.bound, rebound)
	return err
}
