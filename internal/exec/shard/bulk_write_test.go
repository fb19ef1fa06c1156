package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestHomeTakesNoInlineTurnSoonAfterASlicedWrite(t *testing.T) {
	h := newHarness(t)
	h.engine.SliceKeyCount = 1
	h.engine.Evaluate = func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
		return nil, true, errors.Join(store.Put(newJobKey(1), buildBalance(1)), store.Put(newJobKey(2), buildBalance(2)))
	}
	record := h.newRecord(step{})
	record.Footprint = txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.Span{Start: newJobKey(1), End: newJobKey(3)}, Mode: txn.Write}}}
	h.seal(eu, record, nil)
	for range 10 {
		h.engine.TakeWork()
		h.seal(eu, nil, nil)
	}
	require.Equal(t, shard.StatusCommitted, h.outcomes[record.ID.Serial])

	isTurnDelegated := func() (isDelegated bool) {
		h.engine.StartHome = func(txn.Home) { isDelegated = true }
		h.seal(eu, nil, nil)
		for hasWork := isDelegated; hasWork; {
			hasWork = h.engine.RunHome(eu).HasMoreWork
		}
		return isDelegated
	}
	require.True(t, isTurnDelegated())
	h.now = h.now.Add(time.Second)
	isTurnDelegated()
	require.False(t, isTurnDelegated())
}
