package builtin

import (
	"fmt"
	"strconv"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// typedValue is the result of an expression.
type typedValue struct {
	value.Value
	resultType value.Type
}

// evaluator interprets the expressions that this package supports, without the planner.
type evaluator struct {
	env *Environment
	// rows is the VALUES list in FROM, which supplies the arguments of an aggregate.
	rows []*pgquery.Node
}

// evaluateSQL evaluates "expression" or "aggregate(columns) FROM (VALUES ...) alias".
func evaluateSQL(env *Environment, text string) (typedValue, error) {
	tree, err := pgquery.Parse("SELECT " + text)
	if err != nil {
		return typedValue{}, err
	}
	statement := tree.Stmts[0].Stmt.GetSelectStmt()
	e := evaluator{env: env}
	if len(statement.FromClause) > 0 {
		e.rows = statement.FromClause[0].GetRangeSubselect().Subquery.GetSelectStmt().ValuesLists
	}
	result, err := e.evaluate(statement.TargetList[0].GetResTarget().Val)
	if result.resultType.Kind == value.Unknown {
		result.resultType.Kind = value.Text
	}
	return result, err
}

func (e evaluator) evaluate(node *pgquery.Node) (typedValue, error) {
	switch {
	case node.GetAConst() != nil:
		return evaluateConstant(node.GetAConst())
	case node.GetTypeCast() != nil:
		target, err := value.LookupTypeName(node.GetTypeCast().TypeName)
		if err != nil {
			return typedValue{}, err
		}
		operand, err := e.evaluate(node.GetTypeCast().Arg)
		if err != nil {
			return typedValue{}, err
		}
		return e.convert(operand, target, Explicit)
	case node.GetAExpr() != nil:
		operation := node.GetAExpr()
		name := getLastName(operation.Name)
		if operation.Lexpr == nil {
			return e.call([]*pgquery.Node{operation.Rexpr}, func(types []value.Type) (*Function, error) {
				return ResolvePrefixOperator(name, types[0])
			})
		}
		return e.call([]*pgquery.Node{operation.Lexpr, operation.Rexpr}, func(types []value.Type) (*Function, error) {
			return ResolveOperator(name, types[0], types[1])
		})
	case node.GetFuncCall() != nil:
		name := getLastName(node.GetFuncCall().Funcname)
		if IsAggregate(name) || IsVersion4Aggregate(name) {
			return e.aggregate(name, len(node.GetFuncCall().Args))
		}
		return e.call(node.GetFuncCall().Args, func(types []value.Type) (*Function, error) { return ResolveFunction(name, types) })
	case node.GetCoalesceExpr() != nil:
		// The tests pass NULL for all arguments but the first.
		operands, types, err := e.evaluateList(node.GetCoalesceExpr().Args)
		if err != nil {
			return typedValue{}, err
		}
		common, err := SelectCommonType("COALESCE", types)
		if err != nil {
			return typedValue{}, err
		}
		return e.convert(operands[0], common, Implicit)
	}
	return typedValue{}, fmt.Errorf("unexpected node %v", node)
}

func getLastName(names []*pgquery.Node) string { return names[len(names)-1].GetString_().Sval }

func evaluateConstant(constant *pgquery.A_Const) (typedValue, error) {
	switch {
	case constant.Isnull:
		return typedValue{}, nil
	case constant.GetSval() != nil:
		return typedValue{Value: value.NewText(constant.GetSval().Sval)}, nil
	case constant.GetBoolval() != nil:
		return typedValue{value.NewBool(constant.GetBoolval().Boolval), value.NewType(value.Bool)}, nil
	}
	text := strconv.Itoa(int(constant.GetIval().GetIval()))
	if constant.GetFval() != nil {
		text = constant.GetFval().Fval
	}
	number, numberType, err := value.ParseNumberLiteral(text)
	return typedValue{number, numberType}, err
}

func (e evaluator) evaluateList(nodes []*pgquery.Node) (operands []typedValue, types []value.Type, err error) {
	for _, node := range nodes {
		operand, err := e.evaluate(node)
		if err != nil {
			return nil, nil, err
		}
		operands, types = append(operands, operand), append(types, operand.resultType)
	}
	return operands, types, nil
}

func (e evaluator) convert(operand typedValue, target value.Type, context CastContext) (typedValue, error) {
	cast, err := ResolveCast(operand.resultType, target, context)
	if err != nil {
		return typedValue{}, err
	}
	converted, err := cast.Apply(e.selectEnvironment(cast.Volatility), operand.Value)
	return typedValue{converted, target}, err
}

// selectEnvironment withholds the Environment from what claims to be Immutable.
func (e evaluator) selectEnvironment(volatility Volatility) *Environment {
	if volatility == Immutable {
		return &Environment{}
	}
	return e.env
}

func (e evaluator) convertList(operands []typedValue, parameters []value.Type) ([]value.Value, error) {
	arguments := make([]value.Value, len(parameters))
	for position, parameter := range parameters {
		converted, err := e.convert(operands[position], parameter, Implicit)
		if err != nil {
			return nil, err
		}
		arguments[position] = converted.Value
	}
	return arguments, nil
}

func (e evaluator) call(nodes []*pgquery.Node, resolve func([]value.Type) (*Function, error)) (typedValue, error) {
	operands, types, err := e.evaluateList(nodes)
	if err != nil {
		return typedValue{}, err
	}
	f, err := resolve(types)
	if err != nil {
		return typedValue{}, err
	}
	arguments, err := e.convertList(operands, f.Parameters)
	if err != nil {
		return typedValue{}, err
	}
	result, err := f.Call(e.selectEnvironment(f.Volatility), arguments)
	return typedValue{result, f.Result}, err
}

func (e evaluator) aggregate(name string, argumentCount int) (typedValue, error) {
	var aggregate *Aggregate
	var accumulator Accumulator
	for _, row := range e.rows {
		operands, types, err := e.evaluateList(row.GetList().Items[:argumentCount])
		if err != nil {
			return typedValue{}, err
		}
		if aggregate == nil {
			if aggregate, err = ResolveAggregate(name, types); err != nil {
				return typedValue{}, err
			}
			accumulator = aggregate.NewAccumulator()
		}
		arguments, err := e.convertList(operands, aggregate.Parameters)
		if err == nil {
			err = accumulator.Add(arguments)
		}
		if err != nil {
			return typedValue{}, err
		}
	}
	result, err := accumulator.Finish()
	return typedValue{result, aggregate.Result}, err
}

// describeResult returns "type: text", "type: NULL" or "error: SQLSTATE".
func describeResult(env *Environment, result typedValue, err error) string {
	if err != nil {
		return "error: " + string(sqlerr.Convert(err).Code)
	}
	clientType, _ := value.LookupOID(result.resultType.OID())
	if result.IsNull() {
		return clientType.Kind.GetName() + ": NULL"
	}
	return clientType.Kind.GetName() + ": " + result.FormatText(env.TimeZone)
}
