package storage

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// openCountingStore returns a store and the number of reads of its slot files.
func openCountingStore(t *testing.T) (*Store, *atomic.Int64) {
	var readCount atomic.Int64
	return openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".values") {
			readCount.Add(1)
		}
		return nil
	}))), &readCount
}

// buildPersonalRows returns rowCount rows of one relation, each with a personal value of valueBytes.
func buildPersonalRows(rowCount, valueBytes int) (rows []KeyVersion) {
	for index := range rowCount {
		reference := txn.Reference{Slot: uint32(index)}
		rows = append(rows, KeyVersion{txn.NewKey(0, 1).AppendInt(int64(index)), Version{
			Row: row.Row{}.AppendReference(reference), Personal: personal.Values{}.Append(reference, make([]byte, valueBytes)),
		}})
	}
	return rows
}

func TestScanReadsAdjacentSlotsTogether(t *testing.T) {
	const rowCount = 100
	for valueBytes, maxReadCount := range map[int]int64{60: rowCount / 10, 3000: rowCount} {
		store, readCount := openCountingStore(t)
		rows := buildPersonalRows(rowCount, valueBytes)
		require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: rows}))
		for _, reverse := range []bool{false, true} {
			readCount.Store(0)
			require.Equal(t, rows, collectScan(t, store, txn.NewPrefixSpan(txn.NewKey(0, 1)), reverse, true, rowCount))
			require.Positive(t, readCount.Load())
			require.LessOrEqual(t, readCount.Load(), maxReadCount)
			slices.Reverse(rows)
		}
	}
}
