package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// backupCluster is a cluster whose backups outlive it.
type backupCluster struct{ purgeCluster }

func startBackupCluster(t *testing.T, settings devcluster.Settings) backupCluster {
	settings.PurgeDeadline = purgeDeadline
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	return backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
}

func (c backupCluster) getBackupPath(elements ...string) string {
	return filepath.Join(c.GetSettings().BackupDirectory, filepath.Join(elements...))
}

func (c backupCluster) tryCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(c.t.Context(), devtest.BuildExecutable(c.t), append(arguments, "--dir", c.GetDirectory())...).CombinedOutput()
	return string(output), err
}

func (c backupCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c backupCluster) requireRefusal(expected string, arguments ...string) {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	require.Error(c.t, err, output)
	require.Contains(c.t, output, expected)
}

// destroy loses every node with its disk.
func (c backupCluster) destroy() {
	for _, region := range c.GetSettings().Regions {
		applyFault(c.t, c.Wipe, region)
	}
}

func scanForCanaries(t *testing.T, root string, canaries ...string) []string {
	result, err := audit.Scan([]string{root}, canaries)
	require.NoError(t, err)
	return slices.Concat(result.Paths...)
}

func (c backupCluster) requireBackupsPurged(canaries ...string) {
	c.t.Helper()
	require.Empty(c.t, scanForCanaries(c.t, c.getBackupPath(), canaries...))
	require.NotEmpty(c.t, scanForCanaries(c.t, c.getBackupPath("eu"), liveCanary))
}

const backupSchema = `
	CREATE TABLE people (home region, id bigint, name personal.text, phone personal.text, score bigint, PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE notes (home region, person_id bigint, id bigint, body personal.text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people (home, id));
	CREATE TABLE tickets (id serial PRIMARY KEY, note text);
	CREATE TABLE global.rates (name text PRIMARY KEY, percent int);
	CREATE PROCEDURE add_score(p_home region, p_id bigint) LANGUAGE plpgsql AS $$
	BEGIN UPDATE people SET score = score + 1 WHERE home = p_home AND id = p_id; END $$;
	CREATE INDEX ON people (home, score);
	CREATE USER clerk PASSWORD 'clerk';
	GRANT SELECT ON tickets TO clerk`

func TestBackupIsPurgedAndOutlivesItsCluster(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir(), Capture: true}
	c := startBackupCluster(t, settings)
	c.writer.query(backupSchema)
	c.writer.query("INSERT INTO global.rates VALUES ('tax', 19)")
	c.writer.query("INSERT INTO tickets (note) VALUES ('first'), ('second')")
	c.writer.query("SET domicile.idempotency_key = 'once'")
	c.writer.query("INSERT INTO people VALUES ('eu', 0, '" + liveCanary + "', 'phone-0', 0)")
	c.writer.query("INSERT INTO people VALUES ('world', 1, NULL, NULL, 7)")
	foreign := connect(t, c.Cluster, "us")
	foreign.continueSession(c.writer)
	foreign.query("INSERT INTO people VALUES ('us', 1, 'canary-us', 'phone-0', 0)")
	erased, changed, unreachable, erasedLater := c.insertPerson(1), c.insertPerson(2), c.insertPerson(3), c.insertPerson(4)

	c.requireRefusal("is invalid", "backup", "--name", "../outside")
	c.runCommand("backup", "--name", "older")
	c.runCommand("backup", "--name", "newer")
	c.requireRefusal("already exists", "backup", "--name", "newer")
	require.Regexp(t, `older .* this cluster +complete\nnewer .* this cluster +complete\n`, c.runCommand("backup", "list"))
	c.requireRefusal("not empty", "restore", "newer")
	c.writer.query("INSERT INTO tickets (note) VALUES ('after the backup')")
	require.Len(t, scanForCanaries(t, c.getBackupPath("eu"), slices.Concat(erased, changed)...), 12)
	require.Empty(t, scanForCanaries(t, c.getBackupPath("us"), liveCanary))
	require.Empty(t, scanForCanaries(t, c.getBackupPath("eu"), "canary-us"))

	c.writer.query("UPDATE people SET phone = 'new-phone' WHERE home = 'eu' AND id = 2")
	c.writer.query("DELETE FROM notes WHERE home = 'eu' AND person_id = 2")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged(erased...)

	// The nodes restart while the directory is away, so only the registry tells them of the backups.
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	restartAllNodes(t, c.Cluster)
	c.writer = connect(t, c.Cluster, "eu-a")
	c.writer.query("SET statement_timeout = '3s'")
	_, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 3)")
	require.Equal(t, "40003", getCode(err))
	unknown, _ := errors.AsType[*pgconn.PgError](err)
	statusQuery := "SELECT domicile.transaction_status('" + unknown.Detail + "')"
	c.writer.query("RESET statement_timeout")
	c.writer.requireRows("pending", statusQuery)
	waitForCheckpoints(t, c.Cluster, 5)
	c.waitForErasure(3, "f|eu-a-1,eu-b-1,eu-c-1,backup:newer,backup:older")
	c.requireRefusal("cannot reach the earlier backups", "backup")
	c.requireRefusal("--force", "backup", "delete", "older")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	waitUntil(t, "the erasure is acknowledged", func() bool { return c.writer.query(statusQuery) == "committed" })
	c.waitForErasure(3, "t|")
	c.requireBackupsPurged(unreachable...)
	c.destroy()

	settings.NodesPerZone = 2
	c = startBackupCluster(t, settings)
	checkRefusedRestores(t, c)
	c.runCommand("restore", "newer", "--take-over")
	c.requireRefusal("not empty", "restore", "newer")
	c.writer.requireRows(liveCanary+"|phone-0;NULL|NULL;canary-2-name|canary-2-phone;NULL|NULL;canary-4-name|canary-4-phone",
		"SELECT name, phone FROM people WHERE home = 'eu' ORDER BY id")
	foreign = connect(t, c.Cluster, "us")
	foreign.continueSession(c.writer)
	foreign.requireRows("0|f|f;1|t|t;2|f|f;3|t|t;4|f|f", "SELECT id, name IS NULL, phone IS NULL FROM people WHERE home = 'eu' ORDER BY id")
	foreign.requireRows("1|t;2|f;3|t;4|f", "SELECT person_id, body IS NULL FROM notes ORDER BY person_id")
	foreign.requireRows("canary-us|19|1", `SELECT name, (SELECT percent FROM global.rates), (SELECT id FROM people WHERE home = 'world' AND score = 7)
		FROM people WHERE home = 'us' AND phone = 'phone-0'`)
	c.writer.requireCode("23505", "INSERT INTO people VALUES ('eu', 5, 'twin', 'canary-4-phone', 0)")
	c.writer.query("INSERT INTO people VALUES ('eu', 5, 'successor', 'canary-1-phone', 0)")
	c.writer.query("UPDATE people SET phone = 'other-phone' WHERE home = 'eu' AND id = 1")
	c.writer.requireRows("t", "INSERT INTO tickets (note) VALUES ('third') RETURNING id > 2")
	c.writer.query("SET domicile.idempotency_key = 'once'")
	c.writer.requireCode("22023", "DELETE FROM tickets")
	clerk := logIn(t, c.GetNode("eu"), "clerk", "clerk")
	clerk.requireRows("first;second;third", "SELECT note FROM tickets ORDER BY id")
	clerk.requireCode("42501", "SELECT id FROM people")
	clerk.requireCode("42501", `SELECT domicile.backup_command('{"Version": 4, "Command": "list"}')`)
	c.writer.requireCode("55000", `SELECT domicile.backup_command('{"Version": 4, "Command": "create", "Name": "../outside"}')`)
	require.NoDirExists(t, c.getBackupPath("outside"))

	// The new cluster purges the backups of the old one.
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu", "older"), erasedLater...))
	c.erase(4)
	c.waitForErasure(4, "t|")
	c.requireBackupsPurged(erasedLater...)
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu", "newer"), "canary-2-name"))
	for _, root := range []string{c.CaptureDirectory(), c.GetNode("us-a-1").DataDirectory, c.GetNode("us-a-2").DataDirectory} {
		require.Empty(t, scanForCanaries(t, root, liveCanary, "canary-2-name"))
	}
	require.NotEmpty(t, scanForCanaries(t, c.CaptureDirectory(), "second"))
	requireEqualDigests(t, c.Cluster)

	c.runCommand("backup", "delete", "older")
	c.requireRefusal(`no region has a backup "older"`, "backup", "delete", "older")
	require.NoDirExists(t, c.getBackupPath("eu", "older"))
	require.NotContains(t, c.runCommand("backup", "list"), "older")
}

// checkRefusedRestores leaves the cluster and the backups as they were.
func checkRefusedRestores(t *testing.T, c backupCluster) {
	c.requireRefusal("no region has", "restore", "absent")
	swapPaths := func(a, b string) {
		for _, step := range [][2]string{{a, c.getBackupPath("aside")}, {b, a}, {c.getBackupPath("aside"), b}} {
			require.NoError(t, os.Rename(step[0], step[1]))
		}
	}
	for expected, paths := range map[string][2]string{
		`holds the backups of region "`:     {c.getBackupPath("eu"), c.getBackupPath("us")},
		`holds personal values of region "`: {c.getBackupPath("eu", "newer"), c.getBackupPath("us", "newer")},
		"belongs to another backup":         {c.getBackupPath("eu", "newer", "rows-0000-000000"), c.getBackupPath("eu", "older", "rows-0000-000000")},
	} {
		swapPaths(paths[0], paths[1])
		c.requireRefusal(expected, "restore", "newer")
		swapPaths(paths[0], paths[1])
	}
	for expected, path := range map[string]string{"incomplete": c.getBackupPath("us", "newer", "manifest"), "corrupt": c.getBackupPath("us", "newer", "rows-0000-000000")} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if require.NoError(t, os.Remove(path)); expected == "corrupt" {
			require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
		}
		c.requireRefusal(expected, "restore", "newer")
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

// The backup takes longer than old versions last, while transfers between the homes keep the total constant
// and queue deferred calls.
func TestSlowBackupIsConsistentAndCoversErasures(t *testing.T) {
	t.Parallel()
	const fillerCount, transferCount = 620, 50
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir(), Secure: true}
	c := startBackupCluster(t, settings)
	c.writer.query(backupSchema + "; CREATE TABLE wallets (home region, id int, balance int, call_count int, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO people VALUES ('eu', 0, '" + liveCanary + "', NULL, 0), ('us', 0, NULL, NULL, 0)")
	early, late := c.insertPerson(1), c.insertPerson(9999)
	c.writer.query(fmt.Sprintf("INSERT INTO people SELECT 'eu', 100 + i, 'filler', NULL, 0 FROM generate_series(1, %d) i", fillerCount/2))
	c.writer.query(fmt.Sprintf("INSERT INTO wallets SELECT h, i, 0, 0 FROM generate_series(1, %d) i, (VALUES ('eu'), ('us')) homes (h)", transferCount))

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load, command errgroup.Group
	for worker := range 2 {
		payer := connect(t, c.Cluster, "eu-b")
		load.Go(func() error {
			for i := worker; ctx.Err() == nil; i += 2 {
				time.Sleep(20 * time.Millisecond)
				if _, err := payer.queryAvailable(fmt.Sprintf(`UPDATE wallets SET balance = balance - 1, call_count = call_count + 1 WHERE home = 'eu' AND id = %d;
					UPDATE wallets SET balance = balance + 1 WHERE home = 'us' AND id = %[1]d; CALL domicile.defer('add_score', 'us', 0)`, 1+i%transferCount)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	waitUntil(t, "transfers commit", func() bool {
		return c.writer.query("SELECT sum(call_count) > 20 FROM wallets WHERE home = 'eu'") == "t"
	})
	startedAt := time.Now()
	command.Go(func() error {
		if output, err := c.tryCommand("backup", "--name", "slow", "--max-rows-per-second", "10"); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	waitUntil(t, "the backup has the first subject", func() bool { return len(scanForCanaries(t, c.getBackupPath(), early[0])) > 0 })
	c.erase(1)
	c.erase(9999)
	c.waitForErasure(9999, "t|")
	c.requireBackupsPurged(slices.Concat(early, late)...)
	require.Contains(t, c.runCommand("backup", "list"), "incomplete", "purged_at must not wait for the end of the backup")
	require.NoError(t, command.Wait())
	require.Greater(t, time.Since(startedAt), time.Minute)
	stopLoad()
	require.NoError(t, load.Wait())
	c.requireBackupsPurged(slices.Concat(early, late)...)
	finalCount := c.writer.query("SELECT sum(call_count) FROM wallets")

	connection := fmt.Sprintf("user=clerk password=clerk sslrootcert=%s", c.GetSecurityDirectory().GetPath("ca.crt"))
	output, err := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), "backup", "--config", filepath.Join(c.GetDirectory(), "config.json"), "--connection", connection).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "42501")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "slow")
	c.writer.awaitEmptyQueues()
	c.writer.requireRows("0|t|t", "SELECT sum(balance), sum(call_count) > 20, sum(call_count) < "+finalCount+" FROM wallets")
	c.writer.requireRows("t", "SELECT score = (SELECT sum(call_count) FROM wallets) FROM people WHERE home = 'us' AND id = 0")
	c.writer.requireRows("1;9999", "SELECT id FROM people WHERE home = 'eu' AND name IS NULL ORDER BY id")
}

func TestBackupThatLosesANodeLeavesNothingAndMovesToAnotherZone(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.writer.query(backupSchema)
	c.writer.query("INSERT INTO people SELECT 'eu', i, '" + liveCanary + "', NULL, 0 FROM generate_series(1, 1000) i")
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("backup", "--name", "nightly", "--max-rows-per-second", "1")
		failures <- err
	}()
	waitUntil(t, "the backup has values", func() bool { return len(scanForCanaries(t, c.getBackupPath(), liveCanary)) > 0 })
	applyFault(t, c.Kill, "eu-a")
	require.Error(t, <-failures)
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), liveCanary))
	require.NotContains(t, c.runCommand("backup", "list"), "nightly")

	// The node that was down learns of the backup, and purges it like the others.
	c.writer = connect(t, c.Cluster, "eu-b")
	erased := c.insertPerson(1001)
	c.runCommand("backup", "--name", "nightly")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), erased...))
	c.erase(1001)
	c.waitForErasure(1001, "f|eu-a-1")
	c.requireBackupsPurged(erased...)
	applyFault(t, c.Start, "eu-a")
	c.waitForErasure(1001, "t|")
	c.requireBackupsPurged(erased...)
}

func TestBackupUnderTheReferenceLoadKeepsItsInvariants(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	require.NoError(t, workload.Load(t.Context(), buildTarget(c.Cluster), 2000))
	options := workload.RunOptions{Rate: 200, Duration: 10 * time.Second, CrossBorderPercent: 30, Seed: 1}
	run := startWorkload(t, buildTarget(c.Cluster), options)
	time.Sleep(options.Duration / 3)
	c.runCommand("backup", "--name", "loaded")
	run.waitForEnd(t)
	c.destroy()

	settings.NodesPerZone = 1
	c = startBackupCluster(t, settings)
	c.runCommand("restore", "loaded")
	target := buildTarget(c.Cluster)
	requireInvariants(t, target)
	c.writer.requireRows("t", "SELECT count(*) > 0 FROM riders WHERE active_trip IS NOT NULL")

	options.Duration, options.Seed = 3*time.Second, 2
	_, history, err := workload.Run(t.Context(), target, options)
	require.NoError(t, err)
	requireInvariants(t, target, history)
	requireEqualDigests(t, c.Cluster)
}
