package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/principal"
)

// HasRevokedSince reports whether the user of an encoded principal.Principal, or a role that it could set, had a privilege in
// earlier that it lacks in c. The privileges on a dropped table count as revoked, since earlier still permits reading it.
func (c *Catalog) HasRevokedSince(earlier *Catalog, encodedPrincipal string) bool {
	login := principal.Decode(encodedPrincipal)
	login.Role, login.RoleID, login.HasRoleID = "", "", false
	user, err := c.ResolvePrincipal(login.Encode())
	if err != nil || user.IsSuperuser {
		return err != nil
	}
	earlierUser, err := earlier.ResolvePrincipal(login.Encode())
	if err != nil {
		return false
	}
	memberships := c.listMemberships(user, false)
	return slices.ContainsFunc(earlier.listMemberships(earlierUser, false), func(name string) bool {
		return !slices.Contains(memberships, name) || c.hasRoleLostPrivilege(earlier, name)
	})
}

func (c *Catalog) hasRoleLostPrivilege(earlier *Catalog, name string) bool {
	before, after := earlier.roles[name], c.roles[name]
	if after.IsSuperuser {
		return false
	} else if before.IsSuperuser || before.CanReplicate && !after.CanReplicate {
		return true
	}
	earlierGrantees, grantees := earlier.listGrantees(before), c.listGrantees(after)
	isRevoked := func(earlierGrants, grants Grants) bool {
		return earlierGrants.collectPrivileges(earlierGrantees)&^grants.collectPrivileges(grantees) != 0
	}
	for _, table := range earlier.ListTables() {
		var grants Grants
		if current := c.FindTableByIdentity(table.GetIdentity()); current != nil {
			grants = current.Grants
		}
		if isRevoked(table.Grants, grants) {
			return true
		}
	}
	for key, routine := range earlier.routines {
		if current := c.routines[key]; current != nil && isRevoked(routine.GetGrants(), current.GetGrants()) ||
			current == nil && routine.IsSecurityDefiner && isRevoked(routine.GetGrants(), nil) {
			return true
		}
	}
	return slices.ContainsFunc(earlierGrantees, func(grantee string) bool { return !slices.Contains(grantees, grantee) })
}
