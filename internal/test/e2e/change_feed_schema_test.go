package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// withZone returns a copy of c that has its own connection, to zone.
func (c *feedCluster) withZone(zone string) *feedCluster {
	other := *c
	other.selectZone(zone)
	return &other
}

// runDuringLock runs migration, and calls action once that has locked table. It reports whether the lock has outlasted action.
func (c *feedCluster) runDuringLock(migration, table string, action func()) bool {
	migrator, prober, result := c.withZone(c.zone), c.withZone(c.zone), make(chan error, 1)
	prober.query(`SET lock_timeout = 1`)
	isLocked := func() bool {
		_, err := prober.tryQuery(`SELECT FROM ` + table + ` LIMIT 1`)
		return getCode(err) == "55P03"
	}
	go func() {
		_, err := migrator.tryQuery(migration)
		result <- err
	}()
	waitUntil(c.t, "the migration has locked "+table, func() bool { return len(result) > 0 || isLocked() })
	action()
	isContained := isLocked()
	require.NoError(c.t, <-result)
	return isContained
}

// The delay makes each staged change last for several round trips.
func TestChangeFeedFollowsStagedChanges(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE TABLE fares (id int, amount numeric NOT NULL); CREATE TABLE rotations (id int);
		CREATE PUBLICATION insertions FOR TABLE notes WITH (publish = 'insert'); CREATE PUBLICATION copied FOR TABLE fares WITH (copy_data)`)
	for _, name := range []string{"replica", "audit"} {
		c.createSlot(name)
	}
	c.query(`INSERT INTO fares VALUES (1, 5), (2, 7)`)
	require.NoError(t, c.Delay(t.Context(), "us", 200*time.Millisecond))

	// The truncated table is not locked, so its writers continue.
	insertionCount := 0
	waitUntil(t, "a row is inserted during a migration", func() bool {
		return c.runDuringLock(`BEGIN; TRUNCATE notes; INSERT INTO rotations VALUES (1); COMMIT`, "rotations", func() {
			insertionCount++
			c.query(fmt.Sprintf(`INSERT INTO notes VALUES (%d)`, insertionCount))
		})
	})
	audit := newFeedConsumer(&feedreplica.Replica{}, "audit", "insertions")
	require.NoError(t, c.consumeThrough(audit, c.fetchCurrentLSN()))
	require.Len(t, audit.Replica.ListRows("notes", "id"), insertionCount)

	// This writer waits, since the migration fills the table that it has truncated. A new slot waits too.
	var created pglogrepl.CreateReplicationSlotResult
	c.runDuringLock(`BEGIN; TRUNCATE notes; INSERT INTO notes VALUES (-1, 'migration'); INSERT INTO rotations VALUES (2); COMMIT`, "rotations", func() {
		c.query(`INSERT INTO notes VALUES (-2, 'writer')`)
	})
	c.createSlot("copy")
	copier := newFeedConsumer(&feedreplica.Replica{}, "copy", "copied")
	// The new column's default makes the slots send updates, which leave the converted column unchanged.
	c.runDuringLock(`ALTER TABLE fares ALTER amount TYPE bigint USING amount * 100, ADD COLUMN token uuid DEFAULT gen_random_uuid()`, "fares", func() {
		// A copy during the conversion would send rows without an amount.
		require.NoError(t, c.consumeUntil(copier, func() bool { return copier.TransactionCount > 0 }))
		require.Equal(t, []string{"1|500", "2|700"}, copier.Replica.ListRows("fares", "id", "amount"))
	})
	c.runDuringLock(`BEGIN; CREATE TABLE created (id int); INSERT INTO created VALUES (1); INSERT INTO rotations VALUES (3); COMMIT`, "rotations", func() {
		var err error
		created, err = pglogrepl.CreateReplicationSlot(t.Context(), c.openReplication(""), "late", "pgoutput", pglogrepl.CreateReplicationSlotOptions{})
		require.NoError(t, err)
	})
	c.query(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + created.SnapshotName + `'`)
	c.requireRows("1", `SELECT id FROM created`)
	c.query(`COMMIT`)

	consumer := newFeedConsumer(&feedreplica.Replica{}, "replica", "everything")
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	c.requireEqualRows(consumer.Replica, "notes", "id", "body")
	c.requireEqualRows(consumer.Replica, "fares", "id", "token")
	require.Equal(t, []string{"1|5", "2|7"}, consumer.Replica.ListRows("fares", "id", "amount"))
}

// requireHeldBack fails if consumer gets beyond its first maxCount transactions within three keepalives.
func (c *feedCluster) requireHeldBack(consumer *feedreplica.Consumer, maxCount int) {
	c.t.Helper()
	callCount := 0
	require.NoError(c.t, c.consumeUntil(consumer, func() bool {
		callCount++
		return callCount >= maxCount+3
	}))
	require.LessOrEqual(c.t, consumer.TransactionCount, maxCount)
}

// consumeTogether returns once each consumer has the transactions below a current LSN, and its copy. Each uses the gateway of its key.
func consumeTogether(t *testing.T, consumers map[*feedCluster]*feedreplica.Consumer) {
	results := make(chan error, len(consumers))
	for c, consumer := range consumers {
		endLSN := c.fetchCurrentLSN()
		go func() {
			results <- c.consumeUntil(consumer, func() bool {
				isPending, _ := c.tryQuery(`SELECT copy_pending FROM pg_replication_slots WHERE slot_name = '` + consumer.Slot + `'`)
				return consumer.AppliedLSN > endLSN && isPending == "f"
			})
		}()
	}
	for range consumers {
		require.NoError(t, <-results)
	}
}

func TestTruncationRemovesNoRowOfAnotherSlot(t *testing.T) {
	t.Parallel()
	eu := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}})
	us := eu.withZone("us-a")
	newConsumer := func(replica *feedreplica.Replica, slot, publication string) *feedreplica.Consumer {
		consumer := newFeedConsumer(replica, slot, publication)
		consumer.IsConfirming = true
		return consumer
	}
	eu.query(`CREATE PUBLICATION half FOR TABLE notes WITH (slice = '1/2', copy_data); CREATE PUBLICATION quarter FOR TABLE notes WITH (slice = '2/4', copy_data);
		CREATE PUBLICATION homed FOR TABLE accounts`)

	// The slot of one slice is created after a truncation that the other has yet to send.
	eu.query(`ALTER TABLE notes ADD PRIMARY KEY (id)`)
	eu.createSlot("half")
	eu.requireRows("t", `SELECT copy_pending FROM pg_replication_slots`)
	eu.query(`TRUNCATE notes`)
	eu.query(`INSERT INTO notes SELECT generate_series(1, 100)`)
	eu.createSlot("quarter")
	sliced := &feedreplica.Replica{}
	half, quarter := newConsumer(sliced, "half", "half"), newConsumer(sliced, "quarter", "quarter")
	eu.requireHeldBack(quarter, 0)
	consumeTogether(t, map[*feedCluster]*feedreplica.Consumer{eu: half, eu.withZone("eu-b"): quarter})
	require.InDelta(t, 75, len(sliced.ListRows("notes", "id")), 15)

	// The slot of us lags, while eu inserts a row after the truncation.
	eu.createSlot("from_eu")
	us.createSlot("from_us")
	eu.query(`TRUNCATE accounts`)
	eu.query(`INSERT INTO accounts VALUES ('eu', 1, NULL, 0), ('us', 1, NULL, 0)`)
	merged := &feedreplica.Replica{}
	fromEU, fromUS := newConsumer(merged, "from_eu", "homed"), newConsumer(merged, "from_us", "homed")
	eu.requireHeldBack(fromEU, 1)
	consumeTogether(t, map[*feedCluster]*feedreplica.Consumer{eu: fromEU, us: fromUS})
	require.Equal(t, []string{"eu|1", "us|1"}, merged.ListRows("accounts", "home", "id"))

	// A later slot needs nothing from a region that has sent the truncation, and is now cut off.
	us.query(`SELECT FROM pg_replication_slots`)
	eu.continueSession(us.client)
	eu.query(`SELECT FROM accounts`)
	eu.createSlot("later")
	require.NoError(t, eu.Cut(t.Context(), "us", ""))
	eu.query(`INSERT INTO accounts VALUES ('eu', 2, NULL, 0)`)
	later := newConsumer(&feedreplica.Replica{}, "later", "homed")
	require.NoError(t, eu.consumeUntil(later, func() bool { return later.TransactionCount > 0 }))
}

// The consumer does not read, so its stream is still sending the first step when the table is added.
func TestInitialCopyHasTheRowsOfAnAddedTable(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE wide (id int PRIMARY KEY, body text); CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION copied FOR TABLE wide WITH (copy_data)`)
	c.query(`INSERT INTO wide SELECT id, repeat('x', 10000) FROM generate_series(1, 3000) id`)
	c.createSlot("copy")
	consumer, isAdded := newFeedConsumer(&feedreplica.Replica{}, "copy", "copied"), false
	consumer.IsConfirming = true
	require.NoError(t, c.consumeUntil(consumer, func() bool {
		if !isAdded && len(consumer.Replica.ListRows("wide")) > 1500 {
			isAdded = true
			c.query(`ALTER PUBLICATION copied ADD TABLE payments`)
			c.query(`INSERT INTO payments VALUES (1)`)
		}
		return isAdded && c.query(`SELECT copy_pending FROM pg_replication_slots`) == "f"
	}))
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	c.requireEqualRows(consumer.Replica, "payments", "id")
}

func TestStreamEndsAtTheRevocationOfItsRole(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	for _, revocation := range []string{`ALTER ROLE reader_0 NOREPLICATION`, `DROP ROLE reader_1`} {
		role := strings.Fields(revocation)[2]
		c.query(`CREATE USER ` + role + ` REPLICATION`)
		c.createSlot(role)
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
		consumer, isRevoked := newFeedConsumer(&feedreplica.Replica{}, role, "everything"), false
		err := consumer.StreamUntil(ctx, c.openReplication("&user="+role), func() bool {
			if !isRevoked {
				isRevoked = true
				c.query(revocation)
				c.query(`INSERT INTO notes VALUES (1, 'after the revocation')`)
			}
			return consumer.TransactionCount > 0
		})
		cancel()
		require.Equal(t, "42501", getCode(err), revocation)
		require.Zero(t, consumer.TransactionCount)
	}
}
