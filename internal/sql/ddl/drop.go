package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func (e *execution) dropObjects(statement *pg_query.DropStmt) error {
	if objectKinds[statement.RemoveType] != "" {
		return e.dropCatalogObjects(statement)
	}
	switch statement.RemoveType {
	case pg_query.ObjectType_OBJECT_TABLE:
		return e.dropTables(statement)
	case pg_query.ObjectType_OBJECT_SEQUENCE:
		return e.dropSequences(statement)
	case pg_query.ObjectType_OBJECT_TRIGGER:
		return e.dropTrigger(statement)
	case pg_query.ObjectType_OBJECT_INDEX:
		return e.dropIndexes(statement)
	case pg_query.ObjectType_OBJECT_FUNCTION, pg_query.ObjectType_OBJECT_PROCEDURE, pg_query.ObjectType_OBJECT_ROUTINE:
		return e.dropRoutines(statement)
	}
	return sqlerr.NewUnsupported("DROP %s", formatObjectType(statement.RemoveType))
}

// reportMissing returns err, the error for an object that does not exist, or notes it for IF EXISTS.
func (e *execution) reportMissing(isAllowed bool, err *sqlerr.Error) error {
	if !isAllowed {
		return err
	}
	e.addNotice("%s, skipping", err.Message)
	return nil
}

// forEachRelation calls drop with the name of each relation in statement and the table that owns it.
func (e *execution) forEachRelation(statement *pg_query.DropStmt, noun string, missingCode sqlerr.Code, drop func(string, *catalog.Table) error) error {
	for _, object := range statement.Objects {
		schema, name, err := splitName(object.GetList().GetItems())
		if err != nil {
			return err
		}
		if owner := e.Catalog.FindRelationOwner(schema, name); owner != nil {
			err = drop(name, owner)
		} else if e.Catalog.FindObject(catalog.ViewObject, schema, name) != nil {
			err = sqlerr.New(sqlerr.WrongObjectType, `"%s" is a view`, name).WithHint("Use DROP VIEW to remove a view.")
		} else {
			err = e.reportMissing(statement.MissingOk, sqlerr.New(missingCode, `%s "%s" does not exist`, noun, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) dropTables(statement *pg_query.DropStmt) error {
	var dropped []*catalog.Table
	err := e.forEachRelation(statement, "table", sqlerr.UndefinedTable, func(name string, t *catalog.Table) error {
		if t.Name != name {
			return sqlerr.New(sqlerr.WrongObjectType, `"%s" is not a table`, name).WithHint("Use DROP INDEX to remove an index.")
		}
		dropped = append(dropped, t)
		return nil
	})
	if err != nil {
		return err
	}
	if !e.ctx.IsVersion1 && e.ctx.IsBeforeVersion3 {
		e.change.RecordDroppedLinks(dropped)
		if err := e.saveChange(); err != nil {
			return err
		}
	}
	for _, t := range dropped {
		err := e.dropForeignKeys(isCascading(statement), "table "+t.Name, t.ID, func(child *catalog.Table, _ catalog.ForeignKey) bool {
			return !slices.ContainsFunc(dropped, func(other *catalog.Table) bool { return other.ID == child.ID })
		})
		if err != nil {
			return err
		}
	}
	for _, t := range dropped {
		relations := []txn.RelationID{t.ID}
		for _, index := range t.Indexes {
			relations = append(relations, index.ID)
		}
		if err := e.deleteGlobalRows(t, relations...); err != nil {
			return err
		}
		e.change.DropTable(t.ID)
	}
	if err := e.saveDrop(); err != nil {
		return err
	}
	return e.dropOrphanedSequences(isCascading(statement))
}

func (e *execution) dropIndexes(statement *pg_query.DropStmt) error {
	return e.forEachRelation(statement, "index", sqlerr.UndefinedObject, func(name string, t *catalog.Table) error {
		if t.Name == name {
			return sqlerr.New(sqlerr.WrongObjectType, `"%s" is not an index`, name).WithHint("Use DROP TABLE to remove a table.")
		}
		index := findIndexByName(t, name)
		if index == nil || index.IsConstraint {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop index %s because constraint %[1]s on table %s requires it", name, t.Name)
		}
		err := e.dropForeignKeys(isCascading(statement), "index "+name, t.ID, func(_ *catalog.Table, key catalog.ForeignKey) bool { return key.ParentIndex == index.ID })
		if err != nil {
			return err
		}
		if err := e.deleteGlobalRows(t, index.ID); err != nil {
			return err
		}
		e.change.PutTable(e.removeIndex(e.Catalog.GetIndex(index.ID)))
		return e.saveDrop()
	})
}

func isCascading(statement *pg_query.DropStmt) bool {
	return statement.Behavior == pg_query.DropBehavior_DROP_CASCADE
}

// dropForeignKeys drops the foreign keys to parent that depend on object, which is being dropped, or
// fails if there is one and cascades is not set.
func (e *execution) dropForeignKeys(cascades bool, object string, parent txn.RelationID, depends func(*catalog.Table, catalog.ForeignKey) bool) error {
	for _, child := range e.Catalog.ListChildren(parent) {
		edited := child.Clone()
		edited.ForeignKeys = nil
		for _, key := range child.ForeignKeys {
			switch {
			case key.Parent != parent || !depends(child, key):
				edited.ForeignKeys = append(edited.ForeignKeys, key)
			case cascades:
				e.addNotice("drop cascades to constraint %s on table %s", key.Name, child.Name)
				e.change.PutTable(edited)
			default:
				return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", object).
					WithDetail("constraint %s on table %s depends on %s", key.Name, child.Name, object).
					WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
			}
		}
	}
	return e.saveChange()
}

// saveDrop saves a change that may have removed subject links.
func (e *execution) saveDrop() error {
	if err := e.saveChange(); err != nil {
		return err
	}
	e.reassignSubjects()
	return e.saveChange()
}

// deleteGlobalRows empties relations of t if t is global. For homed rows, see Catalog.IsDropped.
func (e *execution) deleteGlobalRows(t *catalog.Table, relations ...txn.RelationID) error {
	if t.Kind != catalog.Global {
		return nil
	}
	var keys []txn.Key
	for _, relation := range relations {
		err := e.ctx.Store.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, relation)), 0, func(key txn.Key, _ row.Row) (bool, error) {
			keys = append(keys, key)
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := e.ctx.Store.Put(key, nil); err != nil {
			return err
		}
	}
	return nil
}
