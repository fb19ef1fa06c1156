package resolver

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

var (
	accountKey   = buildKey(1, 1, 1)
	testFrontier = txn.Seal{Time: 10}
	accountRead  = encodeReads(testFrontier, txn.KeyAccess{Key: accountKey})
)

// newUpdateFragment returns a fragment that has read accountKey at testFrontier, and writes it.
func newUpdateFragment(seal txn.Seal, serial uint64) *Fragment {
	return newFragment(seal, serial, encodeRecord(txn.KeyAccess{Key: accountKey, Mode: txn.Write}), accountRead)
}

func (r *Resolver) sealEmptyBatch(seal txn.Seal) []txn.Verdict {
	r.StartBatch(seal)
	return r.FinishBatch()
}

func TestFragmentsWithOneTimeAreValidatedInOrderOfTieBreak(t *testing.T) {
	r := New(testFrontier, txn.Seal{}, DefaultHistoryBytes)
	first, second := newUpdateFragment(txn.Seal{Time: 25}, 1), newUpdateFragment(txn.Seal{Time: 25}, 2)
	r.AddFragment(second)
	r.AddFragment(first)
	require.Empty(t, r.sealEmptyBatch(txn.Seal{Time: 24}))
	require.Equal(t, []txn.Verdict{first.Verdict}, r.sealEmptyBatch(txn.Seal{Time: 25}))
	require.Empty(t, r.sealEmptyBatch(txn.Seal{Time: 26}))
}

func TestFragmentFollowsTheSingleHomeRecordsOfItsTime(t *testing.T) {
	r, seal := New(testFrontier, txn.Seal{}, DefaultHistoryBytes), txn.Seal{Time: 20}
	r.AddFragment(newUpdateFragment(seal, 1))
	r.StartBatch(seal)
	require.True(t, r.validateReads(accountRead))
	r.RecordWrites(encodeAssignment(accountKey, row.Row(nil).AppendInt(1)))
	require.Empty(t, r.FinishBatch())
	r.StartBatch(txn.Seal{Time: 30})
	_, areKnown := r.FindNewerRows(accountRead)
	require.False(t, areKnown, "the fragment may have replaced the assigned row")
}

func TestValidFragmentLeavesItsRowsUnknown(t *testing.T) {
	r := New(testFrontier, txn.Seal{}, DefaultHistoryBytes)
	r.AddFragment(newUpdateFragment(txn.Seal{Time: 15}, 1))
	r.StartBatch(txn.Seal{Time: 20})
	_, areKnown := r.FindNewerRows(accountRead)
	require.False(t, areKnown)
	require.Len(t, r.FinishBatch(), 1)
}

func TestFragmentIsValidatedInItsOwnEra(t *testing.T) {
	r := New(testFrontier, txn.Seal{}, DefaultHistoryBytes)
	valid := newUpdateFragment(txn.Seal{Time: 50}, 1)
	r.AddFragment(valid)
	// These read no row of the home, so only their eras can invalidate them.
	r.AddFragment(newFragment(txn.Seal{Time: 60}, 2, encodeRecord(), encodeReads(txn.Seal{Era: 2})))
	r.AddFragment(newFragment(txn.Seal{Era: 1, Time: 15}, 3, encodeRecord(), encodeReads(txn.Seal{})))
	require.Equal(t, []txn.Verdict{valid.Verdict}, r.sealEmptyBatch(txn.Seal{Era: 2, Time: 20}))
}

func TestFragmentWithForeignReadsGetsAVerdictOnlyIfTheyAreConfirmed(t *testing.T) {
	for isConfirmed, expectedCount := range map[bool]int{false: 0, true: 1} {
		r, fragment := New(testFrontier, txn.Seal{}, DefaultHistoryBytes), newUpdateFragment(txn.Seal{Time: 25}, 1)
		fragment.IsConfirmed = new(atomic.Bool)
		r.AddFragment(fragment)
		require.Empty(t, r.sealEmptyBatch(txn.Seal{Time: 20}))
		fragment.IsConfirmed.Store(isConfirmed)
		require.Len(t, r.sealEmptyBatch(txn.Seal{Time: 30}), expectedCount)
	}
}
