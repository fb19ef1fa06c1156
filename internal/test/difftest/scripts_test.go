package difftest

import (
	"embed"

	"github.com/stretchr/testify/require"
)

//go:embed testdata/*.sql testdata/version6/*.sql
var scripts embed.FS

// newScriptSuite returns the suite that passes a file of testdata to compareLines.
func newScriptSuite(name string) func(*comparison) {
	return func(c *comparison) {
		script, err := scripts.ReadFile("testdata/" + name)
		require.NoError(c.t, err)
		c.compareLines(string(script))
	}
}
