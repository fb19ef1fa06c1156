package knownissues

import (
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

func salvageRowWithValueAbroad(c *cluster) string {
	eu, us := c.openSession("eu"), c.openSession("us")
	eu.runSQL("CREATE TABLE riders (home region, id bigint, name personal.text NOT NULL, PRIMARY KEY (home, id))")
	us.continueSession(eu)
	us.runSQL("INSERT INTO riders VALUES ('us', 1, 'Grace Hopper')")
	eu.continueSession(us)
	eu.runSQL("SELECT count(*) FROM riders")
	c.waitForCheckpoints("eu-a")
	c.applyToNodes(c.Kill, "eu", "us")
	report, err := c.tryCommand("salvage", "--config", filepath.Join(c.GetDirectory(), "config.json"), "--region", "eu", "--output", c.t.TempDir(),
		c.GetNode("eu-a").DataDirectory, c.GetNode("eu-b").DataDirectory, c.GetNode("eu-c").DataDirectory)
	require.NoError(c.t, err)
	if strings.Contains(report, "loses NOT NULL") {
		return "the column loses NOT NULL"
	}
	return ""
}
