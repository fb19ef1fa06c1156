package pgcatalog

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// postgresRelationsText has a line for each relation of PostgreSQL 15's pg_catalog and information_schema: its
// qualified name, and then its columns.
//
//go:embed postgres_relations.txt
var postgresRelationsText string

// missingTypeNames lists the types of PostgreSQL 15 that package value does not know.
var missingTypeNames = strings.Fields(`aclitem any anycompatible anycompatiblearray anycompatiblemultirange anycompatiblenonarray anycompatiblerange anyenum
	anymultirange anynonarray anyrange cid cstring datemultirange event_trigger fdw_handler gtsvector index_am_handler
	int4multirange int8multirange internal language_handler nummultirange pg_brin_bloom_summary
	pg_brin_minmax_multi_summary pg_ddl_command pg_dependencies pg_lsn pg_mcv_list pg_ndistinct pg_node_tree pg_snapshot
	regcollation regconfig regdictionary regoper regoperator table_am_handler tid tsm_handler tsmultirange tstzmultirange
	txid_snapshot xid xid8`)

// listPostgresColumns returns nil if PostgreSQL has no such system relation. schema is "" for an unqualified name.
func listPostgresColumns(schema, name string) []string {
	qualifiedName := cmp.Or(schema, CatalogSchema) + "." + name
	for line := range strings.Lines(postgresRelationsText) {
		if first, columns, _ := strings.Cut(line, " "); first == qualifiedName {
			return strings.Fields(columns)
		}
	}
	return nil
}

// IsPostgresRelation reports whether PostgreSQL has a system relation of that name.
func IsPostgresRelation(schema, name string) bool { return listPostgresColumns(schema, name) != nil }

// IsPostgresColumn reports whether a system relation has the column in PostgreSQL.
func IsPostgresColumn(schema, relation, column string) bool {
	return slices.Contains(listPostgresColumns(schema, relation), column)
}

// ResolveType is value.LookupTypeName in c. If refusesMissing is set, a type that exists only in PostgreSQL, such as the row
// type of a table, is 0A000.
func ResolveType(c *catalog.Catalog, typeName *pg_query.TypeName, refusesMissing bool) (value.Type, error) {
	typ, err := value.LookupTypeName(typeName)
	if !sqlerr.HasCode(err, sqlerr.UndefinedObject) || len(typeName.Names) > 2 {
		return typ, err
	}
	schema, name := "", typeName.Names[len(typeName.Names)-1].GetString_().GetSval()
	if len(typeName.Names) == 2 {
		schema = typeName.Names[0].GetString_().GetSval()
	}
	element := strings.TrimPrefix(name, "_")
	if enum := c.FindObject(catalog.EnumObject, schema, name); enum != nil && len(typeName.Typmods) > 0 {
		return typ, sqlerr.New(sqlerr.SyntaxError, `type modifier is not allowed for type "%s"`, name)
	} else if enum != nil && len(typeName.ArrayBounds) == 0 {
		return enum.GetType(), nil
	} else if enum = cmp.Or(enum, c.FindObject(catalog.EnumObject, schema, element)); enum != nil {
		return value.NewArrayType(enum.GetType())
	}
	_, elementErr := value.LookupType([]string{element}, nil)
	switch {
	case !refusesMissing:
	case c.FindTable(schema, name) != nil || c.FindObject(catalog.ViewObject, schema, name) != nil || IsPostgresRelation(schema, element):
		err = sqlerr.NewUnsupported(`the row type of table "%s"`, name)
	case cmp.Or(schema, CatalogSchema) == CatalogSchema && (slices.Contains(missingTypeNames, element) || element != name && !sqlerr.HasCode(elementErr, sqlerr.UndefinedObject)):
		err = sqlerr.NewUnsupported("type %s", name)
	}
	return typ, err
}
