package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A partial row is the record of some columns of one FROM item, which standard SQL can write only as a subquery:
//
//	(SELECT x FROM (SELECT r.a, r.b) x [WHERE x.a IS NOT NULL])
//
// It has the condition if r is outer-joined. A dump writes it for a whole row that omits a hidden column. A view binds it as it
// binds a whole row, so the restored view has the plan of the original.

// findWitnessIndex returns the index of a column of entry that is NULL only where an outer join has found no row of it, or -1.
func findWitnessIndex(entry *rangeEntry) int {
	if !entry.isNullable || entry.isJoin {
		return -1
	}
	var record expr
	for _, named := range entry.listRowFields() {
		record.args = append(record.args, named.expr)
	}
	return findNotNullField(&record)
}

func newReferenceNode(path ...string) *pg_query.Node {
	return pg_query.MakeColumnRefNode(newStringNodes(path), 0)
}

func newStringNodes(texts []string) (nodes []*pg_query.Node) {
	for _, text := range texts {
		nodes = append(nodes, pg_query.MakeStrNode(text))
	}
	return nodes
}

func newSelectNode(targets, from []*pg_query.Node, condition *pg_query.Node) *pg_query.Node {
	return &pg_query.Node{Node: &pg_query.Node_SelectStmt{SelectStmt: &pg_query.SelectStmt{
		TargetList: targets, FromClause: from, WhereClause: condition, LimitOption: pg_query.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg_query.SetOperation_SETOP_NONE,
	}}}
}

// newPartialRowQuery returns the query of a partial row with the targets fields. witnessName is "" if it has no condition.
func newPartialRowQuery(alias string, fields []*pg_query.Node, witnessName string) *pg_query.Node {
	var condition *pg_query.Node
	if witnessName != "" {
		condition = &pg_query.Node{Node: &pg_query.Node_NullTest{NullTest: &pg_query.NullTest{Arg: newReferenceNode(alias, witnessName), Nulltesttype: pg_query.NullTestType_IS_NOT_NULL}}}
	}
	input := &pg_query.RangeSubselect{Subquery: newSelectNode(fields, nil, nil), Alias: &pg_query.Alias{Aliasname: alias}}
	return newSelectNode([]*pg_query.Node{pg_query.MakeResTargetNodeWithVal(newReferenceNode(alias), 0)},
		[]*pg_query.Node{{Node: &pg_query.Node_RangeSubselect{RangeSubselect: input}}}, condition)
}

// bindPartialRow returns the record that link yields if it is a partial row in a view. It returns nil otherwise.
func (b *compiler) bindPartialRow(link *pg_query.SubLink) *expr {
	from := link.Subselect.GetSelectStmt().GetFromClause()
	if b.scope.view == nil || b.scope.DefinitionVersion < 5 && !b.isTracing() || link.SubLinkType != pg_query.SubLinkType_EXPR_SUBLINK || len(from) != 1 {
		return nil
	}
	alias, fields := from[0].GetRangeSubselect().GetAlias().GetAliasname(), from[0].GetRangeSubselect().GetSubquery().GetSelectStmt().GetTargetList()
	row := b.findPartialEntry(fields)
	if row == nil || slices.ContainsFunc(row.columns, func(named namedExpr) bool { return named.name == alias }) || b.findColumn([]string{alias}) != nil {
		return nil
	}
	witnessName := ""
	if index := findWitnessIndex(row); index >= 0 {
		witnessName = row.columns[index].name
	} else if row.isNullable {
		return nil
	}
	if !parser.AreEqualTrees(link.Subselect, newPartialRowQuery(alias, fields, witnessName)) {
		return nil
	}
	for _, field := range fields {
		b.traceQualifier(field.GetResTarget().Val)
	}
	return b.newWholeRow(row)
}

// findPartialEntry returns a FROM item with only the columns that fields selects, or nil unless all are qualified columns of it.
func (b *compiler) findPartialEntry(fields []*pg_query.Node) *rangeEntry {
	var entry *rangeEntry
	var columns []namedExpr
	for _, field := range fields {
		target := field.GetResTarget()
		if len(target.Val.GetColumnRef().GetFields()) < 2 || endsWithStar(target.Val) {
			return nil
		}
		path := listStrings(target.Val.GetColumnRef().Fields)
		owner, name := b.findEntry(path[:len(path)-1]), path[len(path)-1]
		if entry = cmp.Or(entry, owner); owner == nil || owner != entry || findNamed(entry.columns, name) == nil || target.Name == catalog.RowIDColumn {
			return nil
		}
		columns = append(columns, namedExpr{cmp.Or(target.Name, name), findNamed(entry.columns, name)})
	}
	if entry == nil {
		return nil
	}
	partial := *entry
	partial.columns, partial.laterColumns = columns, nil
	return &partial
}
