package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// startFetch calls Run, and returns the Fetch that it starts.
func (h *harness) startFetch() (started *shard.Fetch) {
	h.engine.LoadRows = func(fetch *shard.Fetch) bool {
		started = fetch
		return false
	}
	require.NoError(h, h.engine.Run(h.now))
	h.engine.LoadRows = nil
	return started
}

func TestFetchHoldsBackOnlyItsOwnHome(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	h.advanceTime(time.Second, 0)
	h.start()

	h.now += 10
	debit := h.newRecord(step{Key: account, Delta: -60})
	batch := txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: []txn.Entry{{Record: debit.Encode()}}}
	require.NoError(t, h.engine.Append(txn.Stream{Home: eu}, &batch, nil))
	fetch := h.startFetch()
	require.Equal(t, 1, fetch.GetRowCount())
	h.seal(br, nil, nil)
	require.Equal(t, h.now, h.engine.GetFrontier(br).Time)
	require.Equal(t, shard.ReadBehind, h.read(account, batch.Seal.Time).Status)
	h.requireBalance(100)

	fetch.Load(0)
	h.engine.FinishFetch(fetch)
	h.seal(eu, nil, nil)
	require.Equal(t, shard.StatusCommitted, h.outcomes[debit.ID.Serial])
	h.requireBalance(40)
}

// The running sums leave out amounts this large, so the interval is computed version by version.
func TestBoundedAddBehindAVeryLargePendingAdd(t *testing.T) {
	const balance, payment = 1 << 50, 1<<50 - 100
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(balance)})
	pending := h.submitCrossBorder(step{Key: account, Delta: -payment})
	require.Equal(t, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: account, Delta: -70})])
	ambiguous := h.submitLocal(step{Key: account, Delta: -31})
	require.NotContains(t, h.outcomes, ambiguous)
	h.seal(br, pending, nil)
	require.Equal(t, shard.StatusFailed, h.outcomes[ambiguous])
	h.requireBalance(30)
}
