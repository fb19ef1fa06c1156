package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// query is a SQL statement of a routine. Its guards must hold before it runs.
type query struct {
	*plan.Plan
	guards shapeGuards
}

// compileQuery compiles node, and converts its columns to the types of targets.
func (b *bodyCompiler) compileQuery(node *pg_query.Node, targets []target) (*query, error) {
	switch node.Node.(type) {
	case *pg_query.Node_SelectStmt, *pg_query.Node_InsertStmt, *pg_query.Node_UpdateStmt, *pg_query.Node_DeleteStmt:
	default:
		return nil, sqlerr.NewUnsupported("a statement other than SELECT, INSERT, UPDATE, DELETE or CALL in a routine")
	}
	b.checkVolatility(node)
	columns := make([]plan.Column, len(targets))
	for i := range targets {
		columns[i] = targets[i].getColumn()
	}
	compiled, err := plan.CompileInto(b.scope, node, columns)
	if err != nil {
		return nil, err
	}
	b.addSummary(compiled.Summary)
	return &query{Plan: compiled, guards: b.takeGuards()}, nil
}

func (q *query) collectRows(c *eval.Context) ([][]value.Value, error) {
	if err := q.guards.checkShapes(c); err != nil {
		return nil, err
	}
	rows, _, err := q.Collect(c)
	return rows, err
}

// statusSlots is the slots of FOUND and ROW_COUNT.
type statusSlots struct{ found, rowCount int }

func (b *bodyCompiler) getStatusSlots() statusSlots {
	return statusSlots{b.found.Slot, b.rowCount.Slot}
}

func (s statusSlots) setRowCount(c *eval.Context, rowCount int64) {
	c.Slots[s.found], c.Slots[s.rowCount] = value.NewBool(rowCount > 0), value.NewInt(rowCount)
}

// updatesStatus reports whether a statement that has ended with err sets FOUND and ROW_COUNT.
func updatesStatus(c *eval.Context, err error) bool { return err == nil || c.IsBeforeVersion3 }

func (b *bodyCompiler) compileSQL(syntax *sqlSyntax) statement {
	if call := syntax.statement.GetCallStmt(); call != nil && syntax.targets == nil {
		b.checkVolatility(syntax.statement)
		return b.compileCall(call)
	}
	if syntax.targets != nil {
		source, destination, err := b.compileQueryInto(syntax.statement, syntax.targets)
		if err != nil {
			return b.deferStatement(err)
		}
		if !source.ReturnsRows {
			return b.fail(sqlerr.New(sqlerr.SyntaxError, "INTO used with a command that cannot return data"))
		}
		return newInto(source, destination, syntax.isStrict, syntax.isStrict || source.Command != "SELECT", b.getStatusSlots())
	}
	source, err := b.compileQuery(syntax.statement, nil)
	if err != nil {
		return b.deferStatement(err)
	}
	if source.ReturnsRows && !syntax.isPerform {
		return b.fail(sqlerr.New(sqlerr.SyntaxError, "query has no destination for result data").
			WithHint("If you want to discard the results of a SELECT, use PERFORM instead."))
	}
	status := b.getStatusSlots()
	return func(c *eval.Context) (flow, error) {
		if err := source.guards.checkShapes(c); err != nil {
			return flowNext, err
		}
		rowCount, err := source.Run(c, nil)
		if updatesStatus(c, err) {
			status.setRowCount(c, rowCount)
		}
		return flowNext, err
	}
}

// newInto returns the statement that assigns the first row of source to destination.
func newInto(source *query, destination *rowTarget, needsRow, refusesSecondRow bool, status statusSlots) statement {
	rowLimit := 1
	if refusesSecondRow {
		rowLimit = 2
	}
	return func(c *eval.Context) (flow, error) {
		if err := source.guards.checkShapes(c); err != nil {
			return flowNext, err
		}
		// The statement may still read its targets after the first row, so they are assigned last.
		row := c.PushValues(len(destination.fields))
		rowCount, err := fetchFirstRow(c, source.Plan, rowLimit, row)
		if err == nil && !c.IsBeforeVersion3 {
			status.setRowCount(c, min(rowCount, int64(rowLimit))) // a handler of the next two errors sees it
		}
		switch {
		case err != nil:
		case rowCount == 0 && needsRow:
			err = sqlerr.New(sqlerr.NoDataFound, "query returned no rows")
		case rowCount > 1 && refusesSecondRow:
			err = sqlerr.New(sqlerr.TooManyRows, "query returned more than one row")
		default:
			status.setRowCount(c, rowCount)
			err = destination.assignRow(c, row)
		}
		c.PopValues(row)
		return flowNext, err
	}
}

func (b *bodyCompiler) compileDiagnostics(syntax *diagnosticsSyntax) statement {
	var stores sequence
	for _, name := range syntax.targets {
		stores = append(stores, b.compileCopy(name, b.rowCount))
	}
	return stores.run
}

// compileSQLBody compiles a routine of LANGUAGE sql, whose last statement gives its result.
func (b *bodyCompiler) compileSQLBody() statement {
	r := b.routine
	nodes, err := parser.ParseTrees(r.definition.Body)
	if err != nil {
		return b.fail(err)
	}
	hasResult := len(r.columns) > 0 && r.definition.ReturnType.Kind != value.Void
	if hasResult && len(nodes) == 0 {
		return b.fail(sqlerr.New(sqlerr.InvalidFunctionDefinition, "function %s has no statement to give its result", r.definition.Name))
	}
	var statements sequence
	for i, node := range nodes {
		switch {
		case !hasResult || i < len(nodes)-1:
			statements = append(statements, b.compileSQL(&sqlSyntax{statement: node, isPerform: true}))
		case r.definition.ReturnsSet:
			statements = append(statements, b.compileReturnQuery(node))
		default:
			source, destination, err := b.compileResultQuery(node)
			if err != nil {
				return b.deferStatement(err)
			}
			if len(nodes) == 1 && !r.definition.IsSecurityDefiner {
				r.declaration.Body = source.InlineBody
			}
			statements = append(statements, newInto(source, destination, false, false, b.getStatusSlots()), returnToCaller)
		}
	}
	return statements.run
}
