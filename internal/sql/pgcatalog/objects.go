package pgcatalog

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The OIDs of the catalogs that pg_description refers to, and of the extension plpgsql.
const (
	classCatalogOID      = 1259
	constraintCatalogOID = 2606
	plpgsqlExtensionOID  = 13003
)

var objectCatalogOIDs = map[catalog.ObjectKind]uint32{
	catalog.SchemaObject: schemaCatalogOID, catalog.ExtensionObject: extensionCatalogOID, catalog.EnumObject: 1247, catalog.ViewObject: classCatalogOID,
}

// defineVersion4Relations returns the relations that earlier programs do not see. The statistics views have no counters.
func defineVersion4Relations() []*Relation {
	return []*Relation{
		defineRelation("pg_cast", 2605, listCastRows, `oid,castsource,casttarget,castfunc:oid castcontext:char castmethod:char=i`),
		defineView(CatalogSchema, "pg_available_extensions", listAvailableExtensionRows, `name:name default_version,installed_version,comment:text`),
		defineView(CatalogSchema, "pg_policies", nil, `schemaname,tablename,policyname:name permissive:text roles:_name cmd,qual,with_check:text`),
		defineView(CatalogSchema, "pg_stat_user_indexes", listIndexStatisticsRows, `relid,indexrelid:oid schemaname,relname,indexrelname:name`),
		defineView(CatalogSchema, "pg_statio_all_tables", listTableStatisticsRows, `relid:oid schemaname,relname:name`),
	}
}

// listCastRows lists the implicit and assignment casts between scalar types, other than the automatic ones to text.
func listCastRows(s *snapshot) (rows []fields) {
	types := slices.DeleteFunc(s.listTypes(), func(typ value.Type) bool {
		return typ.Kind == value.Unknown || typ.Kind == value.Enum || typ.Kind.IsArray()
	})
	for _, from := range types {
		for _, to := range types {
			if from != to && (from.Kind.IsText() || !to.Kind.IsText()) && builtin.CanCast(from, to, builtin.Assignment) {
				row := fields{"castsource": from.OID(), "casttarget": to.OID(), "castcontext": "a"}
				if rows = append(rows, row); builtin.CanCast(from, to, builtin.Implicit) {
					row["castcontext"] = "i"
				}
			}
		}
	}
	return rows
}

// listBuiltinRoutineRows lets a client find out whether a function such as lower accepts a type.
func listBuiltinRoutineRows() (rows []fields) {
	const firstBuiltinOID, internalLanguageOID = 14000, 12
	for i, f := range builtin.ListFunctions() {
		var types []uint32
		for _, parameter := range f.Parameters {
			types = append(types, parameter.OID())
		}
		rows = append(rows, fields{
			"oid": firstBuiltinOID + i, "proname": f.Name, "pronamespace": schemaOIDs[CatalogSchema], "prolang": internalLanguageOID, "prokind": "f",
			"proisstrict": f.IsStrict, "provolatile": "isv"[f.Volatility:][:1], "pronargs": len(types), "prorettype": f.Result.OID(), "proargtypes": types,
		})
	}
	return rows
}

func listIndexStatisticsRows(s *snapshot) (rows []fields) {
	for _, index := range s.listClasses(indexKind) {
		rows = append(rows, fields{"relid": index.owner.oid, "indexrelid": index.oid, "schemaname": index.schema, "relname": index.owner.name, "indexrelname": index.name})
	}
	return rows
}

func listTableStatisticsRows(s *snapshot) (rows []fields) {
	for _, table := range s.listClasses(tableKind) {
		rows = append(rows, fields{"relid": table.oid, "schemaname": table.schema, "relname": table.name})
	}
	return rows
}

func (s *snapshot) listExtensions() []*catalog.Object {
	if s.version.IsBeforeVersion4 {
		return nil
	}
	return append([]*catalog.Object{{OID: plpgsqlExtensionOID, Schema: CatalogSchema, Name: catalog.LanguagePLpgSQL}}, s.catalog.ListObjects(catalog.ExtensionObject)...)
}

func listExtensionRows(s *snapshot) (rows []fields) {
	for _, extension := range s.listExtensions() {
		rows = append(rows, fields{"oid": extension.OID, "extname": extension.Name, "extnamespace": schemaOIDs[extension.Schema], "extversion": builtin.ExtensionVersions[extension.Name]})
	}
	return rows
}

func listAvailableExtensionRows(s *snapshot) (rows []fields) {
	for _, name := range slices.Sorted(maps.Keys(builtin.ExtensionVersions)) {
		isInstalled := slices.ContainsFunc(s.listExtensions(), func(extension *catalog.Object) bool { return extension.Name == name })
		rows = append(rows, fields{"name": name, "default_version": builtin.ExtensionVersions[name], "installed_version": selectIf(isInstalled, builtin.ExtensionVersions[name])})
	}
	return rows
}

func listEnumRows(s *snapshot) (rows []fields) {
	for _, enum := range s.catalog.ListObjects(catalog.EnumObject) {
		for i, label := range enum.Labels {
			rows = append(rows, fields{"oid": s.allocateOID("label", enum.OID, label.Text), "enumtypid": enum.OID, "enumsortorder": i + 1, "enumlabel": label.Text})
		}
	}
	return rows
}

func listViewRows(s *snapshot) (rows []fields) {
	for _, view := range s.catalog.ListObjects(catalog.ViewObject) {
		rows = append(rows, fields{"schemaname": view.Schema, "viewname": view.Name, "viewowner": catalog.AdminRole, "definition": formatView(view.View)})
	}
	return rows
}

func listStandardViewRows(s *snapshot) (rows []fields) {
	for _, view := range s.catalog.ListObjects(catalog.ViewObject) {
		rows = append(rows, fields{
			"table_schema": view.Schema, "table_name": view.Name, "view_definition": formatView(view.View), "check_option": "NONE", "is_updatable": "NO", "is_insertable_into": "NO",
		})
	}
	return rows
}

// formatView returns nil for nil.
func formatView(view *catalog.View) any {
	if view == nil {
		return nil
	}
	return " " + view.Query + ";"
}

// description is a comment. number is that of a column, or 0.
type description struct {
	catalogOID, oid uint32
	number          int
	text            string
}

func (s *snapshot) addDescription(added description) {
	if added.text != "" {
		s.descriptions = append(s.descriptions, added)
	}
}

// addObjects adds the schemas and the views of the catalog, and the comments of all its objects.
func (s *snapshot) addObjects() {
	s.schemaOIDs = maps.Clone(schemaOIDs)
	for _, kind := range slices.Sorted(maps.Keys(objectCatalogOIDs)) {
		for _, object := range s.catalog.ListObjects(kind) {
			switch s.addDescription(description{objectCatalogOIDs[kind], object.OID, 0, object.Comment}); kind {
			case catalog.SchemaObject:
				s.schemaOIDs[object.Name] = object.OID
			case catalog.ViewObject:
				view := s.addClass(&class{oid: object.OID, schema: object.Schema, name: object.Name, kind: viewKind, columns: object.View.Columns, view: object.View})
				if s.dump != nil {
					view.view = s.prepareView(object)
				}
			}
		}
	}
}

func listDescriptionRows(s *snapshot) (rows []fields) {
	for _, comment := range s.descriptions {
		rows = append(rows, fields{"objoid": comment.oid, "classoid": comment.catalogOID, "objsubid": comment.number, "description": comment.text})
	}
	return rows
}

// findDescription implements obj_description and col_description, whose second argument is the name of a catalog or the number of a column.
func findDescription(c *call) (any, error) {
	oid, selector := uint32(c.arguments[0].GetInt()), c.getArgument(1)
	for _, comment := range c.descriptions {
		if comment.oid == oid && int64(comment.number) == selector.GetInt() &&
			(selector.GetKind() != value.Text || getObject[class](c.snapshot, comment.catalogOID).name == selector.GetText()) {
			return comment.text, nil
		}
	}
	return nil, nil
}
