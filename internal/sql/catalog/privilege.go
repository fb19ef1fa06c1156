package catalog

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Privileges is a set of operations on a table or a routine. The values are stored.
type Privileges uint8

// The privileges of tables, and the one of routines.
const (
	Select Privileges = 1 << iota
	Insert
	Update
	Delete
	Execute

	AllTablePrivileges = Select | Insert | Update | Delete
)

// Grants maps the name of a role, or PublicGrantee, to its privileges on one object.
type Grants map[string]Privileges

// GetGrants returns the grants of r. Every role may execute a new routine, unless it runs as a superuser.
func (r *Routine) GetGrants() Grants {
	if r.Grants == nil && !r.IsSecurityDefiner {
		return Grants{PublicGrantee: Execute}
	}
	return r.Grants
}

// Apply returns a copy of g, never nil, in which grantees have gained privileges, or lost them.
func (g Grants) Apply(grantees []string, privileges Privileges, isGrant bool) Grants {
	result := Grants{}
	maps.Copy(result, g)
	for _, grantee := range grantees {
		if isGrant {
			result[grantee] |= privileges
		} else {
			result[grantee] &^= privileges
		}
		if result[grantee] == 0 {
			delete(result, grantee)
		}
	}
	return result
}

func (g Grants) collectPrivileges(grantees []string) (held Privileges) {
	for _, grantee := range grantees {
		held |= g[grantee]
	}
	return held
}

// listGrantees returns the keys of Grants that apply to role.
func (c *Catalog) listGrantees(role *Role) []string {
	return append(c.listMemberships(role, true), PublicGrantee)
}

// Requirement is one thing that a statement needs. Exactly one of Table, Routine and Action is set.
type Requirement struct {
	Table   *Table
	Routine *Routine
	// Privileges are those needed on Table.
	Privileges Privileges
	// Action completes "permission denied to". It needs membership of the role named Group, or a
	// superuser if Group is "".
	Action, Group string
}

// CheckPrivileges returns 42501 for the first of requirements that role does not meet. Their
// definitions must be those of c.
func (c *Catalog) CheckPrivileges(role *Role, requirements ...Requirement) error {
	if role.IsSuperuser {
		return nil
	}
	grantees := c.listGrantees(role)
	for _, r := range requirements {
		switch {
		case r.Table != nil:
			if r.Privileges&^r.Table.Grants.collectPrivileges(grantees) != 0 {
				return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for table %s", r.Table.Name)
			}
		case r.Routine != nil:
			if r.Routine.GetGrants().collectPrivileges(grantees) != Execute {
				return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for routine %s", r.Routine.Name)
			}
		case r.Group == "":
			return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", r.Action).WithDetail("Only a superuser may do this.")
		case !slices.Contains(grantees, r.Group):
			return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", r.Action).
				WithHint(`A superuser can run GRANT %s TO "%s".`, r.Group, role.Name)
		}
	}
	return nil
}

// Authorize is CheckPrivileges for an encoded principal.Principal.
func (c *Catalog) Authorize(encodedPrincipal string, requirements ...Requirement) error {
	role, err := c.ResolvePrincipal(encodedPrincipal)
	if err != nil {
		return err
	}
	return c.CheckPrivileges(role, requirements...)
}
