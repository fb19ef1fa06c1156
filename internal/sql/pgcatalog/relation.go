// Package pgcatalog presents a catalog.Catalog as the read-only relations of the schemas pg_catalog
// and information_schema, and implements the functions that describe their objects.
//
// Every result is a pure function of the catalog and of gateway calls, so a transaction that writes may use them too.
// Clients see the type region as text, and personal.T as T.
package pgcatalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The schemas of this package. An unqualified name is looked up in CatalogSchema first.
const (
	CatalogSchema     = "pg_catalog"
	InformationSchema = "information_schema"
)

// Relation is a table or a view of this package.
type Relation struct {
	Schema  string
	Columns []catalog.Column

	name string
	// oid is PostgreSQL's OID for the relation, or 0 if clients do not rely on one.
	oid    uint32
	isView bool
	// isOnlyForDump hides the relation from pg_class, and refuses it outside a dump.
	isOnlyForDump bool
	defaults      []value.Value
	// version4Columns names the columns that earlier programs do not see.
	version4Columns []string
	// listRows is nil for a relation that describes a feature which Domicile does not have.
	listRows func(*snapshot) []fields
	// fetchRows replaces listRows in a statistics view.
	fetchRows func(*eval.Context, *snapshot) ([]fields, error)
	// fetchColumns is a fetchRows whose rows are valid only in usedColumns.
	fetchColumns func(c *eval.Context, s *snapshot, usedColumns []string) ([]fields, error)
}

// fields is a row by column name. An element is nil, a value.Value, a slice for an array or a vector,
// or anything else that prints as the text format of its column. A missing column has its default.
type fields map[string]any

// relations has no initializer, because pg_class refers to it. version3Relations holds them as earlier programs see them.
var relations, version3Relations []*Relation

func init() {
	relations = slices.Concat(defineTables(), defineViews(), defineInformationSchema())
	for _, current := range relations {
		earlier := *current
		earlier.Columns, earlier.defaults = nil, nil
		for i, column := range current.Columns {
			if !slices.Contains(current.version4Columns, column.Name) {
				earlier.Columns, earlier.defaults = append(earlier.Columns, column), append(earlier.defaults, current.defaults[i])
			}
		}
		version3Relations = append(version3Relations, &earlier)
	}
	relations = slices.Concat(relations, defineVersion4Relations(), defineStatisticsViews(), defineReplicationViews(), defineDumpRelations())
}

func listRelations(version builtin.ProgramVersion) []*Relation {
	if version.IsBeforeVersion4 {
		return version3Relations
	}
	return relations
}

// defineRelation parses columns, a list of `name:type` or `name:type=default`. `a,b:type` defines two
// columns, and _type is an array. Booleans, numbers and "char" default to their zero, unless the
// default is "null", and other types to NULL. A leading + hides the columns from programs before version 4.
func defineRelation(name string, oid uint32, listRows func(*snapshot) []fields, columns string) *Relation {
	r := &Relation{Schema: CatalogSchema, name: name, oid: oid, listRows: listRows}
	for definition := range strings.FieldsSeq(columns) {
		names, typeAndDefault, _ := strings.Cut(definition, ":")
		names, isVersion4 := strings.CutPrefix(names, "+")
		if isVersion4 {
			r.version4Columns = append(r.version4Columns, strings.Split(names, ",")...)
		}
		typeName, defaultText, hasDefault := strings.Cut(typeAndDefault, "=")
		typ := getResult(value.LookupType([]string{typeName}, nil))
		var defaultValue value.Value
		switch kind := typ.Kind; {
		case defaultText == "null":
		case hasDefault || kind == value.InternalChar:
			defaultValue = convertField(typ, defaultText)
		case kind == value.Bool || kind.IsNumber() || kind == value.OID || kind.IsOIDAlias():
			defaultValue = convertField(typ, 0)
		}
		for columnName := range strings.SplitSeq(names, ",") {
			r.Columns, r.defaults = append(r.Columns, catalog.Column{Name: columnName, Type: typ}), append(r.defaults, defaultValue)
		}
	}
	return r
}

// getResult panics on err, which can only come from a mistake in this package.
func getResult[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

func convertField(typ value.Type, field any) value.Value {
	switch content := field.(type) {
	case nil:
		return value.Null
	case value.Value:
		return content
	case []int:
		return convertList(typ, content)
	case []uint32:
		return convertList(typ, content)
	case []string:
		return convertList(typ, content)
	}
	return getResult(value.ParseText(typ, fmt.Sprint(field), nil))
}

// convertList returns NULL for an empty array, as PostgreSQL's catalogs do, but not for an empty vector.
func convertList[T any](typ value.Type, list []T) value.Value {
	elements := make([]value.Value, len(list))
	for i, element := range list {
		elements[i] = convertField(typ.GetElement(), element)
	}
	switch {
	case typ.Kind < value.Array:
		return getResult(value.NewVector(elements))
	case len(list) == 0:
		return value.Null
	}
	return getResult(value.NewArray(elements))
}

// selectIf returns field if condition holds, and else the field for NULL.
func selectIf(condition bool, field any) any {
	if !condition {
		return nil
	}
	return field
}

// FindRelation returns the named relation, or nil. schema is "" for an unqualified name.
func FindRelation(schema, name string, version builtin.ProgramVersion) *Relation {
	for _, r := range listRelations(version) {
		if r.name == name && (r.Schema == schema || schema == "" && r.Schema == CatalogSchema || schema == catalog.PublicSchema && name == statementsView) {
			return r
		}
	}
	return nil
}

// ListRows returns the rows of r in the catalog of c. The caller must not modify them, and may read only usedColumns.
func (r *Relation) ListRows(c *eval.Context, usedColumns []string) ([][]value.Value, error) {
	if r.isOnlyForDump && !c.IsDump {
		return nil, sqlerr.NewUnsupported(`the system relation "%s"`, r.name)
	}
	s, err := loadSnapshot(c)
	if err != nil {
		return nil, err
	}
	if r.fetchColumns != nil {
		fetched, err := r.fetchColumns(c, s, usedColumns)
		return r.convertRows(s, fetched), err
	} else if r.fetchRows != nil {
		fetched, err := r.fetchRows(c, s)
		return r.convertRows(s, fetched), err
	}
	return s.rows[r](), nil
}

func (r *Relation) buildRows(s *snapshot) [][]value.Value {
	if r.listRows == nil {
		return nil
	}
	rows := r.listRows(s)
	if adapt := dumpAdaptations[r.name]; s.dump != nil && adapt != nil {
		rows = adapt(s, rows)
	}
	return r.convertRows(s, rows)
}

// GetOID returns the value of the column tableoid of r, or NULL if it has none.
func (r *Relation) GetOID() value.Value {
	if r.oid == 0 {
		return value.Null
	}
	return value.NewInt(int64(r.oid))
}

func (r *Relation) convertRows(s *snapshot, namedRows []fields) (rows [][]value.Value) {
	for _, named := range namedRows {
		row, usedCount := slices.Clone(r.defaults), 0
		for i, column := range r.Columns {
			if field, isSet := named[column.Name]; isSet {
				row[i], usedCount = convertField(column.Type, field), usedCount+1
			}
		}
		if rows = append(rows, row); usedCount < len(named) && !s.version.IsBeforeVersion4 {
			panic("pgcatalog: a row of " + r.name + " has a field that is not a column")
		}
	}
	return rows
}
