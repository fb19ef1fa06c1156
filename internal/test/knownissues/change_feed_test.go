package knownissues

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// openReplication returns a replication connection to eu. The caller closes it.
func (c *cluster) openReplication() *pgconn.PgConn {
	connection, err := feedreplica.Connect(c.t.Context(), c.GetNode("eu").SQLURL)
	require.NoError(c.t, err)
	return connection
}

// followTable publishes table with operations, runs requests, and returns the texts of column at a consumer in eu.
func (c *cluster) followTable(table, column, operations string, requests ...string) []string {
	s, connection := c.openSession("eu"), c.openReplication()
	defer func() { _ = connection.Close(context.Background()) }()
	s.runSQL(fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %[1]s WITH (publish = '%s')", table, operations))
	require.NoError(c.t, retryOperation(func() error {
		_, err := pglogrepl.CreateReplicationSlot(c.t.Context(), connection, table, "pgoutput", pglogrepl.CreateReplicationSlotOptions{})
		return err
	}))
	for _, request := range requests {
		s.runSQL(request)
	}
	endLSN, err := pglogrepl.ParseLSN(s.runSQL("SELECT pg_current_wal_lsn()"))
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	consumer := feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: table, Publication: table, Canary: "personal value"}
	require.NoError(c.t, consumer.StreamUntil(ctx, connection, func() bool { return consumer.AppliedLSN > endLSN }))
	require.NoError(c.t, retryOperation(func() error {
		return pglogrepl.DropReplicationSlot(ctx, connection, table, pglogrepl.DropReplicationSlotOptions{Wait: true})
	}))
	return consumer.Replica.ListRows(table, column)
}

// describeConsumerRows returns a violation unless a consumer has the expected rows.
func describeConsumerRows(actual []string, expected ...string) string {
	if slices.Equal(actual, expected) {
		return ""
	}
	return fmt.Sprintf("the consumer has %v", actual)
}

func insertAndDeleteOutboxRow(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_outbox (id int PRIMARY KEY)")
	return describeConsumerRows(c.followTable("feed_outbox", "id", "insert",
		"INSERT INTO feed_outbox VALUES (1); DELETE FROM feed_outbox", "INSERT INTO feed_outbox VALUES (2)"), "1", "2")
}

func publishRowOfWorld(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_accounts (home region, id int, PRIMARY KEY (home, id))")
	return describeConsumerRows(c.followTable("feed_accounts", "home", "insert", "INSERT INTO feed_accounts VALUES ('eu', 1), ('world', 1)"), "eu", "world")
}

func addPrimaryKeyAfterDeletion(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_payments (id int, cents int)")
	return describeConsumerRows(c.followTable("feed_payments", "id", "insert, update, delete", "INSERT INTO feed_payments VALUES (1, 5)",
		"DELETE FROM feed_payments WHERE id IS NULL; ALTER TABLE feed_payments ADD PRIMARY KEY (id)"), "1")
}

// A subscriber that runs the conversion next needs the earlier value.
func convertColumnAfterDeletion(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_fares (id int PRIMARY KEY, amount numeric)")
	return describeConsumerRows(c.followTable("feed_fares", "amount", "insert, update, delete", "INSERT INTO feed_fares VALUES (1, 12)",
		"DELETE FROM feed_fares WHERE amount IS NULL; ALTER TABLE feed_fares ALTER amount TYPE bigint USING amount * 100"), "12")
}

func convertTwoColumns(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_tolls (id int PRIMARY KEY, amount numeric, tax numeric)")
	return describeConsumerRows(c.followTable("feed_tolls", "amount", "insert, update, delete", "INSERT INTO feed_tolls VALUES (1, 12, 1)",
		"ALTER TABLE feed_tolls ALTER amount TYPE bigint USING amount * 100; ALTER TABLE feed_tolls ALTER tax TYPE bigint USING tax * 100"), "12")
}

// These are the first commands of PostgreSQL's table synchronization.
func synchronizeTableOfSubscription(c *cluster) string {
	connection := c.openReplication()
	defer func() { _ = connection.Close(context.Background()) }()
	_, err := session{connection, c}.trySQL("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ", `CREATE_REPLICATION_SLOT "feed_sync" LOGICAL pgoutput (SNAPSHOT 'use')`)
	return describeError(err)
}
