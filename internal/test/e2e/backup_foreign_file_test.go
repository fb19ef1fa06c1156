package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedBackupDeletionChangesNothing(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")
	path := c.getBackupPath("eu", "nightly", "SHA256SUMS")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	c.requireRefusal("SHA256SUMS", "backup", "delete", "nightly")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-2-"))

	require.NoError(t, os.Remove(path))
	c.runCommand("backup", "delete", "nightly")
	require.NoDirExists(t, c.getBackupPath("eu", "nightly"))
}
