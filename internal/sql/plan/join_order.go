package plan

import "slices"

// Terms of the score by which the next item to join is chosen, on the scale of accessPath.score.
const (
	// derivedScore puts a subquery or a function before a table that no key restricts, which can then be a lookup.
	derivedScore = 8
	// connectedScore avoids cross products.
	connectedScore = 500
	// maxDerivedEqualityCount bounds the equalities that transitivity adds to one join.
	maxDerivedEqualityCount = 256
)

// joinPlanner orders the joins of one FROM clause by rules. It uses no statistics, since every
// replica must build the same plan.
type joinPlanner struct {
	*compiler
	// relations lists those of the whole clause, and isSingleItem means that it has no join.
	relations    []*relation
	isSingleItem bool
	// pending holds the relations whose registers are not set at the point being planned. All others are constants.
	pending []*relation
	// order is the ORDER BY that the first table may satisfy, or nil once that table is chosen.
	order    *ordering
	isSorted bool
}

// buildFrom joins items and applies conjuncts. It reports whether the rows are in order, which may be nil.
func (b *compiler) buildFrom(items []*fromItem, conjuncts []*expr, order *ordering) (*operator, bool) {
	if len(items) == 0 {
		return b.buildFilter(newSingleRow(), conjuncts), false
	}
	p := &joinPlanner{compiler: b, relations: listRelations(items...), pending: listRelations(items...), order: order}
	p.isSingleItem = len(items) == 1 && items[0].relation != nil
	if len(p.pending) > 1 {
		markJoinedQueries(items...)
	}
	if order != nil {
		order.isOnlyTable = p.isSingleItem
	}
	if b.scope.ClusterVersion >= 6 {
		conjuncts = p.rewriteSemiJoins(items, conjuncts)
	}
	return p.buildInnerJoins(items, conjuncts), p.isSorted
}

// partition returns the elements of list that matches accepts, and the others.
func partition[T any](list []T, matches func(T) bool) (accepted, rest []T) {
	for _, element := range list {
		if matches(element) {
			accepted = append(accepted, element)
		} else {
			rest = append(rest, element)
		}
	}
	return accepted, rest
}

func subtractRelations(relations, removed []*relation) []*relation {
	_, rest := partition(relations, func(r *relation) bool { return slices.Contains(removed, r) })
	return rest
}

// selectApplicable splits conjuncts into those that can be tested as soon as item is joined, and the others.
func (p *joinPlanner) selectApplicable(item *fromItem, conjuncts []*expr) (applicable, rest []*expr) {
	later := subtractRelations(p.pending, listRelations(item))
	return partition(conjuncts, func(conjunct *expr) bool { return !conjunct.readsAny(later) })
}

// flattenInnerJoins replaces each inner join in items by its sides, and adds its conditions to conjuncts.
func flattenInnerJoins(items []*fromItem, conjuncts []*expr) ([]*fromItem, []*expr) {
	var flat []*fromItem
	for _, item := range items {
		if item.relation != nil || item.kind != innerJoin {
			flat = append(flat, item)
			continue
		}
		var sides []*fromItem
		sides, conjuncts = flattenInnerJoins([]*fromItem{item.left, item.right}, slices.Concat(item.conditions, conjuncts))
		flat = append(flat, sides...)
	}
	return flat, conjuncts
}

// buildInnerJoins joins items greedily, the most restricted first, and applies all conjuncts.
func (p *joinPlanner) buildInnerJoins(items []*fromItem, conjuncts []*expr) *operator {
	items, conjuncts = flattenInnerJoins(items, conjuncts)
	if len(items) == 1 && items[0].table != nil {
		return p.buildItem(items[0], conjuncts)
	}
	oneTime, conjuncts := p.selectOneTimeConditions(items, conjuncts)
	// A volatile conjunct must run once for each joined row. A personal one waits for all shared
	// conditions, so that a row of another home that they reject does not fail the statement.
	final, conjuncts := partition(conjuncts, func(conjunct *expr) bool { return conjunct.isVolatile || conjunct.isPersonal() })
	conjuncts = p.pushIntoVolatileItems(items, p.deriveEqualities(conjuncts, nil))
	final = p.pushIntoVolatileItems(items, final)
	var joined *operator
	var joinedRelations []*relation
	for len(items) > 0 {
		index := p.chooseItem(items, slices.Concat(conjuncts, final), joinedRelations)
		item := items[index]
		items = slices.Delete(items, index, index+1)
		var applicable, keys []*expr
		applicable, conjuncts = p.selectApplicable(item, conjuncts)
		keys, final = p.selectPersonalKeys(item, applicable, final, joinedRelations)
		if applicable = append(applicable, keys...); joined == nil {
			joined = p.buildItem(item, applicable)
		} else {
			joined = p.buildJoin(innerJoin, joined, joinedRelations, item, applicable)
		}
		joinedRelations = append(joinedRelations, listRelations(item)...)
	}
	return p.buildOneTimeFilter(p.buildFilter(joined, final), oneTime)
}

// selectPersonalKeys returns those of the postponed conjuncts that are needed to find the rows of
// item, through a personal index or as the keys of a join, and the others.
func (p *joinPlanner) selectPersonalKeys(item *fromItem, applicable, postponed []*expr, joined []*relation) (keys, rest []*expr) {
	candidates, _ := p.selectApplicable(item, postponed)
	if p.scope.ClusterVersion >= 6 && p.isSingleItem && item.restrict != nil && !slices.ContainsFunc(postponed, (*expr).mustEvaluate) {
		return postponed, nil // a view may have a personal index, and its filter still tests them last
	}
	if p.scoreItem(item, slices.Concat(applicable, candidates)) > p.scoreItem(item, applicable) {
		return partition(postponed, func(conjunct *expr) bool {
			isKey := conjunct.isCall("=") || p.scope.ClusterVersion >= 6 && (conjunct.isCall(inListName) || conjunct.isCall(inArrayName) || conjunct.op == opOr)
			return isKey && !conjunct.isVolatile && slices.Contains(candidates, conjunct)
		})
	}
	own := listRelations(item)
	if hasSelectiveKey(applicable, joined, own) {
		return nil, postponed
	}
	return partition(postponed, func(conjunct *expr) bool {
		_, _, isKey := splitJoinKey(conjunct, joined, own)
		return isKey && slices.Contains(candidates, conjunct)
	})
}

// chooseItem returns the index of the item to join next.
func (p *joinPlanner) chooseItem(items []*fromItem, conjuncts []*expr, joined []*relation) int {
	best, bestScore := 0, -1
	for i, item := range items {
		own := listRelations(item)
		if item.readsAny(subtractRelations(p.pending, own)) {
			continue
		}
		applicable, _ := p.selectApplicable(item, conjuncts)
		score := p.scoreItem(item, applicable)
		if slices.ContainsFunc(applicable, func(conjunct *expr) bool { return conjunct.readsAny(joined) && conjunct.readsAny(own) }) {
			score += connectedScore
		}
		// A view follows the list of values that can give it keys.
		if last := (&joinPlanner{compiler: p.compiler, pending: own}); len(joined) == 0 && len(items) > 1 && last.canLookUpInputs(item, conjuncts) {
			score--
		}
		if score > bestScore {
			best, bestScore = i, score
		}
	}
	return best
}

// scoreItem rates how well conjuncts restrict the first table that item reads.
func (p *joinPlanner) scoreItem(item *fromItem, conjuncts []*expr) int {
	switch {
	case item.table != nil:
		return p.chooseAccessPath(item, conjuncts).score
	case item.findLookup(conjuncts, p.pending) != nil:
		return derivedScore + equalityScore
	case item.relation != nil:
		return derivedScore
	case item.kind == leftJoin:
		return p.scoreItem(item.left, conjuncts)
	case item.kind == innerJoin:
		return max(p.scoreItem(item.left, conjuncts), p.scoreItem(item.right, conjuncts))
	}
	return 0
}

// buildItem produces the rows of item that satisfy conjuncts, and removes its relations from p.pending.
func (p *joinPlanner) buildItem(item *fromItem, conjuncts []*expr) *operator {
	if item.relation == nil {
		return p.buildJoinItem(item, conjuncts)
	}
	buildDerived := func(conjuncts []*expr) *operator {
		if item.restrict != nil {
			conjuncts = item.restrict(conjuncts)
		}
		return p.buildFilter(item.build(), conjuncts)
	}
	var source *operator
	if item.table != nil {
		path := p.chooseAccessPath(item, conjuncts)
		p.isSorted = p.isSorted || path.isSorted
		source = p.buildTableAccess(path)
	} else if item.lookup = item.findLookup(conjuncts, p.pending); item.lookup != nil {
		source = buildDerived(conjuncts)
	} else if p.canLookUpInputs(item, conjuncts) {
		source = p.buildDerivedLookup(item, conjuncts, buildDerived)
	} else {
		source = p.buildHashLookup(&accessPath{item: item, conjuncts: conjuncts}, buildDerived)
	}
	p.pending, p.order = subtractRelations(p.pending, listRelations(item)), nil
	return source
}

func (p *joinPlanner) buildJoinItem(item *fromItem, conjuncts []*expr) *operator {
	if item.kind == innerJoin {
		return p.buildInnerJoins([]*fromItem{item}, conjuncts)
	}
	var pushed []*expr
	if item.kind == leftJoin {
		nullable := listRelations(item.right)
		conjuncts, pushed = partition(conjuncts, func(conjunct *expr) bool { return conjunct.isVolatile || conjunct.readsAny(nullable) })
	} else {
		p.order = nil
	}
	left := p.buildItem(item.left, pushed)
	conditions := item.conditions
	if item.kind == leftJoin {
		conditions = p.deriveEqualities(conditions, pushed)
	}
	return p.buildFilter(p.buildJoin(item.kind, left, listRelations(item.left), item.right, conditions), conjuncts)
}

// buildJoin joins item to the rows of left, which are in leftRelations.
func (p *joinPlanner) buildJoin(kind joinKind, left *operator, leftRelations []*relation, item *fromItem, conditions []*expr) *operator {
	own := listRelations(item)
	joining, local := partition(conditions, func(conjunct *expr) bool {
		return kind == fullJoin || conjunct.isVolatile || conjunct.readsAny(leftRelations)
	})
	isLookup := kind != fullJoin && p.scoreItem(item, conditions) >= p.scoreItem(item, local)+rangeScore
	// A hash join would read item again in each run of a correlated query, whereas a hashLookup keeps its table.
	// It would also read every home, although the rows of left name only some.
	isLookup = isLookup || kind != fullJoin && (p.isCorrelated || p.takesHomeFromLeft(item, conditions, local)) && p.canHashLookup(item, conditions, leftRelations)
	isLookup = isLookup || kind != fullJoin && p.hasOnlyRestrictedScans() && p.canLookUpInputs(item, conditions)
	if isLookup || item.readsAny(leftRelations) {
		return buildNestedLoop(kind, left, p.buildItem(item, conditions), listUsedRegisters(own...))
	}
	return p.buildHashJoin(kind, left, p.buildItem(item, local), leftRelations, own, joining)
}

// takesHomeFromLeft reports whether only the joining conditions restrict the homes of item, and no earlier scan visits all homes.
func (p *joinPlanner) takesHomeFromLeft(item *fromItem, conditions, local []*expr) bool {
	return p.scope.ClusterVersion >= 6 && item.table != nil && p.chooseAccessPath(item, local).visitsAllHomes() && !p.chooseAccessPath(item, conditions).visitsAllHomes() &&
		!slices.ContainsFunc(p.locality.scans, func(earlier generatedScan) bool { return earlier.path.visitsAllHomes() })
}

// canHashLookup reports whether a hashLookup can find the rows of item that join a row of left.
func (p *joinPlanner) canHashLookup(item *fromItem, conditions []*expr, left []*relation) bool {
	return item.relation != nil && item.isRepeatable && !p.scope.IsVersion1 && hasSelectiveKey(conditions, left, listRelations(item)) &&
		!slices.ContainsFunc(conditions, func(conjunct *expr) bool { return !conjunct.isRepeatable() })
}

// deriveEqualities adds `b = x` to conjuncts for each `a = b` between columns, if conjuncts or facts
// has `a = x` for an x that reads no row. A join on the home column then reads one home.
func (p *joinPlanner) deriveEqualities(conjuncts, facts []*expr) []*expr {
	isEquality := func(e *expr) bool {
		return e.isCall("=") && !e.isPersonal() && !e.isVolatile && haveSameEncoding(e.args[0].typ.Kind, e.args[1].typ.Kind)
	}
	readsRow := func(e *expr) bool { return e.op == opColumn || e.op == opSubquery }
	constants := map[*column]*expr{}
	for _, fact := range slices.Concat(conjuncts, facts) {
		for side := 0; side < 2 && isEquality(fact); side++ {
			if tested, other := fact.args[side], fact.args[1-side]; tested.op == opColumn && !other.contains(readsRow) {
				constants[tested.column] = other
			}
		}
	}
	derived := slices.Clone(conjuncts)
	for count := -1; count != len(derived) && len(derived) < len(conjuncts)+maxDerivedEqualityCount; {
		count = len(derived)
		for _, conjunct := range conjuncts {
			if !isEquality(conjunct) || conjunct.args[0].op != opColumn || conjunct.args[1].op != opColumn {
				continue
			}
			for side, known := range conjunct.args {
				other := conjunct.args[1-side]
				if constants[known.column] != nil && constants[other.column] == nil && slices.Contains(p.pending, other.column.relation) {
					constants[other.column] = constants[known.column]
					args := slices.Clone(conjunct.args)
					args[side] = constants[known.column]
					derived = append(derived, conjunct.withArguments(args...))
				}
			}
		}
	}
	return derived
}
