package resolver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestMarksGrowUntilConcurrentBulkWritesAreResolved(t *testing.T) {
	const keyCount = 1000
	r, nextID := New(txn.Seal{Time: 1}, txn.Seal{}, 16<<10), int64(0)
	listNewKeys := func(mode txn.Mode) (keys []txn.KeyAccess) {
		for ; len(keys) < keyCount; nextID++ {
			keys = append(keys, txn.KeyAccess{Key: buildKey(1, nextID, 0), Mode: mode})
		}
		return keys
	}
	var results []bool
	for range 5 {
		frontier, written := r.getSeal(), listNewKeys(txn.Write)
		r.StartBatch(txn.Seal{Time: frontier.Time + 1})
		r.RecordWrites(encodeRecord(written...))
		results = append(results, r.validateReads(encodeReads(frontier, listNewKeys(txn.Read)...)))
		for _, access := range written {
			require.False(t, r.validateReads(encodeReads(frontier, txn.KeyAccess{Key: access.Key})), "a growth has lost a mark")
		}
	}
	require.False(t, results[0])
	require.True(t, results[len(results)-1])
}
