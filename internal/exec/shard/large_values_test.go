package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestPersonalValuesThatATransactionReadsAreEvictedMeanwhile(t *testing.T) {
	const rowCount, valueBytes = 200, 1 << 20
	for _, inlineKeyCount := range []int{rowCount / 2, 2 * rowCount} {
		z := newZone(t, 1, shard.Limits{CacheBytes: 8 << 20, UnsavedBytes: 4 << 20})
		z.config.WorkLimits = shard.WorkLimits{InlineKeyCount: inlineKeyCount}
		z.startNode(0)
		values := personal.Values(nil).Append(txn.Reference{Slot: 1}, make([]byte, valueBytes))
		var keys []txn.Key
		var rows []storage.KeyVersion
		for i := range int64(rowCount) {
			keys = append(keys, z.findPartition(1, 0).AppendInt(i))
			rows = append(rows, storage.KeyVersion{Key: keys[i], Version: storage.Version{Row: row.Row(nil).AppendInt(1), Personal: values}})
		}
		z.stores[0].WriteCheckpoint(storage.Checkpoint{Rows: rows})
		z.isWorkHeld = true
		serial := z.submit(txn.NoInputLimit, tally{Keys: keys})
		for range rowCount {
			require.Less(t, z.engines[0].GetStatistics().CacheBytes, rowCount*valueBytes/2)
			finishWork(z.engines[0], z.engines[0].TakeWork())
			z.runTicks(1)
		}
		z.requireRowCount(rowCount, serial)
	}
}
