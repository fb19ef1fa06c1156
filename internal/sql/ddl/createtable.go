package ddl

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxColumnCount is PostgreSQL's limit.
const maxColumnCount = 1600

// maxFieldCount bounds the fields of a row, which include those of dropped columns.
const maxFieldCount = 4 * maxColumnCount

// tableBuilder turns one CREATE TABLE into a definition.
type tableBuilder struct {
	*execution
	table  *catalog.Table
	tokens []parser.Token
	// constraints holds the column and table constraints, by type, in the order of the statement.
	constraints map[pg_query.ConstrType][]constraint
	sequences   []queuedSequence
	// home is the region that the option catalog.HomeOption names, or nil.
	home *txn.Home
}

// constraint is a table constraint, or a column constraint in the same form.
type constraint struct {
	*pg_query.Constraint
	columns []string
}

func (e *execution) createTable(statement *pg_query.CreateStmt) error {
	relation := statement.Relation
	if relation.Catalogname != "" {
		return newDatabaseNameError()
	}
	err := refuseClauses(
		clause{relation.Relpersistence == "t", "a temporary table"},
		clause{relation.Relpersistence == "u", "an unlogged table"},
		clause{statement.Partspec != nil || statement.Partbound != nil, "table partitioning"},
		clause{len(statement.InhRelations) > 0, "table inheritance"},
		clause{statement.OfTypename != nil, "a typed table"},
		clause{statement.Oncommit != pg_query.OnCommitAction_ONCOMMIT_NOOP, "ON COMMIT"},
		clause{statement.Tablespacename != "", "TABLESPACE"},
		clause{statement.AccessMethod != "", "a table access method"},
	)
	home, homeErr := e.findHomeOption(statement.Options)
	if err = cmp.Or(err, homeErr, checkStorageParameters(slices.DeleteFunc(slices.Clone(statement.Options), isHomeOption))); err != nil {
		return err
	}
	schema, err := e.resolveSchema(relation.Schemaname)
	if err != nil {
		return err
	}
	isDuplicate := e.Catalog.HasRelation(schema, relation.Relname)
	if isDuplicate && !statement.IfNotExists {
		return e.reportDuplicate(relation.Relname, false)
	}
	if e.Catalog.FindObject(catalog.EnumObject, schema, relation.Relname) != nil {
		return e.checkNewName(catalog.EnumObject, schema, relation.Relname)
	}
	b := &tableBuilder{
		execution:   e,
		table:       &catalog.Table{Schema: schema, Name: relation.Relname},
		home:        home,
		constraints: map[pg_query.ConstrType][]constraint{},
	}
	if b.tokens, err = parser.ScanTokens(e.Text); err != nil {
		return err
	}
	for _, element := range statement.TableElts {
		if err := b.addElement(element); err != nil {
			return err
		}
	}
	if isDuplicate {
		// A skipped statement is logged too, so its defaults and checks must pass the personal type check.
		if err := b.addChecks(); err != nil {
			return err
		}
		return e.reportDuplicate(relation.Relname, true)
	}
	b.table.ID = e.change.AllocateID()
	if !e.ctx.IsVersion1 {
		b.table.CreatedAt = e.ctx.Now
	}
	b.table.IsImportLedger = b.table.Name == catalog.ImportLedgerTable && e.ctx.ClusterVersion >= 5
	for _, step := range []func() error{b.addPrimaryKey, b.applyHomeOption, b.addChecks, b.addSequences, b.addUniqueConstraints, b.addForeignKeys, b.checkRegionColumns, b.assignSubject} {
		if err := step(); err != nil {
			return err
		}
	}
	e.assignOID(b.table)
	e.change.PutTable(b.table.Publish())
	return nil
}

func isHomeOption(option *pg_query.Node) bool {
	return option.GetDefElem().GetDefname() == catalog.HomeOption
}

func (e *execution) findHomeOption(options []*pg_query.Node) (*txn.Home, error) {
	index := slices.IndexFunc(options, isHomeOption)
	if index < 0 {
		return nil, nil
	}
	argument := options[index].GetDefElem().Arg
	name := cmp.Or(argument.GetString_().GetSval(), strings.Join(getStrings(argument.GetTypeName().GetNames()), "."))
	if region := slices.Index(e.ctx.RegionNames, name); region >= 0 && !slices.ContainsFunc(options[index+1:], isHomeOption) {
		return new(txn.Home(region)), nil
	}
	return nil, sqlerr.New(sqlerr.InvalidParameterValue, `option "%s" is "%s", expected one of the regions %s, once`, catalog.HomeOption, name, strings.Join(e.ctx.RegionNames, ", "))
}

func (b *tableBuilder) applyHomeOption() error {
	if b.home == nil {
		return nil
	} else if b.table.Kind != catalog.HomedInRegion {
		return sqlerr.New(sqlerr.InvalidTableDefinition, `option "%s" needs a table that is not global and has no home column`, catalog.HomeOption)
	}
	b.table.Home = *b.home
	return nil
}

// assignOID gives t, which the caller owns, a new OID.
func (e *execution) assignOID(t *catalog.Table) {
	if t.OID = 0; !e.ctx.IsBeforeVersion3 {
		t.OID = e.Catalog.ComputeTableOID(t)
	}
}

func (b *tableBuilder) addElement(element *pg_query.Node) error {
	if definition := element.GetColumnDef(); definition != nil {
		return b.addColumn(definition)
	}
	definition := element.GetConstraint()
	if definition == nil {
		return sqlerr.NewUnsupported("CREATE TABLE with LIKE")
	}
	return b.queueConstraint(definition, getStrings(slices.Concat(definition.Keys, definition.FkAttrs)))
}

func (b *tableBuilder) addColumn(definition *pg_query.ColumnDef) error {
	t := b.table
	if t.FindColumn(definition.Colname) >= 0 {
		return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, definition.Colname)
	}
	if len(t.GetVisibleColumns()) == maxColumnCount || t.FieldCount >= maxFieldCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "tables can have at most %d columns", maxColumnCount)
	}
	err := refuseClauses(
		clause{definition.CollClause != nil, "COLLATE in a column definition"},
		clause{definition.Compression != "", "COMPRESSION"},
		clause{definition.StorageName != "", "STORAGE"},
		clause{len(definition.Fdwoptions) > 0, "OPTIONS in a column definition"},
	)
	if err != nil {
		return err
	}
	column := catalog.Column{Name: definition.Colname, Field: t.FieldCount}
	if err := b.applyColumnType(&column, definition.TypeName); err != nil {
		return err
	}
	switch err := checkColumnKind(column.Name, column.Type); {
	case definition.TypeName.Setof:
		return sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" cannot be declared SETOF`, column.Name)
	case err != nil:
		return err
	case column.Type.IsPersonal && t.Schema == catalog.GlobalSchema:
		return sqlerr.New(sqlerr.InsufficientPrivilege, `global table "%s" cannot have the personal column "%s"`, t.Name, column.Name).
			WithDetail("Every region stores a global table.")
	}
	if err := b.applyColumnConstraints(&column, definition.Constraints); err != nil {
		return err
	}
	t.Columns = append(t.Columns, column)
	t.FieldCount++
	return nil
}

func checkColumnKind(name string, typ value.Type) error {
	switch kind := typ.Kind; {
	case kind == value.Unknown || kind == value.Void || kind == value.Record || kind == value.Array+value.Record:
		return sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" has pseudo-type %s`, name, typ)
	case kind.IsOIDAlias() || kind.IsArray() && kind.GetElement().IsOIDAlias():
		return sqlerr.NewUnsupported("a column of type %s", kind)
	}
	return nil
}

func (b *tableBuilder) applyColumnConstraints(column *catalog.Column, nodes []*pg_query.Node) error {
	isNullable := false
	for i, node := range nodes {
		switch definition := node.GetConstraint(); definition.Contype {
		case pg_query.ConstrType_CONSTR_NULL:
			isNullable = true
		case pg_query.ConstrType_CONSTR_NOTNULL:
			column.IsNotNull = true
		case pg_query.ConstrType_CONSTR_DEFAULT:
			if column.Default != "" {
				return sqlerr.New(sqlerr.SyntaxError, `multiple default values specified for column "%s" of table "%s"`, column.Name, b.table.Name)
			}
			end := int32(len(b.Text))
			if i+1 < len(nodes) {
				end = nodes[i+1].GetConstraint().Location
			}
			column.Default, column.DefaultTimeZone = b.extractExpression(definition.Location, end, pg_query.Token_DEFAULT), b.getTimeZoneName()
		case pg_query.ConstrType_CONSTR_ATTR_DEFERRABLE, pg_query.ConstrType_CONSTR_ATTR_DEFERRED:
			if err := applyDeferral(nodes[:i+1]); err != nil {
				return err
			}
		case pg_query.ConstrType_CONSTR_IDENTITY:
			if err := b.queueSequence(column, definition.Options); err != nil {
				return err
			}
			column.Identity = catalog.Identity(definition.GeneratedWhen)
		default:
			if err := b.queueConstraint(definition, []string{column.Name}); err != nil {
				return err
			}
		}
	}
	if isNullable && column.IsNotNull {
		return sqlerr.New(sqlerr.SyntaxError, `conflicting NULL/NOT NULL declarations for column "%s" of table "%s"`, column.Name, b.table.Name)
	}
	return nil
}

// queueConstraint keeps a constraint until all columns are known.
func (b *tableBuilder) queueConstraint(definition *pg_query.Constraint, columns []string) error {
	kind := definition.Contype
	b.constraints[kind] = append(b.constraints[kind], constraint{definition, columns})
	if err := checkStorageParameters(definition.Options); err != nil {
		return err
	}
	return refuseClauses(
		clause{kind == pg_query.ConstrType_CONSTR_GENERATED, "a generated column"},
		clause{kind == pg_query.ConstrType_CONSTR_EXCLUSION, "an exclusion constraint"},
		clause{kind != pg_query.ConstrType_CONSTR_FOREIGN && (definition.Deferrable || definition.Initdeferred), deferrableConstraintFeature},
		clause{definition.NullsNotDistinct, "NULLS NOT DISTINCT"},
		clause{len(definition.Including) > 0 && (b.ctx.ClusterVersion < 6 || kind != pg_query.ConstrType_CONSTR_UNIQUE), "INCLUDE"},
		clause{definition.Indexname != "" || definition.Indexspace != "", "USING INDEX"},
	)
}

// getTimeZoneName returns the session's time zone, in which a stored expression's literals are written.
func (e *execution) getTimeZoneName() string {
	if zone := e.ctx.TimeZone; zone != nil && zone != time.UTC {
		return zone.String()
	}
	return ""
}

// extractExpression returns the text after the first token of kind opener at or after offset start.
// The text ends at offset end, or at a comma or closing parenthesis outside all brackets. Copying the
// text, unlike deparsing the tree, cannot change its meaning.
func (b *tableBuilder) extractExpression(start, end int32, opener pg_query.Token) string {
	first := 1 + slices.IndexFunc(b.tokens, func(token parser.Token) bool { return token.Start >= start && token.Kind == opener })
	last, depth := first, 0
	for i := first; i < len(b.tokens) && b.tokens[i].Start < end; i++ {
		kind := b.tokens[i].Kind
		if depth == 0 && (kind == ',' || kind == ')') {
			break
		}
		depth += getDepthChange(b.tokens[i])
		last = i
	}
	return b.Text[b.tokens[first].Start:b.tokens[last].End]
}

// resolveKeyColumns returns the ordinals of a PRIMARY KEY or UNIQUE constraint.
func (b *tableBuilder) resolveKeyColumns(names []string, constraintNoun string) ([]int, error) {
	var ordinals []int
	for _, name := range names {
		ordinal := b.table.FindColumn(name)
		if ordinal < 0 {
			return nil, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" named in key does not exist`, name)
		}
		if slices.Contains(ordinals, ordinal) {
			return nil, sqlerr.New(sqlerr.DuplicateColumn, `column "%s" appears twice in %s constraint`, name, constraintNoun)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals, nil
}

func newMultipleKeysError(t *catalog.Table) error {
	return sqlerr.New(sqlerr.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, t.Name)
}

// addRowID gives a table without a primary key its hidden one.
func (b *tableBuilder) addRowID() {
	t := b.table
	t.PrimaryKey, t.Kind, t.Home = []int{len(t.Columns)}, catalog.HomedInRegion, b.ctx.Home
	t.Columns = append(t.Columns, catalog.Column{Name: catalog.RowIDColumn, Type: value.NewType(value.UUID), IsNotNull: true, Field: t.FieldCount})
	if t.FieldCount++; t.Schema == catalog.GlobalSchema {
		t.Kind, t.Home = catalog.Global, txn.Global
	}
}

func (b *tableBuilder) addPrimaryKey() error {
	t, keys := b.table, b.constraints[pg_query.ConstrType_CONSTR_PRIMARY]
	if len(keys) == 0 {
		b.addRowID()
		return nil
	}
	if len(keys) > 1 {
		return newMultipleKeysError(t)
	}
	var err error
	if t.PrimaryKey, err = b.resolveKeyColumns(keys[0].columns, "primary key"); err != nil {
		return err
	}
	for _, ordinal := range t.PrimaryKey {
		if t.Columns[ordinal].Type.IsPersonal {
			return newPersonalKeyError(t.Columns[ordinal].Name, "a primary key")
		}
		t.Columns[ordinal].IsNotNull = true
	}
	if err := checkIndexable(t, t.PrimaryKey); err != nil {
		return err
	}
	switch position := slices.IndexFunc(t.PrimaryKey, func(ordinal int) bool { return t.Columns[ordinal].Type.Kind == value.Region }); {
	case t.Schema == catalog.GlobalSchema:
		t.Kind, t.Home = catalog.Global, txn.Global
	case position == 0:
		t.Kind = catalog.HomedByColumn
	case position < 0:
		t.Kind, t.Home = catalog.HomedInRegion, b.ctx.Home
	default:
		return sqlerr.New(sqlerr.InvalidTableDefinition, `region column "%s" must be first in the primary key`, t.Columns[t.PrimaryKey[position]].Name)
	}
	t.PrimaryKeyName, err = b.chooseIndexName(keys[0].Conname, nil, "pkey")
	return err
}

func (b *tableBuilder) addUniqueConstraints() error {
	t := b.table
	for _, unique := range b.constraints[pg_query.ConstrType_CONSTR_UNIQUE] {
		ordinals, err := b.resolveKeyColumns(unique.columns, "unique")
		if err != nil {
			return err
		}
		isRedundant := slices.Equal(ordinals, t.PrimaryKey) ||
			slices.ContainsFunc(t.Indexes, func(index *catalog.Index) bool { return slices.Equal(ordinals, index.Columns) })
		if isRedundant && unique.Conname == "" && len(unique.Including) == 0 && b.Catalog.GetTable(t.ID) == nil {
			continue
		}
		index := &catalog.Index{Columns: ordinals, IsUnique: true, IsConstraint: true, IsBuilding: true}
		includedNames := getStrings(unique.Including)
		if err := resolveIncludedColumns(t, index, includedNames); err != nil {
			return err
		}
		if index.Name, err = b.chooseIndexName(unique.Conname, slices.Concat(unique.columns, includedNames), "key"); err != nil {
			return err
		}
		if err := b.addIndex(t, index); err != nil {
			return err
		}
	}
	return nil
}

// chooseIndexName returns the name of a constraint that has an index. given may be "".
func (b *tableBuilder) chooseIndexName(given string, columns []string, label string) (string, error) {
	isUsed := func(name string) bool {
		return name == b.table.Name || b.hasConstraint(name) || b.Catalog.HasRelation(b.table.Schema, name)
	}
	if given == "" {
		return chooseName(b.table.Name, columns, label, isUsed), nil
	}
	if other, _ := findConstraint(b.table, given); other != nil {
		return b.chooseConstraintName(given, nil, label)
	}
	if isUsed(given) {
		return "", b.reportDuplicate(given, false)
	}
	return given, nil
}

// chooseConstraintName returns the name of a CHECK or FOREIGN KEY constraint. given may be "".
func (b *tableBuilder) chooseConstraintName(given string, columns []string, label string) (string, error) {
	if given == "" {
		return chooseName(b.table.Name, columns, label, b.hasConstraint), nil
	}
	if b.hasConstraint(given) {
		return "", sqlerr.New(sqlerr.DuplicateObject, `constraint "%s" for relation "%s" already exists`, given, b.table.Name)
	}
	return given, nil
}

func (b *tableBuilder) hasConstraint(name string) bool {
	t := b.table
	return name == t.PrimaryKeyName ||
		slices.ContainsFunc(t.Indexes, func(index *catalog.Index) bool { return index.Name == name }) ||
		slices.ContainsFunc(t.Checks, func(check catalog.Check) bool { return check.Name == name }) ||
		slices.ContainsFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == name })
}
