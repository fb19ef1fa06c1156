package knownissues

func eraseAfterCopyAndSwap(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, '" + canary + "-01')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}
