package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// minEraRetention is how long an era stays readable after its end, whatever its memory.
const minEraRetention = time.Second

// getMaxEraBytes returns the bound on globallog.History.MeasureSupersededBytes. Half of it may be kept for snapshots.
func getMaxEraBytes(shards *shard.Engine) int { return shards.HistoryBytes / 2 }

// dropEras forgets the eras in which no transaction will execute, once they are too old or too large for a snapshot.
func (s *logSubscriber) dropEras(now txn.Time) {
	oldestNeeded := s.shards.FindOldestEra()
	s.history.DropEras(oldestNeeded, now.Add(-shard.MaxSnapshotAge))
	s.history.DropExcessEras(oldestNeeded, now.Add(-minEraRetention), getMaxEraBytes(s.shards)/2)
}

// IsGlobalHistoryFull reports whether the eras that this node cannot drop yet have reached their bound. A quarter more is
// allowed if usesReserve is set.
func (h *Handle) IsGlobalHistoryFull(usesReserve bool) bool {
	status := h.published.Load()
	maxBytes := getMaxEraBytes(status.shards)
	if usesReserve {
		maxBytes += maxBytes / 4
	}
	return status.history.MeasureSupersededBytes() > maxBytes
}

// GetMaxGlobalRowBytes returns the globallog.Snapshot.GetRowBytes above which the global tables must not grow. A checkpoint
// needs several times as much while it encodes them.
func (h *Handle) GetMaxGlobalRowBytes() int {
	return max(h.published.Load().shards.CacheBytes/2, 128<<20)
}
