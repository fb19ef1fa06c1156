package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Column describes a result column as clients see it: Type is never personal.
type Column struct {
	Name string
	Type value.Type
	// TableOID and Number identify the column of a table that is returned unchanged, or are 0.
	TableOID uint32
	Number   uint16
}

// IsCompatible reports whether a client that was told c can decode other. TRUNCATE and other DDL may change the source.
func (c Column) IsCompatible(other Column) bool { return c.Name == other.Name && c.Type == other.Type }

// Prepared is a compiled statement. It is immutable and goroutine-safe.
type Prepared struct {
	Statement *parser.Statement
	// ParameterTypes has the types of the client's parameters. IsPersonal is set on those that are
	// personal, whose values no error message may quote.
	ParameterTypes []value.Type
	Columns        []Column
	ReturnsRows    bool

	// WritesHomed and WritesGlobal say what the statement may write, on any branch of any routine.
	// DDL writes global rows.
	WritesHomed, WritesGlobal bool
	// UsesPersonal means that a personal value may be needed, and ReturnsPersonal, which implies it,
	// that the Result may hold references.
	UsesPersonal, ReturnsPersonal bool
	// Erases means that the statement may call domicile.erase. It implies WritesHomed.
	Erases bool
	// LocksRows means that the statement may reach a locking clause, such as FOR UPDATE.
	LocksRows bool
	// TakesAdvisoryLock means that the statement may call pg_advisory_lock or one of its variants.
	TakesAdvisoryLock bool
	// ChangesSettings and CallsSetval are as in plan.Effects.
	ChangesSettings, CallsSetval bool

	// source has the types of the client's parameters and literals as written. Bind casts each
	// to the type that compiled, its public form, declares.
	source, compiled *compiledStatement
	catalog          *catalog.Catalog
}

var literalKinds = [...]value.Kind{
	parser.UnknownLiteral: value.Unknown, parser.Int4Literal: value.Int4,
	parser.Int8Literal: value.Int8, parser.NumericLiteral: value.Numeric,
}

// Prepare compiles a statement of kind Query, DDL or Explain. parameterOIDs holds the types that the
// client declared: an OID of 0, or a missing one, is inferred. Those at personalIndexes are declared personal.
// DDL is checked only when it runs.
func (e *Engine) Prepare(c *catalog.Catalog, s *parser.Statement, parameterOIDs []uint32, personalIndexes ...int) (*Prepared, error) {
	if s.Kind != parser.Query && s.Kind != parser.DDL && s.Kind != parser.Explain {
		return nil, sqlerr.NewUnsupported("this kind of statement")
	}
	declaredTypes := make([]value.Type, max(s.ParameterCount, len(parameterOIDs)))
	for i, oid := range parameterOIDs {
		var isKnown bool
		if declaredTypes[i], isKnown = lookupParameterType(c, oid); !isKnown {
			return nil, sqlerr.NewUnsupported("the type with OID %d of parameter $%d", oid, i+1)
		}
	}
	for _, index := range personalIndexes {
		declaredTypes[index].IsPersonal = true
	}
	types := make([]value.Type, 0, s.ParameterCount+len(s.Literals))
	types = append(types, declaredTypes[:s.ParameterCount]...)
	for _, literal := range s.Literals {
		types = append(types, value.NewType(literalKinds[literal.Type]))
	}
	compiled, err := e.findOrCompile(c, newDescriptor(types, len(s.Literals), s.Text))
	if err == nil && !s.IsInternal {
		err = compiled.internalCallError
	}
	if err == nil && compiled.isCopyRow && !s.IsCopyRow {
		err = sqlerr.New(reservedName, "the aliases %q and %q are reserved", CopyRowAlias, LastCopyRowAlias)
	}
	if err != nil {
		// A position would be one in the canonical text, which the client has not seen.
		failure := *sqlerr.Convert(err)
		failure.Position = 0
		return nil, &failure
	}
	// The client may declare more parameters than the text uses. Bind discards their values.
	copy(declaredTypes, compiled.describedTypes[:s.ParameterCount])
	for i := s.ParameterCount; i < len(declaredTypes); i++ {
		if declaredTypes[i].Kind == value.Unknown {
			return nil, sqlerr.New(sqlerr.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
	if len(declaredTypes) == s.ParameterCount {
		// All connections then read the same memory.
		declaredTypes = slices.Clip(compiled.describedTypes[:s.ParameterCount])
	}
	return e.newPrepared(c, s, declaredTypes, compiled), nil
}

func lookupParameterType(c *catalog.Catalog, oid uint32) (value.Type, bool) {
	if typ, isBuiltin := value.LookupOID(oid); isBuiltin {
		return typ, true
	}
	typ, isEnum := c.LookupEnumType(oid)
	if c.ClusterVersion < 5 {
		return value.Type{}, typ.Kind == value.Enum // its context gives a label its type
	}
	return typ, isEnum
}

// KeepParameterTypes returns p, a later plan of the statement of previous, with the parameter types that the client was told. As
// in PostgreSQL, they stay when a column is widened. It returns false if the statement does not compile with them.
func (e *Engine) KeepParameterTypes(p, previous *Prepared, personalIndexes []int) (*Prepared, bool) {
	hasSameOID := func(a, b value.Type) bool { return a.OID() == b.OID() }
	if slices.EqualFunc(p.ParameterTypes, previous.ParameterTypes, hasSameOID) {
		return p, true
	}
	oids := make([]uint32, len(previous.ParameterTypes))
	for i, described := range previous.ParameterTypes {
		if !previous.describesEnumAsText(i) {
			oids[i] = described.OID()
		}
	}
	kept, err := e.Prepare(p.catalog, p.Statement, oids, personalIndexes...)
	if err != nil {
		return nil, false
	}
	kept.ParameterTypes = slices.Clone(kept.ParameterTypes)
	for i, oid := range oids {
		if oid == 0 {
			kept.ParameterTypes[i] = kept.ParameterTypes[i].GetArgumentType()
		}
	}
	return kept, slices.EqualFunc(kept.ParameterTypes, previous.ParameterTypes, hasSameOID)
}

// describesEnumAsText holds for a parameter that was described before cluster version 5. Declared as text, it would not compile.
func (p *Prepared) describesEnumAsText(index int) bool {
	return index < p.Statement.ParameterCount && p.ParameterTypes[index].Kind == value.Text &&
		(p.source.literalKinds[index] != nil || p.source.describedTypes[index].Kind.HasEnum())
}

// emptyCatalog is the catalog of prepared DDL, whose compilation reads none. A transaction would otherwise retain
// one catalog for each of its statements.
var emptyCatalog = catalog.NewEmpty()

func (e *Engine) newPrepared(c *catalog.Catalog, s *parser.Statement, declaredTypes []value.Type, compiled *compiledStatement) *Prepared {
	effects := compiled.effects
	if compiled.isDefinition() {
		c = emptyCatalog
	}
	return &Prepared{
		Statement: s, ParameterTypes: declaredTypes, Columns: compiled.columns, ReturnsRows: compiled.returnsRows,
		WritesHomed: effects.WritesHomed || effects.Erases, WritesGlobal: effects.WritesGlobal, Erases: effects.Erases, LocksRows: effects.LocksRows,
		UsesPersonal: effects.UsesPersonal || compiled.returnsPersonal, ReturnsPersonal: compiled.returnsPersonal, TakesAdvisoryLock: effects.TakesAdvisoryLock,
		ChangesSettings: effects.ChangesSettings, CallsSetval: effects.CallsSetval, source: compiled, compiled: e.findPublicForm(c, compiled), catalog: c,
	}
}

// findOrCompile returns the compilation for c of the text in key.
func (e *Engine) findOrCompile(c *catalog.Catalog, key descriptor) (*compiledStatement, error) {
	if cached, isCached := e.statements.GetBytes(key); isCached && cached.dependencies.areCurrent(c) {
		return cached, nil
	}
	compiled, err := e.compileStatement(c, key)
	if err == nil {
		e.cacheStatement(key, compiled)
	}
	return compiled, err
}

// IsCurrent reports whether p's dependencies have the same versions in c.
func (p *Prepared) IsCurrent(c *catalog.Catalog) bool {
	// A new routine may take the calls of a hash function, which only source has.
	return p.compiled.dependencies.areCurrent(c) && (p.source.hashedForm == nil || p.source.dependencies.areCurrent(c))
}

// HasDependencies reports whether p's plan depends on any table or routine of the catalog. If it does
// not, IsCurrent holds for every catalog of its cluster version.
func (p *Prepared) HasDependencies() bool {
	d := &p.compiled.dependencies
	return len(d.tables) > 0 || len(d.routines) > 0 || len(d.objects) > 0 || len(d.missingRoutines) > 0 || d.isWholeCatalog
}

// ReadsStatementTime reports whether p may call statement_timestamp.
func (p *Prepared) ReadsStatementTime() bool { return p.compiled.effects.ReadsStatementTime }
