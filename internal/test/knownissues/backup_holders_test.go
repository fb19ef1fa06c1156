package knownissues

func eraseInSwappedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	name := c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, 'another person')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return probeBackupLoss(s, name, canary+"-01")
}

// backUpOwnerlessCard returns the name of a backup in which card 7 has the canary and no owner.
func backUpOwnerlessCard(s session) string {
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL(declareCardOwner)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, NULL, '" + canary + "')")
	return s.cluster.createBackup()
}

func reuseOwnerlessKeyAfterTruncation(c *cluster) string {
	s := c.openSession("eu")
	name := backUpOwnerlessCard(s)
	s.runSQL("TRUNCATE cards")
	s.runSQL("INSERT INTO cards VALUES ('eu', 7, 1, 'Ada')")
	return probeBackupLoss(s, name, canary)
}

func reuseOwnerlessKeyBeforeDrop(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, 0, '" + canary + "')")
	name := c.createBackup()
	s.runSQL("DELETE FROM cards WHERE home = 'eu'")
	s.runSQL(declareCardOwner)
	s.runSQL("INSERT INTO cards VALUES ('eu', 7, 1, 'Ada')")
	s.runSQL("DROP TABLE cards")
	return probeBackupLoss(s, name, canary)
}

func reuseOwnerlessKeyDuringTransaction(c *cluster) string {
	s, earlier := c.openSession("eu"), c.openSession("eu")
	name := backUpOwnerlessCard(s)
	earlier.runSQL("BEGIN", "SELECT now()")
	s.runSQL("DELETE FROM cards WHERE home = 'eu'")
	s.runSQL("INSERT INTO cards VALUES ('eu', 7, 1, 'Ada')")
	if _, err := earlier.trySQL("DELETE FROM cards WHERE home = 'eu'", "COMMIT", "CALL domicile.erase('riders', 'eu', 1)"); err != nil {
		return ""
	}
	return probeBackupLoss(s, name, canary)
}

func reuseKeyBeforeTakeOverWithoutRestoredBackup(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, '" + canary + "-02')")
	restoredName, settings := c.createBackup(), *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", restoredName, "--dir", successor.GetDirectory())
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-01')")
	adoptedName := c.createBackup()
	c.runCommand("backup", "delete", restoredName, "--dir", c.GetDirectory())
	c.applyToNodes(c.Kill, "eu")
	s = successor.openSession("eu")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'another person')")
	_, _ = successor.tryCommand("backup", "take-over", "--dir", successor.GetDirectory()) // it reports the deleted backup
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	purgeFirstRider(s)
	if !c.containsText(c.getBackupPath("eu", adoptedName), canary+"-01") {
		return "the backup lost the value of a subject of the earlier cluster"
	}
	return ""
}
