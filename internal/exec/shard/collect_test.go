package shard_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A node that replays a backlog writes and checkpoints much faster than its clock advances. Here the pending transactions are
// on other rows, and are in doubt.
func TestVersionsOfAWideRowDoNotGrowWithThePendingTransactions(t *testing.T) {
	const roundCount, checkpointsPerTick, addsPerCheckpoint, rowBytes = 20, 2, 20, 32 << 10
	for _, pendingCount := range []int{0, 2000, 8000} {
		t.Run(strconv.Itoa(pendingCount), func(t *testing.T) {
			h := newHarness(t)
			h.engine.CacheBytes, h.engine.HistoryBytes = 1<<20, 1<<20
			h.engine.YieldCache(0)
			h.submitLocal(step{Key: account, Row: buildBalance(0).AppendString(strings.Repeat("x", rowBytes))})
			for id := range int64(pendingCount) {
				h.submitCrossBorder(step{Key: txn.NewKey(eu, 2).AppendInt(id), Row: buildBalance(1)})
			}
			clock := h.now
			for range roundCount {
				for range checkpointsPerTick {
					for range addsPerCheckpoint {
						h.now = h.now.Add(100 * time.Millisecond)
						batch := txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: []txn.Entry{{Record: h.newRecord(step{Key: account, Delta: 1}).Encode()}}}
						require.NoError(t, h.engine.Append(txn.Stream{}, &batch, nil))
						require.NoError(t, h.engine.Run(clock))
					}
					h.checkpoint()
				}
				clock = clock.Add(10 * time.Millisecond)
				h.engine.Tick(clock, 0)
				require.NoError(t, h.engine.Run(clock))
			}
			h.requireBalance(roundCount * checkpointsPerTick * addsPerCheckpoint)
			require.Less(t, h.engine.GetStatistics().CacheBytes, roundCount*checkpointsPerTick*addsPerCheckpoint*rowBytes/3)
		})
	}
}
