package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const feedCanary = "feed-canary"

// feedCluster runs statements and replication commands at the gateway of one zone.
type feedCluster struct {
	*devtest.Cluster
	t    *testing.T
	zone string
}

func (c *feedCluster) openConnection(ctx context.Context) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(c.GetNode(c.zone).SQLURL)
	require.NoError(c.t, err)
	config.RuntimeParams["replication"], config.RuntimeParams["statement_timeout"] = "database", "2min"
	return pgconn.ConnectConfig(ctx, config)
}

// queryRows returns the rows of all results of text, with the fields joined by '|'.
func (c *feedCluster) queryRows(text string) (rows []string, _ error) {
	connection, err := c.openConnection(c.t.Context())
	if err != nil {
		return nil, err
	}
	results, err := connection.Exec(c.t.Context(), text).ReadAll()
	for _, result := range results {
		for _, fields := range result.Rows {
			var texts []string
			for _, field := range fields {
				texts = append(texts, string(field))
			}
			rows = append(rows, strings.Join(texts, "|"))
		}
	}
	return rows, errors.Join(err, connection.Close(c.t.Context()))
}

func (c *feedCluster) requireRows(text string) []string {
	c.t.Helper()
	rows, err := c.queryRows(text)
	require.NoError(c.t, err, text)
	return rows
}

// feedConsumer applies the transactions of a slot to rows, whose keys are the table and the first two columns. It fails on a
// change that is repeated or out of order.
type feedConsumer struct {
	slot, publication string
	rows              map[string]string
	relations         map[uint32]*pglogrepl.RelationMessage
	appliedLSN        pglogrepl.LSN
}

func (f *feedConsumer) applyChange(t *testing.T, relationID uint32, tuple *pglogrepl.TupleData, isExpectedPresent, isDelete bool) {
	var texts []string
	for i, column := range tuple.Columns {
		text := string(column.Data)
		if f.relations[relationID].Columns[i].Name == "name" {
			text = fmt.Sprint(strings.HasPrefix(text, "ref:eu:"))[:1]
		}
		texts = append(texts, text)
	}
	table := f.relations[relationID].RelationName
	key := table + "|" + texts[0] + "|" + texts[1]
	_, isPresent := f.rows[key]
	require.Equal(t, isExpectedPresent, isPresent, key)
	if f.rows[key] = table + "|" + strings.Join(texts, "|"); isDelete {
		delete(f.rows, key)
	}
}

func (f *feedConsumer) applyTransaction(t *testing.T, messages []pglogrepl.Message) {
	for _, message := range messages {
		switch m := message.(type) {
		case *pglogrepl.RelationMessage:
			f.relations[m.RelationID] = m
		case *pglogrepl.InsertMessage:
			f.applyChange(t, m.RelationID, m.Tuple, false, false)
		case *pglogrepl.UpdateMessage:
			if m.OldTuple != nil {
				f.applyChange(t, m.RelationID, m.OldTuple, true, true)
			}
			f.applyChange(t, m.RelationID, m.NewTuple, m.OldTuple == nil, false)
		case *pglogrepl.DeleteMessage:
			f.applyChange(t, m.RelationID, m.OldTuple, true, true)
		case *pglogrepl.TruncateMessage:
			for _, id := range m.RelationIDs {
				maps.DeleteFunc(f.rows, func(key, _ string) bool { return strings.HasPrefix(key, f.relations[id].RelationName+"|") })
			}
		case *pglogrepl.CommitMessage:
			require.Equal(t, messages[0].(*pglogrepl.BeginMessage).FinalLSN, m.CommitLSN)
			require.Less(t, uint64(f.appliedLSN), uint64(m.CommitLSN))
			f.appliedLSN = m.TransactionEndLSN
		}
	}
}

// streamUntil confirms only the first transaction, so that the next gateway must assign the same LSNs to the others.
func (f *feedConsumer) streamUntil(ctx context.Context, c *feedCluster, isDone func() bool) error {
	connection, err := c.openConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx) //nolint:errcheck // the gateway may have been killed
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + f.publication + "'"}}
	err = pglogrepl.StartReplication(ctx, connection, f.slot, f.appliedLSN, options)
	f.relations = map[uint32]*pglogrepl.RelationMessage{}
	var transaction []pglogrepl.Message
	for hasConfirmed := false; err == nil && !isDone(); {
		var received pgproto3.BackendMessage
		received, err = connection.ReceiveMessage(ctx)
		if failure, isError := received.(*pgproto3.ErrorResponse); isError {
			return pgconn.ErrorResponseToPgError(failure)
		}
		data, isData := received.(*pgproto3.CopyData)
		if !isData {
			continue
		} else if data.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			err = pglogrepl.SendStandbyStatusUpdate(ctx, connection, pglogrepl.StandbyStatusUpdate{})
			continue
		}
		require.NotContains(c.t, string(data.Data), feedCanary)
		record, parseErr := pglogrepl.ParseXLogData(slices.Clone(data.Data[1:]))
		require.NoError(c.t, parseErr)
		message, parseErr := pglogrepl.Parse(record.WALData)
		require.NoError(c.t, parseErr)
		if transaction = append(transaction, message); message.Type() == pglogrepl.MessageTypeCommit {
			if f.applyTransaction(c.t, transaction); !hasConfirmed {
				err = pglogrepl.SendStandbyStatusUpdate(ctx, connection, pglogrepl.StandbyStatusUpdate{WALWritePosition: f.appliedLSN})
			}
			transaction, hasConfirmed = nil, true
		}
	}
	return err
}

// consumeUntil reconnects after any error but that of a lost slot, as a connector does.
func (f *feedConsumer) consumeUntil(c *feedCluster, isDone func() bool) (err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	for {
		if err = f.streamUntil(ctx, c, isDone); err == nil || ctx.Err() != nil || strings.Contains(err.Error(), "55000") {
			return err
		}
		c.t.Log("reconnecting after:", err)
		time.Sleep(200 * time.Millisecond)
	}
}

const (
	feedSchema = `
		CREATE TABLE accounts (home region, id bigint, name personal.text, balance bigint NOT NULL, PRIMARY KEY (home, id));
		CREATE TABLE notes (id int, body text);
		CREATE PUBLICATION everything FOR ALL TABLES;`
	feedAccountQuery = `SELECT 'accounts', home, id, name IS NOT NULL, balance FROM accounts WHERE home = 'eu';`
)

func startFeedCluster(t *testing.T, settings devcluster.Settings) *feedCluster {
	settings.RTT, settings.CheckpointInterval = devcluster.RTTNone, time.Second
	c := &feedCluster{Cluster: devtest.Start(t, devtest.Options{Settings: settings}), t: t, zone: "eu-a"}
	c.requireRows(feedSchema)
	return c
}

// A replica starts from a slot's snapshot, and follows it through other gateways, a restart of all nodes and schema changes.
func TestChangeFeedReplicaEqualsDatabase(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true})
	c.requireRows(`INSERT INTO accounts (home, id, balance) SELECT 'eu', id, 100 FROM generate_series(1, 50) id; INSERT INTO accounts VALUES ('us', 1, NULL, 0)`)
	require.NoDirExists(t, c.GetNode("eu-a").DataDirectory+"/changes")
	snapshot := strings.Split(c.requireRows(`CREATE_REPLICATION_SLOT replica LOGICAL pgoutput EXPORT_SNAPSHOT`)[0], "|")[2]
	runTransfers := func() {
		for id := 1; id <= 10; id++ {
			c.requireRows(fmt.Sprintf(`UPDATE accounts SET balance = balance - 1 WHERE home = 'eu' AND id = %d;
				UPDATE accounts SET balance = balance + 1 WHERE home = 'us' AND id = 1`, id))
		}
	}
	runTransfers()
	c.requireRows(`INSERT INTO accounts VALUES ('eu', 100, '` + feedCanary + `', 1), ('eu', 101, '` + feedCanary + `', 1); DELETE FROM accounts WHERE home = 'eu' AND id > 40 AND id < 100`)
	consumer := &feedConsumer{slot: "replica", publication: "everything", rows: map[string]string{}}
	for _, copied := range c.requireRows(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + snapshot + `';` + feedAccountQuery + `COMMIT`) {
		consumer.rows[strings.Join(strings.Split(copied, "|")[:3], "|")] = copied
	}
	require.Len(t, consumer.rows, 50)
	requireEqualReplica := func(query string) {
		expected := slices.Sorted(slices.Values(c.requireRows(query + `SELECT 'notes', * FROM notes`)))
		require.NoError(t, consumer.consumeUntil(c, func() bool { return slices.Equal(expected, slices.Sorted(maps.Values(consumer.rows))) }))
	}
	requireEqualReplica(feedAccountQuery)

	c.zone = "eu-b"
	c.requireRows(`CALL domicile.erase('accounts', 'eu', 100)`)
	c.requireRows(`INSERT INTO notes SELECT id, 'shared-note' FROM generate_series(1, 20000) id`)
	c.requireRows(`UPDATE notes SET body = 'changed' WHERE id < 5; DELETE FROM notes WHERE id = 7`)
	requireEqualReplica(feedAccountQuery)
	waitForCheckpoints(t, c.Cluster, 2)
	require.NotEmpty(t, listFilesWith(t, c.GetNode("eu-b").DataDirectory+"/changes", "shared-note"), "the search must be able to find a value")
	require.Empty(t, listFilesWith(t, c.GetNode("eu-b").DataDirectory+"/changes", feedCanary))

	// The consumer is absent during the schema changes, so the gateway must reconstruct the earlier catalogs.
	runTransfers()
	c.requireRows(`BEGIN; TRUNCATE notes; INSERT INTO notes VALUES (1, 'after truncate'); COMMIT`)
	c.requireRows(`BEGIN; ALTER TABLE accounts ADD COLUMN tier text; UPDATE accounts SET tier = 'basic'; COMMIT`)
	c.requireRows(`ALTER TABLE notes ADD PRIMARY KEY (id)`)
	runTransfers()
	restartAllNodes(t, c.Cluster)
	c.zone = "eu-c"
	c.requireRows(`UPDATE accounts SET tier = 'gold' WHERE home = 'eu' AND id = 1`)
	requireEqualReplica(strings.Replace(feedAccountQuery, "balance", "balance, tier", 1))

	require.Equal(t, []string{"replica|pgoutput|reserved", "accounts", "notes"},
		c.requireRows(`SELECT slot_name, plugin, wal_status FROM pg_replication_slots; SELECT tablename FROM pg_publication_tables ORDER BY 1`))
	c.zone = "us-a"
	require.Empty(t, c.requireRows(`SELECT * FROM pg_replication_slots`))
	require.NoDirExists(t, c.GetNode("us-a").DataDirectory+"/changes")
}

// Two slots divide a home of two nodes a zone, and outlast a zone.
func TestChangeFeedSlices(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2})
	c.requireRows(`CREATE PUBLICATION half1 FOR TABLE accounts WITH (slice = '1/2'); CREATE PUBLICATION half2 WITH (slice = '2/2');
		ALTER PUBLICATION half2 ADD TABLE accounts, notes; ALTER PUBLICATION half2 DROP TABLE notes`)
	for _, slot := range []string{"half1", "half2"} {
		c.requireRows(`CREATE_REPLICATION_SLOT ` + slot + ` LOGICAL pgoutput`)
	}
	for text, code := range map[string]string{
		`CREATE_REPLICATION_SLOT half1 LOGICAL pgoutput`:                       "42710",
		`CREATE_REPLICATION_SLOT other LOGICAL wal2json`:                       "0A000",
		`CREATE_REPLICATION_SLOT "Bad Name" LOGICAL pgoutput`:                  "42602",
		`DROP_REPLICATION_SLOT missing`:                                        "42704",
		`START_REPLICATION SLOT half1 LOGICAL 0/0 (publication_names 'other')`: "42704",
		`START_REPLICATION SLOT half1 LOGICAL invalid`:                         "42601",
		`CREATE PUBLICATION other WITH (slice = '3/2')`:                        "22023",
		`CREATE PUBLICATION other FOR TABLE accounts WHERE (id > 1)`:           "0A000",
	} {
		_, err := c.queryRows(text)
		require.ErrorContains(t, err, code, text)
	}
	c.requireRows(`INSERT INTO accounts (home, id, balance) SELECT 'eu', id, id FROM generate_series(1, 200) id; INSERT INTO notes SELECT id, 'unpublished' FROM generate_series(1, 20) id`)
	expected := c.requireRows(feedAccountQuery)
	_, err := c.Kill("eu-a")
	require.NoError(t, err)
	c.zone = "eu-b"
	var actual []string
	for _, name := range []string{"half1", "half2"} {
		consumer := &feedConsumer{slot: name, publication: name, rows: map[string]string{}}
		require.NoError(t, consumer.consumeUntil(c, func() bool { return len(consumer.rows) > 0 }))
		actual = slices.AppendSeq(actual, maps.Values(consumer.rows))
	}
	require.ElementsMatch(t, expected, actual)
}

// PostgreSQL's own client creates, reads and drops a slot. Another slot is never read, and outgrows its retention.
func TestChangeFeedWithRecvlogical(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, ChangeRetentionMiB: 2})
	runClient := func(arguments ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		output, err := exec.CommandContext(ctx, "pg_recvlogical", append([]string{"-d", c.GetNode(c.zone).SQLURL, "-S", "tool"}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	output, err := runClient("--create-slot", "-P", "pgoutput")
	require.NoError(t, err, output)
	c.requireRows(`CREATE_REPLICATION_SLOT abandoned LOGICAL pgoutput`)
	c.requireRows(`INSERT INTO notes VALUES (1, 'before-end')`)
	endLSN := strings.Split(c.requireRows(`IDENTIFY_SYSTEM`)[0], "|")[2]
	waitForCheckpoints(t, c.Cluster, 2)
	c.requireRows(`INSERT INTO notes VALUES (2, 'after-end')`)
	output, err = runClient("--start", "--no-loop", "-f", "-", "-E", endLSN, "-o", "proto_version=1", "-o", "publication_names=everything")
	require.NoError(t, err, output)
	require.Contains(t, output, "before-end")
	require.NotContains(t, output, "after-end")
	require.Eventually(t, func() bool {
		_, err := runClient("--drop-slot")
		return err == nil
	}, time.Minute, 100*time.Millisecond)

	c.requireRows(`INSERT INTO notes SELECT id, repeat('x', 4000) FROM generate_series(1000, 2500) id`)
	for _, c.zone = range []string{"eu-a", "eu-b", "eu-c"} {
		require.Equal(t, []string{"1503"}, c.requireRows(`SELECT count(*) FROM notes`))
	}
	waitForCheckpoints(t, c.Cluster, 2)
	consumer := &feedConsumer{slot: "abandoned", publication: "everything", rows: map[string]string{}}
	require.ErrorContains(t, consumer.consumeUntil(c, func() bool { return len(consumer.rows) > 0 }), "55000")
	require.Equal(t, []string{"abandoned|lost"}, c.requireRows(`SELECT slot_name, wal_status FROM pg_replication_slots`))
}
