package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var releasedExecutable = flag.String("released-executable", "", "build of commit e670546, with which TestUpgrade first rewrites its archive")

const (
	// releasedArchive holds the data directories and the backups of a cluster of commit e670546 that was killed under
	// load, and what its clients had been told.
	releasedArchive   = "testdata/e670546.tar.xz"
	releasedStateFile = "acknowledged.json"
	// Each worker of the load has one account in each region.
	upgradeWorkerCount = 8
)

var upgradeSettings = devcluster.Settings{
	Regions: []string{"eu", "us", "br"}, NodesPerZone: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: 8 * time.Second,
}

// releasedState is what the released cluster acknowledged.
type releasedState struct {
	// Results is parallel to upgradeQueries.
	Results        []string
	TransferCounts [upgradeWorkerCount]int64
}

const upgradeSchema = `
	CREATE TABLE accounts (home region, id bigint, balance bigint NOT NULL, PRIMARY KEY (home, id));
	CREATE TABLE ranks (id int PRIMARY KEY, v int, w int);
	CREATE TABLE answers (name text PRIMARY KEY, answer text);
	CREATE FUNCTION next_v() RETURNS int LANGUAGE sql AS 'SELECT max(v) + 1 FROM ranks';
	CREATE FUNCTION clear_w(k int) RETURNS int STABLE LANGUAGE sql AS 'UPDATE ranks SET w = 0 WHERE id = k RETURNING id'`

// upgradeLogTail runs after the last checkpoint. The current evaluator gives other results for these statements, or
// refuses them.
var upgradeLogTail = []string{
	`UPDATE ranks SET v = next_v()`,
	`WITH c AS (SELECT clear_w(id) FROM ranks) SELECT * FROM c LIMIT 1`,
	`INSERT INTO answers VALUES ('char', ('a'::char(2) = ANY (ARRAY['a ']))::text), ('octal', '\102'::"char"::text)`,
	`INSERT INTO answers SELECT 'distinct', count(*) FROM
		(SELECT DISTINCT ON (k) k, unnest(ARRAY[7, 8]) FROM (VALUES (1), (2)) s (k) ORDER BY k) q`,
	`INSERT INTO answers SELECT 'series', generate_series(1.0, 2.0, 'NaN')`,
	`INSERT INTO answers SELECT 'steps', sum(round(g::numeric, -100000)) FROM generate_series(1, 700) g`,
	`UPDATE people p SET score = (SELECT r.percent FROM global.rates r WHERE r.name = p.name) WHERE home = 'eu' AND id = 4`,
	`UPDATE people SET phone = 'canary-new-phone' WHERE home = 'eu' AND id = 2`,
	`CREATE TABLE cards (home region, id bigint, account_id bigint, token personal.text, PRIMARY KEY (home, id),
		FOREIGN KEY (home, account_id) REFERENCES accounts (home, id))`,
	`INSERT INTO cards VALUES ('eu', 1, 100, 'canary-token')`,
}

var upgradeQueries = []string{
	`SELECT * FROM ranks ORDER BY id`, `SELECT * FROM answers ORDER BY name`, `SELECT * FROM people ORDER BY home, id`,
	`SELECT * FROM notes ORDER BY home, person_id`, `SELECT * FROM cards`, `SELECT * FROM global.rates`, `SELECT * FROM tickets ORDER BY id`,
	`SELECT id FROM people WHERE home = 'eu' AND phone = 'canary-new-phone'`, `SELECT id FROM people WHERE home = 'eu' AND score = 5`,
}

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), "tar", arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// formatTransfer moves one unit from worker's account in eu: abroad if worker is odd, and else to account 100.
func formatTransfer(worker int) string {
	target := "home = 'eu' AND id = 100"
	if worker%2 == 1 {
		target = fmt.Sprintf("home = 'us' AND id = %d", worker)
	}
	return fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE home = 'eu' AND id = %d; UPDATE accounts SET balance = balance + 1 WHERE %s", worker, target)
}

func writeReleasedArchive(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: upgradeSettings, Executable: *releasedExecutable})
	eu := connect(t, cluster, "eu-a")
	for _, statement := range []string{
		backupSchema, upgradeSchema, `INSERT INTO global.rates VALUES ('tax', 19)`, `INSERT INTO tickets (note) VALUES ('first')`,
		`INSERT INTO ranks VALUES (1, 1, 1), (2, 2, 2)`, `INSERT INTO people VALUES ('world', 1, NULL, NULL, 7)`,
		`INSERT INTO accounts SELECT h, g, 0 FROM unnest(ARRAY['eu', 'us']) h, generate_series(0, 100) g`,
		`SET domicile.idempotency_key = 'once'`,
		`INSERT INTO people VALUES ('eu', 1, 'canary-1', 'canary-phone-1', 5), ('eu', 2, 'canary-2', NULL, 0), ('eu', 3, 'canary-3', NULL, 0), ('eu', 4, 'tax', NULL, 0)`,
		`INSERT INTO notes VALUES ('eu', 1, 1, 'canary-note')`,
	} {
		eu.query(statement)
	}
	output, err := exec.CommandContext(t.Context(), *releasedExecutable, "backup", "--name", "released", "--dir", cluster.GetDirectory()).CombinedOutput()
	require.NoError(t, err, string(output))
	eu.query(`CALL domicile.erase('people', 'eu', 3)`)
	waitUntil(t, "the erasure is purged", func() bool { return eu.query(`SELECT count(purged_at) FROM domicile.erasures`) == "1" })

	var state releasedState
	var workers sync.WaitGroup
	var isKilled atomic.Bool
	for worker := range upgradeWorkerCount {
		c := connect(t, cluster, []string{"eu-b", "us-a", "eu-c-2", "eu-a"}[worker%4])
		c.continueSession(eu)
		workers.Go(func() {
			for !isKilled.Load() {
				if _, err := c.tryQuery(formatTransfer(worker)); err == nil {
					state.TransferCounts[worker]++
				}
				time.Sleep(100 * time.Millisecond) // keeps the archive small
			}
		})
	}
	waitForCheckpoints(t, cluster, 1)
	for _, statement := range upgradeLogTail {
		eu.query(statement)
	}
	for _, query := range upgradeQueries {
		state.Results = append(state.Results, eu.query(query))
	}
	for _, region := range upgradeSettings.Regions {
		applyFault(t, cluster.Kill, region)
	}
	isKilled.Store(true)
	workers.Wait()

	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDirectory(), releasedStateFile), encoded, 0o600))
	runTar(t, "-cJf", releasedArchive, "--owner=0", "--group=0", "-C", cluster.GetDirectory(), "data", "backups", releasedStateFile)
}

func TestUpgrade(t *testing.T) {
	t.Parallel()
	if *releasedExecutable != "" {
		require.True(t, t.Run("write the archive", writeReleasedArchive))
	}
	t.Run("data directories", checkReleasedDataDirectories)
	t.Run("backup", checkReleasedBackup)
}

func checkReleasedDataDirectories(t *testing.T) {
	cluster := devtest.Create(t, devtest.Options{Settings: upgradeSettings})
	runTar(t, "-xJf", releasedArchive, "-C", cluster.GetDirectory())
	var state releasedState
	statePath := filepath.Join(cluster.GetDirectory(), releasedStateFile)
	require.NoError(t, json.Unmarshal([]byte(readText(t, statePath)), &state))
	require.NoError(t, os.Remove(statePath))
	require.Equal(t, "1|3|0;2|3|0", state.Results[0], "the archive must hold results of the released evaluator")
	require.NoError(t, cluster.Up(t.Context()))

	checkState := func() client {
		var eu client
		for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
			eu = connect(t, cluster, zone)
			for i, query := range upgradeQueries {
				eu.requireRows(state.Results[i], query)
			}
		}
		eu.requireRows("0", `SELECT sum(balance) FROM accounts`)
		for worker, count := range state.TransferCounts {
			require.Positive(t, count)
			// The transfer that was in flight may have committed.
			eu.requireRows("t", fmt.Sprintf(`SELECT -balance - %d IN (0, 1) FROM accounts WHERE home = 'eu' AND id = %d`, count, worker))
			eu.query(formatTransfer(worker))
			state.TransferCounts[worker]++
		}
		br := connect(t, cluster, "br")
		br.continueSession(eu)
		br.requireRows(state.Results[0], upgradeQueries[0])
		br.requireRows(state.Results[1], upgradeQueries[1])
		br.query(`UPDATE global.rates SET percent = 19`)
		br.query(`UPDATE people SET score = 7 WHERE home = 'world' AND id = 1`)
		requireEqualDigests(t, cluster)
		return eu
	}
	checkState()
	waitForCheckpoints(t, cluster, 1)
	restartAllNodes(t, cluster)
	eu := checkState()

	eu.requireRows("4;5", `UPDATE ranks SET v = next_v() RETURNING v`)
	require.NotEmpty(t, scanForCanaries(t, filepath.Join(cluster.GetDirectory(), "backups"), "canary-note"))
	eu.query(`CALL domicile.erase('people', 'eu', 1)`)
	waitUntil(t, "the erasure is purged", func() bool { return eu.query(`SELECT count(purged_at) FROM domicile.erasures`) == "2" })
	require.Empty(t, scanForCanaries(t, cluster.GetDirectory(), "canary-1", "canary-phone-1", "canary-note"))
	eu.query(`SET domicile.idempotency_key = 'once'`)
	eu.requireCode("23505", `DELETE FROM tickets`)
}

func checkReleasedBackup(t *testing.T) {
	directory := t.TempDir()
	runTar(t, "-xJf", releasedArchive, "-C", directory, "backups")
	c := startBackupCluster(t, devcluster.Settings{Regions: upgradeSettings.Regions, BackupDirectory: filepath.Join(directory, "backups")})
	require.Contains(t, c.runCommand("restore", "released", "--take-over"), "1 values of people.name in eu are restored as NULL")
	c.writer.requireRows("canary-1|canary-phone-1|5;canary-2|NULL|0;NULL|NULL|0;tax|NULL|0;NULL|NULL|7", `SELECT name, phone, score FROM people ORDER BY home, id`)
	c.writer.requireRows("canary-note|19|202", `SELECT body, (SELECT percent FROM global.rates), (SELECT count(*) FROM accounts) FROM notes`)
	c.writer.requireRows("3;4", `UPDATE ranks SET v = next_v() RETURNING v`)
	c.erase(1)
	c.waitForErasure(1, "t|")
	require.Empty(t, scanForCanaries(t, directory, "canary-1", "canary-note"))
	require.NotEmpty(t, scanForCanaries(t, directory, "canary-2"))
}
