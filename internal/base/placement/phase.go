package placement

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// GetPhase returns the offset of the timers of region that fire once in each period. The regions' offsets
// divide the period evenly, so that regions that share a machine or a link do not work in simultaneous bursts
// (journal/region-phases.md). A home that is not a region has the offset of one of them.
func (t *Topology) GetPhase(region txn.Home, period time.Duration) time.Duration {
	regionCount := int64(t.GetRegions().Count())
	return time.Duration(int64(region)%regionCount*period.Microseconds()/regionCount) * time.Microsecond
}
