package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	duplicateSchema sqlerr.Code = "42P06"
	reservedName    sqlerr.Code = "42939"
)

var (
	systemSchemas = []string{"domicile", "personal", "pg_catalog", "information_schema"}
	objectKinds   = map[pg_query.ObjectType]catalog.ObjectKind{
		pg_query.ObjectType_OBJECT_SCHEMA: catalog.SchemaObject, pg_query.ObjectType_OBJECT_EXTENSION: catalog.ExtensionObject,
		pg_query.ObjectType_OBJECT_TYPE: catalog.EnumObject, pg_query.ObjectType_OBJECT_VIEW: catalog.ViewObject,
		pg_query.ObjectType_OBJECT_PUBLICATION: catalog.PublicationObject,
	}
)

// resolveSchema returns the schema in which an object is created.
func (e *execution) resolveSchema(name string) (string, error) {
	switch {
	case slices.Contains(systemSchemas, name):
		return "", sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for schema %s", name)
	case name == "" || isPredefined(catalog.SchemaObject, name) || e.Catalog.FindObject(catalog.SchemaObject, "", name) != nil:
		return cmp.Or(name, catalog.PublicSchema), nil
	case name == "pg_temp":
		return "", sqlerr.NewUnsupported("a temporary object")
	}
	return "", sqlerr.New(sqlerr.InvalidSchemaName, `schema "%s" does not exist`, name)
}

// isPredefined reports whether every database has the object, which then has no catalog.Object.
func isPredefined(kind catalog.ObjectKind, name string) bool {
	return kind == catalog.ExtensionObject && (name == catalog.LanguagePLpgSQL || name == catalog.DumpExtension) ||
		kind == catalog.SchemaObject && (name == catalog.PublicSchema || name == catalog.GlobalSchema || slices.Contains(systemSchemas, name))
}

// addUnqualifiedObject creates a schema or an extension.
func (e *execution) addUnqualifiedObject(kind catalog.ObjectKind, name string, ifNotExists bool, duplicateCode sqlerr.Code) error {
	switch {
	case !isPredefined(kind, name) && e.Catalog.FindObject(kind, "", name) == nil:
		e.change.PutObject(&catalog.Object{Kind: kind, Schema: catalog.PublicSchema, Name: name})
	case ifNotExists:
		e.ctx.AddNotice(sqlerr.New(duplicateCode, `%s "%s" already exists, skipping`, kind, name))
	default:
		return sqlerr.New(duplicateCode, `%s "%s" already exists`, kind, name)
	}
	return nil
}

func (e *execution) createSchema(statement *pg_query.CreateSchemaStmt) error {
	if err := refuseClauses(clause{statement.Authrole != nil, "AUTHORIZATION"}, clause{len(statement.SchemaElts) > 0, "a statement inside CREATE SCHEMA"}); err != nil {
		return err
	}
	if strings.HasPrefix(statement.Schemaname, "pg_") {
		return sqlerr.New(reservedName, `unacceptable schema name "%s"`, statement.Schemaname)
	}
	return e.addUnqualifiedObject(catalog.SchemaObject, statement.Schemaname, statement.IfNotExists, duplicateSchema)
}

func (e *execution) createExtension(statement *pg_query.CreateExtensionStmt) error {
	version := builtin.ExtensionVersions[statement.Extname]
	if version == "" && statement.Extname != catalog.DumpExtension {
		return sqlerr.NewUnsupported(`extension "%s"`, statement.Extname)
	}
	for _, node := range statement.Options {
		if text := node.GetDefElem().Arg.GetString_().GetSval(); text != "" && text != version && text != catalog.PublicSchema && text != pgcatalog.CatalogSchema {
			return sqlerr.NewUnsupported(`the schema or version "%s" of an extension`, text)
		}
	}
	return e.addUnqualifiedObject(catalog.ExtensionObject, statement.Extname, statement.IfNotExists, sqlerr.DuplicateObject)
}

// listNameParts returns the parts of the name of an object in DROP, COMMENT or RENAME.
func listNameParts(node *pg_query.Node) []*pg_query.Node {
	if node.GetString_() != nil {
		return []*pg_query.Node{node}
	}
	return slices.Concat(node.GetList().GetItems(), node.GetTypeName().GetNames())
}

// resolveObject returns a copy of the named object. It returns nil, after a notice, for a missing one if isMissingAllowed.
func (e *execution) resolveObject(kind catalog.ObjectKind, parts []*pg_query.Node, isMissingAllowed bool) (*catalog.Object, error) {
	schema, name, err := splitName(parts)
	code := sqlerr.UndefinedObject
	switch object := e.Catalog.FindObject(kind, schema, name); {
	case err != nil:
		return nil, err
	case object != nil:
		return new(*object), nil
	case isPredefined(kind, name):
		return nil, sqlerr.NewUnsupported(`changing or dropping the %s "%s"`, kind, name)
	case kind == catalog.ViewObject && e.Catalog.HasRelation(schema, name):
		return nil, sqlerr.New(sqlerr.WrongObjectType, `"%s" is not a view`, name)
	case kind == catalog.ViewObject:
		code = sqlerr.UndefinedTable
	case kind == catalog.SchemaObject:
		code = sqlerr.InvalidSchemaName
	}
	return nil, e.reportMissing(isMissingAllowed, sqlerr.New(code, `%s "%s" does not exist`, kind, name))
}

// dropCatalogObjects leaves the views that depend on the objects to checkViews.
func (e *execution) dropCatalogObjects(statement *pg_query.DropStmt) error {
	for _, t := range e.Catalog.ListPendingTables() {
		if t.FindConversionSource() != nil && statement.RemoveType == pg_query.ObjectType_OBJECT_TYPE {
			return t.NewUnfilledError("dropping a type")
		}
	}
	for _, node := range statement.Objects {
		object, err := e.resolveObject(objectKinds[statement.RemoveType], listNameParts(node), statement.MissingOk)
		if err != nil {
			return err
		} else if object == nil {
			continue
		}
		if dependent := e.findDependent(object); dependent != "" && isCascading(statement) {
			return sqlerr.NewUnsupported("a drop of %s %s that cascades to %s", object.Kind, object.Name, dependent).WithHint("Drop that first.")
		} else if dependent != "" {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s %s because other objects depend on it", object.Kind, object.Name).
				WithDetail("%s depends on %s %s", dependent, object.Kind, object.Name)
		}
		e.change.DropObject(object)
	}
	return nil
}

// findDependent describes an object that is in a schema or that uses an enum type, or returns "".
func (e *execution) findDependent(object *catalog.Object) string {
	isSchema := func(name string) bool { return object.Kind == catalog.SchemaObject && name == object.Name }
	isType := func(typ value.Type) bool { return typ.Kind.HasEnum() && uint32(typ.Modifier) == object.OID }
	for _, t := range e.Catalog.ListTables() {
		if isSchema(t.Schema) || slices.ContainsFunc(t.Columns, func(column catalog.Column) bool { return isType(column.Type) }) || e.namesEnum(t, object) {
			return "table " + t.Name
		}
	}
	for _, r := range e.Catalog.ListRoutines() {
		if isSchema(r.Schema) || isType(r.ReturnType) || slices.ContainsFunc(listTypes(r.Parameters), isType) {
			return "routine " + r.Name
		}
	}
	for _, sequence := range e.Catalog.ListSequences() {
		if isSchema(sequence.Schema) {
			return "sequence " + sequence.Name
		}
	}
	for _, other := range slices.Concat(e.Catalog.ListObjects(catalog.EnumObject), e.Catalog.ListObjects(catalog.ViewObject)) {
		if isSchema(other.Schema) {
			return string(other.Kind) + " " + other.Name
		}
	}
	return ""
}

// renameCatalogObject renames an enum type or a view.
func (e *execution) renameCatalogObject(object *catalog.Object, newName string) error {
	if err := e.checkNewName(object.Kind, object.Schema, newName); err != nil {
		return err
	}
	renamed := *object
	renamed.Name = newName
	e.change.DropObject(object)
	e.change.PutObject(&renamed)
	return nil
}

// checkNewName fails if an enum type or a view cannot have the name. A table or a view has a row type of its name.
func (e *execution) checkNewName(kind catalog.ObjectKind, schema, name string) error {
	if kind == catalog.ViewObject && e.Catalog.HasRelation(schema, name) {
		return e.reportDuplicate(name, false)
	}
	if _, err := value.LookupType([]string{name}, nil); kind == catalog.EnumObject && !sqlerr.HasCode(err, sqlerr.UndefinedObject) {
		return sqlerr.NewUnsupported(`an enum with the name of the built-in type "%s"`, name)
	}
	if e.Catalog.FindTable(schema, name) != nil || cmp.Or(e.Catalog.FindObject(catalog.EnumObject, schema, name), e.Catalog.FindObject(catalog.ViewObject, schema, name)) != nil {
		return sqlerr.New(sqlerr.DuplicateObject, `type "%s" already exists`, name)
	}
	return nil
}
