package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// query is a bound SELECT. VALUES and set operations are FROM items of a query that selects all their columns.
type query struct {
	// firstRelationID is the lowest ID of the relations that the query defines.
	firstRelationID int
	// depth is the total of its depthBound.
	depth int
	// outer lists the columns that the query reads from the queries around it.
	outer []*column
	// isVolatile means that the query has a volatile call.
	isVolatile bool
	// mustEvaluate means that the query has a volatile call, or one of a routine that is declared VOLATILE.
	mustEvaluate bool
	// hasSideEffects means that the query has a call for which isCallWithSideEffects holds.
	hasSideEffects bool
	commonTables   []*commonTable

	from  []*fromItem
	where []*expr
	// targetSets lists the set-returning functions of the target list.
	targetSets []*fromItem
	// windowDefinitions is the WINDOW clause.
	windowDefinitions []*pg_query.Node
	windows           []*window

	isGrouped bool
	groupKeys []*expr
	// volatileKeys holds the registers that receive the values of the volatile groupKeys.
	volatileKeys []*relation
	aggregates   []*aggregate
	having       []*expr

	// targets holds the columnCount result columns, and then the keys that only ORDER BY or DISTINCT ON uses.
	targets     []namedExpr
	columnCount int
	// outputs has one register for each target.
	outputs *relation
	// distinctTargets lists the indexes of the targets that DISTINCT compares.
	distinctTargets []int
	order           []sortKey
	limit, offset   *expr

	// lockedKeys is fromItem.lockedKeys for all items that a locking clause of the query covers.
	lockedKeys []*relation
	// lockClauses has the combined clauses of each of them.
	lockClauses map[*relation]txn.LockClause
	// checksLockedRows means that the query omits modified rows, or reports its lockedKeys to a cursor. See markLockingQueries.
	checksLockedRows bool
	// isJoined marks a subquery or a common table that is an input of a join.
	isJoined bool
	// isStatement marks the outermost query of a SELECT.
	isStatement bool
	// isExistenceTest marks the query of an EXISTS that has no order and no aggregate.
	isExistenceTest bool
	// demand is set while the query is built.
	demand rowDemand
}

// sortKey is an element of ORDER BY.
type sortKey struct {
	// target is an index in query.targets.
	target       int
	isDescending bool
	isNullsFirst bool
}

// readOutput returns result column i. An untyped literal stays one, so that its reader gives it a type.
func (q *query) readOutput(i int) *expr {
	if target := q.targets[i].expr; target.typ.Kind == value.Unknown {
		return target
	}
	return q.outputs.columns[i].newRead()
}

// readOutputs is readOutput for all result columns, with their names.
func (q *query) readOutputs() []namedExpr {
	outputs := make([]namedExpr, q.columnCount)
	for i := range outputs {
		outputs[i] = namedExpr{q.targets[i].name, q.readOutput(i)}
	}
	return outputs
}

func (b *compiler) bindQueryNode(statement *pg_query.SelectStmt) *query {
	switch {
	case statement.IntoClause != nil:
		abortUnsupported("SELECT INTO")
	case len(statement.WindowClause) > maxWindowCount:
		abort(sqlerr.ProgramLimitExceeded, "WINDOW clause has more than %d definitions", maxWindowCount)
	case statement.LimitOption == pg_query.LimitOption_LIMIT_OPTION_WITH_TIES:
		abortUnsupported("WITH TIES")
	}
	q := &query{firstRelationID: b.relationCount, windowDefinitions: statement.WindowClause}
	volatileCount, declaredVolatileCount, sideEffectCount := b.volatileCount, b.declaredVolatileCount, b.sideEffectCount
	q.outer = b.collectOuterUses(func() {
		defer b.enterNamespace(&queryLevel{query: q})()
		q.commonTables = b.bindWith(statement.WithClause)
		b.bindQueryClauses(q, statement)
	})
	b.interleaveLockingQuery(q)
	q.isVolatile, q.hasSideEffects = b.volatileCount > volatileCount, b.sideEffectCount > sideEffectCount
	q.mustEvaluate = q.isVolatile || b.declaredVolatileCount > declaredVolatileCount
	columns := make([]Column, len(q.targets))
	for i, target := range q.targets {
		columns[i] = Column{target.name, target.expr.typ}
	}
	q.outputs = b.newRelation("", columns)
	q.outputs.isQueryResult = true
	for i, output := range q.outputs.columns {
		output.origins = []*expr{q.targets[i].expr}
	}
	b.traceQuery(statement, q)
	return q
}

func (b *compiler) bindQueryClauses(q *query, statement *pg_query.SelectStmt) {
	isSetOperation := statement.Larg != nil
	if isSetOperation || len(statement.ValuesLists) > 0 {
		var item *fromItem
		if isSetOperation {
			item = b.bindSetOperation(statement)
		} else {
			item = b.bindValues(statement.ValuesLists)
		}
		q.from, b.names.nameList = []*fromItem{item}, nameRelation(item.relation, nil)
		q.targets = slices.Clone(b.names.columns)
		b.expandNames(q.targets)
	} else {
		q.from = b.bindFrom(statement.FromClause)
		b.names.level.allowsSet = true
		q.targets = b.bindTargetList(statement.TargetList)
		b.names.level.allowsSet = false
		q.where = b.bindCondition("WHERE", statement.WhereClause)
	}
	q.columnCount = len(q.targets)
	if isPresent(statement.HavingClause) {
		q.having = splitConjuncts(nil, b.coerceForClause(b.bindExpr(statement.HavingClause), boolType, "HAVING"))
	}
	for _, node := range statement.SortClause {
		key := bindSortDirection(node.GetSortBy())
		key.target = b.findSortTarget(q, "ORDER BY", node.GetSortBy().Node)
		q.order = append(q.order, key)
	}
	if isSetOperation && len(q.targets) > q.columnCount {
		abort(sqlerr.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
	}
	b.bindGroupKeys(q, statement.GroupClause)
	b.bindDistinctClause(q, statement.DistinctClause)
	q.offset, q.limit = b.bindRowCount(q, "OFFSET", statement.LimitOffset), b.bindRowCount(q, "LIMIT", statement.LimitCount)
	q.checkWindows()
	if q.isGrouped = len(statement.GroupClause) > 0 || len(q.aggregates) > 0 || len(q.having) > 0; q.isGrouped {
		q.checkGrouping()
	}
	if len(statement.LockingClause) > 0 && (q.isGrouped || isSetOperation || len(statement.DistinctClause) > 0) {
		abort(sqlerr.FeatureNotSupported, "FOR UPDATE is not allowed with aggregates, DISTINCT or set operations")
	}
	if !b.scope.IsVersion1 {
		b.storeVolatileKeys(q)
		q.checkWindowNames()
		b.bindLockingClauses(q, statement)
	}
}

func bindSortDirection(node *pg_query.SortBy) sortKey {
	key := sortKey{isDescending: node.SortbyDir == pg_query.SortByDir_SORTBY_DESC}
	if node.SortbyDir == pg_query.SortByDir_SORTBY_USING {
		_, name := splitQualifiedName(node.UseOp)
		if name != "<" && name != ">" {
			abort(sqlerr.WrongObjectType, "operator %s is not a valid ordering operator", name)
		}
		key.isDescending = name == ">"
	}
	key.isNullsFirst = node.SortbyNulls == pg_query.SortByNulls_SORTBY_NULLS_FIRST ||
		key.isDescending && node.SortbyNulls != pg_query.SortByNulls_SORTBY_NULLS_LAST
	return key
}

// getBareName returns the name of an unqualified column reference, or "".
func getBareName(node *pg_query.Node) string {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return fields[0].GetString_().GetSval()
	}
	return ""
}

// findResultColumn returns the index of the result column that node names or numbers, or -1.
func (q *query) findResultColumn(clause string, node *pg_query.Node) int {
	if constant := node.GetAConst(); constant != nil {
		if constant.GetIval() == nil {
			abort(sqlerr.SyntaxError, "non-integer constant in %s", clause)
		}
		position := int(constant.GetIval().Ival)
		if position < 1 || position > q.columnCount {
			abort(sqlerr.InvalidColumnReference, "%s position %d is not in select list", clause, position)
		}
		return position - 1
	}
	found, name := -1, getBareName(node)
	for i, target := range q.targets[:q.columnCount] {
		switch {
		case target.name != name:
		case found < 0:
			found = i
		case !areEqual(target.expr, q.targets[found].expr):
			abort(sqlerr.AmbiguousColumn, `%s "%s" is ambiguous`, clause, name)
		}
	}
	return found
}

// findSortTarget returns the index of the target that node refers to, which it appends if it is new.
func (b *compiler) findSortTarget(q *query, clause string, node *pg_query.Node) int {
	index := q.findResultColumn(clause, node)
	if index < 0 {
		key := b.bindExpr(node)
		if index = slices.IndexFunc(q.targets, func(target namedExpr) bool { return areEqual(target.expr, key) }); index < 0 {
			index, q.targets = len(q.targets), append(q.targets, namedExpr{expr: key})
		}
	}
	q.targets[index].expr = b.resolveUnknown(q.targets[index].expr)
	return index
}

func (b *compiler) bindGroupKeys(q *query, nodes []*pg_query.Node) {
	for _, node := range nodes {
		if set := node.GetGroupingSet(); set != nil {
			if set.Kind == pg_query.GroupingSetKind_GROUPING_SET_EMPTY {
				continue
			}
			abortUnsupported("a grouping set")
		}
		if row := node.GetRowExpr(); row != nil && row.RowFormat == pg_query.CoercionForm_COERCE_IMPLICIT_CAST {
			b.bindGroupKeys(q, row.Args)
			continue
		}
		// Unlike ORDER BY, GROUP BY prefers an input column to a result column of the same name.
		index := -1
		if findNamed(b.names.columns, getBareName(node)) == nil {
			index = q.findResultColumn("GROUP BY", node)
		}
		if index < 0 {
			q.groupKeys = append(q.groupKeys, b.resolveUnknown(b.bindInClause("GROUP BY", node)))
			continue
		}
		target := &q.targets[index]
		if q.readsAggregate(target.expr) {
			abort(sqlerr.GroupingError, "aggregate functions are not allowed in GROUP BY")
		}
		target.expr = b.resolveUnknown(target.expr)
		q.groupKeys = append(q.groupKeys, target.expr)
	}
}

func (b *compiler) bindDistinctClause(q *query, nodes []*pg_query.Node) {
	if len(nodes) == 0 {
		return
	}
	if !isPresent(nodes[0]) {
		if len(q.targets) > q.columnCount {
			abort(sqlerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for i := range q.targets {
			q.targets[i].expr = b.resolveUnknown(q.targets[i].expr)
			q.distinctTargets = append(q.distinctTargets, i)
		}
		return
	}
	for _, node := range nodes {
		q.distinctTargets = append(q.distinctTargets, b.findSortTarget(q, "DISTINCT ON", node))
	}
	unsorted := slices.Clone(q.distinctTargets)
	for _, key := range q.order {
		if len(unsorted) > 0 && !slices.Contains(q.distinctTargets, key.target) {
			abort(sqlerr.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
		unsorted = slices.DeleteFunc(unsorted, func(target int) bool { return target == key.target })
	}
}

// bindRowCount binds LIMIT or OFFSET, and returns nil if it is absent.
func (b *compiler) bindRowCount(q *query, clause string, node *pg_query.Node) *expr {
	if !isPresent(node) {
		return nil
	}
	count := b.coerceForClause(b.bindInClause(clause, node), int8Type, clause)
	if count.isPersonal() {
		abort(sqlerr.InsufficientPrivilege, "argument of %s must not be a personal value", clause)
	}
	for read := range count.iterateColumns() {
		if q.defines(read) {
			abort(sqlerr.InvalidColumnReference, "argument of %s must not contain variables", clause)
		}
	}
	return count
}

// defines reports whether read, a column that an expression of q reads, is in the FROM clause of q.
func (q *query) defines(read *column) bool {
	return read.relation.id >= q.firstRelationID && !read.relation.isInternal
}
