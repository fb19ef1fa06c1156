package knownissues

import (
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

func addColumnUnderCheckWithStar(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE starred (id int PRIMARY KEY, name personal.text, CHECK (row(starred.*) IS NOT NULL))", "ALTER TABLE starred ADD note text")
	return s.probeSQL("INSERT INTO starred (id, name) VALUES (1, 'Ada')", "23514")
}

func convertCheckedColumnTwice(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE factors (x numeric CHECK (x > 1))", "ALTER TABLE factors ALTER x TYPE int", "ALTER TABLE factors ALTER x TYPE float8")
	if s.probeSQL("INSERT INTO factors VALUES (1.0000000000000002)", "23514") == "" {
		return "the check accepts a row that PostgreSQL refuses"
	}
	return ""
}

func dumpCallWithoutExtension(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT uuid_generate_v4())")
	dump, err := exec.CommandContext(c.t.Context(), "pg_dump", c.GetNode("eu").SQLURL).Output()
	require.NoError(c.t, err)
	if !strings.Contains(string(dump), "uuid-ossp") {
		return "the dump lacks the extension"
	}
	return ""
}
