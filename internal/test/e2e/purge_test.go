package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	purgeDeadline = 10 * time.Second
	// liveCanary is the positive control of every scan. Subject 0 keeps it.
	liveCanary = "canary-live"
)

// purgeCluster has the tables people and notes, and compresses its files.
type purgeCluster struct {
	*devtest.Cluster
	t      *testing.T
	writer client
}

func startPurgeCluster(t *testing.T, regions ...string) purgeCluster {
	return createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions, PurgeDeadline: purgeDeadline}}))
}

func createPurgeSchema(t *testing.T, cluster *devtest.Cluster) purgeCluster {
	c := purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}
	c.writer.query(`CREATE TABLE people (home region, id bigint, name personal.text NOT NULL, phone personal.text, score bigint,
		PRIMARY KEY (home, id), UNIQUE (home, phone))`)
	c.writer.query(`CREATE TABLE notes (home region, person_id bigint, id bigint, body personal.text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people (home, id))`)
	c.writer.query("INSERT INTO people VALUES ('eu', 0, '" + liveCanary + "', NULL, 0)")
	return c
}

// insertPerson returns once the new subject's canaries are in the personal store of each of nodes.
func (c purgeCluster) insertPerson(id int, nodes ...string) (canaries []string) {
	canaries = []string{fmt.Sprintf("canary-%d-name", id), fmt.Sprintf("canary-%d-phone", id), fmt.Sprintf("canary-%d-note", id)}
	c.writer.query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, '%s', '%s', 0)", id, canaries[0], canaries[1]))
	c.writer.query(fmt.Sprintf("INSERT INTO notes VALUES ('eu', %d, 1, '%s')", id, canaries[2]))
	for _, node := range nodes {
		waitUntil(c.t, node+" has checkpointed the values", func() bool {
			return slices.ContainsFunc(c.findCanaries(node, canaries[2]), func(path string) bool { return strings.HasSuffix(path, ".values") })
		})
	}
	return canaries
}

// findCanaries returns the files of a node that hold any of canaries.
func (c purgeCluster) findCanaries(selector string, canaries ...string) []string {
	node := c.GetNode(selector)
	result, err := audit.Scan(append(c.ReadManifest().ListKeyFiles(), node.DataDirectory, node.LogFile), canaries)
	require.NoError(c.t, err)
	return slices.Concat(result.Paths...)
}

func (c purgeCluster) requirePurged(canaries []string, nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		require.Empty(c.t, c.findCanaries(node, canaries...), node)
		require.NotEmpty(c.t, c.findCanaries(node, liveCanary), node)
	}
}

// countPersonalBytes returns the number of bytes other than zero in a node's personal store.
func (c purgeCluster) countPersonalBytes(selector string) (count int) {
	paths, err := filepath.Glob(filepath.Join(c.GetNode(selector).DataDirectory, "personal", "*.values"))
	require.NoError(c.t, err)
	for _, path := range paths {
		if data, err := os.ReadFile(path); !os.IsNotExist(err) {
			require.NoError(c.t, err)
			count += len(data) - bytes.Count(data, []byte{0})
		}
	}
	return count
}

func (c purgeCluster) erase(id int) {
	c.writer.query(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id))
}

// waitForErasure returns once the subject's row of domicile.erasures is "is purged|pending_nodes".
func (c purgeCluster) waitForErasure(id int, expected string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("erasure %d is %s", id, expected), func() bool {
		return expected == c.writer.query(fmt.Sprintf(`SELECT coalesce(purged_at >= acknowledged_at, false), pending_nodes FROM domicile.erasures
			WHERE subject_table = 'people' AND home = 'eu' AND subject_id = '%d'`, id))
	})
}

var euZones = []string{"eu-a", "eu-b", "eu-c"}

func TestPurgeRemovesEveryDeadValueFromEveryFile(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu")
	c.writer.query("CREATE TABLE dropped (home region, id bigint, name personal.text, nickname personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO dropped VALUES ('eu', 1, 'canary-dropped', 'canary-nickname')")
	erased, changed := c.insertPerson(1), c.insertPerson(2, euZones...)

	// An open transaction and a suspended portal hold a snapshot from before the erasure.
	reader := connect(t, c.Cluster, "eu-b")
	reader.query("BEGIN")
	require.Equal(t, liveCanary, reader.fetchRow(&pgproto3.Parse{Query: "SELECT name FROM people WHERE home = 'eu' ORDER BY id"}, &pgproto3.Bind{DestinationPortal: "p"}))
	c.writer.query("UPDATE people SET name = 'canary-new-name', phone = NULL WHERE home = 'eu' AND id = 2")
	c.writer.query("DELETE FROM notes WHERE home = 'eu' AND person_id = 2")
	c.writer.requireCode("23505", "INSERT INTO people VALUES ('eu', 0, 'canary-aborted', NULL, 0)")
	c.erase(1)
	c.writer.query("UPDATE people SET phone = 'canary-later-phone', score = 1 WHERE home = 'eu' AND id = 1")
	c.waitForErasure(1, "t|")
	c.requirePurged(slices.Concat(erased, changed, []string{"canary-aborted"}), euZones...)
	require.Equal(t, "40001", reader.fetchRow())
	reader.query("ROLLBACK")
	c.writer.requireCode("0A000", "UPDATE people SET score = (SELECT count(*) FROM domicile.erasures) WHERE home = 'eu' AND id = 1")

	c.writer.query("ALTER TABLE dropped DROP COLUMN nickname")
	for _, zone := range euZones {
		waitUntil(t, "the dropped column's value is gone", func() bool { return len(c.findCanaries(zone, "canary-nickname")) == 0 })
	}

	// A snapshot keeps the dropped table for a part of the deadline. It may hold values of the subject that is erased next.
	reader.query("BEGIN")
	reader.requireRows("canary-dropped", "SELECT name FROM dropped WHERE home = 'eu'")
	c.writer.query("DROP TABLE dropped")
	c.erase(9)
	c.waitForErasure(9, "t|")
	c.requirePurged([]string{"canary-dropped"}, euZones...)
	_, err := reader.tryQuery("SELECT name FROM dropped WHERE home = 'eu'")
	require.Contains(t, []string{"72000", "40001"}, getCode(err), "the snapshot has lost the dropped rows")
	reader.query("ROLLBACK")

	// Every node crashes after the acknowledgement, at whichever step of the purge it has reached.
	byteCount := c.countPersonalBytes("eu-a")
	erased = c.insertPerson(3, euZones...)
	c.erase(3)
	time.Sleep(purgeDeadline / 10)
	restartAllNodes(t, c.Cluster)
	c.writer = connect(t, c.Cluster, "eu-a")
	c.waitForErasure(3, "t|")
	waitUntil(t, "the keyed hash of the phone is gone too", func() bool { return c.countPersonalBytes("eu-a") <= byteCount })
	c.requirePurged(erased, euZones...)
	c.writer.requireRows(liveCanary+"|NULL;NULL|canary-later-phone;canary-new-name|NULL;NULL|NULL", "SELECT name, phone FROM people WHERE home = 'eu' ORDER BY id")
}

func TestNodeThatMissesTheDeadlineIsReportedAndPurgesBeforeItServes(t *testing.T) {
	t.Parallel()
	const faultyNode = "eu-c-1"
	kill := func(c purgeCluster) { applyFault(c.t, c.Kill, faultyNode) }
	for name, absence := range map[string]struct{ begin, end func(purgeCluster) }{
		"killed":   {kill, func(c purgeCluster) { applyFault(c.t, c.Start, faultyNode) }},
		"paused":   {func(c purgeCluster) { applyFault(c.t, c.Pause, faultyNode) }, func(c purgeCluster) { applyFault(c.t, c.Resume, faultyNode) }},
		"isolated": {func(c purgeCluster) { require.NoError(c.t, c.Cut(c.t.Context(), faultyNode, "")) }, func(c purgeCluster) { require.NoError(c.t, c.Heal(c.t.Context())) }},
		"log set aside": {kill, func(c purgeCluster) {
			paths, err := filepath.Glob(filepath.Join(c.GetNode(faultyNode).DataDirectory, raftlog.PublicDirectory, "*.log"))
			require.NoError(c.t, err)
			for _, path := range paths {
				require.NoError(c.t, os.Truncate(path, 10))
			}
			applyFault(c.t, c.Start, faultyNode)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPurgeCluster(t, "eu")
			healthyNode, erased := c.GetNode("eu-a"), c.insertPerson(1, euZones...)
			absence.begin(c)
			c.erase(1)
			c.waitForErasure(1, "f|"+faultyNode)
			c.requirePurged(erased, "eu-a", "eu-b")
			require.NotEmpty(t, c.findCanaries(faultyNode, erased...))
			waitUntil(t, "the deadline has passed", func() bool {
				return readMetric(t, healthyNode, "domicile_oldest_unpurged_erasure_seconds") > purgeDeadline.Seconds()
			})
			require.EqualValues(t, 1, readMetric(t, healthyNode, "domicile_unpurged_erasures"))
			log, err := os.ReadFile(healthyNode.LogFile)
			require.NoError(t, err)
			require.Regexp(t, "an erasure is not purged yet.*"+faultyNode, string(log))

			absence.end(c)
			waitUntilHealthy(t, c.GetNode(faultyNode))
			c.requirePurged(erased, faultyNode)
			connect(t, c.Cluster, faultyNode).requireRows(liveCanary, "SELECT name FROM people WHERE name IS NOT NULL")
			c.waitForErasure(1, "t|")
			requireEqualDigests(t, c.Cluster)
		})
	}
}

// The cut leaves a transaction in doubt that has read subject 1, and keeps eu's log from being truncated.
func TestCutOffRegionPurgesAroundATransactionInDoubt(t *testing.T) {
	t.Parallel()
	t.Run("encrypted", func(t *testing.T) { testPurgeAroundTransactionInDoubt(t, true) })
	t.Run("plain", func(t *testing.T) { testPurgeAroundTransactionInDoubt(t, false) })
}

func testPurgeAroundTransactionInDoubt(t *testing.T, isEncrypted bool) {
	t.Parallel()
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: purgeDeadline, Capture: !isEncrypted}}))
	foreign := connect(t, c.Cluster, "us-a")
	foreign.continueSession(c.writer)
	foreign.query("INSERT INTO people VALUES ('us', 1, 'foreign', NULL, 0)")
	c.writer.continueSession(foreign)
	overwritten, erased := c.insertPerson(1), c.insertPerson(2, euZones...)
	// The cut must follow the transaction's submission and precede its certificate. The delay is the slack.
	require.NoError(t, c.Delay(t.Context(), "us", 400*time.Millisecond))
	payer, paymentErrors := connect(t, c.Cluster, "eu-a"), make(chan error, 1)
	payer.query("UPDATE people SET score = 1 WHERE home = 'us' AND id = 1")
	payer.query("SET statement_timeout = '3s'")
	go func() {
		_, err := payer.queryAvailable("UPDATE people SET score = (SELECT score FROM people WHERE home = 'eu' AND id = 1) WHERE home = 'us' AND id = 1")
		paymentErrors <- err
	}()
	waitUntil(t, "the transaction is sequenced in eu", func() bool { return readMetric(t, c.GetNode("eu-a"), "domicile_pending_transactions") > 0 })
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	require.Equal(t, "40003", getCode(<-paymentErrors))

	c.writer.query("UPDATE people SET name = 'canary-new-name' WHERE home = 'eu' AND id = 1")
	c.erase(2)
	c.waitForErasure(2, "t|")
	c.requirePurged(append(erased, overwritten[0]), euZones...)
	require.Positive(t, readMetric(t, c.GetNode("eu-a"), "domicile_pending_transactions"))

	// A node that restarts alone replays its log around that transaction, and purges the erasures that it finds there.
	unpurged := c.insertPerson(3)
	c.erase(3)
	live := c.insertPerson(4)
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Start, "eu-a")
	if isEncrypted {
		waitUntilReasonIsGiven(t, c.GetNode("eu-a"), "waits for the key of its personal files")
		applyFault(t, c.Start, "eu-b")
	}
	waitUntil(t, "the restarted node has purged", func() bool { return len(c.findCanaries("eu-a", unpurged...)) == 0 })
	require.NotEmpty(t, c.findCanaries("eu-a", live...))

	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.Up(t.Context()))
	c.writer = connect(t, c.Cluster, "eu-a")
	c.writer.requireRows("NULL;"+live[0], "SELECT name FROM people WHERE home = 'eu' AND id >= 3 ORDER BY id")
	foreign.continueSession(c.writer)
	foreign.requireRows("2;3", "SELECT id FROM people WHERE home = 'eu' AND name IS NULL")
	requireEqualDigests(t, c.Cluster)
}
