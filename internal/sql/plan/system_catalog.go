package plan

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The objects of package pgcatalog take precedence over those of users, and read the catalog when they
// run, so a plan that uses them does not depend on the catalog.

// findSystemRelation returns the rows of a relation of pg_catalog or information_schema, or nil.
func (b *compiler) findSystemRelation(name *pg_query.RangeVar) *fromItem {
	system := pgcatalog.FindRelation(name.Schemaname, name.Relname, b.scope.ProgramVersion)
	if system == nil {
		return nil
	}
	columns := make([]Column, 0, len(system.Columns)+1)
	for _, definition := range system.Columns {
		columns = append(columns, Column{definition.Name, definition.Type})
	}
	tableOID := system.GetOID()
	if !tableOID.IsNull() && !b.scope.IsBeforeVersion4 {
		columns = append(columns, Column{tableOIDColumn, value.NewType(value.OID)})
	}
	r := b.newRelation(name.Relname, columns)
	r.hasTableOID = len(columns) > len(system.Columns)
	r.schema, b.systemRelations = system.Schema, append(b.systemRelations, name)
	item := &fromItem{relation: r}
	if b.scope.ClusterVersion >= 6 {
		item.lookupOrdinals = system.ListLookupOrdinals()
	}
	item.build = func() *operator {
		base, ordinals := r.base, r.listUsedOrdinals()
		var usedColumns []string
		for _, ordinal := range ordinals {
			if r.columns[ordinal].affectsResult() {
				usedColumns = append(usedColumns, columns[ordinal].Name)
			}
		}
		label, listRows := "Catalog Scan on "+name.Relname, func(c *eval.Context) ([][]value.Value, error) { return system.ListRows(c, usedColumns) }
		if k := item.lookup; k != nil {
			label, listRows = label+" ("+columns[k.ordinal].Name+" = ?)", newCatalogLookup(system, k.ordinal, b.generateKeyValues(k), listRows)
		}
		return newOperator(label, func(c *eval.Context, next consumer) error {
			rows, err := listRows(c)
			for i := 0; err == nil && i < len(rows); i++ {
				for _, ordinal := range ordinals {
					if c.Row[base+ordinal] = tableOID; ordinal < len(rows[i]) {
						c.Row[base+ordinal] = rows[i][ordinal]
					}
				}
				err = produceRow(c, next)
			}
			return err
		})
	}
	if scan := item.build; system.IsFromGateways() {
		// A join or a correlated query asks the gateways only once.
		b.summary.Merge(Effects{CallsSessionFunction: true})
		item.build = func() *operator { return buildCache(scan(), listUsedRegisters(r), b.newCacheIndex()) }
	}
	return item
}

// findLookup returns a constraint of conjuncts by which item, a relation of package pgcatalog, finds its rows, or nil.
func (item *fromItem) findLookup(conjuncts []*expr, pending []*relation) *constraint {
	for _, ordinal := range item.lookupOrdinals {
		for _, conjunct := range conjuncts {
			if k := extractConstraint(conjunct, item.relation, pending); k != nil && k.ordinal == ordinal && k.comparison == "=" && !conjunct.mustEvaluate() {
				return k
			}
		}
	}
	return nil
}

// newCatalogLookup returns the function that lists the rows of system with one of keys at ordinal. If a key fails, it lists all
// rows, and their filter returns the error if one reaches that key.
func newCatalogLookup(system *pgcatalog.Relation, ordinal int, keys keyValues, listAll func(*eval.Context) ([][]value.Value, error)) func(*eval.Context) ([][]value.Value, error) {
	return func(c *eval.Context) ([][]value.Value, error) {
		values, err := keys.evaluate(c, nil, false)
		if eval.FindRecoverableError(err) != nil {
			return listAll(c)
		} else if err != nil {
			return nil, err
		}
		return system.FindRows(c, ordinal, values)
	}
}

// resolveCatalogCall is resolveCall for the functions that describe the catalog. It returns nil for
// both results if call is not one.
func (b *compiler) resolveCatalogCall(call *functionCall) (*expr, *Routine) {
	switch {
	case !isBuiltinSchema(call.schema) || call.hasNamedArgument():
		return nil, nil
	case call.name == "pg_typeof" && len(call.args) == 1:
		b.scope.useObject(b.scope.Catalog.FindEnum(call.args[0].typ))
		return newConstant(pgcatalog.DescribeType(b.scope.Catalog, call.args[0].typ), value.NewType(value.RegType)), nil
	case call.name == "pg_partition_ancestors" && len(call.args) == 1:
		// No table is a partition.
		relation := []Column{{"relid", value.NewType(value.RegClass)}}
		listNoRows := func(*eval.Context, []value.Value) ([][]value.Value, error) { return nil, nil }
		return nil, &Routine{Parameters: relation, Columns: relation, ReturnsSet: true, Rows: listNoRows}
	case call.name == optionsFunction && len(call.args) == 1 && b.mayUseVersion4Name(call.schema, call.name):
		parameters := []Column{{"options_array", value.NewType(value.Array + value.Text)}}
		return nil, &Routine{Parameters: parameters, Columns: []Column{{"option_name", textType}, {"option_value", textType}}, ReturnsSet: true, Rows: splitOptions}
	case call.name == publicationTablesFunction && b.isReplicationFunction(call.schema, call.name, len(call.args)):
		columns := []Column{{"relid", value.NewType(value.OID)}, {"attrs", value.NewType(value.Int2Vector)}, {"qual", textType}}
		return nil, &Routine{Parameters: []Column{{"pubname", textType}}, Columns: columns, ReturnsSet: true, Rows: pgcatalog.ListPublicationTables}
	}
	function := abortOnError(pgcatalog.ResolveFunction(call.name, listTypes(call.args)))
	if call.name == identityIndexFunction && b.isReplicationFunction(call.schema, call.name, len(call.args)) {
		function = pgcatalog.ReplicaIdentityIndex
	}
	if function == nil {
		return nil, nil
	}
	routine := &Routine{Result: function.Result, Call: function.Call}
	for _, typ := range function.Parameters {
		routine.Parameters = append(routine.Parameters, Column{call.name, typ})
	}
	bound := b.newCatalogCall(call.name, call.args, routine)
	if pgcatalog.IsSizeFunction(call.name, int(b.scope.ClusterVersion)) {
		b.summary.Merge(Effects{CallsSessionFunction: true})
		bound = b.newVolatileCall(call.name, routine, call.args)
	}
	return bound, nil
}

// A PostgreSQL subscription calls these before it copies a table.
const publicationTablesFunction, identityIndexFunction = "pg_get_publication_tables", "pg_get_replica_identity_index"

func (b *compiler) isReplicationFunction(schema, name string, argumentCount int) bool {
	return (name == publicationTablesFunction || name == identityIndexFunction) && argumentCount == 1 && b.scope.ClusterVersion >= 5 && b.mayUseVersion4Name(schema, name)
}

const optionsFunction = "pg_options_to_table"

// splitOptions implements optionsFunction.
func splitOptions(_ *eval.Context, arguments []value.Value) (rows [][]value.Value, _ error) {
	for _, option := range arguments[0].ListElements() {
		name, text, hasValue := strings.Cut(option.GetText(), "=")
		if rows = append(rows, []value.Value{value.NewText(name), value.Null}); hasValue {
			rows[len(rows)-1][1] = value.NewText(text)
		}
	}
	return rows, nil
}

func (b *compiler) newCatalogCall(name string, args []*expr, routine *Routine) *expr {
	if b.names.level.clause == checkClause {
		abortUnsupported("%s, which reads the catalog, in %s", name, checkClause)
	}
	return b.newRoutineCall(name, args, routine)
}

// coerceToOIDAlias is coerce for a target such as regclass or regclass[], whose names are in the catalog.
func (b *compiler) coerceToOIDAlias(e *expr, target value.Type, context builtin.CastContext) *expr {
	source, from, to := textType, e.typ.Kind, target.Kind
	if from.IsArray() && to.IsArray() {
		from = from.GetElement()
		abortOnError(builtin.ResolveCast(e.typ.GetElement(), target.GetElement(), context))
	} else {
		abortOnError(builtin.ResolveCast(e.typ.GetBase(), target, context))
	}
	if from.IsInteger() || from == value.OID || from.IsOIDAlias() {
		source = value.NewType(value.OID)
	}
	if to.IsArray() {
		source, to = abortOnError(value.NewArrayType(source)), to.GetElement()
	}
	convert := func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		if !target.Kind.IsArray() || arguments[0].IsNull() {
			return pgcatalog.ConvertToAlias(c, to, arguments[0])
		}
		return arguments[0].MapElements(func(element value.Value) (value.Value, error) { return pgcatalog.ConvertToAlias(c, to, element) })
	}
	name := to.GetName()
	call := b.newCatalogCall(name, []*expr{b.coerce(e, source, builtin.Explicit)}, &Routine{Parameters: []Column{{name, source}}, Result: target, Call: convert})
	if b.isUntypedInput(e) && b.names.level.clause != defaultClause && !b.scope.IsBeforeVersion4 {
		b.catalogLiterals = append(b.catalogLiterals, call)
	}
	return call
}

// isUntypedInput reports whether e is a string literal, or a parameter whose type the client has not declared.
func (b *compiler) isUntypedInput(e *expr) bool {
	return e.op == opConstant && e.typ.Kind == value.Unknown ||
		e.op == opParameter && !e.hasCast && e.slot < len(b.scope.DeclaredParameters) && b.scope.DeclaredParameters[e.slot].Kind == value.Unknown
}

// prependLiteralChecks makes p fail for a literal such as 'missing'::regclass even if no row reaches it, as in PostgreSQL.
func (b *compiler) prependLiteralChecks(p *Plan) {
	if len(b.catalogLiterals) == 0 {
		return
	}
	conversions, execute := b.generateAll(b.catalogLiterals), p.execute
	p.execute = func(c *eval.Context, emit Emit) (int64, error) {
		if err := evaluateAll(c, conversions, make([]value.Value, len(conversions))); err != nil {
			return 0, err
		}
		return execute(c, emit)
	}
}

// refusesMissingBuiltins reports whether a name that only PostgreSQL defines is 0A000. In a stored routine it stays undefined,
// which fails only the statement that has it.
func (b *compiler) refusesMissingBuiltins() bool {
	return !b.scope.IsBeforeVersion4 && !b.scope.IsStored
}

// refuseMissingRelation fails with 0A000 if name is not a table, and PostgreSQL could read it.
func (b *compiler) refuseMissingRelation(name *pg_query.RangeVar) {
	switch c := b.scope.Catalog; {
	case !b.refusesMissingBuiltins() || c.FindTable(name.Schemaname, name.Relname) != nil:
	case c.FindSequence(name.Schemaname, name.Relname) != nil:
		abortWith(NewSequenceReadError(name.Relname))
	case pgcatalog.IsPostgresRelation(name.Schemaname, name.Relname):
		abortUnsupported(`the system relation "%s"`, name.Relname)
	}
}

// NewSequenceReadError returns the error for a sequence in FROM.
func NewSequenceReadError(name string) error {
	return sqlerr.NewUnsupported(`using the sequence "%s" as a table`, name).WithDetail("Each region has its own counter.")
}

// refuseMissingColumn fails with 0A000 if a system relation of the statement has the column name only in PostgreSQL.
func (b *compiler) refuseMissingColumn(name string) {
	for _, system := range b.systemRelations {
		columns := pgcatalog.FindRelation(system.Schemaname, system.Relname, b.scope.ProgramVersion).Columns
		if b.refusesMissingBuiltins() && pgcatalog.IsPostgresColumn(system.Schemaname, system.Relname, name) &&
			!slices.ContainsFunc(columns, func(present catalog.Column) bool { return present.Name == name }) {
			abortUnsupported("the column %s.%s", system.Relname, name)
		}
	}
}
