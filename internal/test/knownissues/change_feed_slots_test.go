package knownissues

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// createSlot returns the function that drops the slot.
func (c *cluster) createSlot(region, name string) func() {
	s := c.openSession(region)
	s.runSQL(fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", name))
	return func() {
		require.NoError(c.t, retryOperation(func() error {
			_, err := s.trySQL(fmt.Sprintf("SELECT pg_drop_replication_slot('%s')", name))
			return err
		}))
	}
}

// streamSlot gives consumer the transactions of eu so far, but stops after maxMessageCount commits and keepalives.
func (c *cluster) streamSlot(consumer *feedreplica.Consumer, maxMessageCount int) {
	endLSN, err := pglogrepl.ParseLSN(c.openSession("eu").runSQL("SELECT pg_current_wal_lsn()"))
	require.NoError(c.t, err)
	connection := c.openReplication()
	defer func() { _ = connection.Close(context.Background()) }()
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	require.NoError(c.t, consumer.StreamUntil(ctx, connection, func() bool {
		maxMessageCount--
		return maxMessageCount == 0 || consumer.AppliedLSN > endLSN
	}))
}

// A subscriber with the unique index refuses the transaction of whichever slice comes first.
func exchangeUniqueValuesBetweenSlices(c *cluster) string {
	s, replica := c.openSession("eu"), &feedreplica.Replica{}
	s.runSQL("CREATE TABLE feed_cars (id int PRIMARY KEY, plate int UNIQUE)")
	var consumers []*feedreplica.Consumer
	for number := 1; number <= 2; number++ {
		name := fmt.Sprintf("feed_cars_%d", number)
		s.runSQL(fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE feed_cars WITH (slice = '%d/2')", name, number))
		defer c.createSlot("eu", name)()
		consumers = append(consumers, &feedreplica.Consumer{Replica: replica, Slot: name, Publication: name, Canary: "personal value"})
	}
	s.runSQL("INSERT INTO feed_cars SELECT id, id FROM generate_series(1, 20) id")
	c.streamSlot(consumers[1], -1)
	s.runSQL("UPDATE feed_cars SET plate = NULL; UPDATE feed_cars SET plate = id % 20 + 1")
	c.streamSlot(consumers[0], -1)
	if plates := replica.ListRows("feed_cars", "plate"); len(slices.Compact(plates)) < 20 {
		return "the consumer has a unique value twice"
	}
	return ""
}

func truncateBesideAnUnreadSlot(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE feed_wallets (home region, id int, PRIMARY KEY (home, id)); CREATE PUBLICATION feed_wallets FOR TABLE feed_wallets")
	defer c.createSlot("eu", "feed_wallets")()
	defer c.createSlot("us", "feed_wallets")()
	s.runSQL("TRUNCATE feed_wallets")
	s.runSQL("INSERT INTO feed_wallets VALUES ('eu', 1)")
	consumer := &feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: "feed_wallets", Publication: "feed_wallets", Canary: "personal value", IsConfirming: true}
	c.streamSlot(consumer, 6)
	return describeConsumerRows(consumer.Replica.ListRows("feed_wallets", "id"), "1")
}
