package shard_test

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// A payment stays in doubt while many adds commit above it, with a reader waiting in their middle.
func TestAddsAboveAnInDoubtTransactionTakeBoundedSpace(t *testing.T) {
	const addCount, amount = 500, 1 << 40
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	addRepeatedly := func() {
		for range addCount {
			require.Equal(t, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: account, Delta: amount})])
		}
		h.advanceTime(90*time.Second, 0)
	}
	addRepeatedly()
	reader := h.newRecord(step{Key: account})
	reader.Footprint.Keys[0].Mode, reader.Program = txn.Read, json.RawMessage("read")
	h.seal(eu, reader, nil)
	betweenAdds := h.now + 10*addCount/2
	addRepeatedly()
	stateBytes := len(h.storage.State)
	addRepeatedly()
	require.Less(t, len(h.storage.State), stateBytes+addCount, "each add takes several bytes unless it is folded")

	// A node of br restores the checkpoint, because one of eu would refuse every old snapshot anyway.
	h.startAs(4)
	var readBalance int64
	h.engine.Evaluate = func(global workspace.Source, store kv.Store, program []byte, isResponder bool) ([]byte, bool, error) {
		if string(program) != "read" {
			return evaluateStep(global, store, program, isResponder)
		}
		value, err := store.Get(account, 0)
		readBalance = getBalance(value)
		return nil, true, err
	}
	h.seal(br, payment, nil)
	require.EqualValues(t, 40+addCount*amount, readBalance)
	require.Equal(t, shard.ReadTooOld, h.read(account, betweenAdds).Status)
	h.requireBalance(40 + 3*addCount*amount)
}

// The running sums of the chain wrap around while both payments are pending.
func TestBoundedAddIsDecidedAfterPendingAmountsOverflow(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	var payments []*txn.Record
	for _, amount := range []int64{-math.MaxInt64, -math.MaxInt64, -60} {
		payments = append(payments, h.submitCrossBorder(step{Key: account, Delta: amount}))
	}
	waiting := h.submitLocal(step{Key: account, Delta: -1})
	require.NotContains(t, h.outcomes, waiting)
	now := h.now
	require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &txn.Batch{Seal: txn.Seal{Time: payments[1].Position.Time + 1}}, nil))
	require.NoError(t, h.engine.Run(now))
	require.Equal(t, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: account, Delta: -39})])
	require.NotContains(t, h.outcomes, h.submitLocal(step{Key: account, Delta: -1}))
}
