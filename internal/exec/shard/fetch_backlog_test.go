package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRecordsBehindAFetchAreBounded(t *testing.T) {
	h := newHarness(t)
	h.now += 10
	first := txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: []txn.Entry{{Record: h.newRecord(step{Key: account}).Encode()}}}
	require.NoError(t, h.engine.Append(txn.Stream{Home: eu}, &first, nil))
	fetch := h.startFetch()
	for !h.engine.IsFetchBehind(eu) {
		require.Less(t, h.submitLocal(step{Key: otherAccount}), uint64(2000))
	}
	require.Greater(t, h.serial, uint64(100), "an ordinary batch pauses nothing")
	require.Empty(t, h.outcomes)
	require.False(t, h.engine.IsFetchBehind(br))

	fetch.Load(0)
	h.engine.FinishFetch(fetch)
	require.False(t, h.engine.IsFetchBehind(eu))
	require.NoError(t, h.engine.Run(h.now))
	require.Len(t, h.outcomes, int(h.serial))
}
