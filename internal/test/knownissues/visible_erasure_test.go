package knownissues

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVisibleDeferredErasureSurvivesARestore(t *testing.T) {
	c := startCluster(t, oneRegion)
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL("CREATE PROCEDURE forget_rider() LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('riders', 'eu', 1); END $$")
	name := c.createBackup()
	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		require.NoError(t, c.Delay(t.Context(), zone, 40*time.Millisecond))
	}
	s.runSQL("CALL domicile.defer('forget_rider')")
	require.Eventually(t, func() bool { return c.countTentativeEntries(name) > 0 }, setupTimeout, 5*time.Millisecond)
	time.Sleep(30 * time.Millisecond)
	path := c.getBackupPath("eu")
	require.NoError(t, os.Rename(path, path+"-unmounted"))
	const query = "SELECT count(name) FROM riders WHERE home = 'eu' AND id = 1"
	c.waitUntil("the erasure is visible", func() bool { return s.runSQL(query) == "0" })
	c.applyToNodes(c.Kill, "eu")
	require.NoError(t, os.Rename(path+"-unmounted", path))
	successor := c.startSuccessor()
	successor.runCommand("restore", name, "--dir", successor.GetDirectory())
	require.Equal(t, "0", successor.openSession("eu").runSQL(query), "the restore returned an erased value")
}
