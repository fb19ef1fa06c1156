package shard_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The checkpoint has an add behind a payment, and the evidence that aborts that payment. After the restart, a pause of the homes
// resolves the add before their first turn (F740).
func TestWriteBeforeTheFirstTurnIsRecorded(t *testing.T) {
	store := changelog.NewStore(changelog.Config{
		Directory: t.TempDir(), MaxBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler),
		Select: func(workspace.Source) changelog.Selection { return changelog.Selection{Homes: txn.NewHomeSet(eu)} },
	})
	defer store.Start()()
	h := &harness{T: t, now: 1_000_000, outcomes: map[uint64]shard.Status{}, changes: store}
	h.start()
	start := changelog.NewSealCursor(txn.Seal{Time: h.now})
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	h.submitLocal(step{Key: account, Delta: 1})
	require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &txn.Batch{Seal: txn.Seal{Time: payment.Position.Time + 1}}, nil))
	h.checkpoint()
	require.NoError(t, store.Sync(h.storage.State))

	h.start()
	h.engine.PauseHomes(func() {})
	h.seal(eu, nil, nil)
	h.requireBalance(101)
	h.advanceTime(time.Second, 0)
	require.NoError(t, store.Sync(nil))
	var balances []int64
	for _, change := range store.Read(changelog.Request{Home: eu, After: start, Buckets: placement.GetAllBuckets()}).Changes {
		balances = append(balances, getBalance(change.Row))
	}
	require.Equal(t, []int64{100, 101}, balances)
}
