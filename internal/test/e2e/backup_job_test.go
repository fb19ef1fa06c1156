package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeStopsWhileItsJobWaitsForAStalledVolume(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")
	c.destroy()
	c = startBackupCluster(t, settings)
	// Reading a FIFO whose writer is silent blocks, like a call on a stalled volume.
	paths, err := filepath.Glob(c.getBackupPath("eu", "_repository-*", "keys", "*", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
	}
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("restore", "nightly")
		failures <- err
	}()
	waitUntil(t, "the restore opens a FIFO", func() bool {
		return slices.ContainsFunc(paths, func(path string) bool {
			writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			if err == nil {
				t.Cleanup(func() { require.NoError(t, writer.Close()) })
			}
			return err == nil
		})
	})
	applyFault(t, c.Stop, "eu-a")
	require.Error(t, <-failures)
}
