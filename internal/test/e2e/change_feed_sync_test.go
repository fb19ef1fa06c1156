package e2e

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestSubscriptionWithDefaultOptionsCopiesExistingRows(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE prices (id int PRIMARY KEY, label text); CREATE TABLE events (number int)`, "")
	s.subscriber.query(`DROP SUBSCRIPTION subscriber`)
	s.publisher.query(`INSERT INTO prices VALUES (1, E'a\tb\\'), (2, NULL)`)
	s.subscriber.query(`CREATE SUBSCRIPTION subscriber CONNECTION '` + s.publisher.GetNode("eu-a").SQLURL + `' PUBLICATION followed`)
	// A row that the copy and the stream both have is repeated, since this table has no key.
	eventCount := 0
	waitUntil(t, "all tables are synchronized", func() bool {
		eventCount++
		s.publisher.query(fmt.Sprintf(`INSERT INTO events VALUES (%d)`, eventCount))
		return s.subscriber.query(`SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel`) == "t"
	})
	s.requireReplicated(`UPDATE prices SET label = 'c' WHERE id = 2`, `SELECT * FROM prices ORDER BY id`)
	s.requireReplicated(`INSERT INTO events VALUES (0)`, `SELECT * FROM events ORDER BY number`)
}

func TestSynchronizationCopiesWhatItsSlotWouldHaveSent(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE USER connector REPLICATION; CREATE PUBLICATION half FOR TABLE accounts WITH (slice = '1/2')`)
	c.query(`INSERT INTO accounts VALUES ('eu', 1, '` + feedCanary + `', 1), ('eu', 2, NULL, 2), ('us', 3, NULL, 3), ('world', 4, NULL, 4)`)
	reference := c.query(`SELECT domicile.ref(name) FROM accounts WHERE home = 'eu' AND id = 1`)
	connection := c.openReplication("&user=connector")
	runCommand := func(text string) error { return connection.Exec(t.Context(), text).Close() }
	const creation = `CREATE_REPLICATION_SLOT synced LOGICAL pgoutput (SNAPSHOT 'use')`
	require.Equal(t, "25001", getCode(runCommand(creation)))
	require.NoError(t, runCommand(`BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ`))
	require.NoError(t, runCommand(creation))
	c.query(`UPDATE accounts SET balance = 0; DELETE FROM accounts WHERE home = 'eu' AND id = 2; INSERT INTO accounts VALUES ('eu', 5, NULL, 5)`)
	var copied bytes.Buffer
	_, err := connection.CopyTo(t.Context(), &copied, `COPY public.accounts (balance, name, home) TO STDOUT`)
	require.NoError(t, err)
	require.Equal(t, "1\t"+reference+"\teu\n2\t\\N\teu\n4\t\\N\tworld\n", copied.String())
	c.query(`TRUNCATE notes`)
	_, err = connection.CopyTo(t.Context(), &copied, `COPY notes TO STDOUT`)
	require.Equal(t, "40001", getCode(err))
	require.NoError(t, runCommand(`ROLLBACK`))
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'half'"}}
	require.Equal(t, "0A000", getCode(pglogrepl.StartReplication(t.Context(), connection, "synced", 0, options)))
}

// createSyncSlot returns a connection in the transaction of USE_SNAPSHOT.
func (c *feedCluster) createSyncSlot(t *testing.T, name string) (*pgconn.PgConn, error) {
	connection := c.openReplication("")
	require.NoError(t, connection.Exec(t.Context(), `BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ`).Close())
	return connection, connection.Exec(t.Context(), `CREATE_REPLICATION_SLOT `+name+` LOGICAL pgoutput (SNAPSHOT 'use')`).Close()
}

func TestSyncSlotEndsWithAConnectionThatNeverUsedIt(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	used, err := c.createSyncSlot(t, "synced_used")
	require.NoError(t, err)
	require.NoError(t, used.Exec(t.Context(), `SELECT 1`).Close())
	require.NoError(t, used.Close(t.Context()))
	replaced, err := c.createSyncSlot(t, "synced_again")
	require.NoError(t, err)
	c.query(`SELECT pg_drop_replication_slot('synced_again')`)
	c.query(`SELECT pg_create_logical_replication_slot('synced_again', 'pgoutput')`)
	require.NoError(t, replaced.Close(t.Context()))
	unused, err := c.createSyncSlot(t, "synced_unused")
	require.NoError(t, err)
	require.NoError(t, unused.Close(t.Context()))
	waitUntil(t, "only the unused slot is dropped", func() bool {
		return c.query(`SELECT string_agg(slot_name::text, ',' ORDER BY slot_name) FROM pg_replication_slots WHERE slot_name LIKE 'synced%'`) == "synced_again,synced_used"
	})
}

func TestSyncSlotStopsWaitingForTheTruncationOfAnotherSlot(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	other, err := pgconn.Connect(t.Context(), c.GetNode("us-a").SQLURL)
	require.NoError(t, err)
	defer func() { _ = other.Close(t.Context()) }()
	require.NoError(t, other.Exec(t.Context(), `SELECT pg_create_logical_replication_slot('unread', 'pgoutput')`).Close())
	require.NoError(t, other.Exec(t.Context(), `TRUNCATE accounts`).Close())
	_, err = c.createSyncSlot(t, "synced")
	require.Equal(t, "55P03", getCode(err))
	require.ErrorContains(t, err, "waited 2s for unread of us")
}

func TestFailedSyncSlotLeavesALaterSlotOfItsName(t *testing.T) {
	t.Parallel()
	const countSlots = `SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'synced'`
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	creationErrors := make(chan error, 1)
	go func() {
		_, err := c.createSyncSlot(t, "synced")
		creationErrors <- err
	}()
	// The creation takes a second after its slot has appeared.
	waitUntil(t, "the slot exists", func() bool { return c.query(countSlots) == "1" })
	waitUntil(t, "the slot is dropped", func() bool {
		_, err := c.tryQuery(`SELECT pg_drop_replication_slot('synced')`)
		return err == nil
	})
	c.query(`SELECT pg_create_logical_replication_slot('synced', 'pgoutput')`)
	t.Logf("the first creation: %v", <-creationErrors)
	c.requireRows("1", countSlots)
}

// The subscriber skips the transactions of its main slot that are below the start of the other slot, since its copy has them.
func TestLaggingSlotKeepsTheLSNsOfAFinishedSynchronization(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2})
	c.selectZone("eu-a-1")
	c.createSlot("lagging")
	connection := c.startStream("lagging", "everything")
	const largeTransactionCount = 8 // more than the sockets' buffers
	for range largeTransactionCount {
		c.query(`INSERT INTO notes SELECT NULL, repeat('x', 10000) FROM generate_series(1, 500)`)
	}
	c.query(`INSERT INTO accounts VALUES ('world', 1, NULL, 0)`)
	creator, err := c.createSyncSlot(t, "synced")
	require.NoError(t, err)
	require.NoError(t, creator.Exec(t.Context(), `COMMIT`).Close())
	copiedLSN, err := pglogrepl.ParseLSN(c.query(`SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'synced'`))
	require.NoError(t, err)
	c.query(`SELECT pg_drop_replication_slot('synced')`)
	applyFault(t, c.Kill, "eu-a-2")
	for range largeTransactionCount {
		receiveTransaction(t, connection, func(pglogrepl.Message) {})
	}
	require.LessOrEqual(t, receiveTransaction(t, connection, func(pglogrepl.Message) {}), copiedLSN)
}

func TestInitialCopyHidesNoChangeOfATableThatItOmits(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE PUBLICATION copied FOR TABLE accounts WITH (copy_data); CREATE PUBLICATION removals FOR TABLE notes WITH (publish = 'delete')`)
	c.query(`INSERT INTO accounts VALUES ('eu', 1, NULL, 0); INSERT INTO notes VALUES (1)`)
	c.createSlot("partial")
	c.query(`DELETE FROM notes`)
	deletionCount := 0
	receiveTransaction(t, c.startStream("partial", "copied,removals"), func(message pglogrepl.Message) {
		if message.Type() == pglogrepl.MessageTypeDelete {
			deletionCount++
		}
	})
	require.Equal(t, 1, deletionCount)
}

func TestDropOfASyncSlotSucceedsInACut(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	connection, err := c.createSyncSlot(t, "synced")
	require.NoError(t, err)
	require.NoError(t, connection.Exec(t.Context(), `COMMIT`).Close())
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	require.NoError(t, connection.Exec(t.Context(), `DROP_REPLICATION_SLOT synced`).Close())
	require.NoError(t, c.Heal(t.Context()))
	waitUntil(t, "the slot is dropped", func() bool { return c.query(`SELECT count(*) FROM pg_replication_slots`) == "0" })
}

func TestCreationReplacesADroppedSyncSlotThatAwaitsItsDeletion(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	connection, err := c.createSyncSlot(t, "synced")
	require.NoError(t, err)
	require.NoError(t, connection.Exec(t.Context(), `COMMIT`).Close())
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	c.query(`SET statement_timeout = 1000`)
	waitUntil(t, "the gateway refuses global writes", func() bool {
		_, err := c.tryQuery(`COMMENT ON TABLE notes IS 'probe'`)
		return getCode(err) == "55R01"
	})
	require.NoError(t, connection.Exec(t.Context(), `DROP_REPLICATION_SLOT synced`).Close())
	// Only the gateway of the drop would delete the slot.
	applyFault(t, c.Kill, c.zone)
	require.NoError(t, c.Heal(t.Context()))
	c.selectZone("eu-b")
	waitUntil(t, "the slot is created again", func() bool {
		_, _ = c.tryQuery(`SELECT pg_create_logical_replication_slot('synced', 'pgoutput')`) // the view has the outcome
		count, _ := c.tryQuery(`SELECT count(*) FROM pg_replication_slots WHERE NOT temporary`)
		return count == "1"
	})
	// A subscriber creates the slot of its next attempt right after the drop.
	for range 2 {
		require.NoError(t, c.openReplication("").Exec(t.Context(), `DROP_REPLICATION_SLOT synced`).Close())
		connection, err = c.createSyncSlot(t, "synced")
		require.NoError(t, err)
		require.NoError(t, connection.Exec(t.Context(), `COMMIT`).Close())
	}
}
