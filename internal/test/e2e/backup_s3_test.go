package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestBackupInABucketRestoresWithoutErasedValues(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	startCluster := func(location string) backupCluster {
		cluster := devtest.Start(t, devtest.Options{
			Settings:    devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: location},
			Environment: []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretAccessKey, "AWS_SESSION_TOKEN="},
		})
		return backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
	}
	location := server.CreateBucket("backups")
	c := startCluster(location)
	c.runScript(0, loadRiders+loadCards+addOwnerColumn)
	c.runCommand("backup", "--name", "nightly", "--continuous")
	c.runScript(0, declareOwner+eraseRider)
	c.writer.query("UPDATE c00_riders SET name = 'changed' WHERE id = 2")
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startCluster(location)
	c.runCommand("restore", "nightly", "--take-over")
	require.Equal(t, "NULL;changed", c.writer.query("SELECT name FROM c00_riders ORDER BY id"))
	require.Equal(t, "NULL;b", c.writer.query("SELECT name FROM c00_cards ORDER BY id"))
	c.runCommand("backup", "delete", "nightly")
	require.NotContains(t, c.runCommand("backup", "list"), "nightly")
}
