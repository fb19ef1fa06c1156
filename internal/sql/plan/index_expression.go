package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// indexClause is the queryLevel.clause of the stored expressions that only read one row.
const indexClause = "an index or USING expression"

// bindRowExpression binds a stored expression of the table of row. It does not mark the columns as used.
func (b *compiler) bindRowExpression(row *relation, stored storedExpression) *expr {
	defer func(registerCount int) { b.registerCount = registerCount }(b.registerCount) // the result reads no register of copied
	copied := b.newTableRelation(row.definition.Name, row.definition)
	bound := b.bindStored(indexClause, stored, nameRelation(copied, nil), b.resolveUnknown)
	return replaceNodes([]*expr{bound}, func(e *expr) *expr {
		if e.op != opColumn || e.column.relation != copied {
			return nil
		}
		return row.columns[e.column.getOrdinal()].newRead().withType(e.typ)
	})[0]
}

// checkRowExpression passes text, an expression over the columns of t, to check, and returns its type.
func checkRowExpression(c *catalog.Catalog, t *catalog.Table, text, timeZone string, check func(*compiler, *expr)) (value.Type, error) {
	return compile(newDefinitionScope(c), func(b *compiler) func() value.Type {
		e := b.bindRowExpression(b.newTableRelation(t.Name, t), storedExpression{text: text, timeZone: timeZone})
		if e.hasSubquery() || e.contains(func(node *expr) bool { return node.fieldNames != nil }) {
			abortUnsupported("a subquery or a whole-row reference in %s", indexClause)
		}
		check(b, e)
		return func() value.Type { return e.typ }
	})
}

// CheckConversion validates the USING expression that converts a column of t to target.
func CheckConversion(c *catalog.Catalog, t *catalog.Table, text, timeZone string, target Column) error {
	_, err := checkRowExpression(c, t, text, timeZone, func(b *compiler, e *expr) {
		if e.op != opConstant || e.typ != textType { // a literal has any type
			b.assign(e, "column", target, builtin.Assignment)
		}
	})
	return err
}

// InvalidObjectDefinition is the SQLSTATE of an index definition that PostgreSQL rejects too.
const InvalidObjectDefinition sqlerr.Code = "42P17"

// NewMutableIndexError returns the error for an index whose entries would not be a function of their rows.
func NewMutableIndexError() *sqlerr.Error {
	return sqlerr.New(InvalidObjectDefinition, "functions in an index expression or predicate must be marked IMMUTABLE")
}

func isMutableCall(e *expr) bool {
	return e.op == opRoutine || e.op == opFunction && e.function.Volatility != builtin.Immutable
}

func isClockCast(e *expr) bool { return e.op == opFunction && e.function.MayReadClock }

// isConstantClockCast reports whether e is such a cast of a constant, which is folded unless it needs the clock or fails.
func isConstantClockCast(e *expr) bool { return isClockCast(e) && e.args[0].op == opConstant }

// CheckIndexExpression validates an expression of an index of t, and returns its type. result is boolean for a predicate.
func CheckIndexExpression(c *catalog.Catalog, t *catalog.Table, text, timeZone string, result value.Type) (value.Type, error) {
	return checkRowExpression(c, t, text, timeZone, func(b *compiler, e *expr) {
		switch {
		case e.contains(isMutableCall), c.ClusterVersion >= 5 && e.contains(isConstantClockCast):
			abortWith(NewMutableIndexError())
		case result == boolType:
			b.coerceForClause(e, boolType, "WHERE")
		case !e.typ.Kind.IsIndexable():
			abortUnsupported("an index on an expression of type %s", e.typ)
		}
		if e.contains((*expr).isPersonal) {
			abort(sqlerr.InsufficientPrivilege, "an index expression or predicate cannot have a personal value")
		}
	})
}

// listExpressionConstraints returns the conjuncts that compare an expression of index as constraints on its ordinal. The result is false if
// they do not include the predicate, outside of which the entries lack the values of the expressions.
func (p *joinPlanner) listExpressionConstraints(item *fromItem, index *catalog.Index, conjuncts []*expr) (constraints []*constraint, isUsable bool) {
	// A call whose results have changed since the index was built equals no call of the statement.
	version := catalog.ResolveDefinitionVersion(index.ClusterVersion)
	// An index from before cluster version 5 may have a mutable call, whose result in this session differs from that in the entries.
	if index.Predicate != "" {
		predicate := p.bindRowExpression(item.relation, storedExpression{index.Predicate, index.TimeZone, version})
		if predicate.contains(isMutableCall) || !includesConjuncts(conjuncts, predicate) {
			return nil, false
		}
	}
	for position, key := range index.Keys {
		if key.Expression == "" {
			continue
		}
		indexed := p.bindRowExpression(item.relation, storedExpression{key.Expression, index.TimeZone, version})
		if indexed.contains(isMutableCall) {
			continue
		}
		for _, conjunct := range conjuncts {
			if conjunct.op != opFunction || commutedComparisons[conjunct.name] == "" || conjunct.isVolatile || conjunct.isPersonal() {
				continue
			}
			for side, comparison := range [...]string{conjunct.name, commutedComparisons[conjunct.name]} {
				if other := conjunct.args[1-side]; areEqual(conjunct.args[side], indexed) && !other.readsAny(p.pending) && haveSameEncoding(key.Type.Kind, other.typ.Kind) {
					constraints = append(constraints, &constraint{conjunct: conjunct, ordinal: len(item.relation.columns) + position, comparison: comparison, operands: []*expr{other}})
				}
			}
		}
	}
	return constraints, true
}

func includesConjuncts(conjuncts []*expr, predicate *expr) bool {
	return !slices.ContainsFunc(splitConjuncts(nil, predicate), func(required *expr) bool {
		return !slices.ContainsFunc(conjuncts, func(conjunct *expr) bool { return areEqual(conjunct, required) })
	})
}

// A client's literals are parameters, so only an execution can tell whether ON CONFLICT repeats those of an index.

// computedArbiter is a computed unique index that ON CONFLICT selects if all literalTests are true.
type computedArbiter struct {
	index        *catalog.Index
	literalTests []*expr
}

// matchStored is matchStoredExpression, and adds the tests of a match to a.
func (a *computedArbiter) matchStored(b *compiler, e, stored *expr) bool {
	tests, isMatch := matchStoredExpression(b, e, stored)
	if isMatch {
		a.literalTests = append(a.literalTests, tests...)
	}
	return isMatch
}

// matchAll reports whether each of stored matches its own element of given. It returns the number of the other elements.
func (a *computedArbiter) matchAll(b *compiler, given, stored []*expr) (extraCount int, isMatch bool) {
	given = slices.Clone(given)
	for _, required := range stored {
		index := slices.IndexFunc(given, func(e *expr) bool { return a.matchStored(b, e, required) })
		if index < 0 {
			return 0, false
		}
		given = slices.Delete(given, index, index+1)
	}
	return len(given), true
}

// chooseComputedArbiters is chooseArbiters for partial and expression indexes.
func (b *compiler) chooseComputedArbiters(target *writeTarget, inference *pg_query.InferClause) (arbiters []computedArbiter) {
	definition := target.table.Definition
	for _, index := range definition.Indexes {
		if !index.IsUnique || index.IsBuilding || !index.IsComputed() {
			continue
		}
		var givenKeys, givenConjuncts, keys, conjuncts []*expr
		b.withNames(target.names, func() {
			for _, node := range inference.GetIndexElems() {
				element := node.GetIndexElem()
				givenKeys = append(givenKeys, b.bindInClause("ON CONFLICT", cmp.Or(element.Expr, pg_query.MakeColumnRefNode([]*pg_query.Node{pg_query.MakeStrNode(element.Name)}, 0))))
			}
			givenConjuncts = b.bindCondition("WHERE", inference.GetWhereClause())
		})
		for position, ordinal := range index.ListKeyOrdinals(definition) {
			if ordinal < len(definition.Columns) {
				keys = append(keys, target.row.columns[ordinal].newRead())
			} else {
				keys = append(keys, b.bindRowExpression(target.row, storedExpression{text: index.Keys[position].Expression, timeZone: index.TimeZone}))
			}
		}
		if index.Predicate != "" {
			conjuncts = splitConjuncts(nil, b.bindRowExpression(target.row, storedExpression{text: index.Predicate, timeZone: index.TimeZone}))
		}
		arbiter := computedArbiter{index: index}
		extraKeyCount, hasKeys := arbiter.matchAll(b, givenKeys, keys)
		if _, hasPredicate := arbiter.matchAll(b, givenConjuncts, conjuncts); inference == nil || hasKeys && extraKeyCount == 0 && hasPredicate {
			arbiters = append(arbiters, arbiter)
		}
	}
	return arbiters
}

// generateComputedArbiters returns the function that lists the computed indexes that conflict selects in an execution, or nil if there are none.
func (b *compiler) generateComputedArbiters(conflict *conflictClause) func(*eval.Context) ([]*catalog.Index, error) {
	if len(conflict.computed) == 0 {
		return nil
	}
	var candidates []*catalog.Index
	var tests []filter
	for _, arbiter := range conflict.computed {
		candidates, tests = append(candidates, arbiter.index), append(tests, b.generateFilter(arbiter.literalTests))
	}
	hasPlainArbiter := conflict.checksPrimaryKey || len(conflict.indexes) > 0
	return func(c *eval.Context) (indexes []*catalog.Index, err error) {
		for i, test := range tests {
			if isSelected, err := test.accepts(c); err != nil {
				return nil, err
			} else if isSelected {
				indexes = append(indexes, candidates[i])
			}
		}
		if len(indexes) == 0 && !hasPlainArbiter {
			err = newMissingArbiterError()
		}
		return indexes, err
	}
}

func newMissingArbiterError() error {
	return sqlerr.New(sqlerr.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
}
