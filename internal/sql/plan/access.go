package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Terms of accessPath.score.
const (
	homeScore   = 1
	sortedScore = 2
	// sparseScore prefers an index that omits rows to one with the same key that has all.
	sparseScore   = 3
	rangeScore    = 4
	equalityScore = 20
	// listPenalty prefers one value to a list of values.
	listPenalty = 5
	// uniqueScore is that of a path that fixes all columns of a unique key.
	uniqueScore = 1000
)

// ordering is an ORDER BY. From cluster version 6 it has no keys if the query only limits its rows.
type ordering struct {
	// columns has nil where exprs has no plain column.
	columns []*column
	exprs   []*expr
	keys    []sortKey
	// ignoresNulls and needsOneRow describe min and max. EXISTS needs one row too.
	ignoresNulls, needsOneRow bool
	// demand is that of the query.
	demand *rowDemand
	// isLimited means that a LIMIT can stop a sorted scan early.
	isLimited bool
	// isOnlyTable means that there is no join, so rows with equal primary keys are one row.
	isOnlyTable bool
}

// constraint is a conjunct in the form `column comparison operand`.
type constraint struct {
	conjunct   *expr
	ordinal    int
	comparison string
	// operands has several elements for an IN list.
	operands []*expr
	// subquery is set for IN (subquery). operands[0] is then evaluated on each of its rows.
	subquery *subquery
	// isRounded means that the column is an integer and the operand a numeric. The rounded operand
	// selects a superset of the rows, on which the conjunct is tested again.
	isRounded bool
	// isArray means that operands[0] is an array of the values.
	isArray bool
	// The other fields are set only by a conditionAnalyzer. isNullTest means IS NULL, with a NULL operand. isLossy means that the
	// conjunct rejects some rows that the constraint allows.
	isNullTest, isLossy bool
	// index is set if ordinal stands for one of its expressions.
	index *catalog.Index
	// guards must be true for the conjunct to imply the constraint.
	guards []*expr
}

func (k *constraint) isSingleValue() bool {
	return len(k.operands) == 1 && k.subquery == nil && !k.isArray
}

// accessPath is one way to read a table.
type accessPath struct {
	item *fromItem
	// index is nil for the primary key.
	index *catalog.Index
	// home is nil if the table has no home column or the path visits all homes.
	home *constraint
	// prefix has an equality for each leading key column, and lower and upper limit the next one.
	prefix       []*constraint
	lower, upper *constraint
	// isUnique means that prefix covers a unique key.
	isUnique  bool
	isSorted  bool
	isReverse bool
	score     int
	// conjuncts is all that the rows must satisfy, the constraints included.
	conjuncts []*expr
	// candidates replaces the index and the constraints if the path needs an adaptiveScan. order is then what they were matched with.
	candidates []*candidate
	order      *ordering
}

// extractConstraint returns conjunct as a constraint on r whose operands read nothing in unavailable, or nil.
func extractConstraint(conjunct *expr, r *relation, unavailable []*relation) *constraint {
	tryOperands := func(tested *expr, comparison string, operands ...*expr) *constraint {
		k := &constraint{conjunct: conjunct, comparison: comparison, operands: operands}
		kind := tested.typ.Kind
		if tested.isCall(castName) && tested.function.Result == value.NewType(value.Numeric) && tested.args[0].typ.Kind.IsInteger() {
			tested, k.isRounded = tested.args[0], true
		}
		if tested.op != opColumn || tested.column.relation != r || tested.isPersonal() != conjunct.isPersonal() ||
			slices.ContainsFunc(operands, func(operand *expr) bool {
				return operand.readsAny(unavailable) || !haveSameEncoding(kind, operand.typ.Kind)
			}) {
			return nil
		}
		k.ordinal = tested.column.getOrdinal()
		return k
	}
	switch {
	case conjunct.isVolatile:
	case conjunct.op == opColumn:
		return tryOperands(conjunct, "=", newConstant(value.NewBool(true), boolType))
	case conjunct.op == opNot && conjunct.args[0].op == opColumn:
		return tryOperands(conjunct.args[0], "=", newConstant(value.NewBool(false), boolType))
	case conjunct.isCall(inArrayName):
		return extractArrayConstraint(conjunct, r, unavailable)
	case conjunct.isCall(inListName):
		return tryOperands(conjunct.args[0], "=", conjunct.args[1:]...)
	case conjunct.op == opFunction && commutedComparisons[conjunct.name] != "":
		if k := tryOperands(conjunct.args[0], conjunct.name, conjunct.args[1]); k != nil {
			return k
		}
		return tryOperands(conjunct.args[1], commutedComparisons[conjunct.name], conjunct.args[0])
	case conjunct.op == opSubquery && len(conjunct.args) == 1 && len(conjunct.subquery.query.outer) == 0 && !conjunct.subquery.isKeyHint:
		if left, right, isEquality := conjunct.subquery.splitEquality(); isEquality && left.op == opColumn {
			if k := tryOperands(conjunct.args[0], "=", right); k != nil {
				k.subquery = conjunct.subquery
				return k
			}
		}
	}
	return nil
}

// chooseAccessPath returns the best way to read the table of item. Ties go to the primary key, and
// then to the oldest index.
func (p *joinPlanner) chooseAccessPath(item *fromItem, conjuncts []*expr) *accessPath {
	if p.scope.ClusterVersion >= 6 {
		return p.planAccess(item, conjuncts)
	}
	var constraints []*constraint
	for _, conjunct := range conjuncts {
		if k := extractConstraint(conjunct, item.relation, p.pending); k != nil {
			constraints = append(constraints, k)
		}
	}
	best := newAccessPath(item, nil, constraints, p.order)
	for _, index := range item.table.Definition.Indexes {
		applicable, isUsable := constraints, !index.IsBuilding
		if isUsable && index.HasExpressions() {
			applicable, isUsable = p.listExpressionConstraints(item, index, conjuncts)
			applicable = append(applicable, constraints...)
		}
		if !isUsable {
			continue
		}
		if path := newAccessPath(item, index, applicable, p.order); path.score > best.score && path.isUsable() && (!index.IsPersonal || !slices.ContainsFunc(path.prefix, isPersonalList)) {
			best = path
		}
	}
	best.conjuncts = conjuncts
	return best
}

// findConstraint returns a constraint on the column with one of comparisons, or nil. It prefers a single value.
func findConstraint(constraints []*constraint, ordinal int, comparisons ...string) *constraint {
	var found *constraint
	for _, k := range constraints {
		if k.ordinal == ordinal && slices.Contains(comparisons, k.comparison) && (found == nil || k.isSingleValue() && !found.isSingleValue()) {
			found = k
		}
	}
	return found
}

func isPersonalList(k *constraint) bool { return k.conjunct.isPersonal() && !k.isSingleValue() }

func newAccessPath(item *fromItem, index *catalog.Index, constraints []*constraint, order *ordering) *accessPath {
	path := &accessPath{item: item, index: index}
	if path.home = findConstraint(constraints, item.table.Definition.GetHomeColumn(), "="); path.home != nil {
		path.score += homeScore
	}
	keyColumns := item.table.GetKeyColumns(index)
	for _, ordinal := range keyColumns {
		k := findConstraint(constraints, ordinal, "=")
		if k == nil {
			path.lower, path.upper = findConstraint(constraints, ordinal, ">", ">="), findConstraint(constraints, ordinal, "<", "<=")
			break
		}
		path.prefix = append(path.prefix, k)
		if path.score += equalityScore; !k.isSingleValue() {
			path.score -= listPenalty
		}
	}
	for _, bound := range []*constraint{path.lower, path.upper} {
		if bound != nil {
			path.score += rangeScore
		}
	}
	path.isUnique = len(path.prefix) == len(keyColumns) && (index == nil || index.HasUniqueEntries()) &&
		!slices.ContainsFunc(path.prefix, func(k *constraint) bool { return k.isNullTest })
	if path.isUnique {
		// A longer unique key is no better than a shorter one.
		path.score += uniqueScore - equalityScore*len(keyColumns)
	}
	// Each element of a list visits all homes.
	if order != nil && (!path.visitsAllHomes() || !path.hasList()) {
		if path.isSorted, path.isReverse = path.findDirection(order, path.isFixed); path.isSorted && order.isLimited {
			path.score += sortedScore
		}
	}
	return path
}

// listEqualities returns the constraints on the home and the prefix, in key order.
func (path *accessPath) listEqualities() []*constraint {
	if path.home == nil {
		return path.prefix
	}
	return slices.Concat([]*constraint{path.home}, path.prefix)
}

// listConstraints returns all constraints of the key range.
func (path *accessPath) listConstraints() []*constraint {
	return slices.DeleteFunc(append(slices.Clone(path.listEqualities()), path.lower, path.upper), func(k *constraint) bool { return k == nil })
}

// listBranches returns the branches of all candidates, or path itself if it has none.
func (path *accessPath) listBranches() (branches []branch) {
	if path.candidates == nil {
		return []branch{{accessPath: path}}
	}
	for _, listed := range path.candidates {
		branches = append(branches, listed.branches...)
	}
	return branches
}

func (path *accessPath) visitsAllHomes() bool {
	if path.candidates != nil {
		return slices.ContainsFunc(path.listBranches(), func(b branch) bool { return b.visitsAllHomes() && len(b.homeTests) == 0 })
	}
	return path.home == nil && path.item.table.Definition.GetHomeColumn() >= 0
}

func (path *accessPath) isPersonal() bool { return path.index != nil && path.index.IsPersonal }

// isUsable is false for a range of a personal index, which has no order.
func (path *accessPath) isUsable() bool { return path.isUnique || !path.isPersonal() }

// restrictsKeys reports whether the path reads less than whole homes.
func (path *accessPath) restrictsKeys() bool {
	return len(path.prefix) > 0 || path.lower != nil || path.upper != nil
}

// countLists counts the lists in the prefix.
func (path *accessPath) countLists() int {
	lists, _ := partition(path.prefix, func(k *constraint) bool { return !k.isSingleValue() })
	return len(lists)
}

// isPoint reports whether the path reads at most one key.
func (path *accessPath) isPoint() bool {
	return path.isUnique && !path.visitsAllHomes() && !path.hasList()
}

func (path *accessPath) hasList() bool {
	return slices.ContainsFunc(path.listEqualities(), func(k *constraint) bool { return !k.isSingleValue() })
}

// isFixed reports whether all rows of the path have one value at ordinal.
func (path *accessPath) isFixed(ordinal int) bool {
	return slices.ContainsFunc(path.listEqualities(), func(k *constraint) bool { return k.ordinal == ordinal && k.isSingleValue() })
}

// isFixedInEachSpan is isFixed for the rows of one home and one combination of the lists.
func (path *accessPath) isFixedInEachSpan(ordinal int) bool {
	return ordinal == path.item.table.Definition.GetHomeColumn() || slices.ContainsFunc(path.prefix, func(k *constraint) bool { return k.ordinal == ordinal })
}

// findDirection reports whether rows that agree in the columns that isFixed accepts are in order in the index of path.
func (path *accessPath) findDirection(order *ordering, isFixed func(ordinal int) bool) (isSorted, isReverse bool) {
	scanned, definition := path.item.table, path.item.table.Definition
	if path.index != nil && path.index.IsUnique && !path.index.HasUniqueEntries() {
		return false, false // the entry of a row that satisfies the predicate is not ordered by its primary key
	}
	var remaining []int
	for _, ordinal := range slices.Concat([]int{definition.GetHomeColumn()}, scanned.GetKeyColumns(path.index), definition.GetKeyColumns()) {
		if ordinal >= 0 && !isFixed(ordinal) && !slices.Contains(remaining, ordinal) {
			remaining = append(remaining, ordinal)
		}
	}
	isFirst := true
	for i, sorted := range order.columns {
		if len(remaining) == 0 && order.isOnlyTable {
			break
		}
		if sorted == nil || sorted.relation != path.item.relation {
			return false, false
		}
		key, ordinal := order.keys[i], sorted.getOrdinal()
		if isFixed(ordinal) {
			continue
		}
		if len(remaining) == 0 || remaining[0] != ordinal {
			return false, false
		}
		stored := scanned.GetElementOrder(path.index, ordinal)
		if isFirst {
			isReverse = key.isDescending != stored.IsDescending
		}
		if isReverse {
			stored = stored.Reverse()
		}
		mayBeNull := !order.ignoresNulls && (ordinal >= len(definition.Columns) || !definition.Columns[ordinal].IsNotNull)
		if key.isDescending != stored.IsDescending || key.isNullsFirst != stored.IsNullsFirst && mayBeNull {
			return false, false
		}
		remaining, isFirst = remaining[1:], false
	}
	return true, isReverse
}

// listResidualConjuncts returns the conjuncts that the key range does not imply.
func (path *accessPath) listResidualConjuncts() []*expr {
	used := path.listConstraints()
	_, residual := partition(path.conjuncts, func(conjunct *expr) bool {
		return slices.ContainsFunc(used, func(k *constraint) bool { return k.conjunct == conjunct && !k.isRounded })
	})
	return residual
}

// getKeyName returns the name of the column, or the text of the index expression, that k constrains.
func (path *accessPath) getKeyName(k *constraint) string {
	columns := path.item.table.Definition.Columns
	if k.ordinal >= len(columns) {
		return path.index.Keys[k.ordinal-len(columns)].Expression
	}
	return columns[k.ordinal].Name
}
