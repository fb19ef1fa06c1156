package knownissues

// createDrillBackup restores a backup of c in a second cluster, which takes a backup in the same directory and stops.
// It returns the names of both backups once c has purged rider 1.
func createDrillBackup(c *cluster) (restoredName, drillName string) {
	s := c.openSession("eu")
	insertRiders(s)
	restoredName, settings := c.createBackup(), *oneRegion
	settings.BackupDirectory, drillName = c.getBackupPath(), "drill"
	drill := startCluster(c.t, &settings)
	drill.runCommand("restore", restoredName, "--dir", drill.GetDirectory())
	drill.waitUntil("the drill's backup is complete", func() bool {
		_, err := drill.tryCommand("backup", "--dir", drill.GetDirectory(), "--name", drillName)
		return err == nil
	})
	drill.applyToNodes(drill.Kill, "eu")
	purgeFirstRider(s)
	return restoredName, drillName
}

func restoreBackupOfDrill(c *cluster) string {
	_, drillName := createDrillBackup(c)
	successor := c.startSuccessor()
	successor.runCommand("restore", drillName, "--dir", successor.GetDirectory())
	if successor.openSession("eu").runSQL("SELECT count(name) FROM riders WHERE home = 'eu' AND id = 1") != "0" {
		return "the restore returned an erased value"
	}
	return ""
}

func adoptBackupOfDrill(c *cluster) string {
	restoredName, drillName := createDrillBackup(c)
	successor := c.startSuccessor()
	successor.runCommand("restore", restoredName, "--take-over", "--dir", successor.GetDirectory())
	// The purge of a later erasure shows that the successor has processed the adopted backup.
	s := successor.openSession("eu")
	s.runSQL("CALL domicile.erase_reused_key('riders', 'eu', 2, 'both')")
	successor.waitUntil("the adopted backup is purged", func() bool { return !c.containsText(c.getBackupPath("eu", drillName), canary+"-02") })
	if c.containsText(c.getBackupPath("eu", drillName), canary+"-01") {
		return "an erased value remains in the adopted backup"
	}
	return ""
}

func takeOverAfterOverwritingBackedUpValue(c *cluster) string {
	const ownName = "own"
	earlier := c.openSession("eu")
	insertRiders(earlier)
	restoredName, settings := c.createBackup(), *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", restoredName, "--dir", successor.GetDirectory())
	successor.waitUntil("the successor's backup is complete", func() bool {
		_, err := successor.tryCommand("backup", "--dir", successor.GetDirectory(), "--name", ownName)
		return err == nil
	})
	s := successor.openSession("eu")
	s.runSQL("UPDATE riders SET name = 'Anne' WHERE home = 'eu' AND id = 1")
	purgeFirstRider(earlier)
	c.applyToNodes(c.Kill, "eu")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	// The purge of a later erasure shows that the successor has processed its backup.
	s.runSQL("CALL domicile.erase('riders', 'eu', 2)")
	successor.waitUntil("the successor's backup is purged", func() bool { return !c.containsText(c.getBackupPath("eu", ownName), canary+"-02") })
	if c.containsText(c.getBackupPath("eu", ownName), canary+"-01") {
		return "an erased value remains in the successor's backup"
	}
	return ""
}
