package ddl

import (
	"cmp"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// CompleteStep does one step of the pending work of t, a table of ctx.Catalog, in home. Its cursor is
// that of table.Completion.RunStep. unstaged is the table that remains if the change is discarded, or nil if the step is too.
func CompleteStep(ctx *eval.Context, t, unstaged *catalog.Table, home txn.Home, after []byte) ([]byte, error) {
	conditions, fills := make([]eval.Expr, len(t.Checks)), make([]eval.Expr, len(t.Columns))
	compile := func(t *catalog.Table, text, timeZone string, result value.Type, environment *catalog.PendingEnvironment,
		version clusterversion.Version) (eval.Expr, error) {
		expression, err := compileRowExpression(ctx, t, text, timeZone, result, version)
		if err != nil {
			return nil, err
		}
		return bindEnvironment(expression, environment)
	}
	var err error
	for i, check := range t.Checks {
		if check.IsValidating && err == nil {
			conditions[i], err = compile(t, check.Expression, check.TimeZone, value.NewType(value.Bool), check.ValidationEnvironment,
				catalog.ResolveDefinitionVersion(check.ClusterVersion))
		}
	}
	completion := table.Completion{Table: table.Open(ctx.Catalog, t), Unstaged: unstaged, Check: func(index int, values, _ []value.Value) (bool, error) {
		if conditions[index] == nil {
			return true, nil
		}
		result, err := ctx.EvaluateOnRow(conditions[index], values)
		return result.IsNull() || result.GetBool(), err
	}}
	source := t.FindConversionSource()
	fill := func(previous, values []value.Value) (err error) {
		for ordinal, expression := range fills {
			if expression != nil && err == nil {
				values[ordinal], err = ctx.EvaluateOnRow(expression, previous)
			}
		}
		return err
	}
	for ordinal, column := range t.Columns {
		if column.FillExpression != "" && err == nil {
			completion.Fill = fill
			if column.FillEnvironment != nil {
				// ALTER COLUMN may have replaced both.
				column.DefaultTimeZone, column.Type = column.FillEnvironment.TimeZone, column.FillEnvironment.Type
			}
			fills[ordinal], err = compile(cmp.Or(source, t), column.FillExpression, column.DefaultTimeZone, column.Type, column.FillEnvironment, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	ctx.CompletedTable = t.ID
	defer func() { ctx.CompletedTable = 0 }()
	return completion.RunStep(ctx, home, after)
}

// CompileRowExpression compiles a stored expression of t, which reads a row's columns from the slots.
func CompileRowExpression(ctx *eval.Context, t *catalog.Table, text, timeZone string, result value.Type) (eval.Expr, error) {
	return compileRowExpression(ctx, t, text, timeZone, result, 0)
}

// compileRowExpression is CompileRowExpression with a plan.Scope.DefinitionVersion.
func compileRowExpression(ctx *eval.Context, t *catalog.Table, text, timeZone string, result value.Type, version clusterversion.Version) (eval.Expr, error) {
	node, err := parseExpression(text)
	if err != nil {
		return nil, err
	}
	scope := &plan.Scope{Catalog: ctx.Catalog, ProgramVersion: ctx.ProgramVersion, IsDefinition: true, DefinitionVersion: version, LiteralTimeZone: cmp.Or(timeZone, "UTC"), ResolveVariable: func(names []string) (*plan.Variable, error) {
		ordinal, err := t.ResolveColumn(names[len(names)-1])
		if err != nil {
			return nil, err
		}
		return &plan.Variable{Name: t.Columns[ordinal].Name, Slot: ordinal, Type: t.Columns[ordinal].Type}, nil
	}}
	expression, err := plan.CompileAssignment(scope, node, plan.Column{Type: result})
	if err != nil {
		return nil, err
	}
	return expression.Evaluate, nil
}

// expressionPrefix makes a statement of a stored expression.
const expressionPrefix = "SELECT "

func parseExpression(text string) (*pg_query.Node, error) {
	node, err := parser.ParseTree(expressionPrefix + text)
	if err != nil {
		return nil, err
	}
	return node.GetSelectStmt().TargetList[0].GetResTarget().Val, nil
}

// CompleteTable does all pending work of t, a table of ctx.Catalog, in the running transaction, and
// publishes t in ctx.Catalog.
func CompleteTable(ctx *eval.Context, t *catalog.Table) error {
	if ctx.ClusterVersion >= 5 && t.HasPendingRewrite() && ctx.RowChanges.ListsTable(ctx.Catalog, t.ID) {
		ctx.RowChanges.RequireOrder()
	}
	for _, home := range append(ctx.ListHomesByName(), txn.Global) {
		var cursor []byte
		for isDone := !t.MayHaveRowsIn(home); !isDone; isDone = cursor == nil {
			var err error
			if cursor, err = CompleteStep(ctx, t, nil, home, cursor); err != nil {
				return err
			}
		}
	}
	change := ctx.Catalog.NewChange()
	change.PutTable(t.Publish())
	next, err := change.Save(ctx.Store)
	if err == nil {
		ctx.Catalog = next
	}
	return err
}

// isEmpty reports whether t is known to have no rows.
func (e *execution) isEmpty(t *catalog.Table) bool {
	return t.Kind != catalog.Global && t.CopiedFrom == 0 && e.Committed.GetTable(t.ID) == nil && !e.ctx.MayHaveHomedWrites
}

// completeLocalTables ends a statement. It publishes the tables whose pending work needs no homed row.
func (e *execution) completeLocalTables() error {
	if err := e.checkDrawnSequences(); err != nil {
		return err
	}
	for _, t := range e.Catalog.ListPendingTables() {
		var err error
		switch {
		case e.isEmpty(t):
			e.change.PutTable(t.Publish())
			err = e.saveChange()
		case t.Kind == catalog.Global:
			err = e.completeGlobalTable(t)
		default:
			err = cmp.Or(e.checkParentsComplete(t), e.recordEnvironments(t))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) completeGlobalTable(t *catalog.Table) error {
	previous := e.ctx.Catalog
	e.ctx.Catalog = e.Catalog
	err := CompleteTable(e.ctx, t)
	e.Catalog, e.change, e.ctx.Catalog = e.ctx.Catalog, e.ctx.Catalog.NewChange(), previous
	if err != nil || t.CopiedFrom == 0 {
		return err
	}
	return e.deleteGlobalRows(t, t.CopiedFrom)
}

// checkParentsComplete refuses to validate a foreign key against a key that is being built. Homes do
// their pending work independently of each other.
func (e *execution) checkParentsComplete(t *catalog.Table) error {
	for _, key := range t.ForeignKeys {
		parent := e.Catalog.GetTable(key.Parent)
		if key.IsValidating && (parent.CopiedFrom != 0 || key.ParentIndex != 0 && parent.FindIndex(key.ParentIndex).IsBuilding) {
			return sqlerr.NewUnsupported(`validating foreign key "%s" in the transaction that adds the key that it references`, key.Name).
				WithHint("Add the foreign key in a later transaction.")
		}
	}
	return nil
}
