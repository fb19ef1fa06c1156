package sql

import (
	"slices"
	"sync"
	"sync/atomic"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// compiledStatement is the executable form of a descriptor. It is goroutine-safe.
type compiledStatement struct {
	descriptor   descriptor
	dependencies dependencies
	// describedTypes covers the client's parameters and then the lifted literals. parameterTypes has the GetArgumentType of each.
	describedTypes, parameterTypes []value.Type
	// convertedKinds is plan.Scope.ConvertedKinds.
	convertedKinds []value.Kind
	// literalKinds is plan.Scope.LiteralKinds.
	literalKinds map[int][]value.Kind
	// numberCalls is plan.Scope.NumberCalls.
	numberCalls []plan.NumberCall
	// isConcealmentFree caches Engine.needsConcealment for coincidences, by the index of the parameter.
	isConcealmentFree sync.Map
	// public caches the result of Engine.findPublicForm.
	public atomic.Pointer[compiledStatement]
	// hashedForm caches the result of Engine.findHashedForm.
	hashedForm     *hashedForm
	hashedFormOnce sync.Once
	// revealsInteger caches the result of Engine.revealsInteger.
	revealsInteger atomic.Pointer[bool]
	// uncheckedInputError refuses to log the statement, or is nil. See plpgsql.Linker.UncheckedInputError.
	uncheckedInputError error
	// internalCallError refuses the statement to a client, or is nil. Replay ignores it.
	internalCallError error
	requirements      []catalog.Requirement
	expansion         plan.Expansion
	// authorizedRoles caches the roles that met requirements last. authorizationCount picks the next element.
	authorizedRoles    [4]atomic.Pointer[catalog.Role]
	authorizationCount atomic.Uint32
	code
}

// code is what compiling one kind of statement gives.
type code struct {
	// run executes the statement with its arguments in x.Slots. It passes its rows to x.emit, and
	// returns the row count of its command tag.
	run func(x *execution) (int64, error)
	// command is the command tag without the row count, or "" for DDL.
	command         string
	tagHasRowCount  bool
	effects         plan.Effects
	columns         []Column
	returnsRows     bool
	returnsPersonal bool
	isCopyRow       bool
	// formatsPersonalDocument is that of plan.Plan.
	formatsPersonalDocument bool
	// isPlanOnly marks an EXPLAIN that does not run its statement.
	isPlanOnly bool
	// locality is plan.Plan.Locality.
	locality *plan.Locality
}

func (c *code) setColumns(columns []plan.Column) {
	c.returnsRows = true
	for _, column := range columns {
		c.columns = append(c.columns, Column{Name: column.Name, Type: column.Type.GetBase()})
		c.returnsPersonal = c.returnsPersonal || column.Type.IsPersonal
	}
}

// compileStatement compiles the text of source, whatever its fingerprint.
func (e *Engine) compileStatement(c *catalog.Catalog, source descriptor) (s *compiledStatement, err error) {
	defer recoverAsError(&err)
	declaredTypes, literalCount, text, err := source.decodeSource()
	if err != nil {
		return nil, newCorruptError("statement")
	}
	node, err := parser.ParseTree(text)
	if err != nil {
		return nil, err
	}
	s = &compiledStatement{}
	linker, err := plpgsql.Link(c, systemRoutines, func(l *plpgsql.Linker) (err error) {
		l.ProgramVersion = e.version.WithClusterVersion(c.ClusterVersion)
		scope := l.NewScope()
		scope.Parameters, scope.DeclaredParameters, scope.LiteralCount = slices.Clone(declaredTypes), declaredTypes, literalCount
		s.code, err = compileNode(l, scope, node, text)
		s.describedTypes, s.convertedKinds, s.numberCalls = scope.Parameters, scope.ConvertedKinds, scope.NumberCalls
		s.literalKinds = scope.LiteralKinds
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, definition := range linker.Tables {
		if err := definition.CheckUnlocked(); err != nil {
			return nil, err
		}
	}
	s.parameterTypes = make([]value.Type, len(s.describedTypes))
	for i := range s.describedTypes {
		if s.describedTypes[i].Kind == value.Unknown {
			s.describedTypes[i].Kind = value.Text
		}
		s.parameterTypes[i] = s.describedTypes[i].GetArgumentType()
	}
	if slices.ContainsFunc(s.parameterTypes, func(t value.Type) bool { return !t.IsPersonal }) {
		s.uncheckedInputError = linker.UncheckedInputError
	}
	if slices.ContainsFunc(s.parameterTypes, func(t value.Type) bool { return t.IsPersonal }) {
		s.locality = nil // a personal argument needs a Transaction
	}
	if s.uncheckedInputError != nil && s.effects.HasWrites() {
		return nil, s.uncheckedInputError
	}
	s.internalCallError, s.requirements = linker.InternalCallError, linker.ListRequirements()
	s.expansion = linker.Expansion
	s.dependencies.tables, s.dependencies.routines = linker.Tables, linker.Routines
	s.dependencies.missingRoutines, s.dependencies.objects = linker.MissingRoutines, linker.Objects
	s.dependencies.isWholeCatalog, s.dependencies.compiledVersion = linker.HasDeferredError, c.Version
	s.dependencies.clusterVersion = c.ClusterVersion
	s.dependencies.verifiedVersion.Store(uint64(c.Version))
	s.descriptor = source.withFingerprint(s.dependencies.computeFingerprint())
	return s, nil
}

// cacheStatement stores s under key. DDL is left out: its literals are checked only when it runs.
func (e *Engine) cacheStatement(key descriptor, s *compiledStatement) {
	if s.isDefinition() {
		return
	}
	cost := statementOverhead + len(key) + s.expansion.ViewBytes
	for _, routine := range s.dependencies.routines {
		cost += len(routine.Body)
	}
	e.statements.Put(string(key), s, cost)
}

func compileNode(l *plpgsql.Linker, scope *plan.Scope, node *pg_query.Node, text string) (code, error) {
	switch {
	case parser.ClassifyNode(node) == parser.DDL:
		if err := parser.RefuseIgnoredSyntax(node); err != nil && !scope.IsVersion1 {
			return code{}, err
		}
		return compileDefinition(text), nil
	case node.GetConstraintsSetStmt() != nil:
		return compileSetConstraints(node.GetConstraintsSetStmt()), nil
	case node.GetExplainStmt() != nil:
		return compileExplain(l, scope, node.GetExplainStmt())
	case node.GetCallStmt() != nil:
		call, err := l.CompileCall(scope, node.GetCallStmt())
		if err != nil {
			return code{}, err
		}
		return wrapCall("CALL", call), nil
	case node.GetDoStmt() != nil:
		body, err := parser.GetBlockBody(node.GetDoStmt())
		if err != nil {
			return code{}, err
		}
		call, err := l.CompileBlock(body)
		if err != nil {
			return code{}, err
		}
		return wrapCall("DO", call), nil
	}
	query, err := compilePlan(l, scope, node)
	if err != nil {
		return code{}, err
	}
	if scope.IsBeforeVersion3 {
		return wrapPlan(query), nil
	}
	if !scope.IsBeforeVersion4 && isCaughtInsert(node, query) {
		return wrapCaughtInsert(query), nil
	}
	return wrapCopyRow(node, wrapPlan(query)), nil
}

func compilePlan(l *plpgsql.Linker, scope *plan.Scope, node *pg_query.Node) (*plan.Plan, error) {
	query, err := plan.Compile(scope, node)
	if err == nil {
		l.AddTables(query.Tables...)
	}
	return query, err
}

func wrapPlan(query *plan.Plan) code {
	wrapped := code{command: query.Command, tagHasRowCount: true, effects: query.Effects, locality: query.Locality, formatsPersonalDocument: query.FormatsPersonalDocument}
	if query.Command == "INSERT" {
		wrapped.command = "INSERT 0" // the protocol's obsolete OID field
	}
	if !query.ReturnsRows {
		wrapped.run = func(x *execution) (int64, error) { return query.Run(&x.Context, nil) }
		return wrapped
	}
	wrapped.setColumns(query.Columns)
	for i, source := range query.Sources {
		if source.Number > 0 {
			wrapped.columns[i].TableOID, wrapped.columns[i].Number = pgcatalog.GetTableOID(source.Table), uint16(source.Number)
		}
	}
	wrapped.run = func(x *execution) (int64, error) { return query.Run(&x.Context, x.emit) }
	return wrapped
}

func wrapCall(command string, call *plpgsql.ProcedureCall) code {
	wrapped := code{command: command, effects: call.Effects}
	if len(call.Columns) > 0 {
		wrapped.setColumns(call.Columns)
	}
	wrapped.run = func(x *execution) (int64, error) {
		outputs := x.PushValues(len(call.Columns))
		err := call.Run(&x.Context, outputs)
		if err == nil && len(outputs) > 0 {
			err = x.emit(outputs)
		}
		x.PopValues(outputs)
		return 0, err
	}
	return wrapped
}
