package sequencer

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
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

func TestSealWaitsBrieflyForTheConfirmationOfAFragment(t *testing.T) {
	for confirmationDelay, expectedVerdictCount := range map[time.Duration]int{maxSealLag - time.Millisecond: 1, maxSealLag + txn.BusyAppendInterval: 0} {
		l := newTestLog(t, 0, 1)
		var confirm func()
		l.config.ConfirmReads = func(_ txn.Resolution, done func()) { confirm = done }
		fragment := l.newFragment(1, l.now.Add(time.Millisecond))
		readSet := txn.ReadSet{Frontier: l.tail.Seal, Reads: accountWrite}
		require.NoError(t, l.SubmitResolvable(foreignNode, fragment.Encode(), nil, txn.Resolution{ReadSet: readSet.Encode(), Inputs: []byte{1}}))
		local := l.newRecord(2)
		l.submit(local)
		l.advance(txn.BusyAppendInterval)
		require.Len(t, l.findSeals(local), 1, "a single-home record does not wait")
		l.advance(confirmationDelay - txn.BusyAppendInterval)
		confirm()
		l.advance(2 * idleSealInterval)
		require.True(t, l.tail.Seal.Covers(fragment.Position))
		verdictCount := 0
		for _, batch := range l.committed {
			verdictCount += len(batch.Verdicts)
		}
		require.Equal(t, expectedVerdictCount, verdictCount, "confirmationDelay %v", confirmationDelay)
	}
}

// discardingLog commits each batch at once.
type discardingLog struct{ sequencer *Sequencer }

func (discardingLog) CanAppend(int) bool      { return true }
func (discardingLog) IsHandoverPending() bool { return false }

func (l discardingLog) Append(batches []feed.EncodedBatch) error {
	batch, err := txn.DecodeBatch(batches[0].Public)
	return cmp.Or(err, l.sequencer.ObserveCommit(&batch))
}

// BenchmarkSequenceRecord measures a leader, without Raft, at 250,000 records a simulated second that update four keys each.
func BenchmarkSequenceRecord(b *testing.B) {
	const recordsPerBatch, batchInterval = 2500, 10 * time.Millisecond
	s, now := New(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1)}), startTime
	s.StartLeading(now, discardingLog{s}, batchlog.Tail{})
	random, records, resolutions := rand.New(rand.NewPCG(1, 0)), make([][]byte, recordsPerBatch), make([]txn.Resolution, recordsPerBatch)
	for serial := 0; serial < b.N; serial += recordsPerBatch {
		b.StopTimer()
		for i := range records {
			record := txn.Record{Program: make([]byte, 120), Header: txn.Header{
				ID: txn.ID{Origin: localNode, Serial: uint64(serial + i)}, Expiry: now.Add(3 * time.Second), Homes: txn.NewHomeSet(0),
			}}
			for relation := range txn.RelationID(4) {
				record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: txn.NewKey(0, relation).AppendInt(random.Int64N(10_000_000)), Mode: txn.Write})
			}
			record.Buckets = record.Footprint.CollectBuckets()
			resolved := record.BuildResolved(&txn.WriteSet{Keys: record.Footprint.Keys, Assignments: record.Program}, 0)
			records[i] = record.Encode()
			resolutions[i] = txn.Resolution{Record: resolved.Encode(), ReadSet: (&txn.ReadSet{Frontier: s.committedSeal, Reads: record.Footprint}).Encode()}
		}
		b.StartTimer()
		var err error
		for i := range records {
			err = cmp.Or(err, s.SubmitResolvable(localNode, records[i], nil, resolutions[i]))
		}
		now = now.Add(batchInterval)
		require.NoError(b, cmp.Or(err, s.Tick(now)))
		require.Zero(b, s.leader.queueBytes, "one batch must hold the records of its interval")
	}
}
