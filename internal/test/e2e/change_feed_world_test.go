package e2e

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

func TestSlotsOfTheFirstRegionHaveTheRowsOfWorld(t *testing.T) {
	t.Parallel()
	eu := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}})
	us := eu.withZone("us-a")
	eu.query(`ALTER PUBLICATION everything SET (copy_data)`)
	eu.query(`INSERT INTO accounts VALUES ('eu', 1, NULL, 0), ('us', 1, NULL, 0), ('world', 1, NULL, 0)`)
	eu.createSlot("from_eu")
	us.createSlot("from_us")
	// The next connection must reconstruct the copied rows of both homes.
	dropping := newFeedConsumer(&feedreplica.Replica{}, "from_eu", "everything")
	require.NoError(t, eu.consumeUntil(dropping, func() bool { return dropping.TransactionCount > 0 }))
	eu.query(`UPDATE accounts SET balance = 1`)
	merged := &feedreplica.Replica{}
	fromEU, fromUS := newFeedConsumer(merged, "from_eu", "everything"), newFeedConsumer(merged, "from_us", "everything")
	require.NoError(t, eu.consumeThrough(fromEU, eu.fetchCurrentLSN()))
	require.NoError(t, us.consumeThrough(fromUS, us.fetchCurrentLSN()))
	require.Equal(t, []string{"eu|1|1", "us|1|1", "world|1|1"}, merged.ListRows("accounts", "home", "id", "balance"))
	require.Equal(t, 2, fromEU.TransactionCount)

	// The changes of a cut-off region do not wait for the earlier ones of world.
	require.NoError(t, eu.Cut(t.Context(), "eu", ""))
	waitUntil(t, "the majority writes to world", func() bool {
		_, err := us.tryQuery(`INSERT INTO accounts VALUES ('world', 2, NULL, 0) ON CONFLICT DO NOTHING`)
		return err == nil
	})
	eu.query(`INSERT INTO accounts VALUES ('eu', 2, NULL, 0)`)
	require.NoError(t, eu.consumeThrough(fromEU, eu.fetchCurrentLSN()))
	require.Equal(t, []string{"eu|1", "eu|2", "us|1", "world|1"}, merged.ListRows("accounts", "home", "id"))

	// Another gateway repeats that order, since nothing is confirmed. Otherwise the row of world would precede the consumer's LSN.
	require.NoError(t, eu.Heal(t.Context()))
	eu.selectZone("eu-b")
	require.NoError(t, eu.consumeUntil(fromEU, func() bool { return fromEU.TransactionCount > 3 }))
	us.query(`DELETE FROM accounts WHERE home = 'world' AND id = 1`)
	fromEU.IsConfirming = true
	require.NoError(t, eu.consumeThrough(fromEU, us.fetchCurrentLSN()))
	require.Equal(t, []string{"eu|1", "eu|2", "us|1", "world|2"}, merged.ListRows("accounts", "home", "id"))
}

func TestSlotReadsWorldOnlyWhileAPublicationMayHaveItsRows(t *testing.T) {
	t.Parallel()
	eu := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}})
	eu.query(`DROP PUBLICATION everything; CREATE PUBLICATION growing FOR TABLE notes`)
	eu.createSlot("growing")
	eu.query(`INSERT INTO accounts VALUES ('world', 1, NULL, 0)`)
	eu.query(`ALTER PUBLICATION growing ADD TABLE accounts`)
	eu.query(`INSERT INTO accounts VALUES ('world', 2, NULL, 0)`)
	eu.query(`ALTER PUBLICATION growing DROP TABLE accounts`)
	// While a slot with USE_SNAPSHOT exists, one that still read world would wait for the heal.
	connection := eu.openReplication("")
	for _, text := range []string{`BEGIN`, `CREATE_REPLICATION_SLOT synced LOGICAL pgoutput USE_SNAPSHOT`, `COMMIT`} {
		require.NoError(t, connection.Exec(t.Context(), text).Close())
	}
	require.NoError(t, eu.Cut(t.Context(), "eu", ""))
	eu.query(`INSERT INTO notes VALUES (1)`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "growing", "growing")
	require.NoError(t, eu.consumeThrough(consumer, eu.fetchCurrentLSN()))
	require.Equal(t, []string{"2"}, consumer.Replica.ListRows("accounts", "id"))
	require.Equal(t, []string{"1"}, consumer.Replica.ListRows("notes", "id"))
}

func TestSlotDefersWorldForAConsumerThatConfirmsOneByteMore(t *testing.T) {
	t.Parallel()
	eu := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}})
	eu.createSlot("rounding")
	eu.query(`INSERT INTO accounts VALUES ('eu', 1, NULL, 0), ('world', 1, NULL, 0)`)
	connection := eu.startStream("rounding", "everything")
	consumer := newFeedConsumer(&feedreplica.Replica{}, "rounding", "everything")
	consumer.AppliedLSN = receiveTransaction(t, connection, func(pglogrepl.Message) {}) + 1
	require.NoError(t, connection.Close(t.Context()))
	require.NoError(t, eu.Cut(t.Context(), "eu", ""))
	eu.query(`INSERT INTO notes VALUES (1)`)
	require.NoError(t, eu.consumeUntil(consumer, func() bool { return consumer.TransactionCount > 0 }))
}
