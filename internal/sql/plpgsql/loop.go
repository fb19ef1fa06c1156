package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// loopBody is the body of a loop, with the flow that exits it.
type loopBody struct {
	statements sequence
	exit       flow
}

// runIteration runs the body once. If it returns true the loop is over, with the returned flow.
func (l *loopBody) runIteration(c *eval.Context) (bool, flow, error) {
	if err := c.ChargeStep(); err != nil {
		return true, flowNext, err
	}
	switch next, err := l.statements.run(c); {
	case err != nil || next == l.exit:
		return true, flowNext, err
	case next == flowNext || next == l.exit+1:
		return false, flowNext, nil
	default:
		return true, next, nil
	}
}

// compileLoopBody compiles the body of syntax, with counter in scope unless it is nil.
func (b *bodyCompiler) compileLoopBody(syntax *loopSyntax, counter *plan.Variable) *loopBody {
	names := b.pushNamespace(syntax.label, true)
	defer b.popNamespace()
	if counter != nil {
		names.variables[counter.Name] = &variable{Variable: *counter}
	}
	return &loopBody{statements: b.compileStatements(syntax.body), exit: names.exit}
}

func (b *bodyCompiler) compileLoop(syntax *loopSyntax) statement {
	switch {
	case syntax.query != nil:
		return b.compileQueryLoop(syntax)
	case syntax.first != nil:
		return b.compileIntegerLoop(syntax)
	}
	condition := b.compileOptionalCondition(syntax.condition)
	body := b.compileLoopBody(syntax, nil)
	return func(c *eval.Context) (flow, error) {
		for {
			if isTrue, err := condition(c); err != nil || !isTrue.GetBool() {
				return flowNext, err
			}
			if isOver, next, err := body.runIteration(c); isOver {
				return next, err
			}
		}
	}
}

// compileOptionalCondition is compileCondition, except that a nil node is true.
func (b *bodyCompiler) compileOptionalCondition(node *pg_query.Node) eval.Expr {
	if node == nil {
		return func(*eval.Context) (value.Value, error) { return value.NewBool(true), nil }
	}
	return b.compileCondition(node)
}

func (b *bodyCompiler) compileIntegerLoop(syntax *loopSyntax) statement {
	names := [3]string{"lower bound of FOR loop", "upper bound of FOR loop", "BY value of FOR loop"}
	var operands []eval.Expr
	for i, node := range [3]*pg_query.Node{syntax.first, syntax.last, syntax.step} {
		if node != nil {
			operands = append(operands, b.compileConversion(node, names[i], value.Int4))
		}
	}
	counter := b.allocateVariable(syntax.targets[0][0], value.NewType(value.Int4))
	body, foundSlot, direction := b.compileLoopBody(syntax, &counter), b.found.Slot, int64(1)
	if syntax.isReverse {
		direction = -1
	}
	return func(c *eval.Context) (next flow, err error) {
		numbers := [3]int64{2: 1}
		for i, operand := range operands {
			v, err := operand(c)
			if err != nil {
				return flowNext, err
			}
			if v.IsNull() {
				return flowNext, sqlerr.New(sqlerr.NullValueNotAllowed, "%s cannot be null", names[i])
			}
			numbers[i] = v.GetInt()
		}
		first, last, step := numbers[0], numbers[1], numbers[2]
		if step <= 0 {
			return flowNext, sqlerr.New(sqlerr.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		}
		for current, isOver := first, false; !isOver && current*direction <= last*direction; current += step * direction {
			c.Slots[counter.Slot] = value.NewInt(current)
			isOver, next, err = body.runIteration(c)
		}
		if updatesStatus(c, err) {
			c.Slots[foundSlot] = value.NewBool(first*direction <= last*direction)
		}
		return next, err
	}
}

// compileQueryLoop returns a loop whose query does not see the writes of the body, except in its volatile calls.
func (b *bodyCompiler) compileQueryLoop(syntax *loopSyntax) statement {
	b.scope.IsLoopQuery = true
	source, destination, err := b.compileQueryInto(syntax.query, syntax.targets)
	b.scope.IsLoopQuery = false
	if err != nil {
		failure := b.deferStatement(err)
		b.compileLoopBody(syntax, nil) // for the errors that are not deferred
		return failure
	}
	if !source.ReturnsRows {
		return b.fail(sqlerr.New(sqlerr.SyntaxError, "the %s of a FOR loop does not return rows", source.Command))
	}
	body, foundSlot := b.compileLoopBody(syntax, nil), b.found.Slot
	return func(c *eval.Context) (next flow, err error) {
		hasRow := false
		visit := func(rows [][]value.Value) (isOver bool, err error) {
			for i := 0; err == nil && !isOver && i < len(rows); i++ {
				hasRow, err = true, destination.assignRow(c, rows[i])
				if err == nil {
					isOver, next, err = body.runIteration(c)
				}
			}
			return isOver, err
		}
		if source.IsInterleaved {
			err = source.visitBatches(c, visit)
		} else {
			err = source.visitAllRows(c, visit)
		}
		if err == nil && !hasRow {
			err = destination.assignRow(c, nil)
		}
		if updatesStatus(c, err) {
			c.Slots[foundSlot] = value.NewBool(hasRow)
		}
		return next, err
	}
}

func (b *bodyCompiler) compileJump(syntax *jumpSyntax) statement {
	names := b.names
	for names != nil && (syntax.label == "" && !names.isLoop || syntax.label != "" && syntax.label != names.label) {
		names = names.parent
	}
	switch {
	case names == nil && syntax.label == "":
		return b.fail(sqlerr.New(sqlerr.SyntaxError, "EXIT and CONTINUE without a label cannot be used outside a loop"))
	case names == nil || names.parent == nil: // the outermost namespace has the routine's name, and is no block
		return b.fail(sqlerr.New(sqlerr.SyntaxError, `there is no label "%s" attached to any block or loop enclosing this statement`, syntax.label))
	case syntax.isContinue && !names.isLoop:
		return b.fail(sqlerr.New(sqlerr.SyntaxError, `block label "%s" cannot be used in CONTINUE`, syntax.label))
	}
	jump, condition := names.exit, b.compileOptionalCondition(syntax.condition)
	if syntax.isContinue {
		jump++
	}
	return func(c *eval.Context) (flow, error) {
		if isTrue, err := condition(c); err != nil || !isTrue.GetBool() {
			return flowNext, err
		}
		return jump, nil
	}
}
