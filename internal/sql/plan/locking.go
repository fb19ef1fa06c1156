package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// bindLockingClauses checks FOR UPDATE and the similar clauses of statement, which is bound as q. They take no
// lock, since every transaction is serializable without one.
func (b *compiler) bindLockingClauses(q *query, statement *pg_query.SelectStmt) {
	for _, node := range statement.LockingClause {
		clause := node.GetLockingClause()
		if clause.WaitPolicy != pg_query.LockWaitPolicy_LockWaitBlock && !b.scope.IsStored {
			abortWith(sqlerr.NewUnsupported("SKIP LOCKED or NOWAIT").
				WithHint("No row is ever locked, so omit the option. One UPDATE or DELETE with RETURNING claims a row without a conflict."))
		}
		if len(q.windows)+len(q.targetSets) > 0 {
			abort(sqlerr.FeatureNotSupported, "FOR UPDATE is not allowed with window functions or set-returning functions in the target list")
		}
		if len(clause.LockedRels) == 0 {
			b.lockItems(q.from, "")
		}
		for _, locked := range clause.LockedRels {
			name := locked.GetRangeVar()
			if name.Schemaname != "" {
				abort(sqlerr.SyntaxError, "FOR UPDATE must specify unqualified relation names")
			}
			if !slices.ContainsFunc(listRelations(q.from...), func(r *relation) bool { return r.name == name.Relname }) {
				abort(sqlerr.UndefinedTable, `relation "%s" in FOR UPDATE clause not found in FROM clause`, name.Relname)
			}
			b.lockItems(q.from, name.Relname)
		}
	}
}

// lockItems applies a locking clause to the relations of items that have name, or to all of them if it is "".
func (b *compiler) lockItems(items []*fromItem, name string) {
	for _, item := range items {
		switch {
		case item.relation == nil:
			b.lockItems([]*fromItem{item.left, item.right}, name)
		case name != "" && item.relation.name != name:
		case item.query != nil:
			b.lockItems(item.query.from, "")
		case item.table != nil:
			b.locksRows, b.summary.LocksRows = true, true
		}
	}
}
