package plan

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// viewTrace records how the query of view is bound. It ignores the queries of the views that this one reads.
type viewTrace struct {
	view *catalog.View
	// statement is the parse tree of the query.
	statement *pg_query.SelectStmt
	// digests describes each expression, join and query in binding order. Queries with equal digests have the same plan.
	digests     []uint64
	exprDigests map[*expr]uint64

	// inputs lists the FROM items in binding order.
	inputs []*tracedInput
	// qualifiers has the input of each qualified column reference, and wholeRows that of each whole-row reference.
	qualifiers map[*pg_query.Node]rangeEntry
	wholeRows  map[*pg_query.Node]tracedRow
	// stars has the columns of each * that expands to a list, and their inputs.
	stars map[*pg_query.Node]nameList
	// targetNames has the name of each result column that is not part of a *.
	targetNames map[*pg_query.ResTarget]string
}

// tracedInput is a FROM item.
type tracedInput struct {
	node *pg_query.Node
	// schema and name are those of its rangeEntry. A join without an alias has none.
	schema, name string
	// columnNames has "" for each hidden column, at the index that the column has in a query that sees it.
	columnNames []string
}

// tracedRow is a whole-row reference. witnessIndex is that of findWitnessIndex.
type tracedRow struct {
	entry        rangeEntry
	witnessIndex int
}

// traceView binds and plans the query of view in scope.
func traceView(scope *Scope, view *catalog.View) (*viewTrace, error) {
	return compile(scope, func(b *compiler) func() *viewTrace {
		trace := &viewTrace{
			view: view, exprDigests: map[*expr]uint64{}, qualifiers: map[*pg_query.Node]rangeEntry{}, wholeRows: map[*pg_query.Node]tracedRow{},
			stars: map[*pg_query.Node]nameList{}, targetNames: map[*pg_query.ResTarget]string{},
		}
		b.trace = trace
		item := b.newQueryItem(b.bindViewQuery(view))
		b.trace = nil
		return func() *viewTrace {
			item.build()
			return trace
		}
	})
}

func (b *compiler) isTracing() bool { return b.trace != nil && b.trace.view == b.scope.view }

func computeDigest(parts ...any) uint64 { return xxhash.Sum64String(fmt.Sprintf("%#v", parts)) }

// computeExprDigests identifies columns and subqueries by the IDs of their relations, whose contents have their own digests.
func (t *viewTrace) computeExprDigests(exprs ...*expr) (digests []uint64) {
	for _, e := range exprs {
		if _, isKnown := t.exprDigests[e]; !isKnown {
			parts := []any{e.op, e.typ, e.name, e.slot, e.constant.String(), e.fieldNames, e.argumentTypes, e.collation, t.computeExprDigests(e.args...)}
			if e.column != nil {
				parts = append(parts, e.column.relation.id, e.column.getOrdinal())
			}
			if e.subquery != nil {
				parts = append(parts, e.subquery.kind, e.subquery.query.firstRelationID)
			}
			t.exprDigests[e] = computeDigest(parts...)
		}
		digests = append(digests, t.exprDigests[e])
	}
	return digests
}

// traceExpr records that node is bound to e.
func (b *compiler) traceExpr(node *pg_query.Node, e *expr) {
	if b.isTracing() {
		b.trace.digests = append(b.trace.digests, b.trace.computeExprDigests(e)...)
		b.traceQualifier(node)
	}
}

// traceQualifier records the input of node if it is a qualified column reference.
func (b *compiler) traceQualifier(node *pg_query.Node) {
	if fields := node.GetColumnRef().GetFields(); b.isTracing() && len(fields) > 1 {
		if entry := b.findEntry(listStrings(fields[:len(fields)-1])); entry != nil {
			b.trace.qualifiers[node] = *entry
		}
	}
}

// traceStar records that node expands to names.columns.
func (b *compiler) traceStar(node *pg_query.Node, names nameList) {
	if b.isTracing() {
		b.trace.stars[node] = names
		b.traceQualifier(node)
		for _, named := range names.columns {
			b.trace.digests = append(b.trace.digests, b.trace.computeExprDigests(named.expr)...)
		}
	}
}

// bindWholeRow is newWholeRow for node.
func (b *compiler) bindWholeRow(node *pg_query.Node, entry *rangeEntry) *expr {
	record := b.newWholeRow(entry)
	if b.isTracing() {
		b.trace.wholeRows[node] = tracedRow{*entry, findWitnessIndex(entry)}
	}
	return record
}

// simplifyFieldSelection changes (row).field to row.field in a traced query, since PostgreSQL selects no field from the result of
// a subquery. It keeps a row with a personal column, all of whose fields are personal.
func (b *compiler) simplifyFieldSelection(node *pg_query.Node) {
	selection := node.GetAIndirection()
	if !b.isTracing() || selection.GetArg().GetColumnRef() == nil || selection.Indirection[0].GetString_() == nil {
		return
	}
	fields := selection.Arg.GetColumnRef().Fields
	if endsWithStar(selection.Arg) {
		fields = fields[:len(fields)-1]
	} else if b.findColumn(listStrings(fields)) != nil {
		return
	}
	entry := b.findEntry(listStrings(fields))
	if entry == nil || entry.isScalar || hasDuplicateNames(entry.input.columnNames) || slices.ContainsFunc(entry.columns, func(named namedExpr) bool { return named.expr.isPersonal() }) {
		return
	}
	selection.Arg = pg_query.MakeColumnRefNode(append(slices.Clip(fields), selection.Indirection[0]), 0)
	if selection.Indirection = selection.Indirection[1:]; len(selection.Indirection) == 0 {
		node.Node = selection.Arg.Node
	}
}

// traceInput records that node, a FROM item, is bound to item and defines names.
func (b *compiler) traceInput(node *pg_query.Node, item *fromItem, names nameList) {
	if !b.isTracing() {
		return
	}
	input, join := &tracedInput{node: node}, node.GetJoinExpr()
	if join == nil || join.Alias != nil {
		input.schema, input.name, names.entries[0].input = names.entries[0].schema, names.entries[0].name, input
	}
	if join == nil {
		input.columnNames = listColumnNames(item.relation)
	} else {
		input.columnNames = joinColumnNames(join, b.trace.findInput(join.Larg).columnNames, b.trace.findInput(join.Rarg).columnNames)
	}
	visible := names.columns // they have the names from the alias
	for i, name := range input.columnNames {
		if name != "" {
			input.columnNames[i], visible = visible[0].name, visible[1:]
		}
	}
	b.trace.inputs = append(b.trace.inputs, input)
	b.trace.digests = append(b.trace.digests, computeDigest(item.kind, b.trace.computeExprDigests(item.conditions...)))
}

func (t *viewTrace) findInput(node *pg_query.Node) *tracedInput {
	return t.inputs[slices.IndexFunc(t.inputs, func(input *tracedInput) bool { return input.node == node })]
}

// listColumnNames returns tracedInput.columnNames for r, without an alias.
func listColumnNames(r *relation) (names []string) {
	for ordinal, register := range r.columns {
		if register.isHidden {
			names = append(names, "")
		} else if register.Name != catalog.RowIDColumn && (!r.hasTableOID || ordinal < len(r.columns)-1) {
			names = append(names, register.Name)
		}
	}
	return names
}

// joinColumnNames returns tracedInput.columnNames for join, without an alias.
func joinColumnNames(join *pg_query.JoinExpr, left, right []string) []string {
	merged := listStrings(join.UsingClause)
	if join.IsNatural {
		merged = slices.DeleteFunc(slices.Clone(left), func(name string) bool { return name == "" || !slices.Contains(right, name) })
	}
	return slices.Concat(merged, slices.DeleteFunc(slices.Concat(left, right), func(name string) bool { return slices.Contains(merged, name) }))
}

// traceQuery records that statement is bound to q.
func (b *compiler) traceQuery(statement *pg_query.SelectStmt, q *query) {
	if !b.isTracing() {
		return
	}
	t, index := b.trace, 0
	for _, node := range statement.TargetList {
		if star, isStar := t.stars[node.GetResTarget().Val]; isStar {
			index += len(star.columns)
		} else {
			t.targetNames[node.GetResTarget()], index = q.targets[index].name, index+1
		}
	}
	parts := []any{q.columnCount, q.order, q.distinctTargets, t.computeExprDigests(q.groupKeys...)}
	for _, target := range q.targets {
		parts = append(parts, target.name, t.computeExprDigests(target.expr))
	}
	t.statement, t.digests = statement, append(t.digests, computeDigest(parts...))
}
