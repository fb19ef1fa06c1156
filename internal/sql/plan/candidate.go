package plan

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxVariantCount bounds the ways in which the guarded constraints of a statement are tried on one index.
const maxVariantCount = 16

// sortedness is how much of an ORDER BY a scan satisfies.
type sortedness int

const (
	unsorted sortedness = iota
	// sortedInEachSpan lets a scan leave a span once that has supplied the rows of the LIMIT.
	sortedInEachSpan
	fullySorted
)

// branch is the path of one alternative.
type branch struct {
	*accessPath
	homeTests []*expr
	source    *subquery
}

// isUsable is also false for a hint in a personal index, which has no range to replace too many keys.
func (b branch) isUsable() bool {
	return b.accessPath.isUsable() && (!b.isPersonal() || b.source == nil || !b.source.isKeyHint)
}

// candidate is one way to find a superset of the rows of a table: the union of some branches.
type candidate struct {
	branches []branch
	// guards must be true for the arguments of an execution. They match an index's definition, or the prefix of a pattern.
	guards     []*expr
	score      int
	sortedness sortedness
	isReverse  bool
	// keyedConjuncts holds those that restrict its keys, and premises those that imply the predicate of a sparse index.
	keyedConjuncts map[*expr]bool
	premises       []*expr
}

// candidatePlanner lists the candidates for one table, from cluster version 6.
type candidatePlanner struct {
	*conditionAnalyzer
	conjuncts    []*expr
	order        *ordering
	common       alternative
	alternatives []alternative
}

// planAccess is chooseAccessPath from cluster version 6. If the schema does not determine one plain path, the result has candidates.
func (p *joinPlanner) planAccess(item *fromItem, conjuncts []*expr) *accessPath {
	planner := candidatePlanner{conditionAnalyzer: newConditionAnalyzer(p, item), conjuncts: conjuncts, order: p.order}
	planner.common, planner.alternatives = planner.analyzeConditions(conjuncts)
	candidates := planner.removeDominated(planner.listCandidates())
	if uncorrelated := candidates[0].removeCorrelatedDisjunctions(item, conjuncts); len(uncorrelated) < len(conjuncts) {
		planner.common, planner.alternatives = planner.analyzeConditions(uncorrelated)
		candidates = planner.removeDominated(planner.listCandidates())
	}
	path := &accessPath{item: item, candidates: candidates, score: candidates[0].score, order: p.order}
	path.isSorted = !slices.ContainsFunc(candidates, func(other *candidate) bool { return other.sortedness != fullySorted })
	if len(candidates) == 1 && candidates[0].isPlain() {
		path = candidates[0].branches[0].accessPath
	} else if !item.isRepeatable {
		// Without a hashLookup, a nested loop would repeat the slower scan if a guard fails.
		path.score = path.findUnguarded().score
	}
	path.conjuncts = conjuncts
	return path
}

// removeCorrelatedDisjunctions returns conjuncts without each OR that reads an outer row, if c is a union that ignores a hashable
// equality with that row. A hash table reads item once, whereas c may read most of it for each outer row.
func (c *candidate) removeCorrelatedDisjunctions(item *fromItem, conjuncts []*expr) []*expr {
	if len(c.branches) == 1 || c.isUnique() || !item.isRepeatable {
		return conjuncts
	}
	disjunctions, others := partition(conjuncts, func(conjunct *expr) bool { return conjunct.op == opOr && conjunct.readsOutside(item.relation) })
	unkeyed, _ := partition(others, func(conjunct *expr) bool { return !c.keyedConjuncts[conjunct] && conjunct.isRepeatable() })
	if len(disjunctions) == 0 || !slices.ContainsFunc(unkeyed, func(conjunct *expr) bool {
		return hasSelectiveKey([]*expr{conjunct}, conjunct.listOuterRelations(item.relation), listRelations(item))
	}) {
		return conjuncts
	}
	return others
}

// findUnguarded returns the best candidate of path that applies to all arguments.
func (path *accessPath) findUnguarded() *candidate {
	return path.candidates[slices.IndexFunc(path.candidates, func(other *candidate) bool { return len(other.guards) == 0 })]
}

// listCandidates returns them in order of score. Ties go to the primary key, and then to the oldest index.
func (p *candidatePlanner) listCandidates() (candidates []*candidate) {
	// bestBranches is parallel to p.alternatives, and has the candidate that consists of the best branch of each.
	bestBranches := make([]*candidate, len(p.alternatives))
	for _, index := range slices.Concat([]*catalog.Index{nil}, p.item.table.Definition.Indexes) {
		proof, isUsable := p.proveUsable(index)
		if !isUsable {
			continue
		}
		order, orderGuards := p.translateOrder(index)
		for _, variant := range p.listVariants(index, len(orderGuards) > 0) {
			variantOrder := order
			if len(orderGuards) > 0 && !variant.allowsGuards {
				variantOrder = p.order
			}
			found := p.newCandidate(index, variant, variantOrder, proof, bestBranches)
			if found == nil {
				continue
			}
			if variant.allowsGuards && found.sortedness != unsorted {
				found.guards = append(found.guards, orderGuards...)
			}
			if found.removeConstantGuards() {
				candidates = append(candidates, found)
			}
		}
	}
	if union := p.uniteBranches(bestBranches); union != nil && union.removeConstantGuards() {
		candidates = append(candidates, union)
	}
	slices.SortStableFunc(candidates, func(x, y *candidate) int { return cmp.Compare(y.score, x.score) })
	return candidates
}

// proveUsable returns false if index may lack a row, or the values of its expressions, whatever the arguments.
func (p *candidatePlanner) proveUsable(index *catalog.Index) (proof implication, isUsable bool) {
	if index == nil || index.IsBuilding || index.Predicate == "" || !index.IsSparse && !index.HasExpressions() {
		return proof, index == nil || !index.IsBuilding
	}
	predicate := p.bindIndexExpression(index, index.Predicate)
	if predicate == nil {
		return proof, false
	}
	return p.proveImplication(p.conjuncts, predicate)
}

// translateOrder returns p.order with the expressions of index as columns, which they are if guards are true.
func (p *candidatePlanner) translateOrder(index *catalog.Index) (order *ordering, guards []*expr) {
	if p.order == nil || index == nil || !index.HasExpressions() {
		return p.order, nil
	}
	order = new(*p.order)
	order.columns = slices.Clone(order.columns)
	for i, sorted := range order.exprs {
		for _, indexed := range p.expressions {
			if indexed.index != index || order.columns[i] != nil {
				continue
			}
			if tests, isMatch := matchStoredExpression(p.compiler, sorted, indexed.stored); isMatch {
				order.columns[i], guards = indexed.column, append(guards, tests...)
			}
		}
	}
	return order, guards
}

// variant is a selection of the common constraints for one index.
type variant struct {
	constraints  []*constraint
	allowsGuards bool
}

// selectConstraints returns those of constraints that apply to index, the ones without guards first.
func selectConstraints(constraints []*constraint, index *catalog.Index, allowsGuards bool) []*constraint {
	var unguarded, guarded []*constraint
	for _, k := range constraints {
		if isApplicable := k.index == nil || k.index == index; isApplicable && len(k.guards) == 0 {
			unguarded = append(unguarded, k)
		} else if isApplicable && allowsGuards {
			guarded = append(guarded, k)
		}
	}
	return append(unguarded, guarded...)
}

// listVariants returns the variant without guards, and then one for each way to give every key element one guarded conjunct.
// Until the arguments are known, `data->>$1` matches every index on a field of data.
func (p *candidatePlanner) listVariants(index *catalog.Index, hasGuardedOrder bool) []variant {
	unguarded := selectConstraints(p.common.constraints, index, false)
	guarded := selectConstraints(p.common.constraints, index, true)[len(unguarded):]
	hasGuards := func(term alternative) bool {
		return slices.ContainsFunc(term.constraints, func(k *constraint) bool { return len(k.guards) > 0 })
	}
	if len(guarded) == 0 && !hasGuardedOrder && !slices.ContainsFunc(p.alternatives, hasGuards) {
		return []variant{{constraints: unguarded}}
	}
	variants := []variant{{unguarded, true}}
	for _, ordinal := range p.item.table.GetKeyColumns(index) {
		var extended []variant
		for _, earlier := range variants {
			for i, k := range guarded {
				if k.ordinal == ordinal && (i == 0 || guarded[i-1].conjunct != k.conjunct) && len(extended) < maxVariantCount {
					// The others follow, so that two conjuncts can give the two bounds of a range.
					others, _ := partition(slices.Concat(guarded[i:], guarded[:i]), func(other *constraint) bool { return other.ordinal == ordinal })
					extended = append(extended, variant{slices.Concat(earlier.constraints, others), true})
				}
			}
		}
		if extended != nil {
			variants = extended
		}
	}
	return append([]variant{{constraints: unguarded}}, variants...)
}

// newCandidate returns nil if index cannot find the rows. It also offers the branch of each alternative to bestBranches.
func (p *candidatePlanner) newCandidate(index *catalog.Index, v variant, order *ordering, proof implication, bestBranches []*candidate) *candidate {
	plain := newAccessPath(p.item, index, v.constraints, nil)
	branches, isRestricted := make([]branch, len(p.alternatives)), len(p.alternatives) > 0
	for i, term := range p.alternatives {
		own := selectConstraints(term.constraints, index, v.allowsGuards)
		path := newAccessPath(p.item, index, slices.Concat(own, v.constraints), nil)
		branches[i] = branch{path, slices.Concat(p.common.homeTests, term.homeTests), term.source}
		usesTerm := len(term.homeTests) > 0 || slices.ContainsFunc(path.listConstraints(), func(k *constraint) bool { return slices.Contains(own, k) })
		isRestricted = isRestricted && usesTerm && path.score >= plain.score
		if usesTerm && branches[i].isUsable() && (bestBranches[i] == nil || path.score > bestBranches[i].score) {
			bestBranches[i] = &candidate{branches: branches[i : i+1], guards: proof.guards, score: path.score, premises: proof.premises}
		}
	}
	if !isRestricted || plain.isPoint() {
		branches = []branch{{accessPath: plain, homeTests: p.common.homeTests}}
	}
	if slices.ContainsFunc(branches, func(b branch) bool { return !b.isUsable() }) {
		return nil
	}
	found := p.newUnion(branches, proof.guards, proof.premises)
	if order != nil && len(order.keys) > 0 {
		found.matchOrder(plain, order)
	}
	if index != nil && index.IsSparse && (found.branches[0].restrictsKeys() || found.sortedness != unsorted && order.isLimited) {
		found.score += sparseScore
	}
	return found
}

// newReadOnlyGuard returns the guard of a candidate that looks up several personal values. The record of a sequenced transaction would
// have the hash bucket of each, of which a scan publishes none.
func newReadOnlyGuard() *expr {
	return newNode(expr{op: opFunction, typ: boolType, name: "is read-only", generated: func(c *eval.Context) (value.Value, error) {
		return value.NewBool(c.Mode == eval.ReadOnly), nil
	}})
}

func (p *candidatePlanner) newUnion(branches []branch, guards, premises []*expr) *candidate {
	union := &candidate{branches: branches, guards: slices.Clone(guards), premises: premises, score: branches[0].score, keyedConjuncts: map[*expr]bool{}}
	hasPersonalList := false
	for _, b := range branches {
		union.score = min(union.score, b.score)
		for _, k := range b.listConstraints() {
			hasPersonalList = hasPersonalList || isPersonalList(k) || k.conjunct.isPersonal() && !slices.Contains(p.common.constraints, k)
			union.keyedConjuncts[k.conjunct], union.guards = true, append(union.guards, k.guards...)
		}
	}
	if hasPersonalList {
		union.guards = append(union.guards, newReadOnlyGuard())
	}
	if !union.isSingleBranch() && union.score >= equalityScore {
		union.score -= listPenalty
	}
	return union
}

// uniteBranches returns the union of parts, each of which has one branch, or nil unless they restrict the keys of several indexes.
func (p *candidatePlanner) uniteBranches(parts []*candidate) *candidate {
	if slices.ContainsFunc(parts, func(part *candidate) bool { return part == nil || !part.branches[0].restrictsKeys() }) ||
		!slices.ContainsFunc(parts, func(part *candidate) bool { return part.branches[0].index != parts[0].branches[0].index }) {
		return nil
	}
	var branches []branch
	var guards, premises []*expr
	var indexes []*catalog.Index
	for _, part := range parts {
		if branches = append(branches, part.branches[0]); !slices.Contains(indexes, part.branches[0].index) {
			indexes, guards, premises = append(indexes, part.branches[0].index), append(guards, part.guards...), append(premises, part.premises...)
		}
	}
	return p.newUnion(branches, guards, premises)
}

// removeConstantGuards returns false if a guard is never true.
func (c *candidate) removeConstantGuards() bool {
	var constants []*expr
	constants, c.guards = partition(c.guards, func(guard *expr) bool { return guard.op == opConstant })
	return !slices.ContainsFunc(constants, func(guard *expr) bool { return !guard.constant.GetBool() })
}

func (c *candidate) isSingleBranch() bool { return len(c.branches) == 1 && c.branches[0].source == nil }

func (c *candidate) isUnique() bool {
	return !slices.ContainsFunc(c.branches, func(b branch) bool { return !b.isUnique })
}

// matchOrder sets the sortedness of c, whose branches use the index of plain. plain has the constraints that they share.
func (c *candidate) matchOrder(plain *accessPath, order *ordering) {
	first := c.branches[0].accessPath
	if first.isPersonal() && !first.isPoint() || first.isPersonal() && !c.isSingleBranch() {
		return
	}
	var isSorted bool
	if isSorted, c.isReverse = plain.findDirection(order, plain.isFixed); isSorted {
		c.sortedness = fullySorted
	} else if order.isLimited && !c.isUnique() && first.countLists() <= 1 && !slices.ContainsFunc(c.branches, func(b branch) bool { return len(b.prefix) != len(first.prefix) }) {
		if isSorted, c.isReverse = first.findDirection(order, first.isFixedInEachSpan); isSorted {
			c.sortedness = sortedInEachSpan
		}
	}
	if order.isLimited {
		c.score += int(c.sortedness) * sortedScore / int(fullySorted)
	}
	if c.isSingleBranch() {
		first.score, first.isSorted, first.isReverse = c.score, c.sortedness == fullySorted, c.isReverse
	}
}

// isPlain reports whether a tableScan of the only branch of c, which needs no spans in advance, reads the same rows in the same order.
func (c *candidate) isPlain() bool {
	b := c.branches[0]
	needsSpans := func(k *constraint) bool {
		return k.isNullTest || k.isLossy || !k.isSingleValue() && (k.conjunct.isPersonal() || b.item.table.GetElementOrder(b.index, k.ordinal).IsDescending)
	}
	return c.isSingleBranch() && len(c.guards) == 0 && c.sortedness != sortedInEachSpan && !slices.ContainsFunc(b.listConstraints(), needsSpans) &&
		(!b.visitsAllHomes() || c.sortedness == unsorted || !b.hasList()) &&
		(b.home != nil && b.home.isSingleValue() || !slices.ContainsFunc(b.homeTests, func(test *expr) bool { return !c.keyedConjuncts[test] }))
}

// dominates reports whether c, which precedes other, is never much slower than that.
func (c *candidate) dominates(other *candidate, order *ordering) bool {
	if c.isUnique() {
		return true
	}
	for conjunct := range other.keyedConjuncts {
		if !c.keyedConjuncts[conjunct] {
			return false
		}
	}
	if slices.ContainsFunc(other.premises, func(premise *expr) bool { return !c.keyedConjuncts[premise] && !slices.Contains(c.premises, premise) }) ||
		len(other.premises) > 0 && len(c.premises) > 0 && c.branches[0].index != other.branches[0].index {
		return false
	}
	// IS NULL is often true for most rows, which a scan of the primary key reads faster.
	if first := c.branches[0]; first.index != nil && other.branches[0].index == nil && (order == nil || !order.isLimited) && first.lower == nil && first.upper == nil &&
		len(first.prefix) == 1 && first.prefix[0].isNullTest {
		return false
	}
	// The rows of one partition are few and on one node, so a sorted scan of whole homes is no rival.
	isInPartition := c.branches[0].index == nil && len(c.branches[0].prefix) > 0 && !other.branches[0].restrictsKeys()
	return order == nil || !order.isLimited || c.sortedness >= other.sortedness || isInPartition
}

// removeDominated returns the candidates that an execution may choose.
func (p *candidatePlanner) removeDominated(candidates []*candidate) (kept []*candidate) {
	for _, other := range candidates {
		if !slices.ContainsFunc(kept, func(c *candidate) bool { return len(c.guards) == 0 && c.dominates(other, p.order) }) {
			kept = append(kept, other)
		}
	}
	return kept
}
