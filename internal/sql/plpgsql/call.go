package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ProcedureCall is a compiled CALL or DO.
type ProcedureCall struct {
	// Effects covers the arguments and the procedure.
	Effects plan.Effects
	// Columns describes the output parameters.
	Columns []plan.Column

	// arguments gives one row: the input arguments, in the order of the parameters.
	arguments *plan.Plan
	site      callSite
	// outputs holds the argument of each output parameter.
	outputs []*pg_query.Node
}

// CompileCall compiles a CALL whose arguments are in scope.
func (l *Linker) CompileCall(scope *plan.Scope, node *pg_query.CallStmt) (*ProcedureCall, error) {
	syntax := node.Funccall
	if syntax.AggStar || syntax.AggDistinct || syntax.FuncVariadic || len(syntax.AggOrder) > 0 {
		return nil, sqlerr.NewUnsupported("*, DISTINCT, VARIADIC or ORDER BY in the arguments of CALL")
	}
	// The types of the arguments stay Unknown here: plan.CompileArguments checks them.
	call := plan.RoutineCall{Arguments: make([]plan.Column, len(syntax.Args))}
	call.Schema, call.Name = convertName(syntax.Funcname).splitSchema()
	for i, argument := range syntax.Args {
		call.Arguments[i].Name = argument.GetNamedArgExpr().GetName()
	}
	r, err := l.findRoutine(call.Schema, call.Name)
	if err != nil {
		return nil, err
	}
	var slots []int
	isMatch := false
	if r != nil {
		r = r.expandVariadic(len(call.Arguments))
		slots, isMatch = r.matchArguments(call.Arguments)
	}
	if !isMatch {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "procedure %s does not exist", formatCall(call))
	}
	if !r.definition.IsProcedure {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is not a procedure", formatCall(call)).WithHint("To call a function, use SELECT.")
	}
	arguments := make([]*pg_query.Node, len(slots))
	for i, slot := range slots {
		if arguments[slot] = syntax.Args[i]; call.Arguments[i].Name != "" {
			arguments[slot] = syntax.Args[i].GetNamedArgExpr().Arg
		}
	}
	return l.linkCall(scope, r, arguments)
}

// CompileBlock compiles the body of a DO statement.
func (l *Linker) CompileBlock(body string) (*ProcedureCall, error) {
	r := newRoutine(&catalog.Routine{
		Name: "inline_code_block", IsProcedure: true, ReturnType: value.NewType(value.Void),
		Language: catalog.LanguagePLpgSQL, Body: body,
	})
	l.newDefinition = r.definition
	var err error
	if r.effects, err = compileBody(l, r); err != nil {
		return nil, err
	}
	if err := l.refuseUncheckedLiterals(r); err != nil {
		return nil, err
	}
	return l.linkCall(l.NewScope(), r, nil)
}

// linkCall compiles a call of r with one argument for each parameter, in their order.
func (l *Linker) linkCall(scope *plan.Scope, r *routine, arguments []*pg_query.Node) (*ProcedureCall, error) {
	call := &ProcedureCall{Effects: r.effects, Columns: r.columns, site: callSite{routine: r}}
	var inputs []*pg_query.Node
	for slot, parameter := range r.definition.Parameters {
		if parameter.Mode.IsInput() {
			inputs, call.site.argumentSlots = append(inputs, arguments[slot]), append(call.site.argumentSlots, slot)
		} else if parameter.Type.IsPersonal && !l.IsBeforeVersion3 {
			markParametersPersonal(scope, arguments[slot])
		}
		if parameter.Mode.IsOutput() {
			call.outputs = append(call.outputs, arguments[slot])
		}
	}
	var err error
	if call.arguments, err = plan.CompileArguments(scope, inputs, call.site.listParameters()); err != nil {
		return nil, err
	}
	call.Effects.Merge(call.arguments.Effects)
	l.AddTables(call.arguments.Tables...)
	return call, nil
}

// markParametersPersonal keeps the parameters and literals of argument, which is never evaluated, out of the log.
func markParametersPersonal(scope *plan.Scope, argument *pg_query.Node) {
	parser.Walk(argument, func(message proto.Message) bool {
		if reference, isParameter := message.(*pg_query.ParamRef); isParameter && reference.Number >= 1 && int(reference.Number) <= len(scope.Parameters) {
			scope.Parameters[reference.Number-1].IsPersonal = true
		}
		return true
	})
}

// Run calls the procedure, and sets outputs, which has one element for each of Columns.
func (p *ProcedureCall) Run(c *eval.Context, outputs []value.Value) error {
	scratch := c.PushValues(len(p.site.argumentSlots) + p.site.slotCount)
	arguments, slots := scratch[:len(p.site.argumentSlots)], scratch[len(p.site.argumentSlots):]
	_, err := fetchFirstRow(c, p.arguments, 1, arguments)
	if err == nil {
		err = p.site.runBody(c, arguments, slots)
	}
	for i, slot := range p.site.outputSlots {
		outputs[i] = slots[slot]
	}
	c.PopValues(scratch)
	return err
}

// compileCall compiles a CALL in a routine. The outputs arrive in consecutive slots, and are then
// converted and assigned to the variables that the call passed.
func (b *bodyCompiler) compileCall(node *pg_query.CallStmt) statement {
	call, err := b.linker.CompileCall(b.scope, node)
	if err != nil {
		return b.deferStatement(err)
	}
	b.effects.Merge(call.Effects)
	b.addSummary(call.arguments.Summary)
	var callee plan.Routine
	b.linker.describeVolatility(call.site.routine, &callee)
	b.routine.reads.Merge(callee.Reads)
	guards, firstSlot := b.takeGuards(), b.routine.slotCount
	statements := sequence{func(c *eval.Context) (flow, error) {
		if err := guards.checkShapes(c); err != nil {
			return flowNext, err
		}
		return flowNext, call.Run(c, c.Slots[firstSlot:firstSlot+len(call.Columns)])
	}}
	for i, column := range call.Columns {
		name := convertName(call.outputs[i].GetColumnRef().GetFields())
		if len(name) == 0 {
			return b.fail(sqlerr.New(sqlerr.SyntaxError,
				`procedure parameter "%s" is an output parameter but corresponding argument is not writable`, column.Name))
		}
		statements = append(statements, b.compileCopy(name, b.allocateVariable(column.Name, column.Type)))
	}
	return statements.run
}
