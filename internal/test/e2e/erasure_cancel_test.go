package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// The check of the backups takes a round trip to the subject's home.
func TestCancelEndsTheBackupCheckOfAnErasure(t *testing.T) {
	t.Parallel()
	const linkDelay = 700 * time.Millisecond
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTNone, BackupDirectory: t.TempDir()})
	us := connect(t, c.Cluster, "us-a")
	us.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	us.query("INSERT INTO riders SELECT 'us', n, 'Ada' FROM generate_series(1, 100) n")
	c.runCommand("backup")
	require.NoError(t, c.Delay(t.Context(), "us", linkDelay))
	id := 0
	waitUntil(t, "a cancel request arrives during the check", func() bool {
		id++
		session := connect(t, c.Cluster, "eu-a")
		session.query("SELECT count(*) FROM riders WHERE home = 'us' AND id = 0")
		timer := time.AfterFunc(linkDelay, func() { _ = session.PgConn().CancelRequest(t.Context()) })
		defer timer.Stop()
		_, err := session.tryQuery(fmt.Sprintf("CALL domicile.erase('riders', 'us', %d)", id))
		return getCode(err) == "57014"
	})
	us.requireRows("Ada", fmt.Sprintf("SELECT name FROM riders WHERE home = 'us' AND id = %d", id))
}
