package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// maxPassCount bounds the passes that inferring the types of parameters may take.
	maxPassCount = 32
	// maxRegisterCount bounds the columns of all relations of one statement.
	maxRegisterCount = 1 << 16
	// maxColumnCount bounds a target list, as in PostgreSQL.
	maxColumnCount = 1664
)

// tooManyColumns is the SQLSTATE for exceeding maxColumnCount.
const tooManyColumns sqlerr.Code = "54011"

// compileError unwinds a compilation. It never leaves the package.
type compileError struct{ err error }

func abortWith(err error) { panic(compileError{err}) }

func abort(code sqlerr.Code, format string, arguments ...any) {
	abortWith(sqlerr.New(code, format, arguments...))
}

func abortUnsupported(format string, arguments ...any) {
	abortWith(sqlerr.NewUnsupported(format, arguments...))
}

func abortOnError[T any](result T, err error) T {
	if err != nil {
		abortWith(err)
	}
	return result
}

// compiler is the state of one pass over one statement.
type compiler struct {
	scope *Scope
	// hasChangedParameters means that nodes bound earlier may have outdated types.
	hasChangedParameters bool
	parameterUses        []parameterUse
	numberCalls          []NumberCall
	names                *namespace
	// hasCollateClause is false while all expressions have the default collation.
	hasCollateClause bool
	// formatsPersonalDocument is that of Plan.
	formatsPersonalDocument bool
	// systemRelations lists the relations of package pgcatalog bound so far.
	systemRelations []*pg_query.RangeVar
	// catalogLiterals lists the conversions of literals and parameters to enum types, regclass and the like.
	catalogLiterals []*expr
	// literalTypes is set by ListLiteralTypes.
	literalTypes *literalTypes
	// numberCoercions is set by ListNumberCoercions.
	numberCoercions *numberCoercions
	// trace is set by traceView.
	trace *viewTrace
	// expandedViewBytes and expandedTokenCount measure the queries of the views bound so far.
	expandedViewBytes, expandedTokenCount int
	expansion                             *Expansion
	// depth covers what has been bound of the current query.
	depth depthBound
	// uses lists the columns that the queries being bound have read.
	uses []*column

	summary       Summary
	relationCount int
	registerCount int
	cacheCount    int
	// drawCount counts the draws bound so far. personalDraws holds the numbers of the personal ones, from all passes.
	drawCount     int
	personalDraws map[int]bool
	// volatileCount counts the volatile calls bound so far.
	volatileCount int
	// sideEffectCount counts the calls of routines with side effects bound so far.
	sideEffectCount int
	// declaredVolatileCount counts the calls of routines with IsDeclaredVolatile bound so far.
	declaredVolatileCount int
	commonTableCount      int
	// viewCount counts the views expanded so far. viewTables has the tables that the query of each names itself.
	viewCount  int
	viewTables map[*catalog.View][]*relation
	viewInputs []viewInput
	// commonTableUseCount counts the references to common tables bound so far.
	commonTableUseCount int
	// scanned lists the tables in FROM clauses and the targets of UPDATE and DELETE.
	scanned   []*catalog.Table
	tableUses []tableUse
	// needsSnapshot means that the statement may read a table after it has written.
	needsSnapshot bool
	isInterleaved bool
	// writes starts as that of the previous pass. dependsOnWrites means that binding has used it.
	writes          writeSet
	dependsOnWrites bool
	// isCorrelated is set while a correlated query, or a part of one, is being built.
	isCorrelated bool
	// hasCursors means that a scan may stay suspended while other operators run.
	hasCursors bool
	// locksRows is Effects.LocksRows without the routines that the statement calls.
	locksRows bool
	// lockingQueryCount counts the queries with checksLockedRows.
	lockingQueryCount int
	// skipsModifiedRows means that the statement needs an eval.ModificationLog.
	skipsModifiedRows bool
	// scansInChunks makes the scans of a snapshot read only about as far as their rows are used.
	scansInChunks bool
	// isInChunkedQuery means that a buffer separates the operators being built from the loop's body. See isChunkedQuery.
	isInChunkedQuery bool
	// resolvesPersonal is Effects.ResolvesPersonal without the routines that the statement calls.
	resolvesPersonal bool
	subplans         []*operator
	locality         localityBuilder
	// conversions and sources become the fields of Plan with those names.
	conversions []*expr
	sources     []ColumnSource
}

// compile calls bind until the types of the parameters are stable, and then calls the function
// that its last call returned, which builds the result.
func compile[T any](scope *Scope, bind func(*compiler) func() T) (result T, err error) {
	var b *compiler
	expansion := scope.Expansion
	if expansion == nil {
		expansion = &Expansion{}
	}
	bindingDepth := expansion.bindingDepth
	defer func() {
		expansion.bindingDepth = bindingDepth
		expansion.ViewBytes, expansion.ViewTokenCount = expansion.ViewBytes+b.expandedViewBytes, expansion.ViewTokenCount+b.expandedTokenCount
		switch failure := recover().(type) {
		case nil:
		case compileError:
			err = failure.err
		default:
			panic(failure)
		}
	}()
	var writes writeSet
	personalDraws := map[int]bool{}
	for range maxPassCount {
		b = &compiler{
			scope: scope, expansion: expansion, names: &namespace{level: &queryLevel{clause: "this expression"}},
			parameterUses: make([]parameterUse, len(scope.Parameters)), writes: writes, personalDraws: personalDraws,
		}
		build := bind(b)
		for i := range scope.Parameters {
			if scope.Parameters[i].Kind == value.Unknown {
				scope.Parameters[i].Kind, b.hasChangedParameters = value.Text, true
			}
		}
		hasOutdatedCalls := b.dependsOnWrites && b.writes != writes
		writes = b.writes
		if !b.hasChangedParameters && !hasOutdatedCalls {
			b.summary.IsVolatile = b.volatileCount > 0
			scope.ConvertedKinds, scope.NumberCalls = b.listConvertedKinds(), b.numberCalls
			b.reportRequirements()
			return build(), nil
		}
	}
	return result, sqlerr.New(sqlerr.ProgramLimitExceeded, "parameter types are not stable after %d passes", maxPassCount)
}

// relation is a list of consecutive registers.
type relation struct {
	// id increases in binding order, so the relations of the queries around a query have lower IDs than its own.
	id   int
	name string
	// schema is set for a relation of package pgcatalog.
	schema  string
	base    int
	columns []*column
	// definition is set if the registers hold a row of that table.
	definition *catalog.Table
	// hasTableOID means that the last column is tableOIDColumn.
	hasTableOID bool
	// isInternal marks the registers of aggregates and intermediate values, which no name refers to.
	isInternal bool
	// isQueryResult means that each column has the value of its only origin.
	isQueryResult bool
}

// column is one register.
type column struct {
	Column
	relation *relation
	register int
	// origins are the expressions whose values flow into the register.
	origins []*expr
	isUsed  bool
	// useCount counts the calls of recordUse, and copies lists the registers that recordCopies has found to receive the value.
	useCount int
	copies   []*column
	// valueUseCount counts the uses other than a null test.
	valueUseCount int
	// indexUseCount is the part of valueUseCount that only maintains an index.
	indexUseCount int
	// isNamed means that the text of the statement reads the column.
	isNamed bool
	// isHidden marks a column that an input of a view has gained since the definition of the view.
	isHidden bool
	// fieldName is the name of a hidden column in a whole row, or "" if a whole row omits it.
	fieldName string
	// mayHoldFailure means that the register may hold a value.NewFailure, whose error a read returns.
	mayHoldFailure bool
	// meetsPersonal means that markPersonal has visited the origins.
	meetsPersonal bool
	// collation is that of the origins, once hasDerivedCollation is set.
	collation           collation
	hasDerivedCollation bool
}

func (b *compiler) newRelation(name string, columns []Column) *relation {
	r := &relation{id: b.relationCount, name: name, base: b.registerCount}
	b.relationCount++
	b.depth.operators += relationDepth
	if b.registerCount += len(columns); b.registerCount > maxRegisterCount {
		abort(sqlerr.ProgramLimitExceeded, "statement has more than %d columns in its relations", maxRegisterCount)
	}
	for i, definition := range columns {
		r.columns = append(r.columns, &column{Column: definition, relation: r, register: r.base + i})
	}
	return r
}

// newTableRelation returns registers for one row of definition.
func (b *compiler) newTableRelation(name string, definition *catalog.Table) *relation {
	columns := make([]Column, len(definition.Columns))
	for i, stored := range definition.Columns {
		columns[i] = Column{stored.Name, stored.Type}
	}
	r := b.newRelation(name, columns)
	r.definition = definition
	return r
}

// newTemporary returns a register for an intermediate value that derives from origins.
func (b *compiler) newTemporary(typ value.Type, origins ...*expr) *column {
	r := b.newRelation("", []Column{{Type: typ}})
	b.depth.operators -= relationDepth // it has no operator
	r.isInternal, r.columns[0].isUsed, r.columns[0].origins = true, true, origins
	return r.columns[0]
}

func (b *compiler) newCacheIndex() int {
	b.cacheCount++
	return b.cacheCount - 1
}

func (b *compiler) addDependency(definition *catalog.Table) {
	b.summary.Tables = AppendTables(b.summary.Tables, definition)
}

// getValues returns the registers of r.
func (r *relation) getValues(c *eval.Context) []value.Value {
	end := r.base + len(r.columns)
	return c.Row[r.base:end:end]
}

// listUsedOrdinals is complete only after binding.
func (r *relation) listUsedOrdinals() []int {
	var ordinals []int
	for ordinal, candidate := range r.columns {
		if candidate.isUsed {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// listUsedRegisters is complete only after binding.
func listUsedRegisters(relations ...*relation) []int {
	var registers []int
	for _, r := range relations {
		for _, ordinal := range r.listUsedOrdinals() {
			registers = append(registers, r.base+ordinal)
		}
	}
	return registers
}

func (r *relation) listRegisters() []int {
	registers := make([]int, len(r.columns))
	for i := range registers {
		registers[i] = r.base + i
	}
	return registers
}

func (c *column) getOrdinal() int { return c.register - c.relation.base }

func (c *column) newRead() *expr { return newNode(expr{op: opColumn, typ: c.Type, column: c}) }

// recordUse marks the columns of e as used, and returns e.
func (b *compiler) recordUse(e *expr) *expr {
	for used := range e.iterateColumns() {
		used.isUsed, used.isNamed = true, true
		used.useCount++
		used.valueUseCount++
		b.uses = append(b.uses, used)
	}
	return e
}

// collectOuterUses calls bind, and returns the columns that it read from relations that existed before.
func (b *compiler) collectOuterUses(bind func()) []*column {
	firstID, start := b.relationCount, len(b.uses)
	bind()
	var outer []*column
	for _, used := range b.uses[start:] {
		if used.relation.id < firstID && !slices.Contains(outer, used) {
			outer = append(outer, used)
		}
	}
	b.uses = append(b.uses[:start], outer...)
	return outer
}

func listStrings(nodes []*pg_query.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.GetString_().GetSval()
	}
	return names
}

// splitQualifiedName returns the schema, or "", and the name of a function or an operator.
func splitQualifiedName(nodes []*pg_query.Node) (schema, name string) {
	names := listStrings(nodes)
	if len(names) > 2 {
		abortUnsupported("a cross-database reference")
	}
	if len(names) == 2 {
		schema = names[0]
	}
	return schema, names[len(names)-1]
}

// isPresent reports whether node is not one of the empty nodes that stand for NIL in a list.
func isPresent(node *pg_query.Node) bool { return node.GetNode() != nil }
