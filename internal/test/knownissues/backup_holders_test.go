package knownissues

// purgeKeyHolder erases a holder of the key of rider 1, and returns once that erasure has purged_at.
func purgeKeyHolder(s session, holder string) {
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 1, '" + holder + "')")
	waitForFirstPurge(s)
}

func eraseBothWithRekeyedChild(c *cluster) string {
	s := createCardTables(c)
	s.runSQL("INSERT INTO cards VALUES ('eu', 1, 2, '" + canary + "')")
	name := c.createBackup()
	s.runSQL("DROP TABLE cards")
	s.runSQL("CREATE TABLE cards (home region, rider_id bigint, id bigint, holder personal.text, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)")
	s.runSQL("INSERT INTO cards VALUES ('eu', 2, 1, 'copy')")
	purgeKeyHolder(s, "both")
	if !c.containsText(c.getBackupPath("eu", name), canary) {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

func eraseFormerHolderAfterSwap(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, '" + canary + "')")
	older := c.createBackup()
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'former holder')")
	newer := c.createBackup()
	successor := c.startSuccessor()
	successor.runCommand("restore", older, "--take-over", "--dir", successor.GetDirectory())
	restored := successor.openSession("eu")
	for _, request := range []string{
		"CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))", "ALTER TABLE riders RENAME TO riders_old",
		"ALTER TABLE users RENAME TO riders", "DROP TABLE riders_old", "INSERT INTO riders VALUES ('eu', 1, 'other')",
	} {
		restored.runSQL(request)
	}
	purgeKeyHolder(restored, "former")
	if c.containsText(c.getBackupPath("eu", newer), "former holder") {
		return "an erased value remains in the backup"
	}
	return ""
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
