package knownissues

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// The slot sends one change for each row, so a subscriber with the unique index refuses the first.
func exchangeUniqueValuesBeforePublication(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE feed_seats (id int PRIMARY KEY, number int UNIQUE)")
	s.runSQL("SELECT pg_create_logical_replication_slot('feed_seats', 'pgoutput')")
	s.runSQL("INSERT INTO feed_seats VALUES (1, 1), (2, 2)")
	s.runSQL("UPDATE feed_seats SET number = NULL WHERE id = 2; UPDATE feed_seats SET number = 2 WHERE id = 1; UPDATE feed_seats SET number = 1 WHERE id = 2")
	s.runSQL("CREATE PUBLICATION feed_seats FOR TABLE feed_seats")
	if c.countMessages("feed_seats", pglogrepl.MessageTypeUpdate) < 3 {
		return "the slot omits the update that releases the unique value"
	}
	return ""
}

// countMessages counts those of countedType in the first two transactions of the slot and the publication name.
func (c *cluster) countMessages(name string, countedType pglogrepl.MessageType) (messageCount int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	connection := c.openReplication()
	defer func() { _ = connection.Close(ctx) }()
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + name + "'"}}
	require.NoError(c.t, pglogrepl.StartReplication(ctx, connection, name, 0, options))
	for commitCount := 0; commitCount < 2; {
		received, err := connection.ReceiveMessage(ctx)
		require.NoError(c.t, err)
		require.IsType(c.t, &pgproto3.CopyData{}, received)
		if data := received.(*pgproto3.CopyData).Data; data[0] == pglogrepl.XLogDataByteID {
			record, err := pglogrepl.ParseXLogData(data[1:])
			require.NoError(c.t, err)
			if messageType := pglogrepl.MessageType(record.WALData[0]); messageType == pglogrepl.MessageTypeCommit {
				commitCount++
			} else if messageType == countedType {
				messageCount++
			}
		}
	}
	return messageCount
}

func cutOffFirstRegionBesideSyncSlot(c *cluster) string {
	const streamTimeout = 10 * time.Second
	s, connection := c.openSession("eu"), c.openReplication()
	defer func() { _ = connection.Close(context.Background()) }()
	s.runSQL("CREATE TABLE feed_trips (home region, id int, PRIMARY KEY (home, id)); CREATE PUBLICATION feed_trips FOR TABLE feed_trips")
	for _, command := range []string{"CREATE_REPLICATION_SLOT feed_trips LOGICAL pgoutput", "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ",
		"CREATE_REPLICATION_SLOT synced LOGICAL pgoutput USE_SNAPSHOT", "COMMIT"} {
		require.NoError(c.t, connection.Exec(c.t.Context(), command).Close())
	}
	c.isolateNodes("eu")
	s.runSQL("INSERT INTO feed_trips VALUES ('eu', 1)")
	consumer, startedAt := feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: "feed_trips", Publication: "feed_trips", Canary: "personal value"}, time.Now()
	require.NoError(c.t, consumer.StreamUntil(c.t.Context(), connection, func() bool {
		return consumer.TransactionCount > 0 || time.Since(startedAt) > streamTimeout
	}))
	return describeConsumerRows(consumer.Replica.ListRows("feed_trips", "id"), "1")
}

var oneGiBRegion = &devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 1024}

func (c *cluster) readPeakMemoryMiB(selector string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode(selector).PID))
	require.NoError(c.t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(rest, &peakKiB)
	require.NoError(c.t, err)
	return peakKiB >> 10
}

func synchronizeBesideAnUnconfirmedTruncation(c *cluster) string {
	s, connection := c.openSession("eu"), c.openReplication()
	defer func() { _ = connection.Close(context.Background()) }()
	s.runSQL("CREATE TABLE scratch (home region, id int, PRIMARY KEY (home, id)); CREATE TABLE riders (id int PRIMARY KEY); CREATE PUBLICATION riders FOR TABLE riders")
	c.createSlot("us", "unread")
	s.runSQL("TRUNCATE scratch")
	require.NoError(c.t, connection.Exec(c.t.Context(), "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").Close())
	return describeError(connection.Exec(c.t.Context(), "CREATE_REPLICATION_SLOT synced LOGICAL pgoutput USE_SNAPSHOT").Close())
}

// The five steps of the copy exceed the sockets' buffers, and the consumer stops after the first.
func updateKeysBetweenTheCopiesOfSlices(c *cluster) string {
	const rowCount = 100
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE feed_events (id int PRIMARY KEY)", fmt.Sprintf("INSERT INTO feed_events SELECT generate_series(1, %d)", rowCount))
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	receivedCount := 0
	for slice := 1; slice <= 2; slice++ {
		name := fmt.Sprint("feed_events_", slice)
		s.runSQL(fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE feed_events WITH (publish = 'insert', copy_data, slice = '%d/2')", name, slice))
		s.runSQL("SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput')")
	}
	for slice := 1; slice <= 2; slice++ {
		name, connection := fmt.Sprint("feed_events_", slice), c.openReplication()
		consumer := feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: name, Publication: name, Canary: "personal value", IsConfirming: true}
		require.NoError(c.t, consumer.StreamUntil(ctx, connection, func() bool {
			return s.runSQL("SELECT copy_pending FROM pg_replication_slots WHERE slot_name = '"+name+"'") == "f"
		}))
		_ = connection.Close(ctx)
		receivedCount += len(consumer.Replica.ListRows("feed_events", "id"))
		s.runSQL("UPDATE feed_events SET id = id + 1000000")
	}
	if receivedCount != rowCount {
		return fmt.Sprintf("the consumers have %d rows instead of %d", receivedCount, rowCount)
	}
	return ""
}

func killGatewayOfTemporarySlot(c *cluster) string {
	c.openSession("eu-a").runSQL("SELECT pg_create_logical_replication_slot('feed_temporary', 'pgoutput', true)")
	c.applyToNodes(c.Kill, "eu-a")
	s := c.openSession("eu-b")
	if !pollCondition(10*time.Second, func() bool { return s.runSQL("SELECT count(*) FROM pg_replication_slots") == "0" }) {
		return "the slot remains"
	}
	return ""
}

// A subscriber with the foreign key refuses that truncation.
func addPrimaryKeyToReferencedTable(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE feed_cards (home region NOT NULL, id int NOT NULL, UNIQUE (home, id))")
	s.runSQL("CREATE TABLE feed_charges (home region, card_id int, FOREIGN KEY (home, card_id) REFERENCES feed_cards (home, id)); CREATE PUBLICATION feed_cards FOR ALL TABLES")
	s.runSQL("SELECT pg_create_logical_replication_slot('feed_cards', 'pgoutput')")
	s.runSQL("INSERT INTO feed_cards VALUES ('eu', 1)", "ALTER TABLE feed_cards ADD PRIMARY KEY (home, id)", "INSERT INTO feed_charges VALUES ('eu', 1)")
	if c.countMessages("feed_cards", pglogrepl.MessageTypeTruncate) > 0 {
		return "the slot truncates a referenced table"
	}
	return ""
}
