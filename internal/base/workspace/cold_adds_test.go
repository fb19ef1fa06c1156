package workspace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

var (
	depositFootprint = txn.Footprint{Keys: []txn.KeyAccess{{Key: accountKey, Mode: txn.Add, Bounds: []txn.AddBound{{Max: 5}}}}}
	depositedVersion = txn.Position{Time: 7}
)

// speculateDeposit adds 5 to a balance of 100 that was written age before it is read.
func speculateDeposit(age time.Duration, hasPendingAdd bool) *workspace.Speculation {
	var o workspace.Observations
	o.AddPointRead(accountKey, buildBalance(100), &workspace.Provenance{
		Frontier: txn.Seal{Time: depositedVersion.Time.Add(age)}, Version: depositedVersion,
		HasPendingWrite: hasPendingAdd, Interval: workspace.KeyInput{Row: buildBalance(100), High: buildBalance(101)},
	})
	return speculateProgram(&o, depositFootprint, func(store kv.Store) error {
		return store.Add(accountKey, []row.Delta{{Amount: 5}}, func(_, _ row.Row) (kv.Decision, error) { return kv.Apply, nil })
	})
}

func TestOnlyAnAddToAColdRowBecomesAnAssignment(t *testing.T) {
	for _, test := range []struct {
		version             clusterversion.Version
		age                 time.Duration
		hasPendingAdd       bool
		readMode, writeMode txn.Mode
	}{
		{6, time.Minute, false, txn.Read, txn.Write},
		{6, time.Second, false, txn.Add, txn.Add},
		{6, time.Minute, true, txn.Add, txn.Add},
		{5, time.Minute, false, txn.Add, txn.Add},
	} {
		restore := clusterversion.OverrideActive(test.version)
		speculation := speculateDeposit(test.age, test.hasPendingAdd)
		restore()
		require.Equal(t, []txn.Mode{test.readMode, test.writeMode}, []txn.Mode{speculation.ReadSet.Reads.Keys[0].Mode, speculation.Writes.Keys[0].Mode}, test)
	}
}

func TestColdAddDescribesItsRowAndStaysAnAddInAVerdict(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	speculation := speculateDeposit(time.Minute, false)
	assignment := txn.DecodeAssignment(new(codec.NewReader(speculation.Writes.Assignments)))
	position, previous, err := assignment.Undo.Restore(assignment.Row)
	require.NoError(t, err)
	require.Equal(t, []any{depositedVersion, buildBalance(100), buildBalance(105)}, []any{position, row.Row(previous), row.Row(assignment.Row)})

	record := txn.Record{Header: txn.Header{Homes: txn.NewHomeSet(0)}, Footprint: depositFootprint}
	writes := speculation.BuildHomeResolutions(&record)[0].Record
	var write workspace.VerdictWrite
	require.True(t, new(workspace.NewVerdictReader(writes, depositFootprint.Keys)).ReadWrite(&write))
	require.Equal(t, assignment, write.Assignment)
	var replay workspace.Replay
	replay.Reset(&record, nil, nil)
	require.NoError(t, replay.LoadVerdicts(writes))
	require.Equal(t, []workspace.Effect{{Deltas: []row.Delta{{Amount: 5}}}}, replay.GetEffects())
}
