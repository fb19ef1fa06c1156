package repair_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const maxCounterValue = 5

func buildKey(name byte) txn.Key { return txn.NewKey(0, 1).AppendInt(int64(name)) }

func decodeCounter(encoded row.Row) int64 {
	var field row.Field
	encoded.DecodeNext(&field)
	return field.Int
}

// evaluateProgram sets the key program[1] to 1 plus the key program[0], and returns that. It fails above maxCounterValue.
func evaluateProgram(_ *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	source, err := store.Get(buildKey(program[0]), 0)
	next := row.Row(nil).AppendInt(decodeCounter(source) + 1)
	return next, decodeCounter(next) <= maxCounterValue, cmp.Or(err, store.Put(buildKey(program[1]), next))
}

// testLog is a leader whose gateways have read every key as absent.
type testLog struct{ last txn.Batch }

func (*testLog) CanAppend(int) bool      { return true }
func (*testLog) IsHandoverPending() bool { return false }

func (l *testLog) Append(batches []feed.EncodedBatch) (err error) {
	l.last, err = txn.DecodeBatch(batches[0].Public)
	return err
}

// loggedEntry describes a record by the index of its program. written is 0 if it is replayed, and result unless it is repaired.
type loggedEntry struct{ index, written, result int64 }

// voidMarker is loggedEntry.written for a record that may write nothing.
const voidMarker = -1

func sealPrograms(t *testing.T, evaluate globallog.Evaluator, budget time.Duration, programs ...string) (entries []loggedEntry) {
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 1)
	history := globallog.NewHistory(topology)
	pool := repair.NewPool(repair.Config{GetGlobalSnapshot: history.GetSnapshot, Evaluate: evaluate, EstimateStepCount: func([]byte) int { return 0 }},
		func() time.Duration { return budget })
	go pool.Run(t.Context()) //nolint:errcheck // it returns only nil
	const now = txn.Time(1_700_000_000_000_000)
	s, log := sequencer.New(sequencer.Config{Self: 1, Topology: topology, Repairer: pool}), &testLog{}
	s.StartLeading(now, log, batchlog.Tail{})
	require.NoError(t, s.Tick(now))
	for index, program := range programs {
		record := txn.Record{Program: []byte(program), Header: txn.Header{ID: txn.ID{Origin: 1, Serial: uint64(index)}, Expiry: now.Add(3 * time.Second), Homes: txn.NewHomeSet(0)}}
		var observations workspace.Observations
		for name := byte('a'); name <= 'd'; name++ {
			record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: buildKey(name), Mode: txn.Write})
		}
		observations.AddPointRead(buildKey(program[0]), nil, &workspace.Provenance{Frontier: log.last.Seal})
		speculation := observations.Speculate(&record, 0, nil, func(store kv.Store) ([]byte, bool, error) { return evaluateProgram(nil, store, record.Program, true) })
		resolution := txn.Resolution{Record: record.BuildResolved(&speculation.Writes, 0).Encode(), ReadSet: speculation.ReadSet.Encode(), Inputs: speculation.Inputs}
		require.NoError(t, s.SubmitResolvable(1, record.Encode(), nil, resolution))
	}
	require.NoError(t, s.Tick(now.Add(time.Second)))
	results := map[txn.ID]int64{}
	for _, repaired := range log.last.RepairedResults {
		results[repaired.ID] = decodeCounter(repaired.Results)
	}
	for _, entry := range log.last.Entries {
		record, err := txn.DecodeRecord(entry.Record)
		require.NoError(t, err)
		logged := loggedEntry{index: int64(record.ID.Serial), result: results[record.ID]}
		if assignments := codec.NewReader(record.Program); record.IsResolved {
			logged.written = decodeCounter(txn.DecodeAssignment(&assignments).Row)
		} else if keys := record.Footprint.Keys; len(keys) == 1 && keys[0].Mode == txn.Read {
			require.Equal(t, []txn.Bucket{buildKey('a').GetBucket()}, record.Buckets, "the bucket of the transaction's status")
			logged.written = voidMarker
		}
		entries = append(entries, logged)
	}
	return entries
}

func TestIncrementsAreRepairedInTurnUntilOneFails(t *testing.T) {
	expected := []loggedEntry{{0, 1, 0}, {7, 1, 0}, {1, 2, 2}, {2, 3, 3}, {3, 4, 4}, {4, 5, 5}, {5, 0, 0}, {6, 0, 0}}
	require.Equal(t, expected, sealPrograms(t, evaluateProgram, time.Minute, "aa", "aa", "aa", "aa", "aa", "aa", "aa", "bb"))
}

// Programs 2 and 3 are repaired in one round, and the first then overwrites the row that the second has taken.
func TestRepairIsReplayedAfterAnInterveningWrite(t *testing.T) {
	expected := []loggedEntry{{0, 1, 0}, {1, 1, 0}, {2, 2, 2}, {3, 0, 0}}
	require.Equal(t, expected, sealPrograms(t, evaluateProgram, time.Minute, "aa", "bb", "ab", "bc"))
}

func TestBatchDoesNotWaitForARepairBeyondItsBudget(t *testing.T) {
	evaluateSlowly := func(global *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
		<-t.Context().Done()
		return evaluateProgram(global, store, program, true)
	}
	require.Equal(t, []loggedEntry{{0, 1, 0}, {1, 0, 0}, {2, 0, 0}}, sealPrograms(t, evaluateSlowly, time.Millisecond, "aa", "aa", "aa"))
}

// Programs 1 and 2 cannot use the row of program 0. They become void, and so leave the rows known for the repair of program 3.
func TestRecordWithAnOutdatedPersonalComputationBecomesVoid(t *testing.T) {
	evaluate := func(global *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
		if program[1] == 'b' {
			return nil, false, kv.ErrUnknownOutcome
		}
		return evaluateProgram(global, store, program, true)
	}
	expected := []loggedEntry{{0, 1, 0}, {1, voidMarker, 0}, {2, voidMarker, 0}, {3, 2, 2}}
	require.Equal(t, expected, sealPrograms(t, evaluate, time.Minute, "aa", "ab", "ab", "ac"))
}
