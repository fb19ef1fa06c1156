package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func (e *execution) setComment(statement *pg_query.CommentStmt) error {
	if isRoutineType(statement.Objtype) {
		routine, err := e.resolveRoutine(statement.Object.GetObjectWithArgs())
		if err == nil {
			routine.Comment = statement.Comment
			e.change.PutRoutine(routine)
		}
		return err
	}
	parts := listNameParts(statement.Object)
	if kind := objectKinds[statement.Objtype]; kind != "" {
		object, err := e.resolveObject(kind, parts, false)
		if err == nil {
			object.Comment = statement.Comment
			e.change.PutObject(object)
			err = e.restorePublicationOptions(object)
		}
		return err
	}
	member := ""
	switch statement.Objtype {
	case pg_query.ObjectType_OBJECT_TABLE, pg_query.ObjectType_OBJECT_INDEX:
	case pg_query.ObjectType_OBJECT_COLUMN, pg_query.ObjectType_OBJECT_TABCONSTRAINT, pg_query.ObjectType_OBJECT_TRIGGER:
		if len(parts) == 1 {
			return sqlerr.New(sqlerr.SyntaxError, "column name must be qualified")
		}
		parts, member = parts[:len(parts)-1], parts[len(parts)-1].GetString_().GetSval()
	default:
		return sqlerr.NewUnsupported("COMMENT ON %s", formatObjectType(statement.Objtype))
	}
	schema, name, err := splitName(parts)
	if err != nil {
		return err
	}
	t := e.Catalog.FindRelationOwner(schema, name)
	switch {
	case !e.Catalog.HasRelation(schema, name):
		return sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, name)
	case t == nil && member != "":
		return sqlerr.NewUnsupported(`a comment on a column of "%s", which is not a table,`, name)
	case t == nil || (t.Name != name) != (statement.Objtype == pg_query.ObjectType_OBJECT_INDEX):
		return sqlerr.New(sqlerr.WrongObjectType, `"%s" is another kind of relation`, name)
	}
	t = t.Clone()
	comment, err := findComment(t, statement.Objtype, cmp.Or(member, name))
	if err == nil {
		*comment = statement.Comment
		e.change.PutTable(t)
	}
	return err
}

// findComment returns the comment of t, which the caller owns, or of its column, constraint, trigger or index with that name.
func findComment(t *catalog.Table, objectType pg_query.ObjectType, name string) (*string, error) {
	switch objectType {
	case pg_query.ObjectType_OBJECT_TABLE:
		return &t.Comment, nil
	case pg_query.ObjectType_OBJECT_COLUMN:
		ordinal, err := t.ResolveColumn(name)
		return &t.Columns[ordinal].Comment, err
	case pg_query.ObjectType_OBJECT_TRIGGER:
		index, err := resolveTrigger(t, name)
		if err != nil {
			return nil, err
		}
		return &t.Triggers[index].Comment, nil
	}
	if i := slices.Index(t.Indexes, findIndexByName(t, name)); i >= 0 && objectType == pg_query.ObjectType_OBJECT_INDEX {
		t.Indexes[i] = new(*t.Indexes[i])
		return &t.Indexes[i].Comment, nil
	} else if i >= 0 || name == t.PrimaryKeyName {
		return nil, sqlerr.NewUnsupported("a comment on a primary key or a unique constraint")
	}
	if i := slices.IndexFunc(t.Checks, func(check catalog.Check) bool { return check.Name == name }); i >= 0 {
		return &t.Checks[i].Comment, nil
	}
	if i := slices.IndexFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == name }); i >= 0 {
		return &t.ForeignKeys[i].Comment, nil
	}
	return nil, (&tableBuilder{table: t}).newMissingConstraintError(name)
}
