package shard_test

import (
	"math"
	"slices"
	"testing"
	"time"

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
	require.Nil(t, h.buildQuarantine(payment.Position.Time), "the payment is not overdue")
	require.Zero(t, testing.AllocsPerRun(10, func() { h.buildQuarantine(payment.Position.Time) }))

	h.submitLocal(step{Key: account, Delta: -50})
	quarantine := h.buildQuarantine(h.now)
	require.Equal(t, []txn.AddBound{{Min: -110}}, quarantine.FindAddBounds(account), "the ambiguous add is blocked too")
	require.Nil(t, quarantine.FindConflict(buildKeyFootprint(account, txn.Add)))
	require.Nil(t, quarantine.FindConflict(buildKeyFootprint(otherAccount, txn.Write)))
	require.Nil(t, quarantine.FindConflict(buildSpanFootprint(account.GetSuccessor(), otherAccount)))
	require.Equal(t, account, quarantine.FindConflict(buildKeyFootprint(account, txn.Read)))
	require.Equal(t, account, quarantine.FindConflict(buildSpanFootprint(txn.NewKey(eu, 1), otherAccount)))

	copying := h.newRecord(step{Key: otherAccount, Row: buildBalance(1)})
	copying.Footprint.Keys = append(buildKeyFootprint(account, txn.Read).Keys, copying.Footprint.Keys...)
	h.seal(eu, copying, nil)
	quarantine = h.buildQuarantine(h.now)
	require.Len(t, quarantine.Positions, 3)
	require.Equal(t, otherAccount, quarantine.FindConflict(buildKeyFootprint(otherAccount, txn.Add)))

	var w codec.Writer
	quarantine.Encode(&w)
	r := codec.NewReader(w)
	decoded := shard.DecodeQuarantine(&r)
	require.NoError(t, r.Finish())
	require.Equal(t, quarantine.Writes.Keys, decoded.Writes.Keys)
	require.Equal(t, quarantine.Derivations, decoded.Derivations)
	adopted := h.buildQuarantine(0, decoded)
	require.Equal(t, quarantine.Writes, adopted.Writes, "a peer's root blocks the same rows here")
	require.Empty(t, adopted.Derivations, "a peer's list is no root")

	h.seal(br, payment, nil)
	require.Nil(t, h.buildQuarantine(h.now, decoded))
}

func TestQuarantineCoversWrittenSpans(t *testing.T) {
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, IsErase: true})
	quarantine := h.buildQuarantine(h.now)
	child := txn.NewKey(eu, 1).AppendInt(1).AppendInt(7)
	require.NotNil(t, quarantine.FindConflict(buildKeyFootprint(child, txn.Add)))
	require.NotNil(t, quarantine.FindConflict(buildSpanFootprint(txn.NewKey(eu, 1), child)))
	require.Nil(t, quarantine.FindConflict(buildSpanFootprint(otherAccount, otherAccount.GetPrefixEnd())))
}

func TestQuarantineAdmitsNoAddIfTheBoundsOverflow(t *testing.T) {
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, Delta: math.MaxInt64})
	h.submitCrossBorder(step{Key: account, Delta: 1})
	require.NotNil(t, h.buildQuarantine(h.now).FindConflict(buildKeyFootprint(account, txn.Add)))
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
	quarantine := h.buildQuarantine(h.now)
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

// newQuarantineRequest returns a request a second after now, in which the undecided transactions below overdueTime are roots.
func newQuarantineRequest(now, overdueTime txn.Time, peers ...*shard.Quarantine) shard.QuarantineRequest {
	return shard.QuarantineRequest{Now: now.Add(time.Second), IsRoot: func(t shard.Undecided) bool { return t.Time < overdueTime }, Peers: peers}
}

// updateQuarantine lets 100 ms pass, and returns the segments.
func (h *harness) updateQuarantine(overdueTime txn.Time, isSingleSegment bool, peers ...*shard.Quarantine) []*shard.Quarantine {
	h.now = h.now.Add(100 * time.Millisecond)
	request := newQuarantineRequest(h.now, overdueTime, peers...)
	request.IsSingleSegment = isSingleSegment
	return h.engine.UpdateQuarantine(request)
}

// buildQuarantine returns the whole quarantine as one segment, or nil.
func (h *harness) buildQuarantine(overdueTime txn.Time, peers ...*shard.Quarantine) *shard.Quarantine {
	if segments := h.updateQuarantine(overdueTime, true, peers...); segments != nil {
		require.Len(h, segments, 1)
		return segments[0]
	}
	return nil
}

func TestQuarantineRebuildsEachEntryALogarithmicNumberOfTimes(t *testing.T) {
	const waiterCount = 256
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	var previous []*shard.Quarantine
	builtCount := 0
	for index := range waiterCount {
		h.submitLocal(step{Key: account, Row: buildBalance(2)})
		segments, listedCount := h.updateQuarantine(h.now, false), 0
		for _, segment := range segments {
			if listedCount += len(segment.Positions); !slices.Contains(previous, segment) {
				builtCount += len(segment.Positions)
			}
		}
		require.Equal(t, index+2, listedCount)
		require.LessOrEqual(t, len(segments), 8)
		previous = segments
	}
	require.Less(t, builtCount, 8*waiterCount)
	require.True(t, slices.Equal(previous, h.updateQuarantine(h.now, false)), "an unchanged quarantine keeps its segments")
}

func TestQuarantineDropsTheWaitersOfOneRootAndKeepsTheOthers(t *testing.T) {
	h := newHarness(t)
	first := h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	h.submitLocal(step{Key: account, Row: buildBalance(2)})
	second := h.submitCrossBorder(step{Key: otherAccount, Row: buildBalance(1)})
	require.Len(t, h.buildQuarantine(h.now).Positions, 3)
	require.Equal(t, 3, h.engine.GetStatistics().BlockedCount)

	peer := &shard.Quarantine{Derivations: []shard.Derivation{{Position: second.Position, Root: second.Position}, {Position: first.Position, Root: txn.Position{Time: 1}}}}
	require.Equal(t, []txn.Position{second.Position}, h.buildQuarantine(0, peer).Positions, "no node has the root of the first")
}
