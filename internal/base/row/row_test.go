package row_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestApplyDeltasChangesOnlyIntegerFields(t *testing.T) {
	reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: 2}, Slot: 3}
	build := func(number int64) row.Row {
		return row.Row(nil).AppendNull().AppendString("text").AppendInt(number).AppendReference(reference)
	}
	updated, fits := build(60).ApplyDeltas([]row.Delta{{Field: 0, Amount: 1}, {Field: 2, Amount: 1 << 40}, {Field: 9, Amount: 1}})
	require.True(t, fits)
	require.Equal(t, build(60+1<<40), updated)
	require.Equal(t, []txn.Reference{reference}, slices.Collect(updated.IterateReferences()))

	_, fits = build(math.MinInt64).ApplyDeltas([]row.Delta{{Field: 2, Amount: -1}})
	require.False(t, fits)
	_, fits = build(math.MaxInt64).ApplyDeltas([]row.Delta{{Field: 2, Amount: 0}})
	require.True(t, fits)

	absent, fits := row.Row(nil).ApplyDeltas([]row.Delta{{Field: 0, Amount: 1}})
	require.True(t, fits)
	require.Nil(t, absent)
}
