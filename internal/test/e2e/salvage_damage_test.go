package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The nodes checkpoint at different times under load, so a checkpoint has pending transactions, and lacks some
// that the other node of its zone has finished.
func TestSalvageReplaysTheLogsFromCheckpointsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, NodesPerZone: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: 4 * time.Second, Capture: true,
	}})
	session := connect(t, cluster, "eu")
	session.query("CREATE TABLE accounts (home region, id int, balance bigint CHECK (balance >= 0), total bigint, name personal.text, PRIMARY KEY (home, id))")
	session.query("INSERT INTO accounts SELECT home, id, 100, 0 FROM generate_series(0, 11) id, (VALUES ('eu'), ('us')) homes (home)")
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	var clients []client
	for seed := range uint64(10) {
		region := []string{"eu", "us"}[seed%2]
		worker, random := connect(t, cluster, region), rand.New(rand.NewPCG(seed, 0))
		worker.continueSession(session)
		clients = append(clients, worker)
		statement := []string{
			"UPDATE accounts SET balance = balance - 1 WHERE home = '%[1]s' AND id = %[2]d; UPDATE accounts SET balance = balance + 1 WHERE home = '%[1]s' AND id = %[3]d",
			"UPDATE accounts SET balance = balance - 1 WHERE home = 'eu' AND id = %[2]d; UPDATE accounts SET balance = balance + 1 WHERE home = 'us' AND id = %[3]d",
			"UPDATE accounts SET total = total + (SELECT sum(balance * id) FROM accounts WHERE id < 6) WHERE home = '%[1]s' AND id = 6",
			"UPDATE accounts SET total = total + (SELECT balance FROM accounts WHERE home = '%[1]s' AND id = %[2]d) WHERE home = '%[1]s' AND id IN (7, 8, 9)",
			"UPDATE accounts SET name = 'name-%[2]d-%[3]d' WHERE home = '%[1]s' AND id IN (10, 11)",
		}[seed/2]
		workers.Go(func() {
			for !isStopped.Load() {
				_, _ = worker.tryQuery(fmt.Sprintf(statement, region, random.IntN(6), random.IntN(6))) // a failed transaction is logged too
			}
		})
	}
	waitForCheckpoints(t, cluster, 2)
	isStopped.Store(true)
	workers.Wait()
	expected := map[string]string{}
	for _, zone := range []string{"eu-a", "eu-b", "eu-c", "us-a", "us-b", "us-c"} {
		reader := connect(t, cluster, zone)
		for _, worker := range clients {
			reader.continueSession(worker)
		}
		reader.query("SELECT sum(balance) FROM accounts")
		expected[zone[:2]] = reader.query("SELECT * FROM accounts WHERE home = '" + zone[:2] + "'")
	}
	killAllNodes(t, cluster)
	for _, prefixes := range [][]string{{"eu-a"}, {"eu-b"}, {"eu-c"}, {"us-a"}, {"us-b"}, {"us-c"}, {"eu-a-1", "eu-b-2"}, {"us-c-1", "us-a-2"}, {"eu", "us"}} {
		region := prefixes[0][:2]
		export := runSalvage(t, cluster, region, listDataDirectories(cluster, prefixes...))
		require.Equal(t, expected[region], export.readRows(region, "accounts"), prefixes)
		require.NotContains(t, export.readFiles("transactions.csv"), "applied")
		require.NotContains(t, export.report, "rows.csv")
	}
}

const salvageRiderCount = 3000

func startClusterWithTruncatedLogs(t *testing.T, nodesPerZone int) (*devtest.Cluster, client) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, NodesPerZone: nodesPerZone, CheckpointInterval: time.Second, PurgeDeadline: 10 * time.Second, LogRetention: time.Second, Capture: true,
	}})
	session := connect(t, cluster, "eu-a")
	session.query(`CREATE TABLE riders (home region, id int, name personal.text, state text, balance int, PRIMARY KEY (home, id));
		CREATE TABLE trips (home region, rider_id int, id int, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	waitForCheckpoints(t, cluster, 3) // the global log retains the segment of the DDL
	session.query("INSERT INTO riders VALUES " + formatNumberedList("('eu', %[1]d, 'name-%[1]d', 'marker-%[1]d.', 10)", salvageRiderCount))
	waitForCheckpoints(t, cluster, 2)
	return cluster, session
}

func waitUntilLogsHaveDropped(t *testing.T, directories []string, text string) {
	waitUntil(t, "the logs have dropped "+text, func() bool {
		return !slices.ContainsFunc(directories, func(directory string) bool {
			paths, _ := filepath.Glob(filepath.Join(directory, "log", "*.*"))
			return slices.ContainsFunc(paths, func(path string) bool {
				content, _ := os.ReadFile(path) // the node may have deleted it
				return strings.Contains(string(content), text)
			})
		})
	})
}

// eu-c-2 is down past the logs' retention, so half of the buckets of eu-c lack some writes. 'domicile recover' refuses that zone.
func TestSalvageStatesWhatAnOutdatedCheckpointLacks(t *testing.T) {
	t.Parallel()
	cluster, session := startClusterWithTruncatedLogs(t, 2)
	isVersion := map[string]bool{}
	runStatement := func(statement string) (rows []string) {
		session.query(statement)
		rows = strings.Split(connect(t, cluster, "eu-c-1").query("SELECT id, state, balance FROM riders WHERE home = 'eu'"), ";")
		for _, row := range rows {
			isVersion[row] = true
		}
		return rows
	}
	runStatement("SELECT 1")
	applyFault(t, cluster.Kill, "eu-c-2")
	for id := 1; id <= 8; id++ {
		runStatement(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
	}
	// These rows become too large for a write set to assign the sum of an add, however long the wait below takes.
	runStatement("UPDATE riders SET state = 'marker-lost' || repeat('x', 256), balance = 20 WHERE home = 'eu' AND id <= 100; INSERT INTO riders SELECT 'eu', -id, NULL, 'new', 0 FROM generate_series(1, 8) id")
	waitUntilLogsHaveDropped(t, listDataDirectories(cluster, "eu-c-1"), "marker-lost")
	var current []string
	for id := 1; id <= 8; id++ {
		runStatement(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", 10+id))
		runStatement(fmt.Sprintf("UPDATE riders SET balance = balance + 1 WHERE home = 'eu' AND id = %d", 20+id))
		current = runStatement(fmt.Sprintf("UPDATE riders SET state = 'retained' WHERE home = 'eu' AND id = %d; INSERT INTO trips VALUES ('eu', -%d, 1)", 30+id, id))
	}
	killAllNodes(t, cluster)
	applyFault(t, cluster.Wipe, "eu-a")
	applyFault(t, cluster.Wipe, "eu-b")

	requireStatedRows := func(export salvageExport) (names []string) {
		problems := export.readFiles("rows.csv")
		for row := range strings.SplitSeq(export.readRows("eu", "riders"), ";") {
			fields := strings.Split(row, "|")
			shared := strings.Join([]string{fields[1], fields[3], fields[4]}, "|")
			require.True(t, isVersion[shared], "the table has never had row %s", row)
			require.True(t, slices.Contains(current, shared) || strings.Contains(problems, `"`+fields[1]+`","","the row may have been changed`), "row %s is outdated, and not listed", row)
			names = append(names, fields[2])
		}
		require.Equal(t, 8, strings.Count(export.readRows("eu", "riders"), "retained"), "a write set holds whole rows")
		return names
	}
	export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c"))
	require.Regexp(t, `Home eu, buckets .* \(2048 of 4096\): no checkpoint or log has all writes between`, export.report)
	require.Contains(t, export.readFiles("transactions.csv"), "not applied: the rows that it reads are not known")
	require.Contains(t, export.readFiles("transactions.csv"), "partly applied")
	names := requireStatedRows(export)
	allNames := requireStatedRows(runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c"), "--include-possibly-erased"))
	for id := 1; id <= 8; id++ {
		require.NotContains(t, names, fmt.Sprint("name-", id), "a lost batch has erased it")
		require.NotContains(t, slices.Concat(names, allNames), fmt.Sprint("name-", 10+id), "a retained batch has erased it")
		require.Contains(t, names, fmt.Sprint("name-", 30+id))
		require.Contains(t, allNames, fmt.Sprint("name-", 200+id))
	}
	withoutNode := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c-1"))
	require.Contains(t, withoutNode.report, "rows may be missing in 2048 buckets")
	require.Less(t, len(requireStatedRows(withoutNode)), salvageRiderCount*2/3)

	target := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	for _, path := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", path), "ERROR")
	}
	require.NotEmpty(t, export.readRows("eu", "trips.orphans"))
	connect(t, target, "eu").requireRows(export.readRows("eu", "riders"), "SELECT * FROM riders")
	connect(t, target, "eu").requireRows(export.readRows("eu", "trips"), "SELECT * FROM trips")

	applyFault(t, cluster.Start, "eu")
	waitUntil(t, "recover refuses", func() bool {
		output, err := runOperatorCommand(t, cluster, "recover", "eu", "--accept-data-loss", "--accept-fork")
		require.Error(t, err, output)
		return strings.Contains(output, "No running node has a usable checkpoint") && strings.Contains(output, "domicile salvage") && strings.Contains(output, "nothing was changed")
	})
}

// damageBlocks flips a byte at each occurrence of text in the files of directory that match pattern.
func damageBlocks(t *testing.T, directory, pattern, text string) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	damageCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		damageCount += strings.Count(string(content), text)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), text, "\xff"+text[1:])), 0o600))
	}
	require.Positive(t, damageCount, text)
}

// A cluster of one region has no other region to rebuild from.
func TestSalvageCombinesCheckpointsThatAreAllDamaged(t *testing.T) {
	t.Parallel()
	cluster, session := startClusterWithTruncatedLogs(t, 1)
	directories := listDataDirectories(cluster, "eu")
	session.query("UPDATE riders SET state = 'marker-updated' WHERE home = 'eu' AND id % 500 = 250; DELETE FROM riders WHERE home = 'eu' AND id = 7")
	waitUntilLogsHaveDropped(t, directories, "marker-")
	expected := session.query("SELECT * FROM riders WHERE home = 'eu'")
	killAllNodes(t, cluster)

	for i, directory := range directories {
		damageBlocks(t, directory, "rows/*.sst", fmt.Sprintf("marker-%d.", 500+1000*i))
	}
	export := runSalvage(t, cluster, "eu", directories)
	require.Equal(t, 3, strings.Count(export.report, "is damaged in"))
	require.NotContains(t, export.report, "may be missing")
	require.Equal(t, expected, export.readRows("eu", "riders"), export.readFiles("rows.csv"))

	for _, directory := range directories {
		manifests, err := filepath.Glob(filepath.Join(directory, "rows", "MANIFEST-*"))
		require.NoError(t, err)
		for _, path := range manifests {
			require.NoError(t, os.Remove(path))
		}
	}
	export = runSalvage(t, cluster, "eu", directories, "--include-possibly-erased")
	require.Equal(t, 3, strings.Count(export.report, "has no usable checkpoint"))
	require.Equal(t, salvageRiderCount-1, strings.Count(export.readFiles("rows.csv"), "the row may have been changed or deleted"))
	require.Equal(t, expected, export.readRows("eu", "riders"))

	// Without any batch, only the table files show that the home has had writes.
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "log")))
	}
	export = runSalvage(t, cluster, "eu", directories, "--include-possibly-erased")
	require.Contains(t, export.report, "no checkpoint or log has all writes")
	require.Equal(t, expected, export.readRows("eu", "riders"))
}

// The checkpoint has the transfer as pending, and a bounded add above it.
func TestSalvageAbortsATransferInDoubtAndKeepsTheAddsAboveIt(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, CheckpointInterval: time.Second}})
	session := connect(t, cluster, "eu")
	session.query("CREATE TABLE accounts (home region, id int, balance bigint, PRIMARY KEY (home, id))")
	session.query("INSERT INTO accounts VALUES ('eu', 1, 100), ('us', 1, 100)")
	const addition = "UPDATE accounts SET balance = balance + %d WHERE home = '%s' AND id = 1;"
	session.query("SET statement_timeout = 2000")
	// A gateway that has already noticed the cut refuses the transfer, and changes nothing.
	waitUntil(t, "a transfer is in doubt", func() bool {
		require.NoError(t, cluster.Heal(t.Context()))
		connect(t, cluster, "eu").query("UPDATE accounts SET balance = 100")
		require.NoError(t, cluster.Cut(t.Context(), "eu", "us"))
		_, err := session.tryQuery(fmt.Sprintf(addition+addition, -10, "eu", 10, "us"))
		return getCode(err) == "40003"
	})
	connect(t, cluster, "eu").query(fmt.Sprintf(addition, 1, "eu"))
	waitForCheckpoints(t, cluster, 2)
	connect(t, cluster, "eu").query(fmt.Sprintf(addition, 2, "eu"))
	killAllNodes(t, cluster)

	export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu"))
	require.Equal(t, "eu|1|103", export.readRows("eu", "accounts"))
	require.Equal(t, "us|1|100", export.readRows("us", "accounts"))
	require.Contains(t, export.readFiles("transactions.csv"), `"eu us","treated as aborted`)
}

// eu-c-1 has the log of eu from before the migration, and eu-c-2 has the global log with it.
func TestSalvageKeepsTheRowsWhoseCopiesByASchemaChangeAreLost(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: 10 * time.Hour, PurgeDeadline: 24 * time.Hour}})
	session := connect(t, cluster, "eu-a")
	session.query("CREATE TABLE keyless (id int); CREATE TABLE filled (id int PRIMARY KEY)")
	session.query("INSERT INTO keyless VALUES (7); INSERT INTO filled VALUES (8)")
	connect(t, cluster, "eu-c-1").requireRows("7", "SELECT id FROM keyless")
	applyFault(t, cluster.Stop, "eu-c-1")
	session.query("ALTER TABLE filled ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid(), ADD COLUMN number int GENERATED ALWAYS AS IDENTITY")
	session.query("ALTER TABLE keyless ADD PRIMARY KEY (id)")
	session.query("CREATE TABLE global.later (id int PRIMARY KEY); INSERT INTO global.later VALUES (9)")
	connect(t, cluster, "eu-c-2").requireRows("9", "SELECT id FROM global.later")
	killAllNodes(t, cluster)
	removeCheckpoint(t, cluster.GetNode("eu-c-2"))

	export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c"))
	require.Contains(t, export.report, "later-schema/ is a second one")
	require.Contains(t, export.report, "Column token of public.filled loses NOT NULL")
	require.Contains(t, export.readFiles("later-schema/global/*.csv"), `"9"`)
	target := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	for _, path := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", path), "ERROR")
	}
	connect(t, target, "eu").requireRows("7|8", "SELECT keyless.id, filled.id FROM keyless, filled")
}
