package sql

import "github.com/domicile-db/domicile/internal/sql/catalog"

// AuthorizeRole returns 42501 unless encodedRole, as in Environment.Role, may run p in c.
func (p *Prepared) AuthorizeRole(c *catalog.Catalog, encodedRole string) error {
	return p.compiled.authorizeRole(c, encodedRole)
}

// authorizeRole runs before each statement, at the gateway and in every replay, so a REVOKE takes effect at its position.
func (s *compiledStatement) authorizeRole(c *catalog.Catalog, encodedRole string) error {
	role, err := c.ResolvePrincipal(encodedRole)
	if err != nil || role.IsSuperuser {
		return err
	}
	for i := range s.authorizedRoles {
		if s.authorizedRoles[i].Load() == role {
			return nil
		}
	}
	if err = c.CheckPrivileges(role, s.requirements...); err == nil {
		s.authorizedRoles[s.authorizationCount.Add(1)%uint32(len(s.authorizedRoles))].Store(role)
	}
	return err
}
