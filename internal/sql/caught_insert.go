package sql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// CaughtInsertAlias is the table alias that marks an INSERT of one row that catches a unique violation, as an EXCEPTION
// block would. It always returns one row. After a violation its last column, of type text, has the error's detail, and the others are NULL.
const CaughtInsertAlias = "domicile.caught_insert"

func isCaughtInsert(node *pg_query.Node, insert *plan.Plan) bool {
	return node.GetInsertStmt().GetRelation().GetAlias().GetAliasname() == CaughtInsertAlias &&
		len(insert.Columns) > 0 && insert.Columns[len(insert.Columns)-1].Type == value.NewType(value.Text)
}

func wrapCaughtInsert(insert *plan.Plan) code {
	wrapped := wrapPlan(insert)
	wrapped.command = "SELECT"
	wrapped.run = func(x *execution) (int64, error) {
		undo := &eval.UndoLog{Store: x.Store}
		undo.PushMark(&x.Context)
		x.Store = undo
		rows, _, err := insert.Collect(&x.Context)
		x.Store = undo.Store
		row := make([]value.Value, len(insert.Columns))
		switch failure := eval.FindRecoverableError(err); {
		case failure != nil && failure.Code == sqlerr.UniqueViolation:
			row[len(row)-1], err = value.NewText(failure.Detail), undo.RollBack(&x.Context, 0)
		case len(rows) > 1:
			err = sqlerr.New(sqlerr.TooManyRows, "query returned more than one row")
		case len(rows) == 1:
			row = rows[0]
		}
		if err != nil {
			return 0, err
		}
		return 1, x.emit(row)
	}
	return wrapped
}
