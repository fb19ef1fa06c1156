package storage

import (
	"iter"
	"runtime"
	"slices"

	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// prefetchRowCount is the number of rows whose cache misses overlap.
const prefetchRowCount = 32

// iterateInKeyOrder yields the indexes of rows, which it does not modify.
func iterateInKeyOrder(rows []KeyVersion) iter.Seq[int] {
	return func(yield func(int) bool) {
		for indexes := range slices.Chunk(lsm.SortKeys(len(rows), func(index int) []byte { return rows[index].Key }), prefetchRowCount) {
			var sum byte
			for _, index := range indexes {
				sum += rows[index].Key[0]
				if fields := rows[index].Row; len(fields) > 0 {
					sum += fields[len(fields)-1]
				}
			}
			runtime.KeepAlive(sum)
			for _, index := range indexes {
				if !yield(index) {
					return
				}
			}
		}
	}
}
