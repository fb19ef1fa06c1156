package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// inListName is the expr.name of `x IN (a, b, ...)`, whose arguments are x and the list.
const inListName = "= ANY"

// commutedComparisons maps each comparison to the one that takes its operands in the other order.
var commutedComparisons = map[string]string{"=": "=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

func (b *compiler) bindOperatorExpr(node *pg_query.A_Expr) *expr {
	_, name := splitQualifiedName(node.Name)
	switch node.Kind {
	case pg_query.A_Expr_Kind_AEXPR_IN:
		return b.bindComparisons(func() *expr {
			return b.bindListComparison(name, name == "=", node.Lexpr, node.Rexpr.GetList().Items, b.newInComparison)
		})
	case pg_query.A_Expr_Kind_AEXPR_OP_ANY, pg_query.A_Expr_Kind_AEXPR_OP_ALL:
		isAny, elements := node.Kind == pg_query.A_Expr_Kind_AEXPR_OP_ANY, node.Rexpr.GetAArrayExpr().GetElements()
		if len(elements) == 0 {
			return b.bindArrayComparison(name, isAny, b.bindExpr(node.Lexpr), b.bindExpr(node.Rexpr))
		}
		return b.bindListComparison(name, isAny, node.Lexpr, elements, b.newConstructorComparison)
	case pg_query.A_Expr_Kind_AEXPR_DISTINCT:
		return b.bindDistinct(node.Lexpr, node.Rexpr)
	case pg_query.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return newLogical(opNot, b.bindDistinct(node.Lexpr, node.Rexpr))
	case pg_query.A_Expr_Kind_AEXPR_NULLIF:
		return b.bindNullIf(node)
	case pg_query.A_Expr_Kind_AEXPR_BETWEEN, pg_query.A_Expr_Kind_AEXPR_BETWEEN_SYM:
		return b.bindComparisons(func() *expr { return b.bindBetween(node) })
	case pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return newLogical(opNot, b.bindComparisons(func() *expr { return b.bindBetween(node) }))
	}
	if !isPresent(node.Lexpr) {
		operand := b.bindExpr(node.Rexpr)
		function := abortOnError(builtin.ResolvePrefixOperator(name, operand.typ.GetBase()))
		return b.newCall(name, function, b.coerceArguments([]*expr{operand}, function.Parameters)...)
	}
	if b.isInsertionTest(name, node) {
		return b.newOperator(name, b.names.xmax.newRead(), b.bindExpr(node.Rexpr))
	}
	if link := node.Rexpr.GetSubLink(); node.Lexpr.GetRowExpr() != nil && link.GetSubLinkType() == pg_query.SubLinkType_EXPR_SUBLINK {
		return b.bindComparingSubquery(rowSubquery, name, node.Lexpr, link.Subselect)
	}
	return b.compareOperands(name, b.bindOperand(node.Lexpr), b.bindOperand(node.Rexpr))
}

// operand is one side of a comparison: a single value, or the fields of a row constructor.
type operand struct {
	fields []*expr
	isRow  bool
}

func (b *compiler) bindOperand(node *pg_query.Node) operand {
	if row := node.GetRowExpr(); row != nil {
		return operand{b.bindAll(row.Args), true}
	}
	return operand{fields: []*expr{b.bindExpr(node)}}
}

func (b *compiler) mergeFields(side operand) *expr {
	if side.isRow {
		return b.newRecord(slices.Clone(side.fields))
	}
	return side.fields[0]
}

func (b *compiler) compareOperands(name string, left, right operand) *expr {
	if left.isRow && right.isRow {
		return b.compareRows(name, left.fields, right.fields)
	}
	return b.newOperator(name, b.mergeFields(left), b.mergeFields(right))
}

// resolveOperator returns a binary operator, and its operands converted to its parameter types.
func (b *compiler) resolveOperator(name string, left, right *expr) (*builtin.Function, []*expr) {
	args := []*expr{b.refreshParameter(left), b.refreshParameter(right)}
	if builtin.IsMissingOperator(name) && !b.scope.IsVersion1 {
		abortUnsupported("the operator %s %s %s", args[0].typ.Kind, name, args[1].typ.Kind)
	}
	function := abortOnError(builtin.ResolveOperator(name, args[0].typ.GetBase(), args[1].typ.GetBase()))
	for i, arg := range args {
		args[i] = b.widenComparedDate(arg, function.Parameters[i], function)
	}
	return function, b.coerceArguments(args, function.Parameters)
}

// widenComparedDate converts e to target if function compares it, a date, with a timestamp. The conversion never fails.
func (b *compiler) widenComparedDate(e *expr, target value.Type, function *builtin.Function) *expr {
	conversion := builtin.ResolveComparisonCast(e.typ.Kind, target.Kind)
	if conversion == nil || function.Result.Kind != value.Bool || b.scope.IsBeforeVersion4 {
		return e
	}
	return b.newCall("comparison"+castName, conversion, e)
}

// refreshParameter gives a client's parameter that is used twice the type that its first use inferred.
func (b *compiler) refreshParameter(e *expr) *expr {
	if e.op == opParameter && e.typ.Kind == value.Unknown && !b.mayHaveSeveralTypes(e.slot) {
		return b.bindParameter(e.slot + 1).withCollation(e.collation)
	}
	return e
}

func (b *compiler) newOperator(name string, left, right *expr) *expr {
	function, args := b.resolveOperator(name, left, right)
	return b.newCall(name, function, args...)
}

func checkRowLengths(left, right []*expr) {
	if len(left) != len(right) {
		abort(sqlerr.SyntaxError, "unequal number of entries in row expressions")
	}
	if len(left) == 0 {
		abortUnsupported("comparing rows of zero length")
	}
}

// compareRows compares two rows field by field.
func (b *compiler) compareRows(name string, left, right []*expr) *expr {
	checkRowLengths(left, right)
	compareField := func(name string, i int) *expr {
		comparison := b.newOperator(name, left[i], right[i])
		if comparison.typ.Kind != value.Bool {
			abort(sqlerr.DatatypeMismatch, "row comparison operator must yield type boolean, not type %s", comparison.typ.Kind)
		}
		return comparison
	}
	last := len(left) - 1
	result := compareField(name, last)
	for i := last - 1; i >= 0; i-- {
		switch name {
		case "=":
			result = newLogical(opAnd, compareField(name, i), result)
		case "<>":
			result = newLogical(opOr, compareField(name, i), result)
		case "<", "<=", ">", ">=":
			result = b.compareLeadingField(name[:1], left[i], right[i], result)
		default:
			abortUnsupported("the row comparison operator %s", name)
		}
	}
	return result
}

// compareLeadingField returns `left strict right`, or rest if the two are equal.
func (b *compiler) compareLeadingField(strict string, left, right, rest *expr) *expr {
	compare := func(left, right *expr) *expr {
		// In this form the first conjunct can bound a key range.
		return newLogical(opAnd, b.newOperator(strict+"=", left, right), newLogical(opOr, b.newOperator(strict, left, right), rest))
	}
	if b.scope.IsVersion1 {
		return compare(left, right)
	}
	return b.evaluateOnce(left, func(left *expr) *expr {
		return b.evaluateOnce(right, func(right *expr) *expr { return compare(left, right) })
	})
}

func (b *compiler) bindBetween(node *pg_query.A_Expr) *expr {
	bounds := node.Rexpr.GetList().Items
	tested, low, high := b.bindRepeatedOperand(node.Lexpr), b.bindOperand(bounds[0]), b.bindOperand(bounds[1])
	testRange := func(low, high operand) *expr {
		return newLogical(opAnd, b.compareOperands(">=", tested, low), b.compareOperands("<=", tested, high))
	}
	if node.Kind == pg_query.A_Expr_Kind_AEXPR_BETWEEN || node.Kind == pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN {
		return testRange(low, high)
	}
	return newLogical(opOr, testRange(low, high), testRange(high, low))
}

// bindDistinct binds IS DISTINCT FROM.
func (b *compiler) bindDistinct(leftNode, rightNode *pg_query.Node) *expr {
	if leftNode.GetAConst().GetIsnull() {
		leftNode, rightNode = rightNode, leftNode
	}
	if rightNode.GetAConst().GetIsnull() {
		return newNullTest(b.bindExpr(leftNode), true)
	}
	left, right := b.bindOperand(leftNode), b.bindOperand(rightNode)
	if !left.isRow || !right.isRow {
		left.fields, right.fields = []*expr{b.mergeFields(left)}, []*expr{b.mergeFields(right)}
	}
	checkRowLengths(left.fields, right.fields)
	tests := make([]*expr, len(left.fields))
	for i := range tests {
		equality, args := b.resolveOperator("=", left.fields[i], right.fields[i])
		isEqual := getBinary(equality)
		isDistinct := func(env *builtin.Environment, x, y value.Value) (value.Value, error) {
			if x.IsNull() || y.IsNull() {
				return value.NewBool(x.IsNull() != y.IsNull()), nil
			}
			result, err := isEqual(env, x, y)
			return value.NewBool(!result.GetBool()), err
		}
		tests[i] = b.newCall("IS DISTINCT FROM", &builtin.Function{Result: boolType, Volatility: equality.Volatility, Binary: isDistinct}, args...)
	}
	return newLogical(opOr, tests...)
}

func (b *compiler) bindNullIf(node *pg_query.A_Expr) *expr {
	tested := b.bindExpr(node.Lexpr)
	equality, args := b.resolveOperator("=", tested, b.bindExpr(node.Rexpr))
	var widening builtin.Cast
	if kind := tested.typ.Kind; (kind == value.Date || kind == value.Timestamp) && !b.scope.IsBeforeVersion3 {
		// PostgreSQL compares these with later types directly, so the result keeps the type of tested.
		widening, args[0] = abortOnError(builtin.ResolveCast(tested.typ.GetBase(), args[0].typ.GetBase(), builtin.Implicit)), tested
		if conversion := builtin.ResolveComparisonCast(kind, equality.Parameters[0].Kind); conversion != nil && !b.scope.IsBeforeVersion4 {
			widening.Convert = conversion.Unary
		}
	}
	isEqual, typ := getBinary(equality), args[0].typ.GetBase()
	if typ.Kind == tested.typ.Kind {
		typ.Modifier = tested.typ.Modifier
	}
	nullIf := func(env *builtin.Environment, x, y value.Value) (value.Value, error) {
		if x.IsNull() || y.IsNull() {
			return x, nil
		}
		widened, err := widening.Apply(env, x)
		if err != nil {
			return value.Null, err
		}
		result, err := isEqual(env, widened, y)
		if result.GetBool() {
			return value.Null, err
		}
		return x, err
	}
	return b.newCall("NULLIF", &builtin.Function{Result: typ, Volatility: max(equality.Volatility, widening.Volatility), Binary: nullIf}, args...)
}

// getBinary returns the implementation of a binary operator, for operands that are not NULL.
func getBinary(function *builtin.Function) builtin.BinaryFunc {
	if function.Binary != nil {
		return function.Binary
	}
	return func(env *builtin.Environment, x, y value.Value) (value.Value, error) {
		return function.Variadic(env, []value.Value{x, y})
	}
}
