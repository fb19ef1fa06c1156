package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestPurgePointExcludesTheErasuresThatACopyInDoubtMayHold(t *testing.T) {
	h := newHarness(t)
	erase := func() txn.Position {
		h.submitLocal(step{Key: account, Row: buildBalance(1), IsErase: true})
		return txn.NewLocalPosition(txn.Seal{Time: h.now}, txn.Stream{Home: eu}, 0)
	}
	beforeRead := erase()
	section := purge.AppendCopyFloor(personal.Values(nil).Append(txn.Reference{Slot: 1}, []byte("name")), txn.Seal{Time: h.now})
	afterRead := erase()
	record := h.newRecord(step{Key: otherAccount, Row: buildBalance(1)})
	record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, record.ID)
	h.seal(eu, record, section)
	afterCopy := erase()
	listCoverage := func() []bool {
		point := h.engine.GetPurgePoint().Intersect(purge.Point{Through: txn.Seal{Time: h.now}})
		return []bool{point.Covers(beforeRead), point.Covers(afterRead), point.Covers(afterCopy)}
	}

	h.advanceTime(time.Minute, 0)
	require.Equal(t, []bool{true, false, true}, listCoverage())
	h.start()
	require.Equal(t, []bool{true, false, true}, listCoverage(), "after a restart")
	h.seal(br, nil, nil)
	h.checkpoint()
	require.Equal(t, []bool{true, true, true}, listCoverage(), "after the abort")
}
