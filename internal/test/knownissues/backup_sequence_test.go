package knownissues

import (
	"os"

	"github.com/stretchr/testify/require"
)

func drawBackedUpKeyWithoutBackupDirectory(c *cluster) string {
	c.openSession("eu-c").runSQL("CREATE TABLE riders (id bigserial PRIMARY KEY, name personal.text)")
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	s, id := c.openSession("eu-a"), ""
	c.waitUntil("the other zones lead the logs", func() bool {
		id, _ = s.trySQL("INSERT INTO riders (name) VALUES ('" + canary + "') RETURNING id")
		return id != ""
	})
	c.createBackup()
	c.applyToNodes(c.Wipe, "eu-a", "eu-b")
	require.NoError(c.t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	c.applyToNodes(c.Start, "eu")
	c.recoverWithAllNodes()
	s = c.openSessionWithTimeout("eu-c", probeTimeout)
	var drawnID string
	pollCondition(6*probeTimeout, func() bool {
		drawnID, _ = s.trySQL("SELECT nextval('riders_id_seq')") // It should wait for the directory, or get 55R01.
		return drawnID != ""
	})
	if drawnID == id {
		return "the sequence reused the key of a backed-up subject"
	}
	return ""
}
