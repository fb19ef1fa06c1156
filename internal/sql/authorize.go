package sql

// authorizeStatement returns 42501 unless the transaction's role may run s in the current catalog. It runs
// before each statement, at the gateway and in every replay, so a REVOKE takes effect at its position.
func (x *execution) authorizeStatement(s *compiledStatement) error {
	role, err := x.Catalog.ResolvePrincipal(x.Role)
	if err != nil || role.IsSuperuser {
		return err
	}
	for i := range s.authorizedRoles {
		if s.authorizedRoles[i].Load() == role {
			return nil
		}
	}
	if err = x.Catalog.CheckPrivileges(role, s.requirements...); err == nil {
		s.authorizedRoles[s.authorizationCount.Add(1)%uint32(len(s.authorizedRoles))].Store(role)
	}
	return err
}
