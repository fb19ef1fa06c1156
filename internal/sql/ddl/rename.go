package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

func (e *execution) renameObject(statement *pg_query.RenameStmt) error {
	if view := e.Catalog.FindObject(catalog.ViewObject, statement.Relation.GetSchemaname(), statement.Relation.GetRelname()); view != nil && statement.Subname == "" {
		e.result.Tag = "ALTER " + formatObjectType(statement.RenameType)
		return e.renameCatalogObject(view, statement.Newname)
	}
	switch statement.RenameType {
	case pg_query.ObjectType_OBJECT_TYPE:
		e.result.Tag = "ALTER TYPE"
		return e.renameEnum(statement)
	case pg_query.ObjectType_OBJECT_TABLE, pg_query.ObjectType_OBJECT_INDEX, pg_query.ObjectType_OBJECT_SEQUENCE:
		e.result.Tag = "ALTER " + formatObjectType(statement.RenameType)
		return e.renameRelation(statement)
	case pg_query.ObjectType_OBJECT_COLUMN, pg_query.ObjectType_OBJECT_TABCONSTRAINT:
		e.result.Tag = "ALTER TABLE"
	case pg_query.ObjectType_OBJECT_TRIGGER:
		e.result.Tag = "ALTER TRIGGER"
	default:
		return sqlerr.NewUnsupported("renaming a %s", strings.ToLower(formatObjectType(statement.RenameType)))
	}
	t, err := e.resolveTable(statement.Relation)
	if err != nil {
		return e.reportMissing(statement.MissingOk, sqlerr.Convert(err))
	}
	b := &tableBuilder{execution: e, table: t.Clone()}
	e.change.PutTable(b.table)
	switch statement.RenameType {
	case pg_query.ObjectType_OBJECT_COLUMN:
		return b.renameColumn(statement.Subname, statement.Newname)
	case pg_query.ObjectType_OBJECT_TRIGGER:
		return b.renameTrigger(statement.Subname, statement.Newname)
	}
	return b.renameConstraint(statement.Subname, statement.Newname)
}

// renameRelation accepts each kind of relation in each of the three statements.
func (e *execution) renameRelation(statement *pg_query.RenameStmt) error {
	schema, name, newName := statement.Relation.Schemaname, statement.Relation.Relname, statement.Newname
	if !e.Catalog.HasRelation(schema, name) {
		return e.reportMissing(statement.MissingOk, sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, name))
	}
	if e.Catalog.HasRelation(schema, newName) {
		return e.reportDuplicate(newName, false)
	}
	if sequence := e.Catalog.FindSequence(schema, name); sequence != nil {
		return e.renameSequence(sequence, newName)
	}
	b := &tableBuilder{execution: e, table: e.Catalog.FindRelationOwner(schema, name).Clone()}
	if e.change.PutTable(b.table); b.table.Name != name {
		return b.renameConstraint(name, newName)
	}
	if b.expandStoredCheckStars(); e.ctx.ClusterVersion >= 6 {
		b.renameWholeRows(newName)
	}
	b.table.Name = newName
	return b.rewriteChecks("", "")
}

// renameConstraint also renames an index.
func (b *tableBuilder) renameConstraint(name, newName string) (err error) {
	t := b.table
	if name == newName && !b.ctx.IsBeforeVersion3 && slices.ContainsFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == name && key.IgnoresName() }) {
		return b.redeclareKey(name, newName)
	}
	if target, _ := findConstraint(t, name); target != nil {
		*target, err = b.chooseConstraintName(newName, nil, "")
		if err := cmp.Or(err, b.addChecks()); err != nil {
			return err
		}
		return b.redeclareKey(name, newName)
	}
	if name == t.PrimaryKeyName {
		t.PrimaryKeyName, err = b.chooseIndexName(newName, nil, "")
		return err
	}
	index := findIndexByName(t, name)
	if index == nil {
		return b.newMissingConstraintError(name)
	}
	renamed := *index
	renamed.Name, err = b.chooseIndexName(newName, nil, "")
	t.Indexes[slices.Index(t.Indexes, index)] = &renamed
	return err
}

func (b *tableBuilder) renameColumn(name, newName string) error {
	t := b.table
	ordinal, err := t.ResolveColumn(name)
	if err != nil {
		return err
	}
	if t.FindColumn(newName) >= 0 {
		return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" of relation "%s" already exists`, newName, t.Name)
	}
	b.expandStoredCheckStars()
	t.Columns[ordinal].Name = newName
	b.renameTriggerColumn(t, name, newName)
	return b.rewriteChecks(name, newName)
}

// rewriteChecks replaces the references of checks and indexes to the column name, and removes the table's name from all.
func (b *tableBuilder) rewriteChecks(name, newName string) error {
	if b.table.FindConversionSource() != nil {
		return b.Catalog.GetTable(b.table.ID).NewUnfilledError("renaming")
	}
	texts := listIndexExpressions(b.table)
	for i := range b.table.Checks {
		texts = append(texts, &b.table.Checks[i].Expression)
	}
	for _, text := range texts {
		if *text == "" {
			continue
		}
		node, err := parseExpression(*text)
		if err != nil {
			return err
		}
		references := map[int32][]string{}
		parser.Walk(node, func(message proto.Message) bool {
			if reference, isColumn := message.(*pg_query.ColumnRef); isColumn && (b.ctx.ClusterVersion < 6 || !isWholeRowReference(b.table, reference) || reference.Fields[0].GetString_().GetSval() == name && len(reference.Fields) == 1) {
				references[reference.Location-int32(len(expressionPrefix))] = getStrings(reference.Fields)
			}
			return true
		})
		tokens, err := parser.ScanTokens(*text)
		if err != nil {
			return err
		}
		for index, token := range slices.Backward(tokens) {
			if parts := references[token.Start]; len(parts) > 1 || len(parts) == 1 && parts[0] == name {
				column, end := parts[len(parts)-1], tokens[index+2*len(parts)-2].End
				if b.ctx.ClusterVersion >= 5 {
					end = findNameEnd(tokens[index:], len(parts))
				}
				if column == name {
					column = newName
				}
				*text = (*text)[:token.Start] + parser.FormatName(column) + (*text)[end:]
			}
		}
	}
	return b.addChecks()
}
