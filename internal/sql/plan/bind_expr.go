package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func (b *compiler) bindExprNode(node *pg_query.Node) *expr {
	switch n := node.GetNode().(type) {
	case *pg_query.Node_AConst:
		return b.bindLiteral(n.AConst)
	case *pg_query.Node_ParamRef:
		return b.bindParameter(int(n.ParamRef.Number))
	case *pg_query.Node_ColumnRef:
		return b.bindColumnReference(node)
	case *pg_query.Node_AExpr:
		return b.bindOperatorExpr(n.AExpr)
	case *pg_query.Node_BoolExpr:
		return b.bindLogical(n.BoolExpr)
	case *pg_query.Node_NullTest:
		return b.bindNullTest(n.NullTest.Arg, n.NullTest.Nulltesttype == pg_query.NullTestType_IS_NOT_NULL)
	case *pg_query.Node_BooleanTest:
		return b.bindBooleanTest(n.BooleanTest)
	case *pg_query.Node_TypeCast:
		return b.bindCast(n.TypeCast)
	case *pg_query.Node_CollateClause:
		return b.bindCollation(n.CollateClause)
	case *pg_query.Node_CaseExpr:
		defer b.forbidSets()()
		return b.bindCase(n.CaseExpr)
	case *pg_query.Node_CoalesceExpr:
		defer b.forbidSets()()
		return b.newCoalesce("COALESCE", b.bindAll(n.CoalesceExpr.Args)...)
	case *pg_query.Node_MinMaxExpr:
		return b.bindMinMax(n.MinMaxExpr)
	case *pg_query.Node_RowExpr:
		return b.newRecord(b.bindAll(n.RowExpr.Args))
	case *pg_query.Node_FuncCall:
		return b.bindFunctionCall(n.FuncCall)
	case *pg_query.Node_SqlvalueFunction:
		return b.bindValueFunction(n.SqlvalueFunction)
	case *pg_query.Node_SubLink:
		if record := b.bindPartialRow(n.SubLink); record != nil {
			return record
		}
		return b.bindSubLink(n.SubLink)
	case *pg_query.Node_SetToDefault:
		abort(sqlerr.SyntaxError, "DEFAULT is not allowed in this context")
	case *pg_query.Node_AArrayExpr:
		return b.bindArray(n.AArrayExpr, value.Type{})
	case *pg_query.Node_AIndirection:
		return b.bindIndirection(n.AIndirection)
	}
	abortUnsupported("the expression %s", getNodeName(node))
	return nil
}

// forbidSets refuses set-returning functions, which a condition cannot skip, until its result is called.
func (b *compiler) forbidSets() func() {
	level, allowsSet := b.names.level, b.names.level.allowsSet
	level.allowsSet = allowsSet && b.scope.IsVersion1
	return func() { level.allowsSet = allowsSet }
}

func getNodeName(node *pg_query.Node) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*pg_query.Node_")
}

// bindAll binds a list in which name.* stands for its columns.
func (b *compiler) bindAll(nodes []*pg_query.Node) []*expr {
	exprs := make([]*expr, 0, len(nodes))
	for _, node := range nodes {
		if endsWithStar(node) {
			exprs = append(exprs, b.expandNames(b.findStarColumns(node))...)
		} else {
			exprs = append(exprs, b.bindExpr(node))
		}
	}
	return exprs
}

// bindCondition binds a clause such as WHERE, which may be absent, and returns its conjuncts.
func (b *compiler) bindCondition(clause string, node *pg_query.Node) []*expr {
	if !isPresent(node) {
		return nil
	}
	condition := b.coerceForClause(b.bindInClause(clause, node), boolType, clause)
	b.summary.Branches = b.summary.Branches || condition.isPersonal()
	return splitConjuncts(nil, condition)
}

func bindConstant(constant *pg_query.A_Const) *expr {
	var number string
	switch literal := constant.Val.(type) {
	case nil:
		return newConstant(value.Null, value.Type{})
	case *pg_query.A_Const_Boolval:
		return newConstant(value.NewBool(literal.Boolval.Boolval), boolType)
	case *pg_query.A_Const_Sval:
		return newNode(expr{op: opConstant, constant: value.NewText(literal.Sval.Sval), isLiteral: true})
	case *pg_query.A_Const_Ival:
		number = strconv.Itoa(int(literal.Ival.Ival))
	case *pg_query.A_Const_Fval:
		number = literal.Fval.Fval
	default:
		abortUnsupported("a bit string literal")
	}
	parsed, typ, err := value.ParseNumberLiteral(number)
	return newNode(expr{op: opConstant, typ: typ, constant: abortOnError(parsed, err), isLiteral: true})
}

func (b *compiler) bindLogical(logical *pg_query.BoolExpr) *expr {
	op, name := opNot, "NOT"
	switch logical.Boolop {
	case pg_query.BoolExprType_AND_EXPR:
		op, name = opAnd, "AND"
	case pg_query.BoolExprType_OR_EXPR:
		op, name = opOr, "OR"
	}
	args := make([]*expr, len(logical.Args))
	for i, node := range logical.Args {
		args[i] = b.coerceForClause(b.bindExpr(node), boolType, name)
	}
	return newLogical(op, args...)
}

// bindNullTest tests a row field by field, so a row may be neither NULL nor NOT NULL.
func (b *compiler) bindNullTest(node *pg_query.Node, isNegated bool) *expr {
	b.scope.IsNullTest = node.GetColumnRef() != nil && !endsWithStar(node) && !b.scope.IsBeforeVersion3
	defer func() { b.scope.IsNullTest = false }()
	fields := []*expr{b.bindExpr(node)}
	if fields[0].isCall(recordName) && (len(fields[0].args) > 0 || !b.scope.IsVersion1) {
		fields = slices.Clone(fields[0].args)
	} else if fields[0].typ.Kind == value.Record && !b.scope.IsBeforeVersion3 {
		return b.newRecordNullTest(fields[0], isNegated)
	}
	for i, field := range fields {
		fields[i] = newNullTest(field, isNegated)
	}
	return newLogical(opAnd, fields...)
}

// newRecordNullTest is bindNullTest for a record whose fields are known only at run time.
func (b *compiler) newRecordNullTest(record *expr, isNegated bool) *expr {
	testFields := func(_ *builtin.Environment, v value.Value) (value.Value, error) {
		if v.IsNull() {
			return value.NewBool(!isNegated), nil
		}
		return value.NewBool(!slices.ContainsFunc(v.GetFields(), func(field value.Value) bool { return field.IsNull() == isNegated })), nil
	}
	name := "IS NULL"
	if isNegated {
		name = "IS NOT NULL"
	}
	return b.newCall(name, &builtin.Function{Result: boolType, Unary: testFields}, record)
}

func newNullTest(operand *expr, isNegated bool) *expr {
	discountValueUse(operand)
	test := newNode(expr{op: opIsNull, typ: boolType, args: []*expr{operand}})
	if isNegated {
		return newLogical(opNot, test)
	}
	return test
}

// discountValueUse records that the use of a column that e just bound needs only its reference.
func discountValueUse(e *expr) {
	if e.op == opColumn {
		e.column.valueUseCount--
	}
}

var booleanTests = map[pg_query.BoolTestType]struct {
	name      string
	expected  value.Value
	isNegated bool
}{
	pg_query.BoolTestType_IS_TRUE:        {"IS TRUE", value.NewBool(true), false},
	pg_query.BoolTestType_IS_NOT_TRUE:    {"IS NOT TRUE", value.NewBool(true), true},
	pg_query.BoolTestType_IS_FALSE:       {"IS FALSE", value.NewBool(false), false},
	pg_query.BoolTestType_IS_NOT_FALSE:   {"IS NOT FALSE", value.NewBool(false), true},
	pg_query.BoolTestType_IS_UNKNOWN:     {"IS UNKNOWN", value.Null, false},
	pg_query.BoolTestType_IS_NOT_UNKNOWN: {"IS NOT UNKNOWN", value.Null, true},
}

func (b *compiler) bindBooleanTest(node *pg_query.BooleanTest) *expr {
	test, operand := booleanTests[node.Booltesttype], b.bindExpr(node.Arg)
	function := &builtin.Function{Result: boolType, Unary: func(_ *builtin.Environment, v value.Value) (value.Value, error) {
		return value.NewBool((v == test.expected) != test.isNegated), nil
	}}
	return b.newCall(test.name, function, b.coerceForClause(operand, boolType, test.name))
}

// bindCast keeps a personal operand personal, whatever the target type.
func (b *compiler) bindCast(cast *pg_query.TypeCast) *expr {
	target := abortOnError(b.scope.ResolveType(cast.TypeName, b.refusesMissingBuiltins()))
	var operand *expr
	if array := cast.Arg.GetAArrayExpr(); array != nil {
		operand = b.bindArray(array, target)
	} else {
		operand = b.bindExpr(cast.Arg)
	}
	if operand = b.coerce(operand, target, builtin.Explicit); target.IsPersonal {
		return b.conceal(operand)
	}
	if operand.op == opParameter {
		operand = new(*operand)
		operand.hasCast = true
	}
	return operand
}

// evaluateOnce returns bind(operand), in a form that evaluates operand once if that is observable.
func (b *compiler) evaluateOnce(operand *expr, bind func(*expr) *expr) *expr {
	if !operand.isVolatile {
		return bind(operand)
	}
	temporary := b.newTemporary(operand.typ, operand)
	body := bind(temporary.newRead())
	return newNode(expr{op: opLet, typ: body.typ, column: temporary, args: []*expr{operand, body}})
}

func (b *compiler) bindCase(node *pg_query.CaseExpr) *expr {
	if !isPresent(node.Arg) {
		return b.bindCaseArms(node, nil)
	}
	return b.evaluateOnce(b.resolveUnknown(b.bindExpr(node.Arg)), func(operand *expr) *expr {
		return b.bindCaseArms(node, operand)
	})
}

// bindCaseArms compares each WHEN to operand, unless that is nil.
func (b *compiler) bindCaseArms(node *pg_query.CaseExpr, operand *expr) *expr {
	var conditions []*expr
	// The default comes first because PostgreSQL gives it precedence in choosing the type.
	results := []*expr{newConstant(value.Null, value.Type{})}
	for _, arm := range node.Args {
		condition := b.bindExpr(arm.GetCaseWhen().Expr)
		if operand != nil {
			condition = b.newOperator("=", operand, condition)
		}
		conditions = append(conditions, b.newBranch(b.coerceForClause(condition, boolType, "CASE/WHEN")))
		results = append(results, b.bindExpr(arm.GetCaseWhen().Result))
	}
	if isPresent(node.Defresult) {
		results[0] = b.bindExpr(node.Defresult)
	}
	results, typ := b.unify("CASE", results)
	var args []*expr
	for i, condition := range conditions {
		args = append(args, condition, results[i+1])
	}
	return newNode(expr{op: opCase, typ: typ, args: append(args, results[0])})
}

func (b *compiler) newCoalesce(construct string, args ...*expr) *expr {
	args, typ := b.unify(construct, args)
	return newNode(expr{op: opCoalesce, typ: typ, args: args})
}

func getMinMaxName(node *pg_query.MinMaxExpr) string {
	if node.Op == pg_query.MinMaxOp_IS_GREATEST {
		return "greatest"
	}
	return "least"
}

func (b *compiler) bindMinMax(node *pg_query.MinMaxExpr) *expr {
	name, sign := getMinMaxName(node), 1
	if node.Op == pg_query.MinMaxOp_IS_LEAST {
		sign = -1
	}
	args, typ := b.unify(strings.ToUpper(name), b.bindAll(node.Args))
	selectExtreme := func(env *builtin.Environment, arguments []value.Value) (value.Value, error) {
		var extreme value.Value
		for _, candidate := range arguments {
			if err := env.ChargeComparison(candidate, extreme); err != nil {
				return value.Null, err
			} else if extreme.IsNull() || !candidate.IsNull() && sign*value.Compare(candidate, extreme) > 0 {
				extreme = candidate
			}
		}
		return extreme, nil
	}
	return b.newCall(name, &builtin.Function{Result: typ.GetBase(), Variadic: selectExtreme}, args...)
}

// recordName is the expr.name of a row constructor.
const recordName = "ROW"

var recordFunction = &builtin.Function{
	Result: value.NewType(value.Record),
	// Stable prevents folding, so that the fields remain visible to a null test.
	Volatility: builtin.Stable,
	Variadic: func(_ *builtin.Environment, fields []value.Value) (value.Value, error) {
		var minSize int64
		for _, field := range fields {
			minSize += int64(len(field.GetText()))
		}
		if err := value.CheckSize(minSize); err != nil {
			return value.Null, err
		}
		record := value.NewRecord(fields)
		return record, value.CheckSize(int64(record.GetSize()))
	},
}

func (b *compiler) newRecord(fields []*expr) *expr {
	for i, field := range fields {
		fields[i] = b.resolveUnknown(field)
	}
	return b.newCall(recordName, recordFunction, fields...)
}

var valueFunctionNames = map[pg_query.SQLValueFunctionOp]string{
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_DATE:        "current_date",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP:   "current_timestamp",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP_N: "current_timestamp",
	pg_query.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP:      "localtimestamp",
	pg_query.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N:    "localtimestamp",
	pg_query.SQLValueFunctionOp_SVFOP_LOCALTIME:           "localtime",
	pg_query.SQLValueFunctionOp_SVFOP_LOCALTIME_N:         "localtime",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_ROLE:        "current_role",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_USER:        "current_user",
	pg_query.SQLValueFunctionOp_SVFOP_USER:                "user",
	pg_query.SQLValueFunctionOp_SVFOP_SESSION_USER:        "session_user",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_CATALOG:     "current_catalog",
	pg_query.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA:      "current_schema",
}

func (b *compiler) bindValueFunction(node *pg_query.SQLValueFunction) *expr {
	name, isSupported := valueFunctionNames[node.Op]
	if !isSupported {
		abortUnsupported("type timetz")
	}
	call := b.newCall(name, abortOnError(builtin.ResolveFunction(name, nil)))
	if node.Typmod < 0 {
		return call
	}
	rounded := abortOnError(value.LookupType([]string{"pg_catalog", call.typ.Kind.GetName()}, []int32{node.Typmod}))
	return b.coerce(call, rounded, builtin.Explicit)
}
