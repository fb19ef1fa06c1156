package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxHintRowCount bounds the rows of a subquery with isKeyHint. A range of its table may be much larger than the outer table.
const maxHintRowCount = maxProbeRowCount

// rewriteSemiJoins returns conjuncts, the WHERE clause over items, in a form in which their subqueries give the keys of a table, and
// read no more homes than that table does.
func (p *joinPlanner) rewriteSemiJoins(items []*fromItem, conjuncts []*expr) []*expr {
	rewritten := slices.Clone(conjuncts)
	for i, conjunct := range conjuncts {
		switch {
		case conjunct.op != opSubquery || conjunct.subquery.query.mustEvaluate || conjunct.subquery.isShared || conjunct.subquery.isKeyHint:
		case conjunct.subquery.kind == existsSubquery:
			if converted := p.convertExists(items, conjunct.subquery.query, conjuncts); converted != nil && converted.subquery.isKeyHint {
				rewritten = append(rewritten, converted)
			} else if converted != nil {
				rewritten[i] = converted
			}
		default:
			restrictHomeOfSubquery(conjunct, conjuncts)
		}
	}
	return rewritten
}

// listHomeConditions returns those of conjuncts that restrict the home column that tested reads, with replacement in its place.
func listHomeConditions(conjuncts []*expr, tested, replacement *expr) (conditions []*expr) {
	if tested.op != opColumn || tested.column.relation.definition == nil || tested.column.relation.definition.GetHomeColumn() != tested.column.getOrdinal() ||
		replacement.op != opColumn || replacement.isPersonal() || !haveSameEncoding(tested.typ.Kind, replacement.typ.Kind) {
		return nil
	}
	for _, conjunct := range conjuncts {
		isList := conjunct.isCall(inListName) || conjunct.isCall(inArrayName)
		if (isList || conjunct.isCall("=")) && conjunct.isRepeatable() && conjunct.readsAny([]*relation{tested.column.relation}) &&
			!conjunct.contains(func(node *expr) bool { return node.op == opColumn && node.column != tested.column }) {
			conditions = append(conditions, replaceColumns(conjunct, tested.column.relation, func(int) *expr { return replacement }))
		}
	}
	return conditions
}

// restrictHomeOfSubquery gives the subquery of `(home, ...) IN (subquery)` the conditions that conjuncts have on that home.
func restrictHomeOfSubquery(conjunct *expr, conjuncts []*expr) {
	q := conjunct.subquery.query
	for _, equality := range listRowEqualities(conjunct) {
		output := equality.args[1]
		if output.op != opColumn || output.column.relation != q.outputs || q.hasRowWindow() || len(q.lockedKeys) > 0 || !q.acceptsConditionOn(output.column.getOrdinal()) {
			continue
		}
		for _, condition := range listHomeConditions(conjuncts, equality.args[0], q.targets[output.column.getOrdinal()].expr) {
			q.addCondition(condition)
		}
	}
}

// isBounded reports whether the statement, and not the size of a table, determines the number of rows of items.
func isBounded(items ...*fromItem) bool {
	return !slices.ContainsFunc(items, func(item *fromItem) bool {
		if item.relation == nil {
			return !isBounded(item.left, item.right)
		}
		return item.table != nil || item.relation.schema != "" && item.query == nil || item.query == nil && item.commonTable == nil && item.pushCondition != nil ||
			slices.ContainsFunc(item.inputs, func(input *query) bool { return input.limit == nil && !isBounded(input.from...) })
	})
}

// hasSeries reports whether generate_series produces rows of items, which may then far outnumber those of the outer table.
func hasSeries(items ...*fromItem) bool {
	return slices.ContainsFunc(items, func(item *fromItem) bool {
		if item.relation == nil {
			return hasSeries(item.left, item.right)
		}
		return item.isSeries || slices.ContainsFunc(item.inputs, func(input *query) bool {
			return input.limit == nil && hasSeries(slices.Concat(input.from, input.targetSets)...)
		})
	})
}

// convertExists returns EXISTS (q) as `(x, y) IN (subquery)`, if the rows of that subquery find those of a table among items
// faster than its other conditions do. Otherwise it returns nil. A result with isKeyHint does not replace the EXISTS.
func (p *joinPlanner) convertExists(items []*fromItem, q *query, conjuncts []*expr) *expr {
	if len(q.outer) == 0 || len(q.from) == 0 || !q.isExistenceTest || !q.isMergeable() || slices.ContainsFunc(q.from, func(item *fromItem) bool { return !item.isRepeatable }) {
		return nil
	}
	flat, _ := flattenInnerJoins(items, nil)
	index := slices.IndexFunc(flat, func(item *fromItem) bool { return item.relation == q.outer[0].relation && item.table != nil })
	if index < 0 || slices.ContainsFunc(q.outer, func(read *column) bool { return read.relation != q.outer[0].relation }) {
		return nil
	}
	target, own := flat[index], []*relation{flat[index].relation}
	correlated, local := partition(q.where, func(conjunct *expr) bool { return conjunct.readsAny(own) })
	converted := *q
	converted.outer, converted.targets, converted.where, converted.isExistenceTest = nil, nil, local, false
	var tested []*expr
	var columns []Column
	for _, conjunct := range correlated {
		outerKey, innerKey, isKey := splitJoinKey(conjunct, own, listRelations(q.from...))
		if !isKey || !conjunct.isRepeatable() || outerKey.op != opColumn || innerKey.mayFail() {
			return nil
		}
		tested, converted.targets, columns = append(tested, outerKey), append(converted.targets, namedExpr{expr: innerKey}), append(columns, Column{Type: innerKey.typ})
		converted.where = append(converted.where, listHomeConditions(conjuncts, outerKey, innerKey)...)
	}
	others, _ := p.selectApplicable(target, conjuncts)
	path := p.chooseAccessPath(target, others)
	if len(tested) == 0 || slices.ContainsFunc(local, hasPersonalNode) || !isBounded(q.from...) && !p.prefersInnerTable(path, &converted) {
		return nil
	}
	converted.columnCount, converted.outputs = len(columns), p.newRelation("", columns)
	s := &subquery{kind: anySubquery, query: &converted, isKeyHint: !isBounded(q.from...) || hasSeries(q.from...)}
	if s.isKeyHint {
		// Both forms are built, which a nested conversion does not allow.
		if slices.ContainsFunc(local, hasExistsNode) {
			return nil
		}
		converted.limit = newConstant(value.NewInt(maxHintRowCount+1), int8Type)
	}
	var left []*expr
	for _, key := range tested {
		s.left = append(s.left, p.newTemporary(key.typ, key))
		left = append(left, s.left[len(s.left)-1].newRead())
	}
	var outputs []*expr
	for _, output := range converted.outputs.columns {
		outputs = append(outputs, output.newRead())
	}
	s.result = p.compareRows("=", left, outputs)
	if membership := p.newSubqueryNode(s, boolType, tested); p.chooseAccessPath(target, append(others, membership)).score > path.score {
		return membership
	}
	return nil
}

func hasExistsNode(e *expr) bool {
	return e.contains(func(node *expr) bool { return node.op == opSubquery && node.subquery.kind == existsSubquery })
}

// prefersInnerTable reports whether a key restricts the only table of q, while path scans all homes, or whole homes for a write.
func (p *joinPlanner) prefersInnerTable(path *accessPath, q *query) bool {
	if len(q.from) != 1 || q.from[0].table == nil || path.score >= rangeScore || !path.visitsAllHomes() && path.item.stored == nil {
		return false
	}
	inner := (&joinPlanner{compiler: p.compiler, pending: listRelations(q.from...)}).chooseAccessPath(q.from[0], q.where)
	return inner.score >= rangeScore && !inner.visitsAllHomes()
}
