package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// maxIndexColumnCount is PostgreSQL's limit.
const maxIndexColumnCount = 32

// createIndex accepts CONCURRENTLY, because no build blocks writers.
func (e *execution) createIndex(statement *pg_query.IndexStmt) error {
	err := refuseClauses(
		clause{statement.AccessMethod != "btree", "index access method " + statement.AccessMethod},
		clause{len(statement.IndexIncludingParams) > 0 && e.ctx.ClusterVersion < 6, "INCLUDE"},
		clause{statement.NullsNotDistinct, "NULLS NOT DISTINCT"},
		clause{statement.TableSpace != "", "TABLESPACE"},
	)
	if err = cmp.Or(err, checkStorageParameters(statement.Options)); err != nil {
		return err
	}
	t, err := e.resolveTable(statement.Relation)
	if err != nil {
		return err
	}
	index := &catalog.Index{Name: statement.Idxname, IsUnique: statement.Unique, IsBuilding: true}
	if err := e.resolveIndexKeys(t, index, statement); err != nil {
		return err
	}
	var includedNames []string
	for _, node := range statement.IndexIncludingParams {
		element := node.GetIndexElem()
		if element.Name == "" {
			return sqlerr.New(sqlerr.FeatureNotSupported, "expressions are not supported in included columns")
		} else if len(element.Collation)+len(element.Opclass) > 0 || element.Ordering > pg_query.SortByDir_SORTBY_DEFAULT || element.NullsOrdering > pg_query.SortByNulls_SORTBY_NULLS_DEFAULT {
			return sqlerr.New(plan.InvalidObjectDefinition, `included column "%s" cannot have a collation, an operator class or an order`, element.Name)
		}
		includedNames = append(includedNames, element.Name)
	}
	if err := resolveIncludedColumns(t, index, includedNames); err != nil {
		return err
	}
	if e.ctx.ClusterVersion >= 6 {
		index.IsSparse, index.IsOrdered = index.Predicate != "", index.Keys != nil
		index.ExcludesOnlyNulls = index.IsSparse && !index.HasExpressions() && excludesOnlyNulls(statement.WhereClause)
	}
	isUsed := func(name string) bool { return e.Catalog.HasRelation(t.Schema, name) }
	if index.Name == "" {
		index.Name = chooseName(t.Name, append(listKeyNames(statement.IndexParams), includedNames...), "idx", isUsed)
	} else if isUsed(index.Name) {
		return e.reportDuplicate(index.Name, statement.IfNotExists)
	}
	t = t.Clone()
	if err := e.addIndex(t, index); err != nil {
		return err
	}
	e.change.PutTable(t)
	return nil
}

// excludesOnlyNulls reports whether predicate consists of tests that columns are not NULL.
func excludesOnlyNulls(predicate *pg_query.Node) bool {
	if conjunction := predicate.GetBoolExpr(); conjunction.GetBoolop() == pg_query.BoolExprType_AND_EXPR {
		return !slices.ContainsFunc(conjunction.Args, func(conjunct *pg_query.Node) bool { return !excludesOnlyNulls(conjunct) })
	}
	test := predicate.GetNullTest()
	return test.GetNulltesttype() == pg_query.NullTestType_IS_NOT_NULL && test.Arg.GetColumnRef() != nil
}

// resolveIncludedColumns sets the IncludedColumns of index, a new index of t.
func resolveIncludedColumns(t *catalog.Table, index *catalog.Index, names []string) error {
	for _, name := range names {
		ordinal := t.FindColumn(name)
		if ordinal < 0 {
			return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, name)
		} else if t.Columns[ordinal].Type.IsPersonal {
			return newPersonalKeyError(name, "INCLUDE")
		}
		index.IncludedColumns = append(index.IncludedColumns, ordinal)
	}
	if len(names) > 0 && len(index.ListKeyOrdinals(t))+len(names) > maxIndexColumnCount {
		return newIndexColumnCountError()
	}
	return nil
}

func newIndexColumnCountError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "cannot use more than %d columns in an index", maxIndexColumnCount)
}

// addIndex validates index, completes it and adds it to t, which the change owns.
func (e *execution) addIndex(t *catalog.Table, index *catalog.Index) error {
	for _, ordinal := range index.Columns {
		if column := t.Columns[ordinal]; column.Type.IsPersonal {
			if !index.IsUnique {
				return newPersonalKeyError(column.Name, "a non-unique index")
			}
			if index.IsComputed() {
				return sqlerr.NewUnsupported(`the personal column "%s" in a partial or expression index`, column.Name)
			}
			if len(index.IncludedColumns) > 0 {
				return sqlerr.NewUnsupported(`INCLUDE in an index on the personal column "%s"`, column.Name)
			}
			index.IsPersonal = true
		}
	}
	if err := checkIndexable(t, index.Columns); err != nil {
		return err
	}
	if err := checkHomePrefix(t, index); err != nil {
		return err
	}
	if index.IsPersonal {
		index.BucketField = t.FieldCount
		t.FieldCount++
	}
	index.ID = e.change.AllocateID()
	t.Indexes = append(t.Indexes, index)
	return nil
}

func checkIndexable(t *catalog.Table, ordinals []int) error {
	if len(ordinals) > maxIndexColumnCount {
		return newIndexColumnCountError()
	}
	for _, ordinal := range ordinals {
		if column := t.Columns[ordinal]; !column.Type.Kind.IsIndexable() {
			return sqlerr.NewUnsupported(`a key or index on column "%s" of type %s`, column.Name, column.Type)
		}
	}
	return nil
}

func newPersonalKeyError(column, keyNoun string) error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, `personal column "%s" cannot be part of %s`, column, keyNoun).
		WithDetail("Every region stores keys and index entries.")
}

func findIndexByName(t *catalog.Table, name string) *catalog.Index {
	for _, index := range t.Indexes {
		if index.Name == name {
			return index
		}
	}
	return nil
}

func checkHomePrefix(t *catalog.Table, index *catalog.Index) error {
	if home := t.GetHomeColumn(); index.IsUnique && home >= 0 && index.ListKeyOrdinals(t)[0] != home {
		return sqlerr.New(sqlerr.FeatureNotSupported, `unique index "%s" must start with the home column "%s"`, index.Name, t.Columns[home].Name).
			WithDetail("Each home enforces uniqueness among its own rows.")
	}
	return nil
}

// removeIndex returns a copy of t without index.
func (e *execution) removeIndex(t *catalog.Table, index *catalog.Index) *catalog.Table {
	if e.ctx.ClusterVersion >= 5 && index.IsUnique && e.ctx.RowChanges.ListsTable(e.Catalog, t.ID) {
		e.ctx.RowChanges.RequireOrder()
	}
	t = t.Clone()
	t.Indexes = slices.DeleteFunc(t.Indexes, func(candidate *catalog.Index) bool { return candidate == index })
	return t
}
