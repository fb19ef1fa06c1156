package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// No node retains inputs for such a record, so a replay could not stand in for its write set.
func TestRecordWithAllVerdictsNeedsNeitherInputsNorItsEra(t *testing.T) {
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1}, Homes: txn.NewHomeSet(0, 1), View: txn.InitialView, Position: txn.Position{Time: 5}}}
	record.Footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(0, 1), Mode: txn.Write}, {Key: txn.NewKey(1, 1), Mode: txn.Write}}
	rows := []row.Row{row.Row(nil).AppendInt(1), row.Row(nil).AppendInt(2)}
	r := &replayer{job: &job{topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)}, logs: map[txn.Stream]*mergedLog{}}
	for home := range record.Homes.All() {
		r.logs[txn.Stream{Home: home}] = &mergedLog{batches: []*hashedBatch{{Batch: txn.Batch{
			Entries: []txn.Entry{{Record: record.Encode()}}, Verdicts: []txn.Verdict{{Position: record.Position, Writes: append([]byte{byte(home), byte(len(rows[home]))}, rows[home]...)}},
		}}}}
	}
	executeRecord := func() (*workspace.Replay, error) {
		records, err := r.collectRecords()
		require.NoError(t, err)
		return r.executeRecord(records[record.Position])
	}
	replay, err := executeRecord()
	require.NoError(t, err)
	require.Equal(t, []workspace.Effect{{IsWritten: true, Row: rows[0]}, {IsWritten: true, Row: rows[1]}}, replay.GetEffects())

	r.logs[txn.Stream{Home: 1}].batches[0].Verdicts = nil
	_, err = executeRecord()
	require.ErrorIs(t, err, errUnknownEra)
}

func TestRecordThatACheckpointHasFinishedInOneHomeIsRepeatedOnlyInTheOther(t *testing.T) {
	stored := shard.StoredRecord{Position: txn.Position{Time: 5}, Unfinished: txn.NewHomeSet(1)}
	stored.Record.Homes = txn.NewHomeSet(0, 1)
	state := shard.StoredState{Frontiers: []txn.Seal{{Time: 9}, {Time: 9}}, Pending: []shard.StoredRecord{stored}}
	s := newSource(&executor.StoredCheckpoint{StoredState: state}, nil, func(txn.Bucket) bool { return true })
	require.False(t, s.lacksWrite(&stored, txn.NewKey(0, 1)))
	require.True(t, s.lacksWrite(&stored, txn.NewKey(1, 1)))
}
