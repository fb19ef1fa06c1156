package globallog

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// buildStridedChanges writes the rows below 100,000 whose IDs are multiples of stride.
func buildStridedChanges(stride uint64) (changes []change) {
	for id := uint64(0); id < 100_000; id += stride {
		key := binary.BigEndian.AppendUint64(txn.NewKey(txn.Global, 100), id)
		changes = append(changes, change{Write: workspace.Write{Key: key, Row: make(row.Row, 16)}})
	}
	return changes
}

// The test measures the heap of the process, so it must not be parallel.
func TestSupersededBytesTrackTheHeapAtAnyDistanceBetweenChanges(t *testing.T) {
	for _, stride := range []uint64{1, 8, 50, 500, 2000, 10_000} {
		t.Run(fmt.Sprint("stride ", stride), func(t *testing.T) {
			var builder snapshotBuilder
			eras := []era{{snapshot: builder.apply(buildStridedChanges(1))}}
			initialBytes := measureLiveHeapBytes()
			for range min(2*stride, 50) {
				changes := buildStridedChanges(stride)
				eras = append(eras, era{changes: changes, snapshot: builder.apply(changes)})
			}
			heapBytes := measureLiveHeapBytes() - initialBytes
			estimatedBytes := (&History{eras: eras}).MeasureSupersededBytes()
			t.Logf("estimated %d bytes, measured %d", estimatedBytes, heapBytes)
			require.Greater(t, estimatedBytes, heapBytes*3/4)
			require.Less(t, estimatedBytes, heapBytes*5/2)
		})
	}
}
