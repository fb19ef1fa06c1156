package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// tableOIDColumn is the system column that the tables of pg_catalog have.
const tableOIDColumn = "tableoid"

var systemColumnNames = []string{"tableoid", "ctid", "xmin", "cmin", "xmax", "cmax"}

// refuseSystemColumn fails with 0A000 if name, which no relation has, is that of a system column of PostgreSQL.
func (b *compiler) refuseSystemColumn(name string) {
	if slices.Contains(systemColumnNames, name) && !b.scope.IsVersion1 {
		abortUnsupported(`the system column "%s"`, name)
	}
}

// isInsertionTest reports whether node is `xmax = x` or `xmax <> x` in the RETURNING clause of an INSERT. With
// 0 for x, that tells an inserted row from one that ON CONFLICT updated.
func (b *compiler) isInsertionTest(name string, node *pg_query.A_Expr) bool {
	path := listStrings(node.Lexpr.GetColumnRef().GetFields())
	return b.names.xmax != nil && (name == "=" || name == "<>") && len(path) > 0 && path[len(path)-1] == "xmax" &&
		b.findColumn(path) == nil && (len(path) == 1 || b.findEntry(path[:len(path)-1]) != nil) && abortOnError(b.findVariable(path)) == nil
}
