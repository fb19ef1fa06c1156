package plan

import (
	"errors"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Plan is a compiled statement.
type Plan struct {
	Summary
	// Command is "SELECT", "INSERT", "UPDATE" or "DELETE".
	Command string
	// ReturnsRows is set for SELECT, and for a write with RETURNING.
	ReturnsRows bool
	Columns     []Column
	// Sources is parallel to Columns, except in a plan of CompileArguments.
	Sources []ColumnSource
	// ReturnsPersonal means that a column has a personal type.
	ReturnsPersonal bool
	// FormatsPersonalDocument means a call that converts a personal JSON document to text.
	FormatsPersonalDocument bool
	// IsInterleaved marks a loop's SELECT with a volatile call or a locking clause. It reads a snapshot or a buffer, so its Emit may write.
	IsInterleaved bool
	// Locality is nil unless the arguments determine the partitions that the statement reads.
	Locality *Locality
	// InlineBody is nil outside an SQL function, and for a statement that PostgreSQL never inlines.
	InlineBody *InlineBody

	layout  frameLayout
	depth   int
	execute func(*eval.Context, Emit) (int64, error)
	// conversions has the deferred conversion of each leading column, or nil. It reads the row from the Context's Slots.
	conversions []eval.Expr
	// root and subplans are for EXPLAIN.
	root     *operator
	subplans []*operator
}

// Emit receives one result row, which is valid only during the call. It must not write to the
// Store unless the plan IsInterleaved: a caller that writes for each row uses Plan.Collect. It may return ErrStop.
type Emit func(row []value.Value) error

// ErrStop is returned by an Emit that needs no more rows. A write still completes, and Run returns no error.
var ErrStop = errors.New("no more rows are needed")

// Run executes p with the parameters or variables in c.Slots. It returns the number of rows that a
// SELECT produced or a write changed. emit may be nil.
func (p *Plan) Run(c *eval.Context, emit Emit) (int64, error) {
	if !c.TryEnterPlan(p.depth) {
		return retryPastMaxDepth(c, func() (int64, error) { return p.Run(c, emit) })
	}
	var rowCount int64
	outer, err := p.layout.enter(c)
	if err == nil {
		rowCount, err = p.execute(c, emit)
		p.layout.leave(c, outer)
	}
	c.LeavePlan(p.depth)
	return rowCount, err
}

// Collect is Run that returns all rows. They stay charged to c's memory budget: a caller that
// discards them restores c.MemoryBytes.
func (p *Plan) Collect(c *eval.Context) ([][]value.Value, int64, error) {
	var rows [][]value.Value
	rowCount, err := p.Run(c, func(row []value.Value) error {
		rows = append(rows, slices.Clone(row))
		return c.ReserveMemory(MeasureRow(row))
	})
	return rows, rowCount, err
}

// Explain returns the lines of EXPLAIN.
func (p *Plan) Explain() []string { return p.explainWith(func(*operator) string { return "" }) }

// explainWith appends the result of annotate to the label of each operator.
func (p *Plan) explainWith(annotate func(*operator) string) []string {
	lines := p.root.explain(nil, "", annotate)
	for _, subplan := range p.subplans {
		lines = subplan.explain(lines, "", annotate)
	}
	return lines
}

// Expression is a compiled expression, which may contain subqueries.
type Expression struct {
	Summary
	Type value.Type
	// Evaluate reads the parameters or variables in the Context's Slots.
	Evaluate eval.Expr
}

// Compile compiles a SELECT, VALUES, INSERT, UPDATE or DELETE.
func Compile(scope *Scope, statement *pg_query.Node) (*Plan, error) {
	return CompileInto(scope, statement, nil)
}

// CompileInto is Compile for SELECT INTO, FOR and RETURN QUERY: it converts each column that has a
// target as CompileAssignment does. A target of kind Unknown leaves its column as it is.
func CompileInto(scope *Scope, statement *pg_query.Node, targets []Column) (*Plan, error) {
	return compilePlan(scope, func(b *compiler) func() *Plan {
		b.refuseIgnoredSyntax(statement)
		switch n := statement.GetNode().(type) {
		case *pg_query.Node_SelectStmt:
			return b.bindSelect(n.SelectStmt, targets)
		case *pg_query.Node_InsertStmt:
			return b.bindInsert(n.InsertStmt, targets)
		case *pg_query.Node_UpdateStmt:
			return b.bindUpdate(n.UpdateStmt, targets)
		case *pg_query.Node_DeleteStmt:
			return b.bindDelete(n.DeleteStmt, targets)
		}
		abortUnsupported("the statement %s in this context", getNodeName(statement))
		return nil
	})
}

// CompileArguments compiles the arguments of a CALL into a plan that returns one row. It converts each
// to its parameter as in a function call. A parameter of kind Unknown takes any shared value.
func CompileArguments(scope *Scope, arguments []*pg_query.Node, parameters []Column) (*Plan, error) {
	return compilePlan(scope, func(b *compiler) func() *Plan {
		exprs, columns := make([]*expr, len(arguments)), make([]Column, len(arguments))
		for i, argument := range arguments {
			b.refuseIgnoredSyntax(argument)
			exprs[i] = b.assign(b.bindInClause("CALL arguments", argument), "parameter", parameters[i], builtin.Implicit)
			columns[i] = Column{parameters[i].Name, exprs[i].typ}
		}
		result := b.newRelation("", columns)
		return func() *Plan {
			return newSelectPlan(buildProjection(newSingleRow(), b.generateProjection(result, exprs)), result)
		}
	})
}

func compilePlan(scope *Scope, bind func(*compiler) func() *Plan) (*Plan, error) {
	return compile(scope, func(b *compiler) func() *Plan {
		build := bind(b)
		return func() *Plan {
			p := build()
			b.prependLiteralChecks(p)
			p.conversions, p.Sources = b.generateConversions(), b.sources
			b.summary.UsesPersonal = b.summary.UsesPersonal || p.ReturnsPersonal
			p.Summary, p.layout, p.subplans, p.IsInterleaved = b.summary, b.getLayout(), b.subplans, b.isInterleaved
			p.FormatsPersonalDocument = b.formatsPersonalDocument
			p.Locality, p.depth = b.locality.getLocality(p.Effects), b.getPlanDepth()
			return p
		}
	})
}

func (p *Plan) setResult(result *relation) {
	p.ReturnsRows = true
	for _, output := range result.columns {
		p.Columns = append(p.Columns, output.Column)
		p.ReturnsPersonal = p.ReturnsPersonal || output.Type.IsPersonal
	}
}

func (b *compiler) bindSelect(statement *pg_query.SelectStmt, into []Column) func() *Plan {
	q := b.bindQuery(statement)
	q.isStatement = true
	b.markLockingQueries(q)
	if b.scope.IsLoopQuery && q.mustEvaluate && !b.scope.IsVersion1 {
		b.isInterleaved, b.needsSnapshot, b.writes.hasAllTables = true, true, true
	} else if b.scope.IsLoopQuery && b.lockingQueryCount > 0 {
		b.isInterleaved = true
		if b.scope.ClusterVersion >= 5 && b.lockingQueryCount == 1 {
			pushLimitToLockingQuery(q)
		}
		if q.limit != nil || len(q.lockedKeys) == 0 || b.lockingQueryCount > 1 {
			// The omitted rows decide how many others are read.
			b.needsSnapshot, b.writes.hasAllTables = true, true
			// Each chunk repeats the earlier ones, and even a STABLE routine may have effects or random results.
			b.scansInChunks = !b.summary.CallsSessionFunction && !b.summary.DrawsSharedRandom
		}
	}
	exprs, columns := b.convertResult(q.readOutputs(), into)
	result := b.newRelation("", columns)
	var body *InlineBody
	if b.scope.PrefersColumns {
		if body = describeInlineBody(statement, q); body != nil && !b.scope.IsBeforeVersion3 {
			body.conjunction = findConjunction(q.targets[0].expr)
		}
	}
	return func() *Plan {
		source := b.buildQuery(q)
		if slices.ContainsFunc(exprs, func(e *expr) bool { return e.op != opColumn }) {
			source = buildProjection(source, b.generateProjection(result, exprs))
		} else {
			result.base = q.outputs.base // no column needs a conversion
			if len(b.catalogLiterals) == 0 && !b.locality.isUnknown {
				b.locality.Flat = buildFlatRead(q, b.locality.scans)
			}
		}
		p := newSelectPlan(source, result)
		p.InlineBody = body
		return p
	}
}

func newSelectPlan(source *operator, result *relation) *Plan {
	p := &Plan{Command: "SELECT", root: source}
	p.setResult(result)
	emitRow := func(c *eval.Context, emit Emit) error {
		if emit == nil {
			return nil
		}
		return emit(result.getValues(c))
	}
	p.execute = func(c *eval.Context, emit Emit) (int64, error) {
		if source.fetch != nil {
			if hasRow, err := source.fetch(c); !hasRow || err != nil {
				return 0, err
			}
			return 1, ignoreStop(emitRow(c, emit))
		}
		var rowCount int64
		err := source.run(c, func(c *eval.Context) error {
			rowCount++
			return emitRow(c, emit)
		})
		return rowCount, ignoreStop(err)
	}
	return p
}

// ignoreStop returns err, or nil if it is ErrStop.
func ignoreStop(err error) error {
	if err != nil && errors.Is(err, ErrStop) {
		return nil
	}
	return err
}

// CompileExpression compiles an expression with its own type, which may be personal.
func CompileExpression(scope *Scope, node *pg_query.Node) (*Expression, error) {
	return compileExpression(scope, func(b *compiler) *expr { return b.resolveUnknown(b.bindRoot(node)) })
}

// CompileAssignment compiles an expression and converts it to target as PL/pgSQL does. It fails with
// 42501 if that would move a personal value to a shared target, or public text to a personal one.
func CompileAssignment(scope *Scope, node *pg_query.Node, target Column) (*Expression, error) {
	return compileExpression(scope, func(b *compiler) *expr {
		return b.assign(b.bindRoot(node), "variable", target, builtin.Procedural)
	})
}

// CompileCondition compiles the condition of an IF or a loop to a shared boolean. A personal
// condition is a branch.
func CompileCondition(scope *Scope, node *pg_query.Node) (*Expression, error) {
	return compileExpression(scope, func(b *compiler) *expr {
		return b.newBranch(b.coerce(b.bindRoot(node), boolType, builtin.Procedural))
	})
}

// CompileCoercion is CompileAssignment for the value of a variable.
func CompileCoercion(source Variable, target Column) (*Expression, error) {
	return compileExpression(&Scope{IsDefinition: true}, func(b *compiler) *expr {
		return b.assign(b.readVariable(&source), "variable", target, builtin.Procedural)
	})
}

// bindRoot binds an expression that is not part of a statement.
func (b *compiler) bindRoot(node *pg_query.Node) *expr {
	b.refuseIgnoredSyntax(node)
	return b.bindExpr(node)
}

func (b *compiler) refuseIgnoredSyntax(root *pg_query.Node) {
	if !b.scope.IsVersion1 {
		abortOnError(root, parser.RefuseIgnoredSyntax(root))
	}
}

func compileExpression(scope *Scope, bind func(*compiler) *expr) (*Expression, error) {
	return compile(scope, func(b *compiler) func() *Expression {
		e := bind(b)
		return func() *Expression {
			evaluate := countDepth(b.generate(e), b.getPlanDepth())
			compiled, layout := &Expression{Summary: b.summary, Type: e.typ, Evaluate: evaluate}, b.getLayout()
			if layout.registerCount == 0 && layout.cacheCount == 0 && len(layout.snapshotTables) == 0 {
				return compiled
			}
			compiled.Evaluate = func(c *eval.Context) (value.Value, error) {
				outer, err := layout.enter(c)
				if err != nil {
					return value.Null, err
				}
				result, err := evaluate(c)
				layout.leave(c, outer)
				return result, err
			}
			return compiled
		}
	})
}
