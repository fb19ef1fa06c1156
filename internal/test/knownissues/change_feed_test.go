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

// The key moves the row from the gateway's home to us.
func addPrimaryKeyWithHome(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE feed_payments (home region NOT NULL, id int)")
	return describeConsumerRows(c.followTable("feed_payments", "id", "insert, update, delete", "INSERT INTO feed_payments VALUES ('us', 1)",
		"ALTER TABLE feed_payments ADD PRIMARY KEY (home, id)"))
}
