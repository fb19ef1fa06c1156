package knownissues

// Here the cluster that the successor replaces has itself restored an older backup.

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
