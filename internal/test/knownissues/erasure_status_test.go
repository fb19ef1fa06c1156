package knownissues

import (
	"os"
	"time"

	"github.com/stretchr/testify/require"
)

func pollErasureAfterBackupIsUnmounted(c *cluster) string {
	s := c.openSession("eu-a")
	s.runSQL("CREATE TABLE riders (home region, id int, name personal.text, PRIMARY KEY (home, id))", "INSERT INTO riders VALUES ('eu', 1, '"+canary+"')")
	c.createBackup()
	mountedPath, unmountedPath := c.getBackupPath("eu"), c.getBackupPath("unmounted")
	require.NoError(c.t, os.Rename(mountedPath, unmountedPath))
	eraser, statusQuery := c.openSessionWithTimeout("eu-a", 3*time.Second), ""
	c.waitUntil("the erasure gets 40003", func() bool {
		_, err := eraser.trySQL("CALL domicile.erase('riders', 'eu', 1)")
		if failure := getServerError(err); failure != nil && failure.Code == "40003" {
			statusQuery = "SELECT domicile.transaction_status('" + failure.Detail + "')"
		}
		return statusQuery != ""
	})
	require.NoError(c.t, os.Rename(unmountedPath, mountedPath))
	c.waitUntil("the status is committed", func() bool { return s.runSQL(statusQuery) == "committed" })
	require.NoError(c.t, os.Rename(mountedPath, unmountedPath))
	if status := c.openSession("eu-b").runSQL(statusQuery); status != "committed" {
		return "the status changed from committed to " + status
	}
	return ""
}
