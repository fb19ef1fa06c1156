package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

var releasedExecutable = flag.String("released-executable", "", "build of the release whose upgrade test is selected, with which that test first rewrites its archive")

const (
	releasedStateFile = "acknowledged.json"
	// Each worker of the load has one account in each region.
	upgradeWorkerCount = 8
	// logTailDuration exceeds the time that the statements of a release.logTail take.
	logTailDuration = 25 * time.Second
)

var upgradeSettings = devcluster.Settings{
	Regions: []string{"eu", "us", "br"}, NodesPerZone: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: 8 * time.Second,
}

// releasedState is what the released cluster acknowledged.
type releasedState struct {
	// Results is parallel to release.listQueries.
	Results        []string
	TransferCounts [upgradeWorkerCount]int64
}

// release describes the stored cluster of one released commit.
type release struct {
	// archive holds the data directories and the backups of a cluster that was killed under load, and what its clients had been told.
	archive string
	// setup runs before the backup.
	setup []string
	// logTail runs after the last checkpoint. The current evaluator gives other results for these statements, or refuses them.
	logTail []string
	// queries are compared in addition to upgradeQueries.
	queries []string
	// ranks is the released result of the first of upgradeQueries, and updatedRanks that of a further update of it.
	ranks, updatedRanks string
	// restoreOutput is a part of what a restore of the backup prints.
	restoreOutput string
	// orphanReport is the line that a salvage prints for the only table with rows in rows.csv, or "".
	orphanReport string
	// isSinceVersion4 means that eu has grown, and that the cluster has a slot and a continuous backup.
	isSinceVersion4 bool
}

func (r release) listQueries() []string { return slices.Concat(upgradeQueries, r.queries) }

const upgradeSchema = `
	CREATE TABLE accounts (home region, id bigint, balance bigint NOT NULL, PRIMARY KEY (home, id));
	CREATE TABLE ranks (id int PRIMARY KEY, v int, w int);
	CREATE TABLE answers (name text PRIMARY KEY, answer text);
	CREATE FUNCTION next_v() RETURNS int LANGUAGE sql AS 'SELECT max(v) + 1 FROM ranks'`

var upgradeQueries = []string{
	`SELECT * FROM ranks ORDER BY id`, `SELECT * FROM answers ORDER BY name`, `SELECT * FROM people ORDER BY home, id`,
	`SELECT * FROM notes ORDER BY home, person_id`, `SELECT * FROM cards ORDER BY id`, `SELECT * FROM global.rates`, `SELECT * FROM tickets ORDER BY id`,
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

func (r release) writeArchive(t *testing.T) {
	settings := upgradeSettings
	settings.CheckpointInterval = logTailDuration
	// A claim stores its expiry, which must follow every run that opens the archive.
	settings.IdempotencyKeyLifetimeS = math.MaxInt32
	cluster := devtest.Start(t, devtest.Options{Settings: settings, Executable: *releasedExecutable, AddedNodeCount: 1})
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
	released, paths := testBuild{t: t, cluster: cluster, executable: *releasedExecutable}, []string{"data", "backups", releasedStateFile}
	if r.isSinceVersion4 {
		_, err := cluster.AddNode(newProgressContext(t), "eu-a", false)
		require.NoError(t, err)
		paths = append(paths, "nodes.json")
	}
	for _, statement := range r.setup {
		eu.query(statement)
	}
	released.runCommand("backup", "--name", "released")
	if r.isSinceVersion4 {
		released.runCommand("backup", "--name", "main", "--continuous")
	}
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
	for _, statement := range r.logTail {
		eu.query(statement)
	}
	for _, query := range r.listQueries() {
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
	runTar(t, append([]string{"-cJf", r.archive, "--owner=0", "--group=0", "-C", cluster.GetDirectory()}, paths...)...)
}

func readReleasedState(t *testing.T, directory string) (state releasedState) {
	require.NoError(t, json.Unmarshal([]byte(readText(t, filepath.Join(directory, releasedStateFile))), &state))
	return state
}

func TestUpgrade(t *testing.T) {
	t.Parallel()
	for commit, r := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			if *releasedExecutable != "" {
				require.True(t, t.Run("write the archive", r.writeArchive))
			}
			t.Run("data directories", r.checkDataDirectories)
			t.Run("backup", r.checkBackup)
			if r.isSinceVersion4 {
				t.Run("continuous backup", r.checkContinuousBackup)
			}
		})
	}
}

func (r release) checkDataDirectories(t *testing.T) {
	cluster := devtest.Create(t, devtest.Options{Settings: upgradeSettings, AddedNodeCount: 1})
	runTar(t, "-xJf", r.archive, "-C", cluster.GetDirectory())
	state, statePath := readReleasedState(t, cluster.GetDirectory()), filepath.Join(cluster.GetDirectory(), releasedStateFile)
	stateFile, err := os.Stat(statePath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(statePath))
	require.Equal(t, r.ranks, state.Results[0], "the archive must hold results of the released evaluator")
	require.NoError(t, cluster.Up(t.Context()))

	checkState := func() client {
		var eu client
		for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
			eu = connect(t, cluster, zone)
			for i, query := range r.listQueries() {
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
	checkState()
	testBuild{t, cluster, devtest.BuildExecutable(t), clusterversion.Max}.finalizeUpgrade()
	eu := checkState()
	if r.isSinceVersion4 {
		// A later read may raise the token to the start of an era, which has no time.
		commitTime := eu.readCommitTime()
		feed, consumer := &feedCluster{Cluster: cluster, client: eu, zone: "eu-c"}, newFeedConsumer(&feedreplica.Replica{}, "released", "events")
		require.NoError(t, feed.consumeThrough(consumer, feed.fetchCurrentLSN()))
		feed.requireEqualRows(consumer.Replica, "events", "run", "label", "result")
		backupCluster{purgeCluster{Cluster: cluster, t: t, writer: eu}}.waitUntilRestorable(commitTime)
	}

	eu.requireRows(r.updatedRanks, `UPDATE ranks SET v = next_v() RETURNING v`)
	require.NotEmpty(t, scanForCanaries(t, filepath.Join(cluster.GetDirectory(), "backups"), "canary-note"))
	eu.query(`CALL domicile.erase('people', 'eu', 1)`)
	waitUntil(t, "the erasure is purged", func() bool {
		return eu.query(`SELECT count(purged_at) FROM domicile.erasures WHERE subject_id = '1'`) == "1"
	})
	// The row of the archive's erasure expires. It is less than an hour older than stateFile.
	if time.Since(stateFile.ModTime()) < erasure.PurgedRetention-time.Hour {
		eu.requireRows("2", `SELECT count(purged_at) FROM domicile.erasures WHERE subject_id IN ('1', '3')`)
	}
	eu.requireRows("0", `SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL`)
	require.Empty(t, scanForCanaries(t, cluster.GetDirectory(), "canary-1", "canary-phone-1", "canary-note"))
	eu.query(`SET domicile.idempotency_key = 'once'`)
	eu.requireCode("23505", `DELETE FROM tickets`)
}

func (r release) checkBackup(t *testing.T) {
	directory := t.TempDir()
	runTar(t, "-xJf", r.archive, "-C", directory, "backups")
	c := startBackupCluster(t, devcluster.Settings{Regions: upgradeSettings.Regions, BackupDirectory: filepath.Join(directory, "backups")})
	require.Contains(t, c.runCommand("restore", "released", "--take-over"), r.restoreOutput)
	c.writer.requireRows("canary-1|canary-phone-1|5;canary-2|NULL|0;NULL|NULL|0;tax|NULL|0;NULL|NULL|7", `SELECT name, phone, score FROM people ORDER BY home, id`)
	c.writer.requireRows("canary-note|19|202", `SELECT body, (SELECT percent FROM global.rates), (SELECT count(*) FROM accounts) FROM notes`)
	c.writer.requireRows("3;4", `UPDATE ranks SET v = next_v() RETURNING v`)
	c.erase(1)
	c.waitForErasure(1, "t|")
	require.Empty(t, scanForCanaries(t, directory, "canary-1", "canary-note"))
	require.NotEmpty(t, scanForCanaries(t, directory, "canary-2"))
}

// checkContinuousBackup restores the last time of the archive, which follows the log tail.
func (r release) checkContinuousBackup(t *testing.T) {
	directory := t.TempDir()
	runTar(t, "-xJf", r.archive, "-C", directory, "backups", releasedStateFile)
	c := startBackupCluster(t, devcluster.Settings{Regions: upgradeSettings.Regions, BackupDirectory: filepath.Join(directory, "backups")})
	require.NotContains(t, c.runCommand("restore", "main", "--take-over"), "warning")
	state := readReleasedState(t, directory)
	for i, query := range r.listQueries() {
		// The erasure of its rider has missed this value in the released cluster, but not in the backup.
		c.writer.requireRows(strings.ReplaceAll(state.Results[i], "charge memo", "NULL"), query)
	}
	c.writer.requireRows("0|t", `SELECT sum(balance), min(balance) < 0 FROM accounts`)
}
