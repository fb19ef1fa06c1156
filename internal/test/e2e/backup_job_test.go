package e2e

import (
	"os"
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
	// Opening a FIFO without a writer blocks, like a call on a stalled volume. The second never gets one.
	path := c.getBackupPath("eu", "nightly", "erasures-stalled")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	require.NoError(t, syscall.Mkfifo(path+"2", 0o600))
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("restore", "nightly")
		failures <- err
	}()
	waitUntil(t, "the restore opens the first FIFO", func() bool {
		writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil && writer.Close() == nil
	})
	applyFault(t, c.Stop, "eu-a")
	require.Error(t, <-failures)
}
