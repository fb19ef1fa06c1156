package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

func returnToCaller(*eval.Context) (flow, error) { return flowReturn, nil }

// getOutputs returns the variables that make up a result row.
func (r *routine) getOutputs() *rowTarget {
	outputs := make([]plan.Variable, len(r.columns))
	for i, column := range r.columns {
		outputs[i] = plan.Variable{Name: column.Name, Slot: r.outputSlots[i], Type: column.Type}
	}
	return newRowTarget(outputs)
}

// compileResult returns the statement that evaluates result, the operand of command, into the result
// slot. isExpected says whether the routine's signature calls for an operand.
func (b *bodyCompiler) compileResult(command string, result *pg_query.Node, isExpected bool) statement {
	switch {
	case result == nil && isExpected:
		return b.fail(sqlerr.New(sqlerr.SyntaxError, "%s must have a parameter in function %s", command, b.routine.definition.Name))
	case result == nil:
		return sequence(nil).run
	case !isExpected:
		return b.fail(sqlerr.New(sqlerr.DatatypeMismatch, "%s cannot have a parameter in routine %s", command, b.routine.definition.Name))
	}
	return b.compileStore(b.routine.getOutputs().fields[0], result)
}

func (b *bodyCompiler) compileReturn(syntax *returnSyntax) statement {
	if b.routine.definition.IsTrigger {
		return b.compileTriggerReturn(syntax.result)
	}
	store := b.compileResult("RETURN", syntax.result, b.routine.returnsValue())
	return func(c *eval.Context) (flow, error) {
		_, err := store(c)
		return flowReturn, err
	}
}

func (b *bodyCompiler) compileReturnNext(syntax *returnNextSyntax) statement {
	r := b.routine
	if !r.definition.ReturnsSet {
		return b.fail(sqlerr.New(sqlerr.DatatypeMismatch, "cannot use RETURN NEXT in a non-SETOF function"))
	}
	store := b.compileResult("RETURN NEXT", syntax.result, r.resultSlot >= 0)
	return func(c *eval.Context) (flow, error) {
		if _, err := store(c); err != nil {
			return flowNext, err
		}
		row, state, byteCount := r.copyOutputs(c.Slots), GetState(c), 0
		for _, v := range row {
			byteCount += v.GetSize()
		}
		state.returnedRows = append(state.returnedRows, row)
		return flowNext, c.ReserveMemory(byteCount)
	}
}

// compileResultQuery compiles a query whose rows are result rows of the routine.
func (b *bodyCompiler) compileResultQuery(node *pg_query.Node) (*query, *rowTarget, error) {
	outputs := b.routine.getOutputs()
	source, err := b.compileQuery(node, outputs.fields)
	if err == nil && len(source.Columns) != len(outputs.fields) {
		err = sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type").
			WithDetail("Number of returned columns (%d) does not match expected column count (%d).", len(source.Columns), len(outputs.fields))
	}
	return source, outputs, err
}

func (b *bodyCompiler) compileReturnQuery(node *pg_query.Node) statement {
	if !b.routine.definition.ReturnsSet {
		return b.fail(sqlerr.New(sqlerr.DatatypeMismatch, "cannot use RETURN QUERY in a non-SETOF function"))
	}
	b.scope.IsReturnQuery = b.routine.definition.Language != catalog.LanguageSQL
	b.scope.RequiresExactTypes = b.routine.definition.RequiresExactTypes
	source, _, err := b.compileResultQuery(node)
	b.scope.IsReturnQuery = false
	if err != nil {
		return b.deferStatement(err)
	}
	b.routine.hasLazyEffects = b.routine.definition.Language == catalog.LanguageSQL && source.Command == "SELECT" && (source.HasWrites() || source.CallsSessionFunction)
	status := b.getStatusSlots()
	return func(c *eval.Context) (flow, error) {
		rows, err := source.collectRows(c)
		state := GetState(c)
		state.returnedRows = append(state.returnedRows, rows...)
		if updatesStatus(c, err) {
			status.setRowCount(c, int64(len(rows)))
		}
		return flowNext, err
	}
}
