package e2e

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestRestoredSetvalDoesNotRewindIntoANewerBackup(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query("CREATE SEQUENCE restarted; CREATE SEQUENCE rewound; CREATE TABLE loads (id bigint)")
	require.NoError(t, c.Delay(t.Context(), "us", 100*time.Millisecond))
	var isStopped atomic.Bool
	var group sync.WaitGroup
	stopWriters := func() {
		isStopped.Store(true)
		group.Wait()
	}
	defer stopWriters()
	for _, call := range []string{"setval('restarted', 1, false) + nextval('restarted')", "setval('rewound', 10) + nextval('rewound')"} {
		writer := connect(t, c.Cluster, "eu-a")
		// Each writer spends nearly all its time between a commit and its publication.
		group.Go(func() {
			for !isStopped.Load() {
				_, err := writer.queryAvailable("INSERT INTO loads VALUES (" + call + ")")
				assert.NoError(t, err)
			}
		})
	}
	waitUntil(t, "both sequences are rewound", func() bool { return c.writer.query("SELECT count(*) > 2 FROM loads WHERE id = 21") == "t" })
	c.runCommand("backup", "--name", "older")
	stopWriters()
	require.NoError(t, c.Heal(t.Context()))
	c.writer.requireRows("101|111", "SELECT max(nextval('restarted')), max(nextval('rewound')) FROM generate_series(1, 100)")
	c.runCommand("backup", "--name", "newer")

	successor := startBackupCluster(t, settings)
	successor.runCommand("restore", "older")
	successor.writer.requireRows("t|t", "SELECT nextval('restarted') > 101, nextval('rewound') > 111")
}
