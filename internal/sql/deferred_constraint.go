package sql

import (
	"cmp"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// compileSetConstraints returns the code of SET CONSTRAINTS, which resolves its names when it runs.
func compileSetConstraints(statement *pg_query.ConstraintsSetStmt) code {
	return code{command: "SET CONSTRAINTS", run: func(x *execution) (int64, error) {
		if _, err := catalog.ReadVersion(x.Store); err != nil {
			return 0, err
		}
		if len(statement.Constraints) == 0 {
			x.SetConstraintMode(eval.ConstraintMode{IsDeferred: statement.Deferred})
		}
		for _, node := range statement.Constraints {
			name := node.GetRangeVar()
			mode := eval.ConstraintMode{Schema: cmp.Or(name.Schemaname, catalog.PublicSchema), Name: name.Relname, IsDeferred: statement.Deferred}
			if err := ddl.CheckConstraintMode(x.Catalog, mode); err != nil {
				return 0, err
			}
			x.SetConstraintMode(mode)
		}
		return 0, x.RunDeferredChecks(false)
	}}
}

// CheckDeferredKeys ends a dry run whose last call was last, as a replay does.
func (t *Transaction) CheckDeferredKeys(store kv.Store, last *Call) error {
	if !hasCommitWork(&t.attempt.budget) {
		return nil
	}
	x := t.acquireExecution(t.attempt.catalog, store, last, eval.Reconnaissance)
	defer t.engine.releaseExecution(x)
	err := x.runCommitWork()
	t.attempt.budget = x.Budget
	return err
}

func hasCommitWork(budget *eval.Budget) bool {
	return budget.HasDeferredChecks() || budget.RowChanges.MayNeedOrder()
}

func (x *execution) runCommitWork() (err error) {
	defer recoverAsError(&err)
	if err := x.RunDeferredChecks(true); err != nil {
		return err
	}
	return x.WriteRowChanges()
}
