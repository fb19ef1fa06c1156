package knownissues

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func rebuildRegionAfterKeyChange(c *cluster) string {
	s, zones := c.openSession("eu"), []string{"eu-a", "eu-b", "eu-c"}
	insertRiders(s)
	// A move to another partition would log the value again.
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id int, address personal.text,
		PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	s.runSQL("INSERT INTO trips VALUES ('eu', 1, 1, 'canary-moved'), ('eu', 1, 2, 'kept')")
	c.waitForCheckpoints(zones...)
	for _, zone := range zones {
		c.waitUntil("the log of "+zone+" has purged the value", func() bool {
			return !c.containsText(filepath.Join(c.GetNode(zone).DataDirectory, "personal-log"), "canary-moved")
		})
	}
	c.waitForCheckpoints("eu-a")
	s.runSQL("UPDATE trips SET id = 100 WHERE home = 'eu' AND id = 1")
	c.applyToNodes(c.Kill, "eu") // The race is with the next checkpoint.
	for _, zone := range zones {
		paths, err := filepath.Glob(filepath.Join(c.GetNode(zone).DataDirectory, "rows", "*.sst"))
		require.NoError(c.t, err)
		require.NotEmpty(c.t, paths)
		for _, path := range paths {
			require.NoError(c.t, os.Truncate(path, 0))
		}
	}
	c.applyToNodes(c.Start, "eu")
	c.recoverWithAllNodes()
	s = c.openSession("eu")
	require.Equal(c.t, "kept", s.runSQL("SELECT address FROM trips WHERE home = 'eu' AND id = 2"))
	return s.probeSQL("SELECT address FROM trips WHERE home = 'eu' AND id = 100")
}
