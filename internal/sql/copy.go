package sql

import (
	"fmt"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// COPY FROM is one INSERT for each row. These aliases of its table mark those statements in a program. They need
// parser.Statement.IsCopyRow, since the foreign keys of a CopyRowAlias hold only if a LastCopyRowAlias follows.
const (
	CopyRowAlias     = "domicile.copy_row"
	LastCopyRowAlias = "domicile.last_copy_row"
)

const (
	reservedName sqlerr.Code = "42939"
	// copyRowDetailPrefix starts a sentence that 'domicile import' parses.
	copyRowDetailPrefix = "COPY failed at row "
)

// AddCopyRowDetail names the row in the error of a COPY FROM, unless it names one already.
func AddCopyRowDetail(err error, rowNumber int) error {
	annotated := *sqlerr.Convert(err)
	if !strings.HasPrefix(annotated.Detail, copyRowDetailPrefix) {
		annotated.Detail = strings.TrimSpace(fmt.Sprintf("%s%d. %s", copyRowDetailPrefix, rowNumber, annotated.Detail))
	}
	return &annotated
}

// wrapCopyRow returns insert, the code of node, as a row of a COPY if node is one.
func wrapCopyRow(node *pg_query.Node, insert code) code {
	alias := node.GetInsertStmt().GetRelation().GetAlias().GetAliasname()
	if alias != CopyRowAlias && alias != LastCopyRowAlias {
		return insert
	}
	wrapped := insert
	wrapped.isCopyRow = true
	wrapped.run = func(x *execution) (int64, error) {
		x.Copy.IsRunning = true
		x.Copy.RowCount++
		rowCount, err := insert.run(x)
		if x.Copy.IsRunning = false; err == nil && alias == LastCopyRowAlias {
			err = x.finishCopy()
		}
		return rowCount, err
	}
	return wrapped
}

func (x *execution) finishCopy() error {
	checks := x.Copy.PostponedChecks
	if x.Copy.Snapshot != nil {
		store := x.Store
		defer func() { x.Store, x.StatementSnapshot = store, nil }()
		x.UseSnapshot(x.Copy.Snapshot)
	}
	x.Copy = eval.Copy{}
	for _, check := range checks {
		if err := check.Run(&x.Context); sqlerr.HasCode(err, sqlerr.ForeignKeyViolation) {
			return AddCopyRowDetail(err, check.RowNumber)
		} else if err != nil {
			return err
		}
	}
	return nil
}
