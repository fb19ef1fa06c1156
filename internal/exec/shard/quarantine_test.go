package shard_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func buildKeyFootprint(key txn.Key, mode txn.Mode) *txn.Footprint {
	return &txn.Footprint{Keys: []txn.KeyAccess{{Key: key, Mode: mode}}}
}

func buildSpanFootprint(start, end txn.Key) *txn.Footprint {
	return &txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.Span{Start: start, End: end}}}}
}

func TestQuarantineFollowsWaitersAndEndsWithTheDecision(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	require.Nil(t, h.engine.BuildQuarantine(useOverdueTime(payment.Position.Time), nil), "the payment is not overdue")
	require.Zero(t, testing.AllocsPerRun(10, func() { h.engine.BuildQuarantine(useOverdueTime(payment.Position.Time), nil) }))

	h.submitLocal(step{Key: account, Delta: -50})
	quarantine := h.engine.BuildQuarantine(useOverdueTime(h.now), nil)
	require.Equal(t, []txn.AddBound{{Min: -110}}, quarantine.FindAddBounds(account), "the ambiguous add is blocked too")
	require.Nil(t, quarantine.FindConflict(buildKeyFootprint(account, txn.Add)))
	require.Nil(t, quarantine.FindConflict(buildKeyFootprint(otherAccount, txn.Write)))
	require.Nil(t, quarantine.FindConflict(buildSpanFootprint(account.GetSuccessor(), otherAccount)))
	require.Equal(t, account, quarantine.FindConflict(buildKeyFootprint(account, txn.Read)))
	require.Equal(t, account, quarantine.FindConflict(buildSpanFootprint(txn.NewKey(eu, 1), otherAccount)))

	copying := h.newRecord(step{Key: otherAccount, Row: buildBalance(1)})
	copying.Footprint.Keys = append(buildKeyFootprint(account, txn.Read).Keys, copying.Footprint.Keys...)
	h.seal(eu, copying, nil)
	quarantine = h.engine.BuildQuarantine(useOverdueTime(h.now), nil)
	require.Len(t, quarantine.Positions, 3)
	require.Equal(t, otherAccount, quarantine.FindConflict(buildKeyFootprint(otherAccount, txn.Add)))

	var w codec.Writer
	quarantine.Encode(&w)
	r := codec.NewReader(w)
	decoded := shard.DecodeQuarantine(&r)
	require.NoError(t, r.Finish())
	require.Equal(t, quarantine.Writes.Keys, decoded.Writes.Keys)
	require.Equal(t, quarantine, h.engine.BuildQuarantine(useOverdueTime(0), []*shard.Quarantine{decoded}), "a peer's positions are blocked here too")

	h.seal(br, payment, nil)
	require.Nil(t, h.engine.BuildQuarantine(useOverdueTime(h.now), []*shard.Quarantine{decoded}))
}

func TestQuarantineCoversWrittenSpans(t *testing.T) {
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, IsErase: true})
	quarantine := h.engine.BuildQuarantine(useOverdueTime(h.now), nil)
	child := txn.NewKey(eu, 1).AppendInt(1).AppendInt(7)
	require.NotNil(t, quarantine.FindConflict(buildKeyFootprint(child, txn.Add)))
	require.NotNil(t, quarantine.FindConflict(buildSpanFootprint(txn.NewKey(eu, 1), child)))
	require.Nil(t, quarantine.FindConflict(buildSpanFootprint(otherAccount, otherAccount.GetPrefixEnd())))
}

func TestQuarantineAdmitsNoAddIfTheBoundsOverflow(t *testing.T) {
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, Delta: math.MaxInt64})
	h.submitCrossBorder(step{Key: account, Delta: 1})
	require.NotNil(t, h.engine.BuildQuarantine(useOverdueTime(h.now), nil).FindConflict(buildKeyFootprint(account, txn.Add)))
}

func TestQuarantineSummarizesABulkWrite(t *testing.T) {
	const keyCount = 5000
	h := newHarness(t)
	record := h.newRecord(step{Key: account})
	for id := int64(2); id <= keyCount; id++ {
		record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: txn.NewKey(eu, 1).AppendInt(id), Mode: txn.Write})
	}
	record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, record.ID)
	h.seal(eu, record, nil)
	quarantine := h.engine.BuildQuarantine(useOverdueTime(h.now), nil)
	require.Empty(t, quarantine.Writes.Keys)
	last, next := txn.NewKey(eu, 1).AppendInt(keyCount), txn.NewKey(eu, 1).AppendInt(keyCount+1)
	listOverlaps := func(footprint *txn.Footprint) []txn.Span {
		require.Nil(t, quarantine.FindConflict(footprint))
		return slices.Collect(quarantine.IterateBulkOverlaps(footprint))
	}
	require.Equal(t, []txn.Span{{Start: last}}, listOverlaps(buildKeyFootprint(last, txn.Read)))
	require.Equal(t, []txn.Span{{Start: last, End: last.GetSuccessor()}}, listOverlaps(buildSpanFootprint(last, next.GetPrefixEnd())))
	require.Empty(t, listOverlaps(buildKeyFootprint(next, txn.Read)))
}

// useOverdueTime returns an argument of BuildQuarantine that has overdueTime for all homes.
func useOverdueTime(overdueTime txn.Time) func(txn.HomeSet) txn.Time {
	return func(txn.HomeSet) txn.Time { return overdueTime }
}
