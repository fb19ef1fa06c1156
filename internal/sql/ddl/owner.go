package ddl

import (
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// The superusers own every object together, so OWNER TO one of them changes nothing. The dumps of PostgreSQL have it for each object.

func (e *execution) checkOwner(owner *pg_query.RoleSpec) error {
	const hint = "Only superusers own objects. Use GRANT, and give pg_dump or pg_restore the option --no-owner."
	role, err := e.resolveRole(e.getRoleName(owner))
	if err != nil {
		return sqlerr.Convert(err).WithHint(hint)
	} else if !role.IsSuperuser {
		return sqlerr.NewUnsupported(`the owner "%s", which is not a superuser,`, role.Name).WithHint(hint)
	}
	return nil
}

// alterOwner runs OWNER TO for an object that is not a relation.
func (e *execution) alterOwner(statement *pg_query.AlterOwnerStmt) (err error) {
	switch kind := objectKinds[statement.ObjectType]; {
	case statement.Object.GetObjectWithArgs() != nil && isRoutineType(statement.ObjectType):
		_, err = e.resolveRoutine(statement.Object.GetObjectWithArgs())
	case kind == "":
		err = sqlerr.NewUnsupported("changing the owner of a %s", strings.ToLower(formatObjectType(statement.ObjectType)))
	case !isPredefined(kind, statement.Object.GetString_().GetSval()):
		_, err = e.resolveObject(kind, listNameParts(statement.Object), false)
	}
	if err != nil {
		return err
	}
	return e.checkOwner(statement.Newowner)
}

// alterRelationOwner runs an ALTER of a table, a view or a sequence whose only command is OWNER TO.
func (e *execution) alterRelationOwner(statement *pg_query.AlterTableStmt) error {
	if relation := statement.Relation; !e.Catalog.HasRelation(relation.Schemaname, relation.Relname) {
		return e.reportMissing(statement.MissingOk, sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, relation.Relname))
	}
	return e.checkOwner(statement.Cmds[0].GetAlterTableCmd().Newowner)
}
