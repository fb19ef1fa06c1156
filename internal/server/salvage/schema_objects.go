package salvage

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func formatObjectName(object *catalog.Object) string {
	if object.Kind == catalog.SchemaObject || object.Kind == catalog.ExtensionObject {
		return quoteIdentifier(object.Name)
	}
	return formatQualifiedName(object.Schema, object.Name)
}

func (e *exporter) formatType(typ value.Type) string {
	switch enum := e.catalog.FindEnum(typ); {
	case enum == nil:
		return typ.FormatDeclaration()
	case typ.Kind.IsArray():
		return formatObjectName(enum) + "[]"
	default:
		return formatObjectName(enum)
	}
}

func (e *exporter) addSchemasAndTypes(s *script) {
	for _, object := range slices.Concat(e.catalog.ListObjects(catalog.SchemaObject), e.catalog.ListObjects(catalog.ExtensionObject)) {
		s.addStatement("CREATE %s IF NOT EXISTS %s", strings.ToUpper(string(object.Kind)), formatObjectName(object))
	}
	for _, enum := range e.catalog.ListObjects(catalog.EnumObject) {
		var labels []string
		for _, label := range enum.Labels {
			labels = append(labels, parser.QuoteString(label.Text))
		}
		s.addStatement("CREATE TYPE %s AS ENUM (%s)", formatObjectName(enum), strings.Join(labels, ", "))
	}
}

// addView adds object after the views that it reads.
func (e *exporter) addView(s *script, object *catalog.Object, isAdded map[*catalog.Object]bool) {
	if isAdded[object] {
		return
	}
	isAdded[object] = true
	view := object.View
	for _, other := range e.catalog.ListObjects(catalog.ViewObject) {
		if slices.Contains(view.InputViewOIDs, other.OID) {
			e.addView(s, other, isAdded)
		}
	}
	query, err := pgcatalog.FormatViewQuery(e.catalog, object)
	if err != nil {
		e.report.addProblem("View %s may have another meaning in post-data.sql, so check its query: %v.", formatObjectName(object), err)
	}
	var names []string
	for _, column := range view.Columns {
		names = append(names, quoteIdentifier(column.Name))
	}
	s.addInTimeZone(view.TimeZone, "CREATE VIEW %s (%s) AS %s", formatObjectName(object), strings.Join(names, ", "), query)
}

func (e *exporter) addPublications(s *script) {
	for _, object := range e.catalog.ListObjects(catalog.PublicationObject) {
		var tableNames []string
		publication, scope := object.Publication, ""
		for _, t := range e.catalog.ListTables() {
			if publication.HasTable(t) {
				tableNames = append(tableNames, formatTableName(t))
			}
		}
		if publication.HasAllTables {
			scope = " FOR ALL TABLES"
		} else if tableNames != nil {
			scope = " FOR TABLE " + strings.Join(tableNames, ", ")
		}
		s.addStatement("CREATE PUBLICATION %s%s WITH (publish = '%s', slice = '%v', copy_data = %t)",
			quoteIdentifier(object.Name), scope, strings.Join(publication.Operations, ", "), publication.Slice, publication.CopiesData)
	}
}

func (e *exporter) addComments(s *script) {
	addComment := func(comment, target string) {
		if comment != "" {
			s.addStatement("COMMENT ON %s IS %s", target, parser.QuoteString(comment))
		}
	}
	for _, kind := range []catalog.ObjectKind{catalog.SchemaObject, catalog.ExtensionObject, catalog.EnumObject, catalog.ViewObject} {
		for _, object := range e.catalog.ListObjects(kind) {
			addComment(object.Comment, strings.ToUpper(string(kind))+" "+formatObjectName(object))
		}
	}
	for _, r := range e.catalog.ListRoutines() {
		addComment(r.Comment, "ROUTINE "+formatQualifiedName(r.Schema, r.Name))
	}
	for _, t := range e.catalog.ListTables() {
		name := formatTableName(t)
		s.addStatement("COMMENT ON TABLE %s IS %s", name, parser.QuoteString(t.Comment)) // it replaces formatIdentity, and '' removes that
		for _, column := range t.Columns {
			addComment(column.Comment, "COLUMN "+name+"."+quoteIdentifier(column.Name))
		}
		for _, index := range t.Indexes {
			addComment(index.Comment, "INDEX "+formatQualifiedName(t.Schema, index.Name))
		}
		for _, check := range t.Checks {
			addComment(check.Comment, "CONSTRAINT "+quoteIdentifier(check.Name)+" ON "+name)
		}
		for _, key := range t.ForeignKeys {
			addComment(key.Comment, "CONSTRAINT "+quoteIdentifier(key.Name)+" ON "+name)
		}
	}
}
