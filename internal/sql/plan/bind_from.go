package plan

import (
	"slices"
	"strconv"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxJoinedCount bounds the relations of one FROM clause, since ordering them takes cubic time.
const maxJoinedCount = 64

type joinKind uint8

// A right join is bound as a left join with its sides exchanged.
const (
	innerJoin joinKind = iota
	leftJoin
	fullJoin
)

// fromItem is a table, another source of rows, or a join.
type fromItem struct {
	// relation is nil for a join.
	relation *relation

	table *table.Table
	// stored is set for the target of an UPDATE or a DELETE. It receives the key and the stored form of each row.
	stored *relation
	// lockedKeys has a relation like stored, of which only the key is used, for each locked table in the item.
	lockedKeys []*relation

	// build is set for a source that is not a table, and outer lists the columns that it reads.
	build func() *operator
	outer []*column
	// inputs lists the queries of a subquery, a common table or a set operation that may refer to a recursive query.
	inputs []*query
	// derivedInputs lists those into which restrict moves conditions.
	derivedInputs []derivedInput
	// comparesRows marks a set operation other than UNION ALL.
	comparesRows bool
	// query is set for a subquery.
	query *query
	// commonTable is set for a reference to one.
	commonTable *commonTable
	// restrict, if set, is called before build with conditions on the rows. It returns those that build does not apply.
	restrict func(conjuncts []*expr) []*expr
	// lookupOrdinals lists the columns by which a relation of package pgcatalog can find rows. build applies lookup, unless it is nil.
	lookupOrdinals []int
	lookup         *constraint
	// hasSideEffects marks a subquery or a set operation with query.hasSideEffects.
	hasSideEffects bool
	// pushCondition is set for those. It offers a condition on the rows to the inputs, and reports whether build now applies it.
	pushCondition func(conjunct *expr) bool
	// pushedConditions lists those that it has accepted.
	pushedConditions []*expr
	// runsSideEffects means that producing the rows of this item, of any kind, may call a routine with side effects.
	runsSideEffects bool
	// isRepeatable means that each run of build's operator in one statement produces the same rows.
	isRepeatable bool
	// isSeries marks generate_series, whose row count does not depend on the size of the statement.
	isSeries bool

	kind        joinKind
	left, right *fromItem
	conditions  []*expr
}

func listRelations(items ...*fromItem) []*relation {
	var relations []*relation
	for _, item := range items {
		switch {
		case item.relation == nil:
			relations = append(relations, listRelations(item.left, item.right)...)
		case item.stored != nil:
			relations = append(relations, item.relation, item.stored)
		default:
			relations = append(append(relations, item.relation), item.lockedKeys...)
		}
	}
	return relations
}

// readsAny reports whether item has a lateral reference to one of relations.
func (item *fromItem) readsAny(relations []*relation) bool {
	if item.relation == nil {
		return item.left.readsAny(relations) || item.right.readsAny(relations)
	}
	return slices.ContainsFunc(item.outer, func(read *column) bool { return slices.Contains(relations, read.relation) })
}

// bindFrom adds the names of a FROM clause to the current namespace.
func (b *compiler) bindFrom(nodes []*pg_query.Node) []*fromItem {
	var items []*fromItem
	var lateral nameList
	for _, node := range nodes {
		item, names := b.bindFromItem(node, lateral)
		items, lateral = append(items, item), mergeNames(lateral, names)
		checkJoinedCount(items...)
	}
	b.names.nameList = mergeNames(b.names.nameList, lateral)
	return items
}

func checkJoinedCount(items ...*fromItem) {
	if len(listRelations(items...)) > maxJoinedCount {
		abort(sqlerr.ProgramLimitExceeded, "FROM clause joins more than %d relations", maxJoinedCount)
	}
}

// bindFromItem binds node, which sees the names in lateral if it is LATERAL or a function.
func (b *compiler) bindFromItem(node *pg_query.Node, lateral nameList) (item *fromItem, names nameList) {
	volatileCount, sideEffectCount := b.volatileCount, b.sideEffectCount
	outer := b.collectOuterUses(func() { item, names = b.bindFromNode(node, lateral) })
	item.isRepeatable = len(outer) == 0 && b.volatileCount == volatileCount
	b.traceInput(node, item, names)
	item.runsSideEffects = b.sideEffectCount > sideEffectCount
	return item, names
}

func (b *compiler) bindFromNode(node *pg_query.Node, lateral nameList) (item *fromItem, names nameList) {
	switch n := node.Node.(type) {
	case *pg_query.Node_RangeVar:
		item = b.bindRelationName(n.RangeVar)
		return item, nameRelation(item.relation, n.RangeVar.Alias)
	case *pg_query.Node_RangeSubselect:
		if n.RangeSubselect.Alias == nil {
			abort(sqlerr.SyntaxError, "subquery in FROM must have an alias")
		}
		if !n.RangeSubselect.Lateral {
			lateral = nameList{}
		}
		b.withNames(lateral, func() { item = b.newQueryItem(b.bindQuery(n.RangeSubselect.Subquery.GetSelectStmt())) })
		return item, nameRelation(item.relation, n.RangeSubselect.Alias)
	case *pg_query.Node_RangeFunction:
		b.withNames(lateral, func() { item = b.bindFunctionItem(n.RangeFunction) })
		names = nameRelation(item.relation, n.RangeFunction.Alias)
		names.entries[0].isScalar = len(names.columns) == 1
		return item, names
	case *pg_query.Node_JoinExpr:
		return b.bindJoin(n.JoinExpr, lateral)
	}
	abortUnsupported("the FROM item %s", getNodeName(node))
	return nil, nameList{}
}

func (b *compiler) bindRelationName(name *pg_query.RangeVar) *fromItem {
	if common := b.findCommonTable(name); common != nil {
		return b.newCommonTableItem(common)
	}
	if item := b.findSystemRelation(name); item != nil {
		b.locality.isUnknown = true
		return item
	}
	if item := b.findViewItem(name); item != nil {
		return item
	}
	if b.scope.ResolveView != nil && b.scope.Catalog.FindTable(name.Schemaname, name.Relname) == nil {
		if view := abortOnError(b.scope.ResolveView(name.Schemaname, name.Relname)); view != nil {
			return b.newRoutineItem(name.Relname, view, nil, nil)
		}
	}
	return b.newTableItem(b.resolveTable(name))
}

func (b *compiler) resolveTable(name *pg_query.RangeVar) *catalog.Table {
	if name.Catalogname != "" {
		abortUnsupported("a cross-database reference")
	}
	if pgcatalog.FindRelation(name.Schemaname, name.Relname, b.scope.ProgramVersion) != nil {
		abort(sqlerr.InsufficientPrivilege, `permission denied: "%s" is a system catalog`, name.Relname)
	}
	if b.scope.Catalog.FindObject(catalog.ViewObject, name.Schemaname, name.Relname) != nil {
		abortUnsupported(`writing to the view "%s"`, name.Relname)
	}
	b.refuseMissingRelation(name)
	definition := abortOnError(b.scope.Catalog.ResolveTable(name.Schemaname, name.Relname))
	b.addDependency(definition)
	return definition
}

func (b *compiler) newTableItem(definition *catalog.Table) *fromItem {
	b.scanned = append(b.scanned, definition)
	row := b.newTableRelation(definition.Name, definition)
	b.recordTableUse(row, catalog.Select)
	b.addViewTable(row)
	return &fromItem{relation: row, table: table.Open(b.scope.Catalog, definition)}
}

// newDerivedRelation returns registers for the result of q, and the expressions that fill them.
func (b *compiler) newDerivedRelation(q *query) (*relation, []*expr) {
	columns, exprs := make([]Column, q.columnCount), make([]*expr, q.columnCount)
	for i, output := range q.readOutputs() {
		exprs[i] = b.resolveUnknown(output.expr)
		columns[i] = Column{output.name, exprs[i].typ}
	}
	r := b.newRelation("", columns)
	r.isQueryResult = true
	for i, derived := range r.columns {
		derived.origins = exprs[i : i+1]
	}
	return r, exprs
}

func (b *compiler) newQueryItem(q *query) *fromItem {
	r, exprs := b.newDerivedRelation(q)
	b.recordCopies(q, r)
	b.deferFailures(q, r)
	restrict := func(conjuncts []*expr) (rest []*expr) {
		q, rest = b.specializeQuery(q, r, exprs, conjuncts)
		return rest
	}
	pushCondition := func(conjunct *expr) bool { return q.addCondition(q.translateCondition(conjunct, r, exprs)) }
	return &fromItem{relation: r, outer: q.outer, inputs: []*query{q}, derivedInputs: []derivedInput{{q, exprs}}, query: q, restrict: restrict, pushCondition: pushCondition, hasSideEffects: q.hasSideEffects, build: func() *operator {
		return buildProjection(b.buildQuery(q), b.generateProjection(r, exprs))
	}}
}

func (b *compiler) bindFunctionItem(node *pg_query.RangeFunction) *fromItem {
	if len(node.Functions) != 1 || len(node.Coldeflist) > 0 {
		abortUnsupported("ROWS FROM or a column definition list")
	}
	const clause = "functions in FROM"
	level := b.names.level
	defer func(saved queryLevel) { *level = saved }(*level)
	level.clause, level.allowsSet = clause, false

	function := node.Functions[0].GetList().Items[0]
	var call *functionCall
	var scalar *expr
	outer := b.collectOuterUses(func() {
		if function.GetFuncCall() != nil {
			call = b.bindArguments(function.GetFuncCall())
		} else {
			scalar = b.resolveUnknown(b.bindExpr(function))
		}
	})
	name, _ := deriveColumnName(function)
	var item *fromItem
	var routine *Routine
	if call != nil {
		if item = b.bindSetFunction(call, outer); item == nil {
			scalar, routine = b.resolveCall(call)
		}
	}
	switch {
	case scalar != nil:
		item = b.newScalarItem(name, scalar, outer)
	case routine != nil:
		item = b.newRoutineItem(name, routine, call.args, outer)
	}
	// The only column of a function takes the alias, unless an OUT parameter names it.
	if columns := item.relation.columns; node.Alias != nil && len(columns) == 1 && columns[0].Name == name {
		columns[0].Name = node.Alias.Aliasname
	}
	if node.Ordinality {
		return b.addOrdinality(item)
	}
	return item
}

func (b *compiler) bindJoin(node *pg_query.JoinExpr, lateral nameList) (*fromItem, nameList) {
	if node.JoinUsingAlias != nil {
		abortUnsupported("an alias of USING")
	}
	left, leftNames := b.bindFromItem(node.Larg, lateral)
	right, rightNames := b.bindFromItem(node.Rarg, b.extendLateralNames(lateral, leftNames))
	item, names := &fromItem{left: left, right: right}, mergeNames(leftNames, rightNames)
	checkJoinedCount(item)
	switch node.Jointype {
	case pg_query.JoinType_JOIN_LEFT:
		item.kind = leftJoin
	case pg_query.JoinType_JOIN_RIGHT:
		item.kind, item.left, item.right = leftJoin, right, left
	case pg_query.JoinType_JOIN_FULL:
		item.kind = fullJoin
	}
	if (item.left != left || item.kind == fullJoin) && right.readsAny(listRelations(left)) {
		abort(sqlerr.InvalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference")
	}
	b.withNames(names, func() { item.conditions = b.bindCondition("JOIN/ON", node.Quals) })
	merged := listStrings(node.UsingClause)
	if node.IsNatural {
		for _, candidate := range leftNames.columns {
			if slices.ContainsFunc(rightNames.columns, func(other namedExpr) bool { return other.name == candidate.name }) {
				merged = append(merged, candidate.name)
			}
		}
	}
	if len(merged) > 0 {
		names.columns = slices.Concat(b.mergeColumns(item, node.Jointype, merged, leftNames, rightNames),
			slices.DeleteFunc(names.columns, func(named namedExpr) bool { return slices.Contains(merged, named.name) }))
	}
	for i := range names.entries {
		isRight := i >= len(leftNames.entries)
		if item.kind == fullJoin || item.kind == leftJoin && isRight == (item.left == left) {
			names.entries[i].isNullable = true
		}
	}
	if node.Alias != nil {
		names = nameEntry(rangeEntry{columns: names.columns, isJoin: true}, node.Alias)
	}
	return item, names
}

// mergeColumns adds the conditions of USING to item, and returns the merged columns.
func (b *compiler) mergeColumns(item *fromItem, kind pg_query.JoinType, merged []string, leftNames, rightNames nameList) []namedExpr {
	columns := make([]namedExpr, len(merged))
	for i, name := range merged {
		left, right := findNamed(leftNames.columns, name), findNamed(rightNames.columns, name)
		switch {
		case slices.Contains(merged[:i], name):
			abort(sqlerr.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name)
		case left == nil:
			abort(sqlerr.UndefinedColumn, `column "%s" specified in USING clause does not exist in left table`, name)
		case right == nil:
			abort(sqlerr.UndefinedColumn, `column "%s" specified in USING clause does not exist in right table`, name)
		}
		either := b.newCoalesce("JOIN/USING", left, right)
		b.summary.Merge(Effects{Branches: either.isPersonal() && !b.scope.IsBeforeVersion3})
		item.conditions = append(item.conditions, b.newOperator("=", b.recordNamedUse(left), b.recordNamedUse(right)))
		switch kind {
		case pg_query.JoinType_JOIN_FULL:
			columns[i] = namedExpr{name, either}
		case pg_query.JoinType_JOIN_RIGHT:
			columns[i] = namedExpr{name, either.args[1]}
		default:
			columns[i] = namedExpr{name, either.args[0]}
		}
	}
	return columns
}

// bindValuesRow binds one list of VALUES. If allowsDefault is set, DEFAULT gives a nil element.
func (b *compiler) bindValuesRow(elements []*pg_query.Node, allowsDefault bool) []*expr {
	var row []*expr
	for _, element := range elements {
		switch {
		case allowsDefault && element.GetSetToDefault() != nil:
			row = append(row, nil)
		case endsWithStar(element):
			row = append(row, b.expandNames(b.findStarColumns(element))...)
		default:
			row = append(row, b.bindInClause("VALUES", element))
		}
	}
	return row
}

func (b *compiler) bindValuesRows(lists []*pg_query.Node, allowsDefault bool) [][]*expr {
	rows := make([][]*expr, len(lists))
	for i, list := range lists {
		if rows[i] = b.bindValuesRow(list.GetList().Items, allowsDefault); len(rows[i]) != len(rows[0]) {
			abort(sqlerr.SyntaxError, "VALUES lists must all be the same length")
		}
	}
	return rows
}

func (b *compiler) bindValues(lists []*pg_query.Node) *fromItem {
	sideEffectCount := b.sideEffectCount
	rows := b.bindValuesRows(lists, false)
	columns := make([]Column, len(rows[0]))
	for i := range columns {
		var exprs []*expr
		var typ value.Type
		exprs, typ = b.unify("VALUES", selectColumn(rows, i))
		for j, row := range rows {
			row[i] = exprs[j]
		}
		columns[i] = Column{"column" + strconv.Itoa(i+1), typ}
	}
	item := b.newValuesItem(rows, columns, nil)
	item.runsSideEffects = b.sideEffectCount > sideEffectCount
	return item
}

func selectColumn(rows [][]*expr, index int) []*expr {
	exprs := make([]*expr, len(rows))
	for i, row := range rows {
		exprs[i] = row[index]
	}
	return exprs
}

func (b *compiler) newValuesItem(rows [][]*expr, columns []Column, outer []*column) *fromItem {
	r := b.newRelation("*VALUES*", columns)
	for i, output := range r.columns {
		output.origins = selectColumn(rows, i)
	}
	return &fromItem{relation: r, outer: outer, build: func() *operator { return b.buildValues(r, rows) }}
}

// buildValues produces rows in the registers of r.
func (b *compiler) buildValues(r *relation, rows [][]*expr) *operator {
	projections := make([]projection, len(rows))
	for i, row := range rows {
		projections[i] = b.generateProjection(r, row)
	}
	return newOperator("Values", func(c *eval.Context, next consumer) error {
		for _, p := range projections {
			if err := p.apply(c); err != nil {
				return err
			}
			if err := produceRow(c, next); err != nil {
				return err
			}
		}
		return nil
	})
}
