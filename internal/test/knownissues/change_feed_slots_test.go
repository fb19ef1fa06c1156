package knownissues

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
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

var shortRetentionRegions = &devcluster.Settings{
	Regions: []string{"eu", "us", "br"}, MemoryMiB: memoryMiB, RegionRetentionMiB: 1, LogRetention: 5 * time.Second, CheckpointInterval: 2 * time.Second,
}

func cutOffFirstRegionPastRetentionOfWorld(c *cluster) string {
	eu, us := c.openSession("eu"), c.openSessionWithTimeout("us", probeTimeout)
	eu.runSQL("CREATE TABLE ballast (home region, id int, body text, PRIMARY KEY (home, id)); CREATE TABLE zones (home region PRIMARY KEY)")
	eu.runSQL("CREATE PUBLICATION zones FOR TABLE zones")
	eu.runSQL("SELECT pg_create_logical_replication_slot('zones', 'pgoutput')")
	c.isolateNodes("eu")
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		body := make([]byte, 100_000)
		_, _ = rand.Read(body)
		// The first writes fail, until world has a leader outside eu.
		_, _ = us.trySQL(fmt.Sprintf("INSERT INTO ballast VALUES ('world', 1, '%x') ON CONFLICT (home, id) DO UPDATE SET body = excluded.body", body))
	}
	c.healLinks()
	c.waitUntil("eu has the row of world", func() bool {
		count, _ := eu.trySQL("SELECT count(*) FROM ballast")
		return count == "1"
	})
	endLSN, err := pglogrepl.ParseLSN(eu.runSQL("SELECT pg_current_wal_lsn()"))
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	connection := c.openReplication()
	defer func() { _ = connection.Close(ctx) }()
	consumer := feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: "zones", Publication: "zones", Canary: "personal value"}
	return describeRaceErrors("55000", consumer.StreamUntil(ctx, connection, func() bool { return consumer.AppliedLSN > endLSN }))
}
