package knownissues

import (
	"os/exec"
	"path/filepath"
	"strings"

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

func salvageLargeRowWithEnumArray(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE dropped (id int PRIMARY KEY); DROP TABLE dropped")
	s.runSQL("CREATE TYPE state AS ENUM ('open'); CREATE TABLE documents (body bytea, history state[])", "INSERT INTO documents VALUES (repeat('x', 34000000)::bytea, '{open}')")
	c.applyToNodes(c.Kill, "eu")
	_, outputDirectory := c.salvageRegion()
	target := startCluster(c.t, oneRegion)
	for _, script := range []string{"schema.sql", "eu/load.sql"} {
		command := exec.CommandContext(c.t.Context(), "psql", target.GetNode("eu").SQLURL, "--no-psqlrc", "--file", script)
		command.Dir = outputDirectory
		if output, _ := command.CombinedOutput(); strings.Contains(string(output), "ERROR") {
			return script + " stops with an error"
		}
	}
	return ""
}

func salvageErasedRowForImport(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE riders (home region, id int, name personal.text NOT NULL, note personal.text, PRIMARY KEY (home, id))", "INSERT INTO riders VALUES ('eu', 1, 'Alan Turing', NULL)")
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)", `UPDATE riders SET note = E'first line\n\\.\nlast line'`)
	c.applyToNodes(c.Kill, "eu")
	if report, _ := c.salvageRegion(); strings.Contains(report, "loses NOT NULL") {
		return "the column loses NOT NULL"
	}
	return ""
}
