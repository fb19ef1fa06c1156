package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestRowBufferFindsRowsAcrossChunks(t *testing.T) {
	rows := rowBuffer{registers: []int{0, 1}}
	buildRow := func(index int) []value.Value {
		return []value.Value{value.NewInt(int64(index)), value.NewInt(int64(-index))}
	}
	for index := range 2*chunkRowCount + 1 {
		rows.startRow()
		rows.values = append(rows.values, buildRow(index)...)
		require.Equal(t, buildRow(index), rows.getRow(index))
	}
	for index := range rows.rowCount {
		require.Equal(t, buildRow(index), rows.getRow(index))
	}
	require.Len(t, rows.fullChunks, 2)
}
