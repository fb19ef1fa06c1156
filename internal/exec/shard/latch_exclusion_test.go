package shard

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The holders yield, so both sides also park. A lost wakeup ends in the test's timeout.
func TestLatchExcludesReadersFromWrites(t *testing.T) {
	const readerCount, writeCount = 4, 2000
	var l latch
	var group sync.WaitGroup
	var tornReadCount atomic.Int64
	first, second := 0, 0
	for range readerCount {
		group.Go(func() {
			for observed := 0; observed < writeCount; {
				l.beginRead()
				observed = first
				runtime.Gosched()
				if observed != second {
					tornReadCount.Add(1)
				}
				l.endRead()
			}
		})
	}
	for range writeCount / 2 {
		l.beginWrite()
		for range 2 {
			l.admitReaders()
			first++
			runtime.Gosched()
			second++
		}
		l.endWrite()
	}
	group.Wait()
	require.Zero(t, tornReadCount.Load())
}
