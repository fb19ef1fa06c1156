package shard_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestPointReadsOfAStreamedSpanFindExactlyItsRows(t *testing.T) {
	const rowCount = 700
	z := newZone(t, 1, shard.Limits{})
	prefix := z.findPartition(1, 0)
	keys := z.storeRows(prefix, rowCount)
	z.submit(txn.NoInputLimit, tally{Targets: keys[300:301], Row: buildBalance(7)})
	z.engines[0].Evaluate = func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
		for index, key := range slices.Concat(keys, keys) {
			expected := make(row.Row, testRowBytes)
			if index%rowCount == 300 {
				expected = buildBalance(7)
			}
			stored, storedErr := store.Get(key, 0)
			absent, absentErr := store.Get(slices.Clip(key).AppendInt(1), 0)
			require.NoError(t, errors.Join(storedErr, absentErr))
			require.Equal(t, expected, stored)
			require.Nil(t, absent)
		}
		return buildBalance(rowCount), true, nil
	}
	z.requireRowCount(rowCount, z.submit(txn.NoInputLimit, tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}}))
}
