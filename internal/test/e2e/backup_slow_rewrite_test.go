package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// An erasure waits for the re-encryption of a backup. That wait must leave it the time to ask about a reused key.
func TestErasureAsksBeforeItsCommitWhileABackupLacksASubjectKey(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.runScript(0, loadRiders+loadCards+addOwnerColumn)
	c.runCommand("backup", "--name", "nightly")
	// No node can write the lease, so none rewrites the backup.
	leasePath := c.getBackupPath("eu", "nightly", "rewrite-lease")
	require.NoError(t, os.Mkdir(leasePath, 0o700))
	c.runScript(0, declareOwner+deleteRiders+"INSERT INTO $riders VALUES ('eu', 1, 'c'); CALL domicile.erase('$riders', 'eu', 1) -- 55000; SELECT name FROM $riders => c")
	require.NoError(t, os.Remove(leasePath))
	c.runScript(0, "CALL domicile.erase_reused_key('$riders', 'eu', 1, 'both'); SELECT name FROM $riders => NULL")
}
