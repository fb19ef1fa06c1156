package pgwire

import (
	"cmp"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
)

// noRole is the value of the setting "role" that selects the session's user.
const noRole = "none"

// roleIDSeparator precedes the role's ID in a stored value of that setting. It occurs in no name.
const roleIDSeparator = "\x00"

// resolveRoleChange returns the stored value of the setting after SET ROLE. It refuses a role that the session's user is not a
// member of. Every statement checks that and the ID again, in the catalog of its own position.
func (c *connection) resolveRoleChange(role string) (string, error) {
	if role == noRole {
		return role, nil
	}
	roles, err := c.loadRoles()
	if err != nil {
		return "", err
	}
	if roles.FindRole(role) == nil {
		return "", c.expectRoleRefusal(role, sqlerr.New(sqlerr.InvalidParameterValue, `role "%s" does not exist`, role))
	}
	requested := c.settings.login
	requested.Role = role
	if _, err = roles.ResolvePrincipal(requested.Encode()); err != nil {
		return "", c.expectRoleRefusal(role, err)
	}
	return role + roleIDSeparator + roles.FindRole(role).ID, nil
}

// expectRoleRefusal returns refusal. If ROLLBACK TO can undo that, the commit verifies the state of role.
func (c *connection) expectRoleRefusal(role string, refusal error) error {
	if len(c.transaction.savepoints) == 0 {
		return refusal
	}
	return cmp.Or(c.runInternalCall(sql.NewRoleQuery(role)), refusal)
}

// encodePrincipal returns the value of gateway.Settings.Role.
func (s *settingStore) encodePrincipal() string {
	current := s.login
	if role := s.current[roleIndex]; role != noRole {
		current.Role, current.RoleID, current.HasRoleID = strings.Cut(role, roleIDSeparator)
	}
	return current.Encode()
}
