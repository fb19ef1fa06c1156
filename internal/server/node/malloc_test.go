package node

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

// countArenas returns the number of writable mappings that are aligned like the heap of a glibc arena. A few may be Go's.
func countArenas(t *testing.T) (count int) {
	const heapBytes = 64 << 20
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	for line := range strings.Lines(string(mappings)) {
		var start, end uint64
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		require.NoError(t, err)
		if start%heapBytes == 0 && permissions == "rw-p" {
			count++
		}
	}
	return count
}

// Each read that waits for the disk has a thread, and allocates its block from the C heap, as the parser does here.
func TestArenaCountDoesNotGrowWithThreads(t *testing.T) {
	const threadCount = 64
	var started, finished sync.WaitGroup
	started.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			_, _ = parser.ParseTree("SELECT 1")
			started.Done()
			started.Wait()
		})
	}
	finished.Wait()
	require.Less(t, countArenas(t), threadCount/4)
}
