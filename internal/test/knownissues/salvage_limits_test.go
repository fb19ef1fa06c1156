package knownissues

import (
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// salvageRegion exports eu, whose nodes have stopped, and returns the report and the directory of the export.
func (c *cluster) salvageRegion() (report, outputDirectory string) {
	outputDirectory = c.t.TempDir()
	report, err := c.tryCommand("salvage", "--config", filepath.Join(c.GetDirectory(), "config.json"), "--region", "eu", "--output", outputDirectory,
		c.GetNode("eu-a").DataDirectory, c.GetNode("eu-b").DataDirectory, c.GetNode("eu-c").DataDirectory)
	require.NoError(c.t, err)
	return report, outputDirectory
}

func salvageRowWithTwoLargePersonalValues(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE documents (id int PRIMARY KEY, front personal.bytea, back personal.bytea)", "INSERT INTO documents VALUES (1, repeat('x', 34500000)::bytea)")
	s.runSQL("UPDATE documents SET back = repeat('y', 34500000)::bytea")
	c.applyToNodes(c.Kill, "eu")
	_, outputDirectory := c.salvageRegion()
	target := startCluster(c.t, oneRegion)
	for _, script := range []string{"schema.sql", "eu/load.sql"} {
		command := exec.CommandContext(c.t.Context(), "psql", target.GetNode("eu").SQLURL, "--no-psqlrc", "--file", script)
		if command.Dir = outputDirectory; command.Run() != nil {
			return script + " stops with an error"
		}
	}
	return ""
}
