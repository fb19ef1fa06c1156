package knownissues

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// hideRowFiles moves the row files of a backup out of its directory while action runs. The manifest stays.
func (c *cluster) hideRowFiles(backupName string, action func()) {
	paths, err := filepath.Glob(c.getBackupPath("eu", backupName, "rows-*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	directory := c.t.TempDir()
	for _, path := range paths {
		require.NoError(c.t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	action()
	for _, path := range paths {
		require.NoError(c.t, os.Rename(filepath.Join(directory, filepath.Base(path)), path))
	}
}

// createBackupsAroundFirstRider returns the names of a backup without rider 1, and of a later one with it.
func createBackupsAroundFirstRider(c *cluster) (olderName, newerName string) {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, '" + canary + "-02')")
	olderName = c.createBackup()
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-01')")
	return olderName, c.createBackup()
}

func reuseKeyOfUnreadableBackup(c *cluster) string {
	olderName, newerName := createBackupsAroundFirstRider(c)
	c.applyToNodes(c.Kill, "eu")
	var successor *cluster
	c.hideRowFiles(newerName, func() { successor = restoreSuccessor(c, olderName) })
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	s := successor.openSession("eu")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'another person')")
	return probeBackupLoss(s, newerName, canary+"-01")
}

func eraseKeyReusedInOlderDrill(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 2, '" + canary + "-02')")
	// This restore precedes the newer backup, so the drill does not mark key 1 as reused.
	drill := restoreSuccessor(c, c.createBackup())
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-01')")
	newerName := c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	successor := restoreSuccessor(c, newerName)
	drill.openSession("eu").runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-drill')")
	drillName := drill.createBackup()
	drill.applyToNodes(drill.Kill, "eu")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	return probeBackupLoss(successor.openSession("eu"), drillName, canary+"-drill")
}

func eraseHolderAdoptedAfterOlderDrill(c *cluster) string {
	olderName, newerName := createBackupsAroundFirstRider(c)
	successor, drill := restoreSuccessor(c, newerName), restoreSuccessor(c, olderName)
	c.createBackup()
	drill.createBackup()
	drill.applyToNodes(drill.Kill, "eu")
	return probeRestoredHolderErasure(c, successor, c.createBackup())
}

func eraseReusedKeyTruncatedBeforeTakeOver(c *cluster) string {
	successor, finalName := reuseKeyInSuccessor(c, false)
	s := successor.openSession("eu")
	s.runSQL("TRUNCATE riders")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	return probeBackupLoss(s, finalName, canary+"-01")
}

// probeErasureBeforeTakeOver backs up c, in which another holder of key 1 has otherValue. successor erases that key in tableName, and then takes over.
func probeErasureBeforeTakeOver(c, successor *cluster, tableName, otherValue string) string {
	path := c.getBackupPath("eu", c.createBackup())
	require.True(c.t, c.containsText(path, otherValue), "the backup lacks otherValue before the erasure")
	c.applyToNodes(c.Kill, "eu")
	s := successor.openSession("eu")
	s.runSQL("CALL domicile.erase('" + tableName + "', 'eu', 1)")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	waitForFirstPurge(s)
	if !c.containsText(path, otherValue) {
		return "the backup lost the value of a subject that was not erased"
	}
	return ""
}

func eraseInRecreatedTableBeforeTakeOver(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	successor := restoreSuccessor(c, c.createBackup())
	s.runSQL("DROP TABLE riders")
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-other')")
	return probeErasureBeforeTakeOver(c, successor, "riders", canary+"-other")
}

func eraseInChildTableBeforeTakeOver(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id bigint, pickup personal.text, PRIMARY KEY (home, rider_id, id),
		FOREIGN KEY (home, rider_id) REFERENCES riders ON DELETE CASCADE)`)
	s.runSQL("INSERT INTO trips VALUES ('eu', 1, 10, 'Ash Street')")
	successor := restoreSuccessor(c, c.createBackup())
	replaceFirstRider(s)
	s.runSQL("INSERT INTO trips VALUES ('eu', 1, 20, '" + canary + "-other')")
	return probeErasureBeforeTakeOver(c, successor, "trips", canary+"-other")
}

func eraseKeyDeletedBeforeRestoredBackup(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	olderPath := c.getBackupPath("eu", c.createBackup())
	s.runSQL("DELETE FROM riders WHERE home = 'eu' AND id = 1")
	restoredName := c.createBackup()
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "-other')")
	newerPath := c.getBackupPath("eu", c.createBackup())
	require.True(c.t, c.containsText(olderPath, canary+"-01") && c.containsText(newerPath, canary+"-other"), "a backup lacks its holder of key 1")
	c.applyToNodes(c.Kill, "eu")
	purgeFirstRider(restoreSuccessor(c, restoredName, "--take-over").openSession("eu"))
	if !c.containsText(olderPath, canary+"-01") && !c.containsText(newerPath, canary+"-other") {
		return "one erasure removed the values of two subjects"
	}
	return ""
}

func eraseHolderWithUnrelatedReuseMark(c *cluster) string {
	insertRiders(c.openSession("eu"))
	olderName := c.createBackup()
	firstDrill := restoreSuccessor(c, olderName)
	replaceFirstRider(firstDrill.openSession("eu"))
	deletedName := firstDrill.createBackup()
	// This restore marks key 1 as reused in the backup deletedName.
	secondDrill := restoreSuccessor(c, olderName)
	firstDrill.runCommand("backup", "delete", deletedName, "--dir", firstDrill.GetDirectory())
	firstDrill.applyToNodes(firstDrill.Kill, "eu")
	restoredName := c.createBackup()
	c.applyToNodes(c.Kill, "eu")
	successor := restoreSuccessor(c, restoredName)
	return probeCurrentHolderAfterTakeOver(secondDrill, successor, secondDrill.createBackup())
}
