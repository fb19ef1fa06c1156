package knownissues

// purgeKeyHolder erases a holder of the key of rider 1, and returns once that erasure has purged_at.
func purgeKeyHolder(s session, holder string) {
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 1, '" + holder + "')")
	waitForFirstPurge(s)
}

// reuseFirstKey gives the key of rider 1 to another person, after the backup that it returns.
func reuseFirstKey(c *cluster) (s session, backupName string) {
	s = c.openSession("eu")
	insertRiders(s)
	backupName = c.createBackup()
	s.runSQL("DELETE FROM riders WHERE home = 'eu' AND id = 1")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'second person')")
	return s, backupName
}

func eraseReusedKeyAfterTruncation(c *cluster) string {
	s, name := reuseFirstKey(c)
	s.runSQL("TRUNCATE riders")
	return probeBackupLoss(s, name, canary+"-01")
}

func eraseSecondOfThreeHolders(c *cluster) string {
	s, name := reuseFirstKey(c)
	c.createBackup()
	s.runSQL("DELETE FROM riders WHERE home = 'eu' AND id = 1")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'third person')")
	purgeKeyHolder(s, "former")
	if !c.containsText(c.getBackupPath("eu", name), canary+"-01") {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

func eraseInSwappedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	name := c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, 'another person')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return probeBackupLoss(s, name, canary+"-01")
}
