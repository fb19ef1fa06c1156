package knownissues

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
)

func backUpToDirectoryThatMissedRecovery(c *cluster) string {
	c.openSession("eu-c").runSQL(createRiders, "INSERT INTO riders VALUES ('eu', 1, '"+canary+"')")
	name := c.createBackup()
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	s := c.openSession("eu-a")
	for i := range 20 {
		s.runSQL(fmt.Sprintf("CREATE TABLE lost_%d (id int PRIMARY KEY)", i))
	}
	require.True(c.t, c.tryEraseFirstRider())
	c.applyToNodes(c.Kill, "eu")
	require.NoError(c.t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	c.recoverFromLastZone()
	zones := []string{"eu-a", "eu-b", "eu-c"}
	for _, zone := range zones {
		c.waitUntil(zone+" waits for the backup", func() bool { return c.hasLogged(zone, "sequences wait for the backups after a recovery") })
	}
	c.runCommand("backup", "delete", name, "--force")
	for _, zone := range zones {
		c.waitUntil(zone+" has ended the checks of the recovery", func() bool {
			_, err := os.Stat(filepath.Join(c.GetNode(zone).DataDirectory, "backup-recovery-pending"))
			return os.IsNotExist(err)
		})
	}
	require.NoError(c.t, os.RemoveAll(c.getBackupPath("eu")))
	require.NoError(c.t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	c.openSession("eu-c").runSQL("UPDATE riders SET name = '" + canary + "' WHERE home = 'eu'")
	c.waitUntil("a backup is complete", func() bool {
		name = fmt.Sprint("later-", time.Now().UnixMilli())
		_, err := c.tryCommand("backup", "--dir", c.GetDirectory(), "--name", name)
		return err == nil
	})
	if !c.isCanaryBackedUp(name) {
		return "the new backup lacks a live value"
	}
	return ""
}
