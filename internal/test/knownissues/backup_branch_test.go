package knownissues

// In these cases, the cluster that the successor replaces has itself restored an older backup.

// replaceFirstRider gives key 1 to another subject.
func replaceFirstRider(s session) {
	s.runSQL("DELETE FROM riders WHERE home = 'eu' AND id = 1")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'another person')")
}

func eraseRestoredHolderInAdoptedBranch(c *cluster) string {
	insertRiders(c.openSession("eu"))
	olderName, newerName := c.createBackup(), c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	earlier := restoreSuccessor(c, olderName, "--take-over")
	earlier.createBackup()
	successor := restoreSuccessor(c, newerName)
	return probeRestoredHolderErasure(earlier, successor, earlier.createBackup())
}

func eraseCurrentHolderBeforeTakeOver(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	olderName := c.createBackup()
	replaceFirstRider(s)
	c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	earlier := restoreSuccessor(c, olderName, "--take-over")
	restoredName := earlier.createBackup()
	earlier.createBackup()
	successor := restoreSuccessor(c, restoredName)
	adoptedName := earlier.createBackup()
	earlier.applyToNodes(earlier.Kill, "eu")
	s = successor.openSession("eu")
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	waitForFirstPurge(s)
	if c.containsText(c.getBackupPath("eu", adoptedName), canary+"-01") {
		return "an erased value remains in the backup"
	}
	return ""
}
