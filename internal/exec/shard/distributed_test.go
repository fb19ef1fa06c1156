package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The payment has no key in br, whose frontier waits for a Fetch.
func TestTransactionAwaitsTheFrontierOfAHomeWithoutItsRows(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	earlier := h.newRecord(step{Key: txn.NewKey(br, 1).AppendInt(1), Row: buildBalance(1)})
	earlier.Homes = txn.NewHomeSet(br)
	batch := txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: []txn.Entry{{Record: earlier.Encode()}}}
	require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &batch, nil))
	require.NotNil(t, h.startFetch())
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	h.seal(br, payment, nil)
	require.NotContains(t, h.outcomes, payment.ID.Serial)

	h.checkpoint()
	h.start()
	h.seal(br, nil, nil)
	require.Equal(t, shard.StatusCommitted, h.outcomes[payment.ID.Serial])
	h.requireBalance(40)
}
