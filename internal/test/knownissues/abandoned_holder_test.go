package knownissues

import (
	"time"
)

func eraseKeyOfAbandonedHistory(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	c.runCommand("backup", "--name", "week", "--continuous")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada')")
	restoredTime := time.Now()
	c.waitUntil("the clock has advanced", func() bool { return time.Since(restoredTime) > time.Second })
	s.runSQL("INSERT INTO riders VALUES ('eu', 42, '" + canary + "')")
	c.waitUntil("the archive has the canary", func() bool { return c.isCanaryBackedUp("week") })

	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	c.applyToNodes(c.Kill, "eu")
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", "week", "--until", restoredTime.Format(time.RFC3339Nano), "--take-over")
	s = successor.openSession("eu")
	s.runSQL("INSERT INTO riders VALUES ('eu', 42, 'Bob')")
	s.runSQL("CALL domicile.erase('riders', 'eu', 42)")
	successor.waitUntil("the erasure is purged", func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") != "0" })
	if !c.isCanaryBackedUp("week") {
		return "the archive has lost the value of another holder"
	}
	return ""
}
