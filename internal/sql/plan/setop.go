package plan

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// bindSetOperation binds UNION, INTERSECT or EXCEPT. Both sides fill the registers of the result.
func (b *compiler) bindSetOperation(statement *pg_query.SelectStmt) *fromItem {
	op, keepsDuplicates := statement.Op, statement.All
	name := strings.TrimPrefix(op.String(), "SETOP_")
	left := b.bindQuery(statement.Larg)
	recursion := b.startRecursiveTerm(statement, left)
	right := b.bindQuery(statement.Rarg)
	if left.columnCount != right.columnCount {
		abort(sqlerr.SyntaxError, "each %s query must have the same number of columns", name)
	}
	if recursion != nil && recursion.working != nil {
		return b.newRecursiveUnion(recursion, right)
	}
	columns, pairs := make([]Column, left.columnCount), make([][]*expr, left.columnCount)
	for i := range columns {
		columns[i].Name = left.targets[i].name
		pairs[i], columns[i].Type = b.unify(name, []*expr{left.readOutput(i), right.readOutput(i)})
	}
	r := b.newRelation("*SELECT*", columns)
	reads := make([]*expr, len(columns))
	for i, output := range r.columns {
		output.origins, reads[i] = pairs[i], output.newRead()
	}
	if op == pg_query.SetOperation_SETOP_UNION && keepsDuplicates {
		b.deferFailures(left, r)
		b.deferFailures(right, r)
	}
	inputs := []*query{left, right}
	if op != pg_query.SetOperation_SETOP_UNION && keepsDuplicates {
		inputs = nil
	} else if op == pg_query.SetOperation_SETOP_EXCEPT {
		inputs = inputs[:1]
	}
	pushCondition := func(conjunct *expr) bool {
		return op != pg_query.SetOperation_SETOP_EXCEPT && pushIntoOperands(conjunct, r, left, right, pairs, op == pg_query.SetOperation_SETOP_UNION && keepsDuplicates)
	}
	operands := []derivedInput{{left, selectColumn(pairs, 0)}, {right, selectColumn(pairs, 1)}}
	comparesRows := op != pg_query.SetOperation_SETOP_UNION || !keepsDuplicates
	restrict := func(conjuncts []*expr) []*expr {
		if b.scope.ClusterVersion >= 6 && !left.mustEvaluate && !right.mustEvaluate {
			pushIntoSetOperation(conjuncts, r, operands, comparesRows)
		}
		return conjuncts
	}
	scored := operands
	if comparesRows && slices.ContainsFunc(columns, func(compared Column) bool { return !hasIdenticalEquals(compared.Type.Kind) }) {
		scored = nil // a condition may stay above the operation
	}
	return &fromItem{relation: r, inputs: inputs, derivedInputs: scored, comparesRows: comparesRows, restrict: restrict, pushCondition: pushCondition, hasSideEffects: left.hasSideEffects || right.hasSideEffects, build: func() *operator {
		leftInput := buildProjection(b.buildQuery(left), b.generateProjection(r, selectColumn(pairs, 0)))
		rightInput := buildProjection(b.buildQuery(right), b.generateProjection(r, selectColumn(pairs, 1)))
		if op == pg_query.SetOperation_SETOP_UNION {
			if keepsDuplicates {
				return buildAppend(leftInput, rightInput)
			}
			return buildDistinct(buildAppend(leftInput, rightInput), b.generateKeys(reads))
		}
		keys := b.generateKeys(reads)
		if !keepsDuplicates {
			leftInput = buildDistinct(leftInput, keys)
		}
		return buildMatch(name, leftInput, rightInput, keys, op == pg_query.SetOperation_SETOP_INTERSECT)
	}}
}

func buildAppend(left, right *operator) *operator {
	return newOperator("Append", func(c *eval.Context, next consumer) error {
		if err := left.run(c, next); err != nil {
			return err
		}
		return right.run(c, next)
	}, left, right)
}

// buildMatch pairs each row of right with at most one equal row of left. It produces the rows of left
// that are paired if keepsMatches is set, and the others if it is not.
func buildMatch(name string, left, right *operator, keys []eval.Expr, keepsMatches bool) *operator {
	return newOperator("SetOp "+name, func(c *eval.Context, next consumer) error {
		rightKeys := &keyTable{}
		defer rightKeys.release(c)
		var unpairedCounts []int
		err := right.run(c, func(c *eval.Context) error {
			index, isNew, err := rightKeys.addValues(c, keys)
			if err != nil {
				return err
			}
			if isNew {
				unpairedCounts = append(unpairedCounts, 0)
			}
			unpairedCounts[index]++
			return nil
		})
		if err != nil {
			return err
		}
		return left.run(c, func(c *eval.Context) error {
			key, _, err := rightKeys.encodeKey(c, keys)
			if err != nil {
				return err
			}
			index, isPaired := rightKeys.indexes[string(key)]
			if isPaired = isPaired && unpairedCounts[index] > 0; isPaired {
				unpairedCounts[index]--
			}
			if isPaired != keepsMatches {
				return nil
			}
			return next(c)
		})
	}, left, right)
}
