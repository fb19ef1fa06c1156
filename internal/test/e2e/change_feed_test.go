package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

const feedCanary = "feed-canary"

// feedCluster runs statements and replication commands at the gateway of one zone.
type feedCluster struct {
	*devtest.Cluster
	client
	zone string
}

func startFeedCluster(t *testing.T, settings devcluster.Settings) *feedCluster {
	settings.CheckpointInterval = time.Second
	c := &feedCluster{Cluster: devtest.Start(t, devtest.Options{Settings: settings}), client: client{t: t}}
	c.selectZone("eu-a")
	c.query(`CREATE TABLE accounts (home region, id bigint, name personal.text, balance bigint NOT NULL, PRIMARY KEY (home, id));
		CREATE TABLE notes (id int, body text);
		CREATE PUBLICATION everything FOR ALL TABLES`)
	return c
}

func (c *feedCluster) selectZone(zone string) { c.zone, c.client = zone, connect(c.t, c.Cluster, zone) }

// openReplication returns a connection that the end of the test closes.
func (c *feedCluster) openReplication(urlSuffix string) *pgconn.PgConn {
	connection, err := feedreplica.Connect(c.t.Context(), c.GetNode(c.zone).SQLURL+urlSuffix)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Conn().Close() })
	return connection
}

func (c *feedCluster) createSlot(name string) {
	c.requireRows(name+"|t", `SELECT slot_name, lsn > '0/0' FROM pg_create_logical_replication_slot('`+name+`', 'pgoutput')`)
}

func newFeedConsumer(replica *feedreplica.Replica, slot, publication string) *feedreplica.Consumer {
	return &feedreplica.Consumer{Replica: replica, Slot: slot, Publication: publication, Canary: feedCanary}
}

// consumeUntil reconnects after any error but a broken promise or a lost slot, as a connector does.
func (c *feedCluster) consumeUntil(consumer *feedreplica.Consumer, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		connection, err := feedreplica.Connect(ctx, c.GetNode(c.zone).SQLURL)
		if err == nil {
			err = consumer.StreamUntil(ctx, connection, isDone)
			_ = connection.Conn().Close()
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, feedreplica.ErrInconsistent) || getCode(err) == "55000" {
			return err
		}
		c.t.Logf("slot %s reconnects after: %v", consumer.Slot, err)
	}
}

func (c *feedCluster) fetchCurrentLSN() pglogrepl.LSN {
	lsn, err := pglogrepl.ParseLSN(c.query(`SELECT pg_current_wal_lsn()`))
	require.NoError(c.t, err)
	return lsn
}

// consumeThrough returns once consumer has every transaction that was acknowledged before lsn was fetched.
func (c *feedCluster) consumeThrough(consumer *feedreplica.Consumer, lsn pglogrepl.LSN) error {
	return c.consumeUntil(consumer, func() bool { return consumer.AppliedLSN > lsn })
}

// listRows returns the rows that a replica of home eu must have, in the format of Replica.ListRows.
func (c *feedCluster) listRows(table string, columns ...string) []string {
	text := "SELECT " + strings.Replace(strings.Join(columns, ", "), "name", "domicile.ref(name)", 1) + " FROM " + table
	if table == "accounts" {
		text += " WHERE home = 'eu'"
	}
	return slices.Sorted(strings.SplitSeq(strings.ReplaceAll(c.query(text), "NULL", ""), ";"))
}

func (c *feedCluster) requireEqualRows(replica *feedreplica.Replica, table string, columns ...string) {
	c.t.Helper()
	expected, actual := c.listRows(table, columns...), replica.ListRows(table, columns...)
	require.Equal(c.t, len(expected), len(actual), "the row count of %s", table)
	for i := range expected {
		require.Equal(c.t, expected[i], actual[i], table)
	}
}

// A replica follows a slot through other gateways, a restart of all nodes and schema changes. It never confirms, so each gateway must
// assign the same LSNs. A recovery then ends the slot.
func TestChangeFeedReplicaEqualsDatabase(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true})
	require.NoDirExists(t, c.GetNode("eu-a").DataDirectory+"/changes")
	c.createSlot("replica")
	c.query(`INSERT INTO accounts (home, id, balance) SELECT 'eu', id, 100 FROM generate_series(1, 50) id; INSERT INTO accounts VALUES ('us', 1, NULL, 0)`)
	runTransfers := func() {
		for id := 1; id <= 10; id++ {
			c.query(fmt.Sprintf(`UPDATE accounts SET balance = balance - 1 WHERE home = 'eu' AND id = %d;
				UPDATE accounts SET balance = balance + 1 WHERE home = 'us' AND id = 1`, id))
		}
	}
	runTransfers()
	c.query(`INSERT INTO accounts VALUES ('eu', 100, '` + feedCanary + `', 1), ('eu', 101, '` + feedCanary + `', 1); DELETE FROM accounts WHERE home = 'eu' AND id > 40 AND id < 100`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "replica", "everything")
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	c.requireEqualRows(consumer.Replica, "accounts", "home", "id", "name", "balance")

	c.selectZone("eu-b")
	c.query(`CALL domicile.erase('accounts', 'eu', 100)`)
	c.query(`INSERT INTO notes SELECT id, 'shared-note' FROM generate_series(1, 20000) id`)
	c.query(`UPDATE notes SET body = 'changed' WHERE id < 5; DELETE FROM notes WHERE id = 7`)
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	c.requireEqualRows(consumer.Replica, "accounts", "home", "id", "name", "balance")
	c.requireEqualRows(consumer.Replica, "notes", "id", "body")
	waitForCheckpoints(t, c.Cluster, 2)
	require.NotEmpty(t, listFilesWith(t, c.GetNode("eu-b").DataDirectory+"/changes", "shared-note"), "the search must be able to find a value")
	require.Empty(t, listFilesWith(t, c.GetNode("eu-b").DataDirectory+"/changes", feedCanary))

	// The consumer is absent during the schema changes, so the gateway must reconstruct the earlier catalogs.
	runTransfers()
	c.query(`BEGIN; TRUNCATE notes; INSERT INTO notes VALUES (1, 'after truncate'); COMMIT`)
	c.query(`BEGIN; ALTER TABLE accounts ADD COLUMN tier text; UPDATE accounts SET tier = 'basic'; COMMIT`)
	c.query(`ALTER TABLE notes ADD PRIMARY KEY (id)`)
	runTransfers()
	restartAllNodes(t, c.Cluster)
	c.selectZone("eu-c")
	c.query(`UPDATE accounts SET tier = 'gold' WHERE home = 'eu' AND id = 1`)
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	c.requireEqualRows(consumer.Replica, "accounts", "home", "id", "name", "balance", "tier")
	c.requireEqualRows(consumer.Replica, "notes", "id", "body")

	c.requireRows("replica|pgoutput|reserved", `SELECT slot_name, plugin, wal_status FROM pg_replication_slots`)
	c.requireRows("accounts;notes", `SELECT tablename FROM pg_publication_tables ORDER BY 1`)
	connect(t, c.Cluster, "us-a").requireRows("", `SELECT * FROM pg_replication_slots`)
	require.NoDirExists(t, c.GetNode("us-a").DataDirectory+"/changes")

	applyFaultToAll(t, c.Wipe, "eu-a", "eu-b")
	applyFault(t, c.Kill, "eu-c")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "What may be lost")
	c.selectZone("eu-c")
	pgError, _ := errors.AsType[*pgconn.PgError](c.consumeThrough(consumer, c.fetchCurrentLSN()))
	require.NotNil(t, pgError)
	require.Contains(t, pgError.Detail, "A recovery of its region")
	waitUntil(t, "the slot is lost", func() bool { return c.query(`SELECT wal_status FROM pg_replication_slots`) == "lost" })
}

// Two slots divide a home of two nodes a zone, and fill one replica. Their initial copies are interrupted while the rows change.
func TestChangeFeedSlicesCopyExistingRows(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2})
	c.query(`CREATE PUBLICATION half1 FOR TABLE accounts, notes WITH (slice = '1/2', copy_data = true); CREATE PUBLICATION half2 WITH (slice = '2/2', copy_data);
		ALTER PUBLICATION half2 ADD TABLE accounts, notes`)
	c.query(`INSERT INTO accounts SELECT 'eu', id, NULL, id FROM generate_series(1, 70000) id`)
	c.query(`INSERT INTO accounts VALUES ('eu', 0, '` + feedCanary + `', 0); INSERT INTO notes SELECT id, 'old' FROM generate_series(1, 20) id`)
	replica := &feedreplica.Replica{}
	consumers := []*feedreplica.Consumer{newFeedConsumer(replica, "half1", "half1"), newFeedConsumer(replica, "half2", "half2")}
	for _, consumer := range consumers {
		c.createSlot(consumer.Slot)
	}
	// The consumer drops the first range after the gateway has stored it, so the next gateway must reconstruct those rows.
	dropping := newFeedConsumer(&feedreplica.Replica{}, "half1", "half1")
	require.NoError(t, c.consumeUntil(dropping, func() bool { return dropping.TransactionCount > 0 }))
	require.NoError(t, c.consumeUntil(consumers[1], func() bool { return consumers[1].TransactionCount > 0 }))
	require.Less(t, len(replica.ListRows("accounts")), 20000, "the copy must take several transactions")
	c.requireRows("t;t", `SELECT copy_pending FROM pg_replication_slots`)
	c.query(`UPDATE accounts SET balance = -1 WHERE home = 'eu' AND id % 1000 < 10; DELETE FROM accounts WHERE home = 'eu' AND id % 1000 = 500`)
	c.query(`INSERT INTO accounts SELECT 'eu', -id, NULL, 0 FROM generate_series(1, 20) id; DELETE FROM notes WHERE id < 5`)
	applyFault(t, c.Kill, "eu-a")
	c.selectZone("eu-b")
	for _, consumer := range consumers {
		consumer.IsConfirming = true
		require.NoError(t, c.consumeUntil(consumer, func() bool {
			return c.query(`SELECT copy_pending FROM pg_replication_slots WHERE slot_name = '`+consumer.Slot+`'`) == "f"
		}))
		require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	}
	c.requireEqualRows(replica, "accounts", "home", "id", "name", "balance")
	c.requireEqualRows(replica, "notes", "id", "body")

	// The second slice starts once the first has confirmed its truncation. Had the first continued, the second's would remove its rows.
	c.query(`TRUNCATE notes`)
	c.query(`INSERT INTO notes SELECT id, 'new' FROM generate_series(1, 50) id`)
	endLSN, earlierCount, firstResult := c.fetchCurrentLSN(), consumers[0].TransactionCount, make(chan error, 1)
	require.NoError(t, c.consumeUntil(consumers[0], func() bool { return consumers[0].TransactionCount > earlierCount }))
	go func() { firstResult <- c.consumeThrough(consumers[0], endLSN) }()
	waitUntil(t, "the first slice streams again", func() bool {
		return len(firstResult) > 0 || c.query(`SELECT active FROM pg_replication_slots WHERE slot_name = 'half1'`) == "t"
	})
	require.NoError(t, c.consumeThrough(consumers[1], endLSN))
	require.NoError(t, <-firstResult)
	c.requireEqualRows(replica, "notes", "id", "body")
}

func TestChangeFeedCommands(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, ChangeRetentionMiB: 2})
	c.query(`CREATE PUBLICATION half WITH (slice = '1/2'); CREATE USER connector REPLICATION; CREATE USER application`)
	c.createSlot("abandoned")

	// PostgreSQL's own client creates, reads and drops a slot.
	runClient := func(arguments ...string) string {
		output, err := exec.CommandContext(newProgressContext(t), "pg_recvlogical", append([]string{"-d", c.GetNode(c.zone).SQLURL, "-U", "connector", "-S", "tool"}, arguments...)...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	runClient("--create-slot", "-P", "pgoutput")
	c.query(`INSERT INTO notes VALUES (1, 'before-end')`)
	require.Contains(t, runClient("--start", "--no-loop", "-f", "-", "-E", c.fetchCurrentLSN().String(), "-o", "proto_version=1", "-o", "publication_names=everything"), "before-end")
	waitUntil(t, "the slot is released", func() bool { return c.query(`SELECT active FROM pg_replication_slots WHERE slot_name = 'tool'`) == "f" })

	administrator := c.openReplication("")
	for text, code := range map[string]string{
		`CREATE_REPLICATION_SLOT tool LOGICAL pgoutput`:                       "42710",
		`CREATE_REPLICATION_SLOT other LOGICAL wal2json`:                      "0A000",
		`CREATE_REPLICATION_SLOT other PHYSICAL`:                              "0A000",
		`CREATE_REPLICATION_SLOT "Bad Name" LOGICAL pgoutput`:                 "42602",
		`DROP_REPLICATION_SLOT missing`:                                       "42704",
		`SELECT pg_drop_replication_slot('missing')`:                          "42704",
		`START_REPLICATION SLOT tool LOGICAL 0/0 (publication_names 'other')`: "42704",
		`START_REPLICATION SLOT tool LOGICAL 0/0 (publication_names 'half')`:  "22023",
		`START_REPLICATION SLOT tool LOGICAL invalid`:                         "42601",
		`CREATE PUBLICATION other WITH (slice = '3/2')`:                       "22023",
		`CREATE PUBLICATION other WITH (copy_data = 'maybe')`:                 "42601",
		`CREATE PUBLICATION other FOR TABLE accounts WHERE (id > 1)`:          "0A000",
	} {
		require.Equal(t, code, getCode(administrator.Exec(t.Context(), text).Close()), text)
	}
	unprivileged := c.openReplication("&user=application")
	for _, text := range []string{`IDENTIFY_SYSTEM`, `DROP_REPLICATION_SLOT tool`, `SELECT pg_drop_replication_slot('tool')`, `SELECT pg_create_logical_replication_slot('other', 'pgoutput')`} {
		require.Equal(t, "42501", getCode(unprivileged.Exec(t.Context(), text).Close()), text)
	}
	runClient("--drop-slot")

	// A temporary slot sends exactly the transactions that its snapshot lacks, and ends with its connection.
	created, err := pglogrepl.CreateReplicationSlot(t.Context(), administrator, "brief", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true})
	require.NoError(t, err)
	c.query(`INSERT INTO notes VALUES (2, 'after-snapshot')`)
	c.query(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + created.SnapshotName + `'`)
	c.requireRows("1|before-end", `SELECT * FROM notes`)
	c.query(`COMMIT`)
	consumer, endLSN := newFeedConsumer(&feedreplica.Replica{}, "brief", "everything"), c.fetchCurrentLSN()
	require.NoError(t, consumer.StreamUntil(newProgressContext(t), administrator, func() bool { return consumer.AppliedLSN > endLSN }))
	require.Equal(t, []string{"2|after-snapshot"}, consumer.Replica.ListRows("notes", "id", "body"))
	require.Positive(t, readMetric(t, c.GetNode("eu-a"), "domicile_replication_sent_bytes_total"))
	// Dropping its publication ends a stream.
	c.query(`CREATE PUBLICATION dropped`)
	consumer.Publication = "dropped"
	require.Equal(t, "42704", getCode(consumer.StreamUntil(newProgressContext(t), administrator, func() bool {
		c.query(`DROP PUBLICATION IF EXISTS dropped`)
		return false
	})))
	require.NoError(t, administrator.Close(t.Context()))
	waitUntil(t, "the temporary slot is dropped", func() bool { return c.query(`SELECT slot_name FROM pg_replication_slots`) == "abandoned" })

	// A PostgreSQL server subscribes, and gets the existing rows from the slot.
	subscriber, err := pgx.Connect(t.Context(), pgtest.Start(t).CreateEmptyDatabase())
	require.NoError(t, err)
	postgres := client{t: t, Conn: subscriber}
	c.query(`CREATE PUBLICATION copied FOR TABLE notes WITH (copy_data)`)
	postgres.query(`CREATE TABLE notes (id int, body text)`)
	postgres.query(`CREATE SUBSCRIPTION subscriber CONNECTION '` + c.GetNode(c.zone).SQLURL + `' PUBLICATION copied WITH (copy_data = false)`)
	c.query(`UPDATE notes SET body = 'changed' WHERE id = 2`)
	waitUntil(t, "PostgreSQL has the rows", func() bool { return postgres.query(`SELECT * FROM notes ORDER BY id`) == "1|before-end;2|changed" })
	postgres.query(`DROP SUBSCRIPTION subscriber`)
	require.NoError(t, subscriber.Close(t.Context()))

	// The slot that is never read outgrows its retention.
	c.query(`INSERT INTO notes SELECT id, repeat('x', 4000) FROM generate_series(1000, 2500) id`)
	for _, node := range c.ReadManifest().Nodes {
		waitUntil(t, node.Name+" counts the lost slot", func() bool { return readMetric(t, node, "domicile_lost_replication_slots") == 1 })
		waitUntil(t, node.Name+" keeps at most 2 MiB", func() bool { return readMetric(t, node, "domicile_change_log_bytes") <= 2<<20 })
	}
	c.requireRows("lost", `SELECT wal_status FROM pg_replication_slots`)
	require.Equal(t, "55000", getCode(c.consumeThrough(newFeedConsumer(&feedreplica.Replica{}, "abandoned", "everything"), endLSN)))
	c.query(`SELECT pg_drop_replication_slot('abandoned')`)
	waitUntil(t, "the change log is deleted", func() bool { return readMetric(t, c.GetNode("eu-a"), "domicile_change_log_bytes") == 0 })
}
