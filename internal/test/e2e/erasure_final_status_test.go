package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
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

func TestStatusOfAnErasureWithoutBackupsNeedsOneZone(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta}})
	owner, eraser := connect(t, cluster, "eu"), connect(t, cluster, "us-a")
	owner.query("CREATE TABLE people (home region, id int, phone personal.text, PRIMARY KEY (home, id))")
	owner.query("INSERT INTO people SELECT 'eu', id, 'phone' FROM generate_series(1, 200) id")
	eraser.continueSession(owner)
	var ticket string
	id := 0
	waitUntil(t, "an erasure gets 40003 and commits", func() bool {
		id++
		eraser.query(fmt.Sprintf("SET statement_timeout = %d", 100+id%20*25))
		_, err := eraser.tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id))
		if ticket = getTicket(err); ticket != "" {
			time.Sleep(time.Second)
		}
		return ticket != "" && owner.query(fmt.Sprintf("SELECT phone IS NULL FROM people WHERE home = 'eu' AND id = %d", id)) == "t"
	})
	eraser.query("RESET statement_timeout")
	// The gateway must have executed the erasure before its region stops.
	eraser.continueSession(owner)
	eraser.query("SELECT count(*) FROM people")
	applyFaultToAll(t, cluster.Kill, "us-b", "us-c")
	waitUntil(t, "the status is committed", func() bool {
		status, _ := eraser.tryQuery(buildStatusQuery(ticket))
		return status == "committed"
	})
}
