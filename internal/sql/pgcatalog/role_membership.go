package pgcatalog

import (
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// HasRole implements pg_has_role. Its arguments are a member, unless that is the current user, a role's name or OID, and MEMBER or USAGE.
func HasRole(c *eval.Context, _ string, arguments []value.Value) (value.Value, error) {
	s, err := loadSnapshot(c)
	if err != nil {
		return value.Null, err
	}
	current, err := c.Catalog.ResolvePrincipal(c.Role)
	if err != nil {
		return value.Null, err
	}
	roles := []*catalog.Role{current}
	for _, argument := range arguments[:len(arguments)-1] {
		role := c.Catalog.FindRole(argument.GetText())
		if argument.GetKind() == value.Int8 {
			role = getObject[catalog.Role](s, uint32(argument.GetInt()))
		}
		if roles = append(roles, role); role == nil {
			return value.Null, sqlerr.New(sqlerr.UndefinedObject, `role "%s" does not exist`, argument)
		}
	}
	member, group := roles[len(roles)-2], roles[len(roles)-1].Name
	switch privilege := arguments[len(arguments)-1].GetText(); strings.ToUpper(privilege) {
	case "MEMBER":
		return value.NewBool(member.IsSuperuser || c.Catalog.IsMember(member, group)), nil
	case "USAGE":
		return value.NewBool(c.Catalog.HasPrivilegesOf(member, group)), nil
	default:
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized privilege type: "%s"`, privilege)
	}
}
