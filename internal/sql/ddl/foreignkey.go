package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The parser's codes for referential actions and match types.
const (
	noActionCode  = "a"
	restrictCode  = "r"
	cascadeCode   = "c"
	setNullCode   = "n"
	matchFullCode = "f"
)

var deleteActions = map[string]catalog.DeleteAction{noActionCode: catalog.NoAction, restrictCode: catalog.Restrict, cascadeCode: catalog.Cascade, setNullCode: catalog.SetNull}

func (b *tableBuilder) addForeignKeys() error {
	for _, definition := range b.constraints[pg_query.ConstrType_CONSTR_FOREIGN] {
		if err := b.addForeignKey(definition); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBuilder) addForeignKey(definition constraint) error {
	t := b.table
	parent, err := b.resolveParent(definition.Pktable)
	if err != nil {
		return err
	}
	onDelete, supportsDelete := deleteActions[definition.FkDelAction]
	onUpdate, supportsUpdate := deleteActions[definition.FkUpdAction]
	err = refuseClauses(
		clause{parent.Kind == catalog.Global, "a foreign key to a global table"},
		clause{t.Kind == catalog.Global, "a foreign key from a global table"},
		clause{!supportsDelete || !supportsUpdate, "the referential action SET DEFAULT"},
		clause{definition.FkMatchtype == matchFullCode, "MATCH FULL"},
	)
	if err != nil {
		return err
	}
	key := catalog.ForeignKey{
		Parent: parent.ID, ParentColumns: parent.PrimaryKey,
		Validity: definition.getValidity(), OnDelete: onDelete, IsUpdateRestricted: onUpdate == catalog.Restrict,
		IsDeferrable: definition.Deferrable, IsInitiallyDeferred: definition.Initdeferred,
	}
	if b.ctx.ClusterVersion >= 5 {
		key.ChildExemption, key.ParentExemption = t.GetExemption(), parent.GetExemption()
	}
	if !key.IsUpdateRestricted {
		key.OnUpdate = onUpdate
	}
	for _, name := range getStrings(definition.FkDelSetCols) {
		if key.NulledPositions = append(key.NulledPositions, slices.Index(definition.columns, name)); !slices.Contains(definition.columns, name) {
			return sqlerr.New(sqlerr.InvalidColumnReference, `column "%s" referenced in ON DELETE SET action must be part of foreign key`, name)
		}
	}
	if key.Name, err = b.chooseConstraintName(definition.Conname, definition.columns, "fkey"); err != nil {
		return err
	}
	if key.Columns, err = resolveForeignKeyColumns(t, definition.columns); err != nil {
		return err
	}
	if len(definition.PkAttrs) == 0 && !parent.HasPrimaryKey() {
		return sqlerr.New(sqlerr.UndefinedObject, `there is no primary key for referenced table "%s"`, parent.Name)
	}
	if len(definition.PkAttrs) > 0 {
		if key.ParentColumns, err = resolveForeignKeyColumns(parent, getStrings(definition.PkAttrs)); err != nil {
			return err
		}
		if key.ParentIndex, err = findParentIndex(parent, key.ParentColumns); err != nil {
			return err
		}
	}
	if err := b.checkForeignKeyTypes(t, parent, &key); err != nil {
		return err
	}
	if err := b.classifyKey(&key); err != nil {
		return err
	}
	t.ForeignKeys = append(t.ForeignKeys, key)
	return nil
}

// resolveParent returns the referenced table, which may be the new table itself.
func (b *tableBuilder) resolveParent(relation *pg_query.RangeVar) (*catalog.Table, error) {
	if schema, _ := b.resolveSchema(relation.Schemaname); schema == b.table.Schema && relation.Relname == b.table.Name {
		return b.table, nil
	}
	return b.resolveTable(relation)
}

func resolveForeignKeyColumns(t *catalog.Table, names []string) ([]int, error) {
	var ordinals []int
	for _, name := range names {
		ordinal := t.FindColumn(name)
		switch {
		case ordinal < 0:
			return nil, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" referenced in foreign key constraint does not exist`, name)
		case t.Columns[ordinal].Type.IsPersonal:
			return nil, newPersonalKeyError(name, "a foreign key")
		case slices.Contains(ordinals, ordinal):
			return nil, sqlerr.New(sqlerr.InvalidForeignKey, `column "%s" appears twice in foreign key constraint`, name)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals, nil
}

// findParentIndex returns the unique index on ordinals, or 0 if they are the primary key.
func findParentIndex(parent *catalog.Table, ordinals []int) (txn.RelationID, error) {
	sorted := slices.Sorted(slices.Values(ordinals))
	matches := func(columns []int) bool { return slices.Equal(slices.Sorted(slices.Values(columns)), sorted) }
	if matches(parent.PrimaryKey) {
		return 0, nil
	}
	for _, index := range parent.Indexes {
		if index.IsUnique && !index.IsComputed() && matches(index.Columns) {
			return index.ID, nil
		}
	}
	return 0, sqlerr.New(sqlerr.InvalidForeignKey, `there is no unique constraint matching given keys for referenced table "%s"`, parent.Name)
}

// checkForeignKeyTypes requires that each pair of columns has one key encoding, because the values
// of either side are looked up in the other without a cast.
func (e *execution) checkForeignKeyTypes(child, parent *catalog.Table, key *catalog.ForeignKey) error {
	if len(key.Columns) != len(key.ParentColumns) {
		return sqlerr.New(sqlerr.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	for i, ordinal := range key.Columns {
		source, target := child.Columns[ordinal], parent.Columns[key.ParentColumns[i]]
		// DDL whose dry run fails is never logged, so a gateway need not wait for the finalization.
		isOtherEnum := source.Type.IsOtherEnum(target.Type) && (e.ctx.ClusterVersion >= 5 || e.ctx.Mode != eval.Replay)
		if isOtherEnum || getKeyEncoding(source.Type.Kind) != getKeyEncoding(target.Type.Kind) {
			if builtin.CanCast(source.Type, target.Type, builtin.Implicit) && !e.ctx.IsVersion1 {
				return sqlerr.NewUnsupported("a foreign key from type %s to type %s", source.Type.Kind, target.Type.Kind)
			}
			return sqlerr.New(sqlerr.DatatypeMismatch, `foreign key constraint "%s" cannot be implemented`, key.Name).
				WithDetail(`Key columns "%s" and "%s" are of incompatible types: %s and %s.`, source.Name, target.Name, source.Type.Kind, target.Type.Kind)
		}
	}
	return nil
}

// getKeyEncoding returns one representative of the kinds whose values have kind's representation.
func getKeyEncoding(kind value.Kind) value.Kind {
	switch {
	case kind.IsInteger():
		return value.Int8
	case kind.IsText() && kind != value.Char:
		return value.Text
	}
	return kind
}
