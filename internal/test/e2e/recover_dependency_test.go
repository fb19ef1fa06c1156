package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	transferPriceToUS = `UPDATE accounts SET balance = balance + (SELECT amount FROM global.prices WHERE id = 1) * CASE WHEN home = 'us' THEN 1 ELSE -1 END
		WHERE home IN ('eu', 'us') AND id = 1`
	updateCreditedRow = "UPDATE accounts SET note = note || '.' WHERE home = 'us' AND id = 1"
	copyCreditedRow   = "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE home = 'us' AND id = 1) WHERE home = 'us' AND id = 2"
	selectBalances    = "SELECT string_agg(balance::text, ',' ORDER BY home, id) FROM accounts"

	transferInDoubtPattern = `These transactions are in doubt.*\n  [0-9a-f]{20} in eu, us at `
)

// startTransferCluster returns a cluster with the rows of transferPriceToUS, in which stoppedNodes are down, and a client of us-a-1. No node takes
// a checkpoint. The first node of each zone has the region's own log, and the second has its mirrors and the cross-region logs.
func startTransferCluster(t *testing.T, regions []string, stoppedNodes ...string) (*devtest.Cluster, client) {
	t.Helper()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: regions, NodesPerZone: 2, CheckpointInterval: 10 * time.Minute, PurgeDeadline: 24 * time.Hour,
	}})
	eu := connect(t, cluster, "eu-a")
	eu.query("CREATE TABLE global.prices (id int PRIMARY KEY, amount int)")
	eu.query("INSERT INTO global.prices VALUES (1, 10)")
	eu.query("CREATE TABLE accounts (home region, id int, balance int, note text, name personal.text, PRIMARY KEY (home, id))")
	eu.query("INSERT INTO accounts VALUES ('eu', 1, 100), ('us', 1, 100), ('us', 2, 0)")
	connect(t, cluster, "eu-c").query("UPDATE accounts SET note = 'eu-c'")
	connect(t, cluster, "us-c").query("UPDATE accounts SET note = 'us-c'")
	// Every later commit of us needs us-c-1.
	applyFaultToAll(t, cluster.Kill, append(stoppedNodes, "us-b-1")...)
	us := connect(t, cluster, "us-a-1")
	time.Sleep(3 * time.Second)
	return cluster, us
}

func applyFaultToAll(t *testing.T, fault func(string) ([]string, error), selectors ...string) {
	t.Helper()
	for _, selector := range selectors {
		applyFault(t, fault, selector)
	}
}

// runAsWriteSet repeats update through us, a client of us-a-1, until the log holds it as a write set.
func runAsWriteSet(t *testing.T, cluster *devtest.Cluster, us client, update string) {
	t.Helper()
	countWriteSets := func() float64 { return readMetric(t, cluster.GetNode("us-a-1"), "domicile_resolved_commits_total") }
	initialCount := countWriteSets()
	waitUntil(t, "the update is logged as a write set", func() bool {
		us.query(update)
		return countWriteSets() > initialCount
	})
}

// requireRefusal requires that recover changes nothing for regions, whatever its flags, and prints expectedObstacle.
func requireRefusal(t *testing.T, cluster *devtest.Cluster, regions, expectedObstacle string) {
	t.Helper()
	waitUntil(t, "recover says "+expectedObstacle, func() bool {
		output, err := runOperatorCommand(t, cluster, "recover", regions, "--accept-data-loss", "--accept-fork")
		require.Error(t, err, output)
		require.Contains(t, output, "nothing was changed")
		return strings.Contains(output, expectedObstacle)
	})
}

// recoverListedTransfer requires that recover lists a transfer between eu and us, and resumes only with --accept-fork.
func recoverListedTransfer(t *testing.T, cluster *devtest.Cluster, expectedBalances string) {
	t.Helper()
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.Error(t, err, output)
	require.Regexp(t, `[0-9a-f]{20} in eu, us at .* UTC: commits in us may keep its earlier result`, output)
	require.Contains(t, output, "nothing was changed: restore a backup into a new cluster, or pass --accept-fork")
	output, err = runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss", "--accept-fork")
	require.NoError(t, err, output)
	for _, zone := range []string{"eu-a", "us-a", "us-c"} {
		connect(t, cluster, zone).requireRows(expectedBalances, selectBalances)
	}
}

// restartWithWipedZones restarts eu and us with empty zones a and b, and waits until recover has a plan.
func restartWithWipedZones(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	applyFaultToAll(t, cluster.Kill, "us", "eu")
	startWithOnlyZoneCIntact(t, cluster)
	waitForPlanWithAllNodes(t, cluster, "eu,us")
}

func waitForPlanWithAllNodes(t *testing.T, cluster *devtest.Cluster, regions string) {
	t.Helper()
	waitUntil(t, "recover has a plan for all nodes", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", regions)
		return strings.Contains(output, "pass --accept-data-loss") && !strings.Contains(output, "not answer")
	})
}

func TestRecoverListsALostTransferThatACommitHasUsed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ update, expectedBalances string }{
		"written row": {updateCreditedRow, "100,110,0"},
		"read row":    {copyCreditedRow, "100,100,110"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, us := startTransferCluster(t, []string{"eu", "us"}, "eu-c", "us-c-2")
			us.query(transferPriceToUS)
			runAsWriteSet(t, cluster, us, test.update)
			restartWithWipedZones(t, cluster)
			recoverListedTransfer(t, cluster, test.expectedBalances)
		})
	}
}

func TestRecoverAbortsALostTransferWithoutLaterCommits(t *testing.T) {
	t.Parallel()
	cluster, us := startTransferCluster(t, []string{"eu", "us"}, "eu-c", "us-c-2")
	us.query(transferPriceToUS)
	restartWithWipedZones(t, cluster)
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.Regexp(t, transferInDoubtPattern, output)
	connect(t, cluster, "us-c").requireRows("100,100,0", selectBalances)
}

// transferAfterLostPrices transfers a price that neither last zone has. Its personal result makes the transfer a replayed record.
func transferAfterLostPrices(t *testing.T) (*devtest.Cluster, client) {
	t.Helper()
	cluster, us := startTransferCluster(t, []string{"eu", "us"}, "eu-c-2", "us-c-2")
	// The new leader of the global log opens only one era by itself.
	for _, amount := range []string{"30", "40", "50"} {
		us.query("UPDATE global.prices SET amount = " + amount)
	}
	us.query(transferPriceToUS + " RETURNING CASE WHEN home = 'us' THEN name END")
	return cluster, us
}

func TestRecoverReplaysATransferThatReadALostGlobalWrite(t *testing.T) {
	t.Parallel()
	cluster, _ := transferAfterLostPrices(t)
	restartWithWipedZones(t, cluster)
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.Regexp(t, transferInDoubtPattern, output)
	connect(t, cluster, "eu-a").requireRows("90,110,0", selectBalances)
}

func TestRecoverRefusesAWriteSetOnlyAfterALostSchemaChange(t *testing.T) {
	t.Parallel()
	const createTable = "CREATE TABLE lost (home region, id int, PRIMARY KEY (home, id))"
	for name, test := range map[string]struct{ definition, update string }{
		"resolved": {createTable, updateCreditedRow}, "validated": {createTable, transferPriceToUS}, "only global rows": {"", updateCreditedRow},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, us := transferAfterLostPrices(t)
			if test.definition != "" {
				us.query(test.definition)
			}
			runAsWriteSet(t, cluster, us, test.update)
			applyFaultToAll(t, cluster.Kill, "us", "eu")
			startWithOnlyZoneCIntact(t, cluster)
			if test.definition != "" {
				requireRefusal(t, cluster, "eu,us", "The log of us has rows that were written after a lost global transaction")
				return
			}
			waitForPlanWithAllNodes(t, cluster, "eu,us")
			// The replay transfers the surviving price of 10, and the write set keeps the credit of 50.
			recoverListedTransfer(t, cluster, "90,150,0")
		})
	}
}

func TestRecoverRefusesToResumeOneOfTwoDamagedRegions(t *testing.T) {
	t.Parallel()
	cluster, us := startTransferCluster(t, []string{"eu", "us"}, "eu-c-1", "us-c-2")
	us.query(transferPriceToUS)
	runAsWriteSet(t, cluster, us, updateCreditedRow)
	applyFaultToAll(t, cluster.Kill, "us", "eu")
	applyFaultToAll(t, cluster.Wipe, "eu-a-1", "eu-b-1", "us-a-2", "us-b-2")
	applyFaultToAll(t, cluster.Start, "eu", "us")
	waitForPlanWithAllNodes(t, cluster, "eu,us")
	requireRefusal(t, cluster, "us", "name eu in the command too")
	requireRefusal(t, cluster, "eu", "name us in the command too")
	recoverListedTransfer(t, cluster, "100,110,0")
}

// Only us has certified the transfer. Its short mirror would let the fence of eu abort it.
func TestRecoverResumesNoMirrorOfASilentLog(t *testing.T) {
	t.Parallel()
	cluster, us := startTransferCluster(t, []string{"eu", "us", "br"}, "us-c-2", "br")
	us.query(transferPriceToUS)
	runAsWriteSet(t, cluster, us, updateCreditedRow)
	applyFaultToAll(t, cluster.Kill, "us", "eu")
	applyFaultToAll(t, cluster.Wipe, "us-a", "us-b")
	applyFaultToAll(t, cluster.Start, "eu-a-2", "eu-b-2", "eu-c-2", "us", "br")
	waitUntil(t, "only the log of eu is silent", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "us")
		return strings.Contains(output, "partition 0 of us") && !strings.Contains(output, "These nodes do not answer") && !strings.Contains(output, "egion br")
	})
	requireRefusal(t, cluster, "us", "Region eu does not answer with two intact zones")
	applyFault(t, cluster.Start, "eu")
	waitForPlanWithAllNodes(t, cluster, "us")
	output, err := runOperatorCommand(t, cluster, "recover", "us", "--accept-data-loss")
	require.NoError(t, err, output)
	for _, zone := range []string{"eu-a", "us-c", "br-a"} {
		connect(t, cluster, zone).requireRows("90,110,0", selectBalances)
	}
}

func TestRecoverWaitsForASilentRegionDespiteAcceptFork(t *testing.T) {
	t.Parallel()
	cluster, us := startTransferCluster(t, []string{"eu", "us"}, "eu-c", "us-c-2")
	us.query(transferPriceToUS)
	// us-c lacks the transfer. It runs only because eu-c needs a holder of its key.
	applyFaultToAll(t, cluster.Kill, "us-a", "us-b", "eu")
	applyFaultToAll(t, cluster.Wipe, "eu-a", "eu-b")
	applyFaultToAll(t, cluster.Start, "eu", "us-c")
	waitUntil(t, "all nodes of eu answer", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu")
		return strings.Contains(output, "partition 0 of eu") && !strings.Contains(output, "These nodes do not answer")
	})
	requireRefusal(t, cluster, "eu", "Region us does not answer with two intact zones")
	applyFault(t, cluster.Start, "us")
	recoverOnceReady(t, cluster, "Region us returns the commits")
	connect(t, cluster, "eu-c").requireRows("90,110,0", selectBalances)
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
	runAsWriteSet(t, cluster, us, updateCreditedRow)
	connect(t, cluster, "us-c").query("INSERT INTO accounts VALUES ('us', 2, 0)")
	applyFault(t, cluster.Kill, "us-b")
	applyFault(t, cluster.Kill, "us-a")
	startWithOnlyZoneCIntact(t, cluster)
	waitForPlanWithAllNodes(t, cluster, "eu,us")
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
}

// confirmGlobalCommits appends to the global log, because the mirror on eu-c-2 stores that an entry has committed only with a later one.
func confirmGlobalCommits(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	for range 2 {
		connect(t, cluster, "eu-c-2").query("UPDATE global.prices SET amount = amount + 1")
	}
}

func TestRecoverRefusesASchemaChangeWhoseCopiedRowsAreLost(t *testing.T) {
	t.Parallel()
	cluster, _ := startTransferCluster(t, []string{"eu", "us"}, "eu-c-1", "us-c-2")
	eu := connect(t, cluster, "eu-a-1")
	for _, statement := range []string{
		"CREATE TABLE events (id int)", "INSERT INTO events VALUES (1)", "ALTER TABLE events ADD PRIMARY KEY (id)",
		"CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM events; DROP TABLE events",
		"ALTER TABLE accounts ADD COLUMN cents bigint; UPDATE accounts SET cents = 100 * balance; ALTER TABLE accounts DROP COLUMN balance",
	} {
		eu.query(statement)
	}
	confirmGlobalCommits(t, cluster)
	applyFaultToAll(t, cluster.Kill, "us", "eu")
	startWithOnlyZoneCIntact(t, cluster)
	for _, table := range []string{"events", "copies", "accounts"} {
		requireRefusal(t, cluster, "eu,us", "The schema change of "+table)
	}
	output, _ := runOperatorCommand(t, cluster, "recover", "eu,us")
	require.Equal(t, 3, strings.Count(output, "may drop rows or columns whose copies eu may have lost"), output)
}

func TestRecoverListsASchemaChangeWhoseWorkIsLost(t *testing.T) {
	t.Parallel()
	const createIndex = "CREATE UNIQUE INDEX by_balance ON accounts (home, balance)"
	cluster, _ := startTransferCluster(t, []string{"eu", "us"}, "eu-c-1", "us-c-2")
	eu := connect(t, cluster, "eu-a-1")
	eu.requireCode("23505", "CREATE UNIQUE INDEX by_note ON accounts (home, note)")
	eu.requireCode("23502", "ALTER TABLE accounts ADD COLUMN required int NOT NULL")
	eu.query(createIndex)
	eu.query("ALTER TABLE accounts ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid()")
	confirmGlobalCommits(t, cluster)
	restartWithWipedZones(t, cluster)
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.Error(t, err, output)
	require.Contains(t, output, "nothing was changed: restore a backup into a new cluster, or pass --accept-fork")
	require.Equal(t, 2, strings.Count(output, "The schema change of accounts at "), "the two discarded changes do not count: %s", output)
	output, err = runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss", "--accept-fork")
	require.NoError(t, err, output)
	eu = connect(t, cluster, "eu-a-1")
	eu.query("ALTER TABLE accounts DROP COLUMN token")
	eu.query("DROP INDEX by_balance")
	eu.query(createIndex)
	eu.requireCode("23505", "INSERT INTO accounts VALUES ('eu', 9, 100)")
}

func TestRecoverSkipsTheLostDrawsOfSequences(t *testing.T) {
	t.Parallel()
	const insertOrder = "INSERT INTO orders (home) VALUES ('us') RETURNING id"
	cluster, _ := startTransferCluster(t, []string{"eu", "us"}, "eu-c-1", "us-c-2")
	eu := connect(t, cluster, "eu-c-2")
	eu.query("CREATE TABLE orders (home region, id bigserial, PRIMARY KEY (home, id)); CREATE SEQUENCE seats AS smallint; CREATE SEQUENCE falling INCREMENT -2")
	eu.requireRows("1", insertOrder)
	eu.requireRows("1|-1", "SELECT nextval('seats'), nextval('falling')")
	restartWithWipedZones(t, cluster)
	output, err := runOperatorCommand(t, cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.Contains(t, output, "In eu, each sequence skips 1,000,000 values")
	eu = connect(t, cluster, "eu-a-1")
	// All six nodes of eu submit the skip, and only one of those calls has an effect.
	eu.requireRows("1000001", insertOrder)
	eu.requireRows("4096|-2000001", "SELECT nextval('seats'), nextval('falling')")
	connect(t, cluster, "eu-b-2").requireRows("1000002", insertOrder)
}
