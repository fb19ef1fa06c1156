package plpgsql

import (
	"fmt"
	"strconv"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// flow says where execution continues after a statement. Values above flowReturn are the jumps of
// EXIT and CONTINUE (see namespace).
type flow int

const (
	flowNext flow = iota
	flowReturn
)

// statement is a compiled statement. Its flow has no meaning if it returns an error.
type statement func(*eval.Context) (flow, error)

// bodyCompiler compiles the body of one routine.
type bodyCompiler struct {
	linker  *Linker
	routine *routine
	scope   *plan.Scope
	names   *namespace
	effects plan.Effects
	guards  shapeGuards
	// found and rowCount are FOUND and the diagnostics item ROW_COUNT.
	found, rowCount plan.Variable
	lastJump        flow
	// caught holds the error of the innermost handler that encloses the statement, or is nil.
	caught []plan.Variable
	// err is the first error that fails the whole compilation.
	err error
}

// compileBody sets r.body and returns its effects.
func compileBody(l *Linker, r *routine) (plan.Effects, error) {
	definition := r.definition
	if r.resultSlot >= 0 && definition.ReturnType.Kind == value.Record {
		return plan.Effects{}, sqlerr.NewUnsupported("a function that returns record and has no output parameters")
	}
	b := &bodyCompiler{linker: l, routine: r, scope: l.NewScope()}
	b.scope.IsDefinition, b.scope.ResolveVariable = true, b.resolveVariable
	b.scope.IsStored = definition != l.newDefinition
	if !l.IsVersion1 {
		b.scope.PrefersColumns = definition.Language == catalog.LanguageSQL
		r.declaration = parseDeclaration(definition)
		r.isStable = r.declaration.Volatility != builtin.Volatile
	}
	b.declareParameters()
	if definition.IsTrigger {
		b.declareTriggerVariables()
	}
	b.found = b.allocateVariable("found", value.NewType(value.Bool))
	b.rowCount = b.allocateVariable("row_count", value.NewType(value.Int8))

	var body statement
	if definition.Language == catalog.LanguageSQL {
		body = b.compileSQLBody()
	} else {
		block, err := parseBody(definition.Body)
		if err != nil {
			return plan.Effects{}, dropPosition(err)
		}
		b.names.variables[b.found.Name] = &variable{Variable: b.found}
		body = b.compileBlock(block)
	}

	foundSlot, rowCountSlot := b.found.Slot, b.rowCount.Slot
	needsReturn, returnsVoid := r.returnsValue() || definition.IsTrigger, r.resultSlot >= 0 && definition.ReturnType.Kind == value.Void
	r.body = func(c *eval.Context) (flow, error) {
		c.Slots[foundSlot], c.Slots[rowCountSlot] = value.NewBool(false), value.NewInt(0)
		if returnsVoid {
			c.Slots[r.resultSlot] = value.NewVoid()
		}
		next, err := body(c)
		if err == nil && needsReturn && next != flowReturn {
			err = sqlerr.New(sqlerr.FunctionExecutedNoReturn, "control reached end of function without RETURN")
		}
		return flowReturn, err
	}
	return b.effects, b.err
}

func (b *bodyCompiler) declareParameters() {
	definition := b.routine.definition
	names, number := b.pushNamespace(definition.Name, false), 0
	for slot, parameter := range definition.Parameters {
		if definition.Language == catalog.LanguageSQL && !parameter.Mode.IsInput() {
			continue
		}
		number++
		declared := &variable{Variable: plan.Variable{Name: "$" + strconv.Itoa(number), Slot: slot, Type: parameter.Type}}
		names.variables[declared.Name] = declared
		if parameter.Name != "" {
			declared.Name, names.variables[parameter.Name] = parameter.Name, declared
		}
	}
}

// fail ends the compilation with err. It returns a placeholder for the caller to return.
func (b *bodyCompiler) fail(err error) statement {
	if b.err == nil {
		b.err = dropPosition(err)
	}
	b.recordLiteralError(dropPosition(err))
	return nil
}

// dropPosition returns a copy of err without its position, which is relative to a part of the body.
func dropPosition(err error) *sqlerr.Error {
	failure := *sqlerr.Convert(err)
	failure.Position = 0
	return &failure
}

// deferError returns an expression that fails with err, a compilation error. PostgreSQL reports most
// such errors only when it reaches the statement, so a routine may name a table that does not exist
// yet. Errors that no later DDL can repair, and personal type errors, fail the compilation.
func (b *bodyCompiler) deferError(err error) eval.Expr {
	switch sqlerr.Convert(err).Code {
	case sqlerr.SyntaxError, sqlerr.InsufficientPrivilege, sqlerr.FeatureNotSupported, sqlerr.ProgramLimitExceeded, sqlerr.InternalError:
		b.fail(err)
	}
	if b.routine.deferredError == nil {
		b.routine.deferredError = err
	}
	b.linker.recordUncheckedInputs(b.routine, err)
	b.linker.HasDeferredError, b.guards = true, nil
	return func(*eval.Context) (value.Value, error) { return value.Null, dropPosition(err) }
}

func (b *bodyCompiler) deferStatement(err error) statement {
	failure := b.deferError(err)
	return func(c *eval.Context) (flow, error) {
		_, err := failure(c)
		return flowNext, err
	}
}

func (b *bodyCompiler) addSummary(summary plan.Summary) {
	b.effects.Merge(summary.Effects)
	b.linker.AddTables(summary.Tables...)
	b.routine.reads.Merge(summary.RoutineReads)
	b.routine.reads.Merge(plan.RoutineReads{Stable: summary.Tables})
}

// finishExpression takes the results of one of plan's expression compilers.
func (b *bodyCompiler) finishExpression(expression *plan.Expression, err error) eval.Expr {
	if err != nil {
		return b.deferError(err)
	}
	b.addSummary(expression.Summary)
	evaluate, guards := expression.Evaluate, b.takeGuards()
	if len(guards) == 0 {
		return evaluate
	}
	return func(c *eval.Context) (value.Value, error) {
		if err := guards.checkShapes(c); err != nil {
			return value.Null, err
		}
		return evaluate(c)
	}
}

func (b *bodyCompiler) compileCondition(node *pg_query.Node) eval.Expr {
	return b.finishExpression(plan.CompileCondition(b.scope, node))
}

// compileConversion compiles node to a shared value of kind. name describes it in errors.
func (b *bodyCompiler) compileConversion(node *pg_query.Node, name string, kind value.Kind) eval.Expr {
	return b.finishExpression(plan.CompileAssignment(b.scope, node, plan.Column{Name: name, Type: value.NewType(kind)}))
}

func (b *bodyCompiler) compileStatement(node syntaxStatement) statement {
	switch syntax := node.(type) {
	case *blockSyntax:
		return b.compileBlock(syntax)
	case *assignmentSyntax:
		return b.compileAssignment(syntax)
	case *branchSyntax:
		return b.compileBranch(syntax)
	case *loopSyntax:
		return b.compileLoop(syntax)
	case *jumpSyntax:
		return b.compileJump(syntax)
	case *returnSyntax:
		return b.compileReturn(syntax)
	case *returnNextSyntax:
		return b.compileReturnNext(syntax)
	case *returnQuerySyntax:
		return b.compileReturnQuery(syntax.query)
	case *raiseSyntax:
		return b.compileRaise(syntax)
	case *reraiseSyntax:
		return b.compileReraise()
	case *stackedDiagnosticsSyntax:
		return b.compileStackedDiagnostics(syntax)
	case *assertSyntax:
		return b.compileAssert(syntax)
	case *diagnosticsSyntax:
		return b.compileDiagnostics(syntax)
	case *sqlSyntax:
		return b.compileSQL(syntax)
	default:
		panic(fmt.Sprintf("plpgsql: unknown statement type %T", node))
	}
}

func (b *bodyCompiler) compileStatements(nodes []syntaxStatement) sequence {
	statements := make(sequence, len(nodes))
	for i, node := range nodes {
		statements[i] = b.compileStatement(node)
	}
	return statements
}

func (b *bodyCompiler) compileBlock(syntax *blockSyntax) statement {
	exit := b.pushNamespace(syntax.label, false).exit
	defer b.popNamespace()
	var statements sequence
	for _, declaration := range syntax.declarations {
		if initialize := b.compileDeclaration(declaration); initialize != nil {
			statements = append(statements, initialize)
		}
	}
	if syntax.handlers != nil {
		statements = append(statements, b.compileProtected(syntax))
	} else {
		statements = append(statements, b.compileStatements(syntax.body)...)
	}
	return func(c *eval.Context) (flow, error) {
		next, err := statements.run(c)
		if next == exit {
			next = flowNext
		}
		return next, err
	}
}

// sequence is a list of statements.
type sequence []statement

func (s sequence) run(c *eval.Context) (flow, error) {
	for i, current := range s {
		if err := c.ChargeStep(); err != nil {
			return flowNext, err
		}
		next, err := current(c)
		if next == flowNext && err == nil {
			continue
		}
		if skipped := s[i+1:]; len(skipped) > 0 && GetState(c).ProbesBranches && (err == nil || isStatementError(err)) {
			if probeErr := probeOnce(c, &skipped[0], skipped.run); probeErr != nil {
				return flowNext, probeErr
			}
		}
		return next, err
	}
	return flowNext, nil
}

func convertName(parts []*pg_query.Node) qualifiedName {
	name := make(qualifiedName, len(parts))
	for i, part := range parts {
		name[i] = part.GetString_().GetSval()
	}
	return name
}
