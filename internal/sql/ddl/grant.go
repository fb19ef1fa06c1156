package ddl

import (
	"maps"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var (
	tablePrivileges   = map[string]catalog.Privileges{"select": catalog.Select, "insert": catalog.Insert, "update": catalog.Update, "delete": catalog.Delete}
	routinePrivileges = map[string]catalog.Privileges{"execute": catalog.Execute}
)

// grantPrivileges runs GRANT or REVOKE on objects.
func (e *execution) grantPrivileges(statement *pg_query.GrantStmt) error {
	if err := refuseClauses(clause{statement.GrantOption, "GRANT OPTION"}, clause{statement.Grantor != nil, "GRANTED BY"}); err != nil {
		return err
	}
	grantees := e.listRoleNames(statement.Grantees)
	for _, grantee := range grantees {
		if _, err := e.resolveRole(grantee); err != nil && grantee != catalog.PublicGrantee {
			return err
		}
	}
	var tables []*catalog.Table
	var routines []*catalog.Routine
	var err error
	valid := routinePrivileges
	switch statement.Objtype {
	case pg_query.ObjectType_OBJECT_TABLE:
		valid = tablePrivileges
		tables, err = e.listGrantedTables(statement)
	case pg_query.ObjectType_OBJECT_FUNCTION, pg_query.ObjectType_OBJECT_PROCEDURE, pg_query.ObjectType_OBJECT_ROUTINE:
		routines, err = e.listGrantedRoutines(statement)
	default:
		return acceptImplicitGrant(statement)
	}
	if err != nil {
		return err
	}
	privileges, err := parsePrivileges(statement, valid)
	if err == nil {
		e.changeGrants(tables, routines, grantees, privileges, statement.IsGrant)
	}
	return err
}

// acceptImplicitGrant accepts the grants that scripts for PostgreSQL need, and that every role has here.
func acceptImplicitGrant(statement *pg_query.GrantStmt) error {
	implicit := map[pg_query.ObjectType][]string{
		pg_query.ObjectType_OBJECT_SCHEMA: {"usage"}, pg_query.ObjectType_OBJECT_SEQUENCE: {"usage", "select"}, pg_query.ObjectType_OBJECT_DATABASE: {"connect"},
	}[statement.Objtype]
	isExplicit := func(node *pg_query.Node) bool { return !slices.Contains(implicit, node.GetAccessPriv().GetPrivName()) }
	if statement.IsGrant && len(statement.Privileges) > 0 && !slices.ContainsFunc(statement.Privileges, isExplicit) {
		return nil
	}
	return sqlerr.NewUnsupported("this privilege on a %s", strings.ToLower(formatObjectType(statement.Objtype))).
		WithHint("Every role may connect and use each schema and sequence, and only a superuser may create objects.")
}

func parsePrivileges(statement *pg_query.GrantStmt, valid map[string]catalog.Privileges) (privileges catalog.Privileges, err error) {
	if len(statement.Privileges) == 0 {
		for _, privilege := range valid {
			privileges |= privilege
		}
	}
	for _, node := range statement.Privileges {
		named := node.GetAccessPriv()
		if len(named.Cols) > 0 {
			return 0, sqlerr.NewUnsupported("a privilege on columns")
		}
		if valid[named.PrivName] == 0 {
			return 0, sqlerr.New(sqlerr.InvalidGrantOperation, "invalid privilege type %s for a %s: expected one of %s", strings.ToUpper(named.PrivName),
				strings.ToLower(formatObjectType(statement.Objtype)), strings.ToUpper(strings.Join(slices.Sorted(maps.Keys(valid)), ", ")))
		}
		privileges |= valid[named.PrivName]
	}
	return privileges, nil
}

// listGrantedSchemas returns the schemas of ALL ... IN SCHEMA, or nil if statement names its objects.
func (e *execution) listGrantedSchemas(statement *pg_query.GrantStmt) ([]string, error) {
	if statement.Targtype != pg_query.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		return nil, nil
	}
	schemas := getStrings(statement.Objects)
	for _, schema := range schemas {
		if _, err := e.resolveSchema(schema); err != nil {
			return nil, err
		}
	}
	return schemas, nil
}

func (e *execution) listGrantedTables(statement *pg_query.GrantStmt) ([]*catalog.Table, error) {
	if schemas, err := e.listGrantedSchemas(statement); schemas != nil || err != nil {
		return slices.DeleteFunc(slices.Clone(e.Catalog.ListTables()), func(table *catalog.Table) bool { return !slices.Contains(schemas, table.Schema) }), err
	}
	tables := make([]*catalog.Table, len(statement.Objects))
	for i, object := range statement.Objects {
		var err error
		if tables[i], err = e.resolveTable(object.GetRangeVar()); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

func (e *execution) listGrantedRoutines(statement *pg_query.GrantStmt) ([]*catalog.Routine, error) {
	noun := strings.ToLower(formatObjectType(statement.Objtype))
	hasKind := func(routine *catalog.Routine) bool {
		return noun == "routine" || noun == getRoutineNoun(routine.IsProcedure)
	}
	if schemas, err := e.listGrantedSchemas(statement); schemas != nil || err != nil {
		return slices.DeleteFunc(e.Catalog.ListRoutines(), func(routine *catalog.Routine) bool {
			return !slices.Contains(schemas, routine.Schema) || !hasKind(routine)
		}), err
	}
	var routines []*catalog.Routine
	for _, object := range statement.Objects {
		routine, signature, err := e.findRoutine(object.GetObjectWithArgs())
		switch {
		case err != nil:
			return nil, err
		case routine == nil:
			return nil, sqlerr.New(sqlerr.UndefinedFunction, "%s %s does not exist", noun, signature)
		case !hasKind(routine):
			return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is not a %s", signature, noun)
		}
		routines = append(routines, routine)
	}
	return routines, nil
}

// findRoutine returns the routine that object names, or nil, and the signature as written.
func (e *execution) findRoutine(object *pg_query.ObjectWithArgs) (*catalog.Routine, string, error) {
	schema, name, err := splitName(object.Objname)
	if err != nil {
		return nil, "", err
	}
	types := make([]value.Type, len(object.Objargs))
	for i, argument := range object.Objargs {
		if types[i], err = e.lookupRoutineType(argument.GetTypeName()); err != nil {
			return nil, "", err
		}
	}
	routine := e.Catalog.FindRoutine(schema, name)
	if routine != nil && !object.ArgsUnspecified && !hasSignature(routine, types) {
		routine = nil
	}
	return routine, formatSignature(name, types), nil
}

// changeGrants stores only the objects whose grants change, so that other plans stay current.
func (e *execution) changeGrants(tables []*catalog.Table, routines []*catalog.Routine, grantees []string, privileges catalog.Privileges, isGrant bool) {
	for _, table := range tables {
		if grants := table.Grants.Apply(grantees, privileges, isGrant); !maps.Equal(grants, table.Grants) {
			changed := table.Clone()
			changed.Grants = grants
			e.change.PutTable(changed)
		}
	}
	for _, routine := range routines {
		if grants := routine.GetGrants().Apply(grantees, privileges, isGrant); !maps.Equal(grants, routine.GetGrants()) {
			changed := *routine
			changed.Grants = grants
			e.change.PutRoutine(&changed)
		}
	}
}
