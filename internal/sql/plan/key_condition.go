package plan

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These bound the disjunctive normal form of a condition. A disjunction beyond them restricts no key.
const (
	maxAlternativeCount = 1 << 16
	// The product of several disjunctions has at most this many alternatives, or as many as the largest of them.
	maxProductCount, maxNestedProductCount = 256, 16
)

// alternative is one term of the disjunctive normal form of a condition on a table.
type alternative struct {
	constraints []*constraint
	// homeTests read no column of the table but its home. No row of a home in which one is not true satisfies the term.
	homeTests []*expr
	// source, if set, repeats the term for each of its rows.
	source *subquery
}

// indexedExpression is an expression in the key of an index. column stands for it in constraints and orderings.
type indexedExpression struct {
	index  *catalog.Index
	stored *expr
	column *column
}

// conditionAnalyzer finds what the conditions on one table say about its keys. Its results may allow more rows than the
// conditions do.
type conditionAnalyzer struct {
	compiler *compiler
	item     *fromItem
	// pending is joinPlanner.pending, which includes the table.
	pending     []*relation
	expressions []indexedExpression
	// keyOrdinals lists the columns of the primary key and of all indexes.
	keyOrdinals []int
}

func newConditionAnalyzer(p *joinPlanner, item *fromItem) *conditionAnalyzer {
	definition, r := item.table.Definition, item.relation
	a := &conditionAnalyzer{compiler: p.compiler, item: item, pending: p.pending, keyOrdinals: slices.Clone(definition.PrimaryKey)}
	for _, index := range definition.Indexes {
		a.keyOrdinals = append(a.keyOrdinals, index.Columns...)
		for position, key := range index.Keys {
			if key.Expression == "" || index.IsBuilding {
				continue
			}
			if stored := a.bindIndexExpression(index, key.Expression); stored != nil {
				placeholder := &column{Column: Column{Type: stored.typ}, relation: r, register: r.base + len(definition.Columns) + position}
				a.expressions = append(a.expressions, indexedExpression{index, stored, placeholder})
			}
		}
	}
	return a
}

// bindIndexExpression returns nil if text has a mutable call, as an index from before cluster version 5 may. Its result in this
// session can differ from that in the entries. A call whose results have changed since the build equals no call of the statement.
func (a *conditionAnalyzer) bindIndexExpression(index *catalog.Index, text string) *expr {
	bound := a.compiler.bindRowExpression(a.item.relation, storedExpression{text, index.TimeZone, catalog.ResolveDefinitionVersion(index.ClusterVersion)})
	if bound.contains(isMutableCall) {
		return nil
	}
	return bound
}

// listColumnConstraints returns the constraints on the columns of the table that conjunct implies.
func (a *conditionAnalyzer) listColumnConstraints(conjunct *expr) []*constraint {
	r := a.item.relation
	if k := extractConstraint(conjunct, r, a.pending); k != nil {
		return []*constraint{k}
	}
	if conjunct.isVolatile || len(conjunct.args) == 0 || conjunct.args[0].op != opColumn || conjunct.args[0].column.relation != r {
		return nil
	}
	tested, last := conjunct.args[0], conjunct.args[len(conjunct.args)-1]
	k := &constraint{conjunct: conjunct, ordinal: tested.column.getOrdinal(), comparison: "="}
	switch {
	case tested.isPersonal():
		if !conjunct.isCall(inArrayName) || !isPersonalArrayParameter(last) || !haveSameEncoding(tested.typ.Kind, last.typ.Kind.GetElement()) {
			return nil
		}
		k.operands, k.isArray = []*expr{last}, true
	case conjunct.op == opIsNull:
		k.operands, k.isNullTest = []*expr{newConstant(value.Null, tested.typ)}, true
	case conjunct.isCall("IS TRUE"), conjunct.isCall("IS FALSE"):
		k.operands = []*expr{newConstant(value.NewBool(conjunct.name == "IS TRUE"), boolType)}
	case (conjunct.isCall("~~") || conjunct.isCall("starts_with")) && haveSameEncoding(tested.typ.Kind, value.Text) && last.isRepeatable() && !last.readsAny(a.pending):
		return a.listPrefixConstraints(*k, last)
	default:
		return nil
	}
	return []*constraint{k}
}

// listPrefixConstraints returns the bounds of the texts that match pattern in k.conjunct. They apply if it has a literal prefix.
func (a *conditionAnalyzer) listPrefixConstraints(k constraint, pattern *expr) []*constraint {
	derive := func(name string, result value.Type, operand *expr, apply func(string) value.Value) *expr {
		unary := func(_ *builtin.Environment, v value.Value) (value.Value, error) { return apply(v.GetText()), nil }
		return a.compiler.newCall(name, &builtin.Function{Result: result, IsStrict: true, Unary: unary}, operand)
	}
	prefix := pattern
	if k.conjunct.isCall("~~") {
		prefix = derive("pattern prefix", textType, pattern, func(text string) value.Value { return value.NewText(extractPatternPrefix(text)) })
	}
	k.isLossy = true
	k.guards = []*expr{derive("has prefix", boolType, prefix, func(text string) value.Value { return value.NewBool(text != "") })}
	lower, upper := k, k
	lower.comparison, lower.operands = ">=", []*expr{prefix}
	// No UTF-8 text has this byte.
	upper.comparison, upper.operands = "<", []*expr{derive("prefix end", textType, prefix, func(text string) value.Value { return value.NewText(text + "\xff") })}
	return []*constraint{&lower, &upper}
}

// extractPatternPrefix returns the text with which every match of a LIKE pattern starts.
func extractPatternPrefix(pattern string) string {
	var prefix []byte
	for i := 0; i < len(pattern) && pattern[i] != '%' && pattern[i] != '_'; i++ {
		if pattern[i] == '\\' {
			if i++; i == len(pattern) {
				break
			}
		}
		prefix = append(prefix, pattern[i])
	}
	return string(prefix)
}

// listKeyConstraints returns the constraints that conjunct implies on key columns and on indexed expressions.
func (a *conditionAnalyzer) listKeyConstraints(conjunct *expr) []*constraint {
	constraints := slices.DeleteFunc(a.listColumnConstraints(conjunct), func(k *constraint) bool { return !slices.Contains(a.keyOrdinals, k.ordinal) })
	for _, indexed := range a.expressions {
		rewritten, guards := a.replaceExpression(conjunct, indexed)
		if rewritten == nil {
			continue
		}
		for _, k := range a.listColumnConstraints(rewritten) {
			if k.ordinal == indexed.column.getOrdinal() {
				k.conjunct, k.index, k.guards = conjunct, indexed.index, slices.Concat(guards, k.guards)
				constraints = append(constraints, k)
			}
		}
	}
	return constraints
}

// replaceExpression returns conjunct with indexed.column in place of its expression, if guards are true. That is conjunct
// itself, an operand, or an operand under a cast. It returns nil if conjunct has none there.
func (a *conditionAnalyzer) replaceExpression(conjunct *expr, indexed indexedExpression) (rewritten *expr, guards []*expr) {
	if conjunct.isPersonal() {
		return nil, nil
	}
	if guards, isMatch := matchStoredExpression(a.compiler, conjunct, indexed.stored); isMatch {
		return indexed.column.newRead().withType(conjunct.typ), guards
	}
	for side, operand := range conjunct.args[:min(len(conjunct.args), 2)] {
		var replacement *expr
		if operand.isCall(castName) {
			replacement, guards = a.replaceExpression(operand, indexed)
		} else if tests, isMatch := matchStoredExpression(a.compiler, operand, indexed.stored); isMatch {
			replacement, guards = indexed.column.newRead().withType(operand.typ), tests
		}
		if replacement != nil {
			args := slices.Clone(conjunct.args)
			args[side] = replacement
			return conjunct.withArguments(args...), guards
		}
	}
	return nil, nil
}

// isHomeTest reports whether conjunct has one value for all rows of a home, and can be evaluated before any is read.
func (a *conditionAnalyzer) isHomeTest(conjunct *expr) bool {
	return conjunct.isRepeatable() && !conjunct.contains(func(node *expr) bool {
		return node.op == opColumn && slices.Contains(a.pending, node.column.relation) && !a.isHomeColumn(node)
	})
}

func (a *conditionAnalyzer) isHomeColumn(e *expr) bool {
	return e.op == opColumn && e.column.relation == a.item.relation && e.column.getOrdinal() == a.item.table.Definition.GetHomeColumn()
}

// analyzeConditions returns what conjuncts imply for every row, and the alternatives of their disjunctions. Those are nil if
// no disjunction restricts a key.
func (a *conditionAnalyzer) analyzeConditions(conjuncts []*expr) (common alternative, alternatives []alternative) {
	own := []*relation{a.item.relation}
	return a.expandConjunction(slices.DeleteFunc(slices.Clone(conjuncts), func(conjunct *expr) bool { return !conjunct.readsAny(own) }), maxProductCount)
}

func (a *conditionAnalyzer) expandConjunction(conjuncts []*expr, productLimit int) (common alternative, product []alternative) {
	var factors [][]alternative
	for _, conjunct := range conjuncts {
		constraints := a.listKeyConstraints(conjunct)
		if common.constraints = append(common.constraints, constraints...); a.isHomeTest(conjunct) {
			common.homeTests = append(common.homeTests, conjunct)
		} else if len(constraints) == 0 && !conjunct.isVolatile {
			if factor := a.expandDisjunction(conjunct, conjuncts); factor != nil {
				factors = append(factors, factor)
			}
		}
	}
	// The limit keeps the disjunctions that restrict the homes, and then the longest ones.
	slices.SortStableFunc(factors, func(x, y []alternative) int {
		return cmp.Or(cmp.Compare(a.countHomeless(x), a.countHomeless(y)), cmp.Compare(len(y), len(x)))
	})
	for _, factor := range factors {
		switch {
		case product == nil:
			product = factor
		case len(product)*len(factor) <= max(productLimit, len(product), len(factor)) && (!hasSource(product) || !hasSource(factor)):
			product = multiplyAlternatives(product, factor)
		}
	}
	return common, product
}

// countHomeless returns 1 if one of alternatives allows every home, and else 0.
func (a *conditionAnalyzer) countHomeless(alternatives []alternative) int {
	for _, term := range alternatives {
		if findConstraint(term.constraints, a.item.table.Definition.GetHomeColumn(), "=") == nil && len(term.homeTests) == 0 {
			return 1
		}
	}
	return 0
}

func hasSource(alternatives []alternative) bool {
	return slices.ContainsFunc(alternatives, func(term alternative) bool { return term.source != nil })
}

// multiplyAlternatives returns the conjunction of two disjunctions, of which at most one has a source.
func multiplyAlternatives(left, right []alternative) (product []alternative) {
	for _, x := range left {
		for _, y := range right {
			product = append(product, alternative{slices.Concat(x.constraints, y.constraints), slices.Concat(x.homeTests, y.homeTests), cmp.Or(x.source, y.source)})
		}
	}
	return product
}

// expandDisjunction returns the alternatives of an OR or of a row IN (subquery), which is one of siblings. It returns nil
// for any other conjunct, and if an alternative restricts nothing.
func (a *conditionAnalyzer) expandDisjunction(conjunct *expr, siblings []*expr) (alternatives []alternative) {
	if equalities := listRowEqualities(conjunct); equalities != nil {
		if term, _ := a.expandConjunction(equalities, 0); len(term.constraints) > 0 {
			term.source = conjunct.subquery
			return []alternative{term}
		}
	}
	if conjunct.op != opOr || conjunct.mustEvaluate() {
		return nil
	}
	for position, branch := range conjunct.args {
		// A scan computes the keys of every alternative, including one that the filter never reaches.
		_, eager := partition(splitConjuncts(nil, branch), mayReadTables)
		common, nested := a.expandConjunction(eager, maxNestedProductCount)
		if position > 0 {
			common.constraints = append(common.constraints, a.listBoundaryConstraints(conjunct.args[0], siblings)...)
		}
		switch {
		case nested != nil:
			alternatives = append(alternatives, multiplyAlternatives(nested, []alternative{common})...)
		case len(common.constraints)+len(common.homeTests) == 0:
			return nil
		default:
			alternatives = append(alternatives, common)
		}
		if len(alternatives) > maxAlternativeCount {
			return nil
		}
	}
	return alternatives
}

// mayReadTables reports whether e has a subquery or calls a routine, either of which may need another home.
func mayReadTables(e *expr) bool {
	return e.contains(func(node *expr) bool { return node.op == opSubquery || node.op == opRoutine })
}

// listBoundaryConstraints returns `x = v` if strict is `x > v` and one of siblings is `x >= v`, or the same with <. In
// `x >= v AND (x > v OR rest)`, the form of a row comparison, rest matters only for such rows.
func (a *conditionAnalyzer) listBoundaryConstraints(strict *expr, siblings []*expr) []*constraint {
	if !strict.isCall(">") && !strict.isCall("<") || !slices.ContainsFunc(siblings, func(sibling *expr) bool {
		return sibling.isCall(strict.name+"=") && slices.EqualFunc(sibling.args, strict.args, areEqual)
	}) {
		return nil
	}
	constraints := a.listKeyConstraints(strict)
	for _, k := range constraints {
		k.comparison = "="
	}
	return constraints
}

// listRowEqualities returns the comparisons of conjunct, a shared `(x, y) IN (subquery)` that is not correlated, with one row of
// the subquery. It returns nil for any other conjunct.
func listRowEqualities(conjunct *expr) []*expr {
	s := conjunct.subquery
	if conjunct.op != opSubquery || s.kind != anySubquery || len(s.query.outer) > 0 || conjunct.isVolatile {
		return nil
	}
	equalities := replaceNodes(splitConjuncts(nil, s.result), func(node *expr) *expr {
		if index := slices.Index(s.left, node.column); node.op == opColumn && index >= 0 {
			return conjunct.args[index].withType(node.typ)
		}
		return nil
	})
	if slices.ContainsFunc(equalities, func(e *expr) bool { return !e.isCall("=") }) {
		return nil
	}
	return equalities
}
