package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

var accountWrite = txn.Footprint{Keys: []txn.KeyAccess{{Key: txn.NewKey(0, 1).AppendInt(1), Mode: txn.Write}}}

// submitUpdate submits a record, with a resolution, that has read the key of accountWrite at frontier and writes it.
func (l *testLog) submitUpdate(serial uint64, frontier txn.Seal) {
	record := l.newRecord(serial)
	record.Footprint = accountWrite
	readSet := txn.ReadSet{Frontier: frontier, Reads: txn.Footprint{Keys: []txn.KeyAccess{{Key: accountWrite.Keys[0].Key}}}}
	resolution := txn.Resolution{Record: record.BuildResolved(&txn.WriteSet{Keys: accountWrite.Keys}, 0).Encode(), ReadSet: readSet.Encode()}
	require.NoError(l.t, l.SubmitResolvable(localNode, record.Encode(), nil, resolution))
}

// sealRecords runs the log until the waiting records are committed, and returns which of them are resolved.
func (l *testLog) sealRecords() (areResolved []bool) {
	start := len(l.committed)
	l.advance(2 * idleSealInterval)
	for _, batch := range l.committed[start:] {
		for _, entry := range batch.Entries {
			areResolved = append(areResolved, txn.IsResolvedRecord(entry.Record))
		}
	}
	return areResolved
}

func TestOnlyTheFirstOfTwoConcurrentUpdatesIsResolved(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.submitUpdate(1, l.tail.Seal)
	l.submitUpdate(2, l.tail.Seal)
	require.Equal(t, []bool{true, false}, l.sealRecords())
	l.submitUpdate(1, l.tail.Seal)
	require.Empty(t, l.sealRecords(), "a resubmitted record is a duplicate of its write set")
}

func TestHomeWithSeveralPartitionsResolvesNothing(t *testing.T) {
	l := newTestLog(t, 0, 2)
	l.submitUpdate(2, l.tail.Seal)
	require.Equal(t, []bool{false}, l.sealRecords())
}

func TestFragmentConflictsWithReadsBelowItsPosition(t *testing.T) {
	for _, isLeaderReplaced := range []bool{false, true} {
		l := newTestLog(t, 0, 1)
		fragment := l.newFragment(1, l.now.Add(500*time.Millisecond))
		fragment.Footprint = accountWrite
		l.submit(fragment)
		l.sealRecords()
		if isLeaderReplaced {
			l.replaceLeader()
		}
		l.advance(100 * time.Millisecond)
		below := l.tail.Seal
		l.advance(500 * time.Millisecond)
		l.submitUpdate(2, below)
		require.Equal(t, []bool{false}, l.sealRecords())
		l.submitUpdate(3, l.tail.Seal)
		require.Equal(t, []bool{true}, l.sealRecords())
	}
}
