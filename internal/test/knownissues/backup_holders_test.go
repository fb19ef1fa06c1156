package knownissues

func eraseInSwappedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, 'another person')")
	name := c.createBackup()
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return probeBackupLoss(s, name, canary+"-01")
}

func eraseFormerOwnerAfterRedeclaration(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, 1, '" + canary + "-01')")
	c.createBackup()
	s.runSQL(declareCardOwner)
	s.runSQL("UPDATE cards SET rider_id = NULL, holder = '" + canary + "-guest' WHERE home = 'eu'")
	name := c.createBackup()
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject")
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	return probeBackupLoss(s, name, canary+"-guest")
}

// restoreSuccessor returns a new cluster that shares the backups of c, after the command restore with arguments.
func restoreSuccessor(c *cluster, arguments ...string) *cluster {
	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand(append([]string{"restore", "--dir", successor.GetDirectory()}, arguments...)...)
	return successor
}

func eraseFormerOwnerAfterRestore(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, 1, '" + canary + "-01')")
	c.createBackup()
	s.runSQL(declareCardOwner)
	s.runSQL("UPDATE cards SET rider_id = NULL, holder = '" + canary + "-guest' WHERE home = 'eu'")
	name := c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	return probeBackupLoss(restoreSuccessor(c, name, "--take-over").openSession("eu"), name, canary+"-guest")
}

// reuseKeyInSuccessor restores a backup of c, and gives key 1 to different subjects in both clusters. It kills c after its backup finalName.
func reuseKeyInSuccessor(c *cluster, deletesRestoredBackup bool) (successor *cluster, finalName string) {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, '" + canary + "-02')")
	restoredName := c.createBackup()
	successor = restoreSuccessor(c, restoredName)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-01')")
	finalName = c.createBackup()
	if deletesRestoredBackup {
		c.runCommand("backup", "delete", restoredName, "--dir", c.GetDirectory())
	}
	c.applyToNodes(c.Kill, "eu")
	successor.openSession("eu").runSQL("INSERT INTO riders VALUES ('eu', 1, 'another person')")
	return successor, finalName
}

func reuseKeyBeforeTakeOverWithoutRestoredBackup(c *cluster) string {
	successor, finalName := reuseKeyInSuccessor(c, true)
	_, _ = successor.tryCommand("backup", "take-over", "--dir", successor.GetDirectory()) // it reports the deleted backup
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	return probeBackupLoss(successor.openSession("eu"), finalName, canary+"-01")
}

func eraseReusedKeyBeforeSecondSuccessor(c *cluster) string {
	successor, finalName := reuseKeyInSuccessor(c, false)
	successor.openSession("eu").runSQL("CALL domicile.erase('riders', 'eu', 1)")
	successor.runCommand("backup", "--name", "successor", "--dir", successor.GetDirectory())
	successor.applyToNodes(successor.Kill, "eu")
	s := restoreSuccessor(c, "successor", "--take-over").openSession("eu")
	s.runSQL("CALL domicile.erase('riders', 'eu', 2)")
	s.cluster.waitUntil("the last erasure is purged", func() bool {
		return s.runSQL("SELECT count(purged_at) FROM domicile.erasures WHERE subject_id = '2'") != "0"
	})
	if !c.containsText(c.getBackupPath("eu", finalName), canary+"-01") {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

func eraseAfterCopyAndSwap(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, '" + canary + "-01')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}

func eraseAfterTruncationOfOwnerlessRow(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL(declareCardOwner)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, NULL, '" + canary + "')")
	c.createBackup()
	s.runSQL("TRUNCATE cards")
	s.runSQL("INSERT INTO cards VALUES ('eu', 900, 1, 'Ada')")
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}

func eraseHolderDeletedBeforeTakeOver(c *cluster) string {
	insertRiders(c.openSession("eu"))
	successor := restoreSuccessor(c, c.createBackup())
	name := c.createBackup()
	successor.openSession("eu").runSQL("DROP TABLE riders")
	return probeRestoredHolderErasure(c, successor, name)
}

// probeRestoredHolderErasure backs up another holder of key 1 in c. successor then takes over and erases the restored holder, which backupName has.
func probeRestoredHolderErasure(c, successor *cluster, backupName string) string {
	s := c.openSession("eu")
	replaceFirstRider(s)
	c.createBackup()
	return probeCurrentHolderAfterTakeOver(c, successor, backupName)
}

// probeCurrentHolderAfterTakeOver kills c. successor then takes over and erases the current holder of key 1, which backupName has.
func probeCurrentHolderAfterTakeOver(c, successor *cluster, backupName string) string {
	c.applyToNodes(c.Kill, "eu")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	s := successor.openSession("eu")
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	waitForFirstPurge(s)
	if c.containsText(c.getBackupPath("eu", backupName), canary+"-01") {
		return "an erased value remains in the backup"
	}
	return ""
}
