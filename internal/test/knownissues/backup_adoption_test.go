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
