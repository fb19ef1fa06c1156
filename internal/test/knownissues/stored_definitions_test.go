package knownissues

import (
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

func dumpCallWithoutExtension(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT uuid_generate_v4())")
	dump, err := exec.CommandContext(c.t.Context(), "pg_dump", c.GetNode("eu").SQLURL).Output()
	require.NoError(c.t, err)
	if !strings.Contains(string(dump), "uuid-ossp") {
		return "the dump lacks the extension"
	}
	return ""
}
