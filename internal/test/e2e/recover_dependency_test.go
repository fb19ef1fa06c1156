package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// loseTransferBeforeUpdate returns a cluster whose log of eu ends before a transfer to account 1 of us, and whose log of us
// ends after an update of account updatedID. No node has a checkpoint with the transfer.
func loseTransferBeforeUpdate(t *testing.T, updatedID string) *devtest.Cluster {
	t.Helper()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: 10 * time.Minute, PurgeDeadline: 24 * time.Hour,
	}})
	eu := connect(t, cluster, "eu-a")
	eu.query("CREATE TABLE accounts (home region, id int, balance int, note text, PRIMARY KEY (home, id))")
	eu.query("INSERT INTO accounts VALUES ('eu', 1, 100), ('us', 1, 100), ('us', 2, 0)")
	connect(t, cluster, "eu-c").query("UPDATE accounts SET note = 'eu-c'")
	connect(t, cluster, "us-c").query("UPDATE accounts SET note = 'us-c'")
	applyFault(t, cluster.Kill, "eu-c")
	applyFault(t, cluster.Kill, "us-c-2") // It has its zone's mirror of eu.
	// Every later commit of us needs us-c-1.
	applyFault(t, cluster.Kill, "us-b-1")
	us := connect(t, cluster, "us-a-1")
	time.Sleep(3 * time.Second)
	us.query("UPDATE accounts SET balance = balance + CASE WHEN home = 'us' THEN 50 ELSE -50 END WHERE home IN ('eu', 'us') AND id = 1")
	updateAsWriteSet(t, cluster, us, updatedID)
	applyFault(t, cluster.Kill, "us")
	applyFault(t, cluster.Kill, "eu")
	restartWithWipedZones(t, cluster)
	return cluster
}

// updateAsWriteSet updates account updatedID through us, a client of us-a-1, until the log holds such an update as a write set.
func updateAsWriteSet(t *testing.T, cluster *devtest.Cluster, us client, updatedID string) {
	t.Helper()
	countWriteSets := func() float64 { return readMetric(t, cluster.GetNode("us-a-1"), "domicile_resolved_commits_total") }
	initialCount := countWriteSets()
	waitUntil(t, "the update is logged as a write set", func() bool {
		us.query("UPDATE accounts SET note = note || '.' WHERE home = 'us' AND id = " + updatedID)
		return countWriteSets() > initialCount
	})
}

// restartWithWipedZones wipes the stopped zones a and b of eu and us, starts both regions, and waits until recover has a plan.
func restartWithWipedZones(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	for _, zone := range []string{"eu-a", "eu-b", "us-a", "us-b"} {
		applyFault(t, cluster.Wipe, zone)
	}
	applyFault(t, cluster.Start, "eu")
	applyFault(t, cluster.Start, "us")
	waitUntil(t, "recover has a plan for all nodes", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu,us")
		return strings.Contains(output, "partition 0 of eu") && strings.Contains(output, "partition 0 of us") &&
			strings.Contains(output, "pass --accept-data-loss") && !strings.Contains(output, "not answer")
	})
}

func TestRecoverNeedsAcceptForkToKeepHalfOfALostTransfer(t *testing.T) {
	t.Parallel()
	cluster := loseTransferBeforeUpdate(t, "1")
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.Error(t, err, output)
	require.Contains(t, output, "partition 0 of us has a later commit to rows that depend on it")
	require.Contains(t, output, "pass --accept-fork")
	output, err = runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss", "--accept-fork")
	require.NoError(t, err, output)
}

func TestRecoverAbortsALostTransferWithoutDependentCommits(t *testing.T) {
	t.Parallel()
	cluster := loseTransferBeforeUpdate(t, "2")
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.NoError(t, cluster.Up(newProgressContext(t)))
	connect(t, cluster, "us-c").requireRows("2", "SELECT count(*) FROM accounts WHERE balance = 100")
}

func TestRecoverIgnoresATransferThatAFenceAborted(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, PurgeDeadline: 24 * time.Hour}})
	us := connect(t, cluster, "us-a-1")
	us.query("CREATE TABLE accounts (home region, id int, balance int, note text, PRIMARY KEY (home, id))")
	us.query("INSERT INTO accounts VALUES ('eu', 1, 100), ('us', 1, 100)")
	connect(t, cluster, "eu-c").query("UPDATE accounts SET note = 'eu-c'")
	connect(t, cluster, "us-c").query("UPDATE accounts SET note = 'us-c'")
	us.query("SET domicile.read_mode = 'session'")
	applyFault(t, cluster.Kill, "eu-a")
	applyFault(t, cluster.Kill, "eu-b")
	_, err := us.tryQuery("UPDATE accounts SET balance = balance + CASE WHEN home = 'us' THEN 50 ELSE -50 END WHERE home IN ('eu', 'us') AND id = 1")
	require.Error(t, err)
	waitUntil(t, "the fence releases the row", func() bool {
		_, err := us.tryQuery("UPDATE accounts SET note = 'fenced' WHERE home = 'us' AND id = 1")
		return err == nil
	})
	updateAsWriteSet(t, cluster, us, "1")
	connect(t, cluster, "us-c").query("INSERT INTO accounts VALUES ('us', 2, 0)")
	applyFault(t, cluster.Kill, "us-b")
	applyFault(t, cluster.Kill, "us-a")
	restartWithWipedZones(t, cluster)
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
}
