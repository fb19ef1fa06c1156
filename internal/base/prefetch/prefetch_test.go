package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangesHaveTheSizeOfTheirMemoryAndNeverFault(t *testing.T) {
	for expectedBytes, r := range map[uintptr]Range{
		0:    GetObjectRange[int64](nil),
		24:   GetObjectRange(new([3]int64)),
		40:   GetArrayRange(make([]int64, 0, 5), 100),
		100:  GetArrayRange(make([]int64, 50), 100),
		4096: {start: 1, end: 4097}, // unmapped
	} {
		require.Equal(t, expectedBytes, r.end-r.start)
		require.NotPanics(t, r.Prefetch)
	}
}
