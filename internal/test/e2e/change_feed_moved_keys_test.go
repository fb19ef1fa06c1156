package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

func TestInitialCopyOfInsertionsSendsAMovedRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 4000
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE events (id int PRIMARY KEY, original_id int, body text); CREATE PUBLICATION copied FOR TABLE events WITH (publish = 'insert', copy_data)`)
	for _, ids := range []string{"1, 2000", "2001, 4000"} {
		c.query(`INSERT INTO events SELECT id, id, repeat('x', 10000) FROM generate_series(` + ids + `) id`)
	}
	c.createSlot("copy")
	consumer, isUpdated := newFeedConsumer(&feedreplica.Replica{}, "copy", "copied"), false
	consumer.IsConfirming = true
	isCopied := func() bool { return c.query(`SELECT copy_pending FROM pg_replication_slots`) == "f" }
	// The rows move in both directions, some of them twice, and the consumer reconnects before the copy reaches them.
	require.NoError(t, c.consumeUntil(consumer, func() bool {
		if !isUpdated && consumer.TransactionCount > 0 {
			isUpdated = true
			c.query(`UPDATE events SET id = id + 1000000 WHERE id % 10 = 0`)
			c.query(`UPDATE events SET id = -id WHERE id % 20 = 0 OR id % 100 = 1`)
		}
		return consumer.TransactionCount >= 4 || isCopied()
	}))
	require.NoError(t, c.consumeUntil(consumer, isCopied))
	received := consumer.Replica.ListRows("events", "original_id")
	require.ElementsMatch(t, strings.Split(c.query(`SELECT original_id FROM events`), ";"), received)
	require.Len(t, received, rowCount)
}
