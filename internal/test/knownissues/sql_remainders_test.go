package knownissues

import (
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func copyRowThatVersion3Validated(c *cluster) string {
	restartWith := func(executable string) {
		require.NoError(c.t, c.Down())
		require.NoError(c.t, c.WithExecutable(executable).Up(c.t.Context()))
	}
	c.applyToNodes(c.Wipe, "eu")
	restartWith(devtest.BuildReleaseExecutable(c.t, "74db538"))
	c.openSession("eu").runSQL("CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)))", "INSERT INTO users VALUES (1, lower('JOÃO'))")
	restartWith(devtest.BuildReleaseExecutable(c.t, "a83b7af"))
	restartWith(devtest.BuildExecutable(c.t))
	c.runCommand("upgrade", "finalize")
	return c.openSession("eu").probeSQL("INSERT INTO users SELECT 2, email FROM users", "23514")
}
