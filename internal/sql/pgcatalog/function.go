package pgcatalog

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Function is one overload of a function of pg_catalog that reads the catalog.
type Function struct {
	Parameters []value.Type
	Result     value.Type

	evaluate evaluator
	// acceptsNull means that only a NULL as the first argument makes the result NULL.
	acceptsNull bool
}

// evaluator returns a field, as in fields.
type evaluator func(*call) (any, error)

type call struct {
	*snapshot
	context   *eval.Context
	arguments []value.Value
}

// getArgument returns NULL for an optional argument that is missing.
func (c *call) getArgument(index int) value.Value {
	if index >= len(c.arguments) {
		return value.Null
	}
	return c.arguments[index]
}

// Call evaluates f in the catalog of c.
func (f *Function) Call(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if index := slices.IndexFunc(arguments, value.Value.IsNull); index == 0 || index > 0 && !f.acceptsNull {
		return value.Null, nil
	}
	s, err := loadSnapshot(c)
	if err != nil {
		return value.Null, err
	}
	result, err := f.evaluate(&call{s, c, arguments})
	if err != nil {
		return value.Null, err
	}
	return convertField(f.Result, result), nil
}

var functionsByName = indexFunctions()

// ResolveFunction returns the function that a call resolves to. It returns nil and no error if no
// function of this package has that name.
func ResolveFunction(name string, arguments []value.Type) (*Function, error) {
	var candidates [][]value.Type
	for _, f := range functionsByName[name] {
		candidates = append(candidates, f.Parameters)
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	index, err := builtin.SelectOverload(name, arguments, candidates)
	if err != nil {
		return nil, err
	}
	return functionsByName[name][index], nil
}

// describeObject returns an evaluator whose first argument is the OID of a T. It gives NULL for any other OID.
func describeObject[T any](describe func(*call, *T) any) evaluator {
	return func(c *call) (any, error) {
		if object := getObject[T](c.snapshot, uint32(c.arguments[0].GetInt())); object != nil {
			return describe(c, object), nil
		}
		return nil, nil
	}
}

func returnField(field any) evaluator { return func(*call) (any, error) { return field, nil } }

func indexFunctions() map[string][]*Function {
	functions := map[string][]*Function{}
	// Each of signatures is a space-separated list of type names.
	define := func(names string, result value.Kind, evaluate evaluator, signatures ...string) {
		for name := range strings.FieldsSeq(names) {
			for _, signature := range signatures {
				f := &Function{Result: value.NewType(result), evaluate: evaluate, acceptsNull: name == "format_type"}
				for typeName := range strings.FieldsSeq(signature) {
					f.Parameters = append(f.Parameters, getResult(value.LookupType([]string{typeName}, nil)))
				}
				functions[name] = append(functions[name], f)
			}
		}
	}
	const text = value.Text
	define("format_type", text, formatTypeOID, "oid int4")
	define("pg_get_expr", text, func(c *call) (any, error) { return c.arguments[0], nil }, "text oid", "text oid bool")
	define("pg_get_indexdef", text, describeObject(describeIndex), "oid", "oid int4 bool")
	define("pg_get_constraintdef", text, describeObject(func(c *call, k *constraint) any { return k.formatDefinition(c.snapshot, c.getArgument(1).GetBool()) }), "oid", "oid bool")
	define("pg_get_function_result", text, describeObject(func(_ *call, r *routine) any { return r.formatResult() }), "oid")
	define("pg_get_function_arguments pg_get_function_identity_arguments", text,
		describeObject(func(_ *call, r *routine) any { return r.formatParameters(false) }), "oid")
	define("pg_get_functiondef", text, describeObject(func(_ *call, r *routine) any { return r.formatDefinition() }), "oid")
	define("acldefault", value.Array+text, func(c *call) (any, error) { return formatDefaultACL(c.arguments[0].FormatText(nil)), nil }, "char oid")
	define("pg_get_userbyid", value.Name, getRoleName, "oid")
	define("pg_table_is_visible", value.Bool, describeObject(func(c *call, relation *class) any {
		return isVisible(relation.schema) && (relation.schema == CatalogSchema || FindRelation("", relation.name, c.version) == nil)
	}), "oid")
	define("pg_function_is_visible", value.Bool, describeObject(func(_ *call, r *routine) any { return isVisible(r.Schema) }), "oid")
	define("pg_type_is_visible", value.Bool, func(c *call) (any, error) {
		typ, _ := c.lookupOID(uint32(c.arguments[0].GetInt()))
		schema, _ := c.getTypeName(typ)
		return isVisible(schema), nil
	}, "oid")
	define("pg_collation_is_visible pg_statistics_obj_is_visible", value.Bool, returnField(true), "oid")
	define("pg_relation_is_publishable", value.Bool, returnField(false), "regclass")
	define("pg_is_in_recovery", value.Bool, returnField(false), "")
	define("pg_encoding_to_char", value.Name, func(c *call) (any, error) { return map[int64]string{6: "UTF8"}[c.arguments[0].GetInt()], nil }, "int4")
	define("pg_client_encoding getdatabaseencoding", value.Name, returnField("UTF8"), "")
	define("current_schemas", value.Array+value.Name, listCurrentSchemas, "bool")
	define("current_setting", text, getSetting, "text", "text bool")
	define("has_table_privilege", value.Bool, hasTablePrivilege, "regclass text", "name regclass text")
	for _, kind := range []value.Kind{value.RegClass, value.RegType, value.RegProc, value.RegNamespace, value.RegRole} {
		define("to_"+kind.GetName(), kind, func(c *call) (any, error) {
			oid, err := c.findOID(kind, c.arguments[0].GetText())
			return selectIf(err == nil, value.NewOIDAlias(oid, c.formatAlias(kind, oid))), nil
		}, "text")
	}
	define("obj_description", text, findDescription, "oid", "oid name")
	define("col_description", text, findDescription, "oid int4")
	define("pg_get_viewdef", text, describeObject(func(_ *call, relation *class) any { return formatView(relation.view) }), "oid", "oid bool")
	define("pg_get_triggerdef", text, describeObject(describeTrigger), "oid", "oid bool")
	// Domicile has no comments on shared objects, rules or extended statistics.
	define("shobj_description", text, returnField(nil), "oid", "oid name")
	define("pg_get_ruledef", text, returnField(nil), "oid", "oid bool")
	define("pg_get_function_sqlbody pg_get_statisticsobjdef_columns pg_get_partkeydef pg_tablespace_location", text, returnField(nil), "oid")
	define("pg_table_size pg_relation_size", value.Int8, measureRelation(true, false), "regclass")
	define("pg_indexes_size", value.Int8, measureRelation(false, true), "regclass")
	define(SizeFunction, value.Int8, measureRelation(true, true), "regclass")
	define("pg_database_size", value.Int8, measureDatabase, "name", "oid")
	define("has_database_privilege has_schema_privilege", value.Bool, hasContainerPrivilege, "text text", "oid text")
	return functions
}

func formatTypeOID(c *call) (any, error) {
	if exact, isExact := c.findExactType(c.arguments[1]); isExact {
		return c.formatType(exact), nil
	}
	typ, isKnown := c.lookupOID(uint32(c.arguments[0].GetInt()))
	switch modifier := c.arguments[1]; {
	case c.arguments[0].GetInt() == 0:
		return "-", nil
	case c.arguments[0].GetInt() == triggerTypeOID && !c.version.IsBeforeVersion4:
		return "trigger", nil
	case !isKnown:
		return "???", nil
	case typ.Kind.HasEnum():
	case !modifier.IsNull() && modifier.GetInt() >= 0:
		typ.Modifier = int32(modifier.GetInt()) + 1
	case !modifier.IsNull() && typ.Kind == value.Char:
		return "bpchar", nil // character would mean character(1)
	}
	if c.version.ClusterVersion >= 5 && (typ.Kind == value.Interval || typ.Kind == value.Array+value.Interval) {
		return typ.FormatDeclaration(), nil
	}
	return c.formatType(typ), nil
}

func describeIndex(c *call, index *class) any {
	switch number := c.getArgument(1).GetInt(); {
	case index.kind != indexKind:
		return nil
	case number == 0:
		return index.formatIndex(c.snapshot, c.getArgument(2).GetBool())
	case number < 0 || number > int64(len(index.columns)):
		return ""
	default:
		return index.formatIndexKey(int(number - 1))
	}
}

func getRoleName(c *call) (any, error) {
	if role := getObject[catalog.Role](c.snapshot, uint32(c.arguments[0].GetInt())); role != nil {
		return role.Name, nil
	}
	return "unknown (OID=" + c.arguments[0].String() + ")", nil
}

func listCurrentSchemas(c *call) (any, error) {
	if c.arguments[0].GetBool() {
		return []string{CatalogSchema, catalog.PublicSchema}, nil
	}
	schemas := []string{catalog.PublicSchema}
	if c.context.IsDump && c.catalog.ClusterVersion >= 5 {
		schemas = append(schemas, catalog.DumpMarker)
		for _, t := range c.catalog.ListTables() {
			if t.HasPersonalColumn() {
				schemas = append(schemas, t.FormatDumpMarker())
			}
		}
		slices.Sort(schemas[1:]) // the order of creation differs after a restore
	}
	return schemas, nil
}

// hasContainerPrivilege is for the database and the schemas, which every role may use and only a superuser may change.
func hasContainerPrivilege(c *call) (any, error) {
	role, err := c.catalog.ResolvePrincipal(c.context.Role)
	privileges := strings.ToUpper(c.arguments[1].GetText())
	return err == nil && role.IsSuperuser || strings.Contains(privileges, "USAGE") || strings.Contains(privileges, "CONNECT"), err
}

var tablePrivileges = map[string]catalog.Privileges{"SELECT": catalog.Select, "INSERT": catalog.Insert, "UPDATE": catalog.Update, "DELETE": catalog.Delete}

func hasTablePrivilege(c *call) (any, error) {
	role, err := c.catalog.ResolvePrincipal(c.context.Role)
	arguments := c.arguments
	if len(arguments) == 3 {
		if role, arguments = c.catalog.FindRole(arguments[0].GetText()), arguments[1:]; role == nil || c.version.IsBeforeVersion4 && role.IsSinceVersion4() {
			err = sqlerr.New(sqlerr.UndefinedObject, `role "%s" does not exist`, c.arguments[0])
		}
	}
	relation := getObject[class](c.snapshot, uint32(arguments[0].GetInt()))
	if err != nil || relation == nil {
		return nil, err
	}
	for name := range strings.SplitSeq(strings.ToUpper(arguments[1].GetText()), ",") {
		// Any other privilege, such as TRUNCATE, is that of a superuser.
		privilege := tablePrivileges[strings.TrimSpace(name)]
		if relation.table == nil && privilege == catalog.Select || relation.table != nil && (role.IsSuperuser ||
			privilege != 0 && c.catalog.CheckPrivileges(role, catalog.Requirement{Table: relation.table, Privileges: privilege}) == nil) {
			return true, nil
		}
	}
	return false, nil
}
