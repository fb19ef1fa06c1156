package pgcatalog

import (
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func defineView(schema, name string, listRows func(*snapshot) []fields, columns string) *Relation {
	view := defineRelation(name, 0, listRows, columns)
	view.Schema, view.isView = schema, true
	return view
}

// defineViews returns the views of pg_catalog.
func defineViews() []*Relation {
	return []*Relation{
		defineView(CatalogSchema, "pg_roles", listRoleRows, `rolname:name rolsuper,rolinherit,rolcreaterole,rolcreatedb,rolcanlogin,rolreplication:bool
			rolconnlimit:int4=-1 rolpassword:text=******** rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:_text oid:oid`),
		defineView(CatalogSchema, "pg_user", listUserRows, `usename:name usesysid:oid usecreatedb,usesuper,userepl,usebypassrls:bool
			passwd:text=******** valuntil:timestamptz useconfig:_text`),
		defineView(CatalogSchema, "pg_tables", listTableViewRows, `schemaname,tablename:name tableowner:name=`+catalog.AdminRole+` tablespace:name
			hasindexes,hasrules,hastriggers,rowsecurity:bool`),
		defineView(CatalogSchema, "pg_indexes", listIndexViewRows, `schemaname,tablename,indexname,tablespace:name indexdef:text`),
		defineView(CatalogSchema, "pg_sequences", listSequenceViewRows, `schemaname,sequencename:name sequenceowner:name=`+catalog.AdminRole+`
			data_type:regtype start_value,min_value,max_value,increment_by:int8 cycle:bool cache_size:int8=1`),
		defineView(CatalogSchema, "pg_settings", listSettingRows, `name,setting,unit:text`),
		defineView(CatalogSchema, "pg_views", listViewRows, `schemaname,viewname,viewowner:name definition:text`),
		defineView(CatalogSchema, "pg_matviews", nil, `schemaname,matviewname,matviewowner,tablespace:name hasindexes,ispopulated:bool definition:text`),
	}
}

func listRoleRows(s *snapshot) (rows []fields) {
	for _, role := range s.catalog.ListVisibleRoles(s.version.IsBeforeVersion4) {
		rows = append(rows, fields{
			"rolname": role.Name, "rolsuper": role.IsSuperuser, "rolinherit": !role.IgnoresMemberships, "rolcreaterole": role.IsSuperuser,
			"rolcanlogin": role.CanLogin, "rolreplication": role.CanReplicate || role.Name == catalog.AdminRole && !s.version.IsBeforeVersion4, "oid": s.roleOIDs[role.Name],
		})
	}
	return rows
}

func listUserRows(s *snapshot) (rows []fields) {
	for _, role := range s.catalog.ListRoles() {
		if role.CanLogin {
			rows = append(rows, fields{"usename": role.Name, "usesysid": s.roleOIDs[role.Name], "usesuper": role.IsSuperuser})
		}
	}
	return rows
}

func listTableViewRows(s *snapshot) (rows []fields) {
	for _, table := range s.listClasses(tableKind) {
		rows = append(rows, fields{"schemaname": table.schema, "tablename": table.name, "hasindexes": table.hasIndex()})
	}
	return rows
}

func listIndexViewRows(s *snapshot) (rows []fields) {
	for _, index := range s.listClasses(indexKind) {
		rows = append(rows, fields{"schemaname": index.schema, "tablename": index.owner.name, "indexname": index.name, "indexdef": index.formatIndex(s, false)})
	}
	return rows
}

func listSequenceViewRows(s *snapshot) (rows []fields) {
	for _, c := range s.listClasses(sequenceKind) {
		rows = append(rows, fields{
			"schemaname": c.schema, "sequencename": c.name, "data_type": DescribeType(s.catalog, value.NewType(c.sequence.Kind)), "start_value": c.sequence.Start,
			"min_value": c.sequence.Min, "max_value": c.sequence.Max, "increment_by": c.sequence.Increment,
		})
	}
	return rows
}
