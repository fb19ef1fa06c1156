package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	movedAccountCount = 8
	// The copy of a personal value makes each call a replayed record, which reads a range.
	movedAccountSchema = `CREATE TABLE balances (home region, account int, total bigint, name personal.text, PRIMARY KEY (home, account));
		CREATE TABLE entries (home region, account int, id int, payer personal.text, PRIMARY KEY (home, account, id), FOREIGN KEY (home, account) REFERENCES balances);
		CREATE PROCEDURE add_entry(p_account int, p_id int) LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO entries SELECT home, account, p_id, name FROM balances WHERE home = 'eu' AND account = p_account;
			UPDATE balances SET total = (SELECT count(*) FROM entries WHERE home = 'eu' AND account = p_account) WHERE home = 'eu' AND account = p_account;
		END $$`
)

// startMoveOfAccounts returns once eu has entered phase of a move to eu-a-2. Each account then has one entry.
func startMoveOfAccounts(t *testing.T, phase placement.Phase, settings devcluster.Settings) backupCluster {
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: settings})
	c := backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
	c.writer.query(movedAccountSchema)
	for account := range movedAccountCount {
		c.writer.query(fmt.Sprintf("INSERT INTO balances VALUES ('eu', %d, 0, 'canary-%[1]d')", account))
	}
	c.addEntries(1)
	added, err := c.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	if phase == placement.Switched {
		// An open snapshot prolongs that phase.
		connect(t, cluster, "eu-b").query("BEGIN; SELECT count(*) FROM entries")
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = c.AddNode(ctx, added, false) // the move continues without the command
	}()
	c.waitForPhase(phase, 1)
	cancel()
	<-done
	return c
}

func (c backupCluster) addEntries(id int) {
	for account := range movedAccountCount {
		c.writer.query(fmt.Sprintf("CALL add_entry(%d, %d)", account, id))
	}
}

func formatBalances(total int) string {
	var rows []string
	for account := range movedAccountCount {
		rows = append(rows, fmt.Sprintf("eu|%d|%d|canary-%[1]d", account, total))
	}
	return strings.Join(rows, ";")
}

// The old owners still store the moved rows.
func TestSalvageReadsEachRowOnceAfterASwitchOfBuckets(t *testing.T) {
	t.Parallel()
	c := startMoveOfAccounts(t, placement.Switched, devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 3 * time.Second})
	c.addEntries(2)
	waitForCheckpoints(t, c.Cluster, 2)
	c.addEntries(3)
	applyFault(t, c.Kill, "eu")
	export := runSalvage(t, c.Cluster, "eu", listDataDirectories(c.Cluster, "eu-"))
	require.ElementsMatch(t, strings.Split(formatBalances(3), ";"), strings.Split(export.readRows("eu", "balances"), ";"))
}

func TestRecoverDuringAMoveOfBuckets(t *testing.T) {
	t.Parallel()
	for _, phase := range []placement.Phase{placement.Copying, placement.Switched, placement.Deleting} {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			c := startMoveOfAccounts(t, phase, devcluster.Settings{Regions: []string{"eu", "us", "br"}})
			c.writer = connect(t, c.Cluster, "eu-c")
			c.addEntries(2)
			us := connect(t, c.Cluster, "us-a")
			us.continueSession(c.writer)
			us.requireRows("16", "SELECT sum(total) FROM balances WHERE home = 'eu'")
			applyFault(t, c.Kill, "eu")
			applyFaultToAll(t, c.Wipe, "eu-a", "eu-b")
			applyFault(t, c.Start, "eu")
			recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
			c.writer = connect(t, c.Cluster, "eu-a-1")
			c.addEntries(3)
			_, err := c.AddNode(newProgressContext(t), "eu-a-2", false)
			require.NoError(t, err)
			c.addEntries(4)
			for _, node := range []string{"eu-a-2", "eu-b-1", "eu-c-1"} {
				connect(t, c.Cluster, node).requireRows(formatBalances(4), "SELECT * FROM balances WHERE home = 'eu' ORDER BY account")
			}
			requireEqualDigests(t, c.Cluster)
		})
	}
}
