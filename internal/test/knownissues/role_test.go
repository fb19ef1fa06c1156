package knownissues

func recreateRoleOfSession(c *cluster) string {
	admin, s := c.openSession("eu"), c.openSession("eu")
	admin.runSQL("CREATE TABLE shifts (id int PRIMARY KEY); CREATE ROLE dispatcher")
	s.continueSession(admin)
	s.runSQL("SET ROLE dispatcher")
	admin.runSQL("DROP ROLE dispatcher; CREATE ROLE dispatcher; GRANT SELECT ON shifts TO dispatcher")
	s.continueSession(admin)
	if s.probeSQL("SELECT count(*) FROM shifts", "42501") != "" {
		return ""
	}
	return "the session acts as the new role"
}
