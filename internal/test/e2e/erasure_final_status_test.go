package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestCommittedErasureIsNotPendingInACut(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTNone, BackupDirectory: t.TempDir()})
	c.writer.query("CREATE TABLE people (home region, id int, phone personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO people VALUES ('eu', 1, 'phone')")
	c.runCommand("backup")
	eraser, other := connect(t, c.Cluster, "us-a"), connect(t, c.Cluster, "us-b")
	eraser.continueSession(c.writer)

	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	eraser.query("SET statement_timeout = '3s'")
	var ticket string
	waitUntil(t, "the erasure gets 40003", func() bool {
		_, err := eraser.tryQuery("CALL domicile.erase('people', 'eu', 1)")
		ticket = getTicket(err)
		return ticket != ""
	})
	eraser.query("RESET statement_timeout")
	eraser.requireRows("pending", buildStatusQuery(ticket))
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	require.Equal(t, "committed", eraser.awaitFinalStatus(ticket))

	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	other.requireRows("committed", buildStatusQuery(ticket))
	require.Equal(t, "committed", c.writer.awaitFinalStatus(ticket))

	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	connect(t, c.Cluster, "us-c").requireRows("committed", buildStatusQuery(ticket))
	eraser.requireRows("committed", buildStatusQuery(ticket))
}
