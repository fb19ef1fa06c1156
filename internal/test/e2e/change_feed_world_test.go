package e2e

import (
	"testing"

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
