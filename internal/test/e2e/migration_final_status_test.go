package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestMigrationStaysCommittedDuringALaterOne(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone}})
	migrator, probe := connect(t, cluster, "eu-a"), connect(t, cluster, "br-a")
	migrator.query("CREATE TABLE trips (home region, id int, PRIMARY KEY (home, id))")
	migrator.query("CREATE TABLE stops (home region, id int, PRIMARY KEY (home, id))")
	migrator.query("INSERT INTO stops SELECT 'world', n FROM generate_series(1, 20000) n") // the steps of their index prolong a stage
	migrator.query("ALTER TABLE trips ADD fare int; INSERT INTO trips VALUES ('eu', 0)")
	// This is the ID of that migration's 40003: its rows commit in the era before the publication.
	position := migrator.getTokenPosition()
	position.Era--
	ticket := txnstatus.Ticket{Header: txn.Header{ID: txn.ID{Origin: 1}, Position: position}, IsCommitted: true, IsStaged: true}
	statusID := sqlerr.Convert(ticket.NewError("")).Detail

	probe.continueSession(migrator)
	probe.query("SET lock_timeout = '1ms'")
	isStaged := func() bool {
		_, err := probe.tryQuery("SELECT id FROM trips WHERE home = 'br'")
		return getCode(err) == "55P03"
	}
	attempt := 0
	waitUntil(t, "a cut leaves br in the stage of a later migration", func() bool {
		require.NoError(t, cluster.Delay(t.Context(), "eu", 200*time.Millisecond))
		attempt++
		failures := make(chan error, 1)
		go func() {
			_, err := migrator.queryAvailable(fmt.Sprintf("INSERT INTO trips VALUES ('eu', %d); CREATE INDEX ON stops (home, id)", attempt))
			failures <- err
		}()
		waitUntil(t, "br has the stage", func() bool { return isStaged() || len(failures) > 0 })
		// br drops an era only once it has seen all homes leave it. The token of probe makes this read wait for that.
		probe.query("SELECT count(*) FROM stops")
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		if isStaged() {
			return true
		}
		require.NoError(t, cluster.Heal(t.Context()))
		t.Log("the migration ended before the cut:", <-failures)
		return false
	})
	poller := connect(t, cluster, "br-a")
	require.Equal(t, "committed", poller.awaitFinalStatus(statusID))
	time.Sleep(shard.MaxSnapshotAge + 3*time.Second)
	poller.requireRows("committed", buildStatusQuery(statusID))
}
