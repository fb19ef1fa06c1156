package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	backlogCutDuration = 10 * time.Second
	inputsLossDuration = 5 * time.Second
)

// getPendingCount returns shard.Limits.PendingCount. In a third of the seeds it is small enough for any fault to reach it.
func (o *Options) getPendingCount() int {
	if o.PendingCount == 0 && !o.HasDefaultLimits && o.Seed%3 == 1 {
		return 2 + int(o.Seed/3%3)
	}
	return cmp.Or(o.PendingCount, shard.DefaultPendingCount)
}

// pendingAllowance is the documented excesses over the bound on pending transactions. Each is the highest of any node and
// boot, because checkpoints and snapshots carry those transactions on.
type pendingAllowance struct {
	batchRecordCount, certifyingRecordCount int
	// hasCopiedHomes is set once a node has awaited a copy of other homes, during which its own home has no bound.
	hasCopiedHomes bool
}

// checkPendingBound requires that the transactions of n that no root has blocked stay within the bounds of the homes.
func (n *node) checkPendingBound() {
	s, statistics := n.simulation, n.executor.GetStatistics()
	allowance, summary := &s.pendingAllowance, &s.summary
	allowance.batchRecordCount = max(allowance.batchRecordCount, statistics.MaxBatchRecordCount)
	allowance.certifyingRecordCount = max(allowance.certifyingRecordCount, statistics.CertifyingRecordCount)
	allowance.hasCopiedHomes = allowance.hasCopiedHomes || n.executor.GetAwaitedHomes() != 0
	summary.MaxBlockedCount = max(summary.MaxBlockedCount, statistics.BlockedCount)
	summary.MaxUnblockedCount = max(summary.MaxUnblockedCount, statistics.PendingCount-summary.MaxBlockedCount)
	maxCount := s.topology.GetHomes().Count()*(shard.TotalPendingFactor*s.options.getPendingCount()+allowance.batchRecordCount) + allowance.certifyingRecordCount
	if summary.MaxUnblockedCount > maxCount && !allowance.hasCopiedHomes {
		n.check(fmt.Errorf("%d pending transactions exceed the bound of %d, apart from %d blocked ones", summary.MaxUnblockedCount, maxCount, summary.MaxBlockedCount))
	}
}

// injectBacklog cuts off one region. After the heal, its nodes exchange no inputs for inputsLossDuration, so that they finish nothing of the backlog.
func (s *simulation) injectBacklog() {
	region, delay := s.pickRegion(s.topology.GetRegions()), 2*s.network.wideAreaDelay+s.drawDuration(time.Second)
	s.scheduleWritesInFlight(region, delay)
	s.schedule(delay, func() { s.cutRegion(region) })
	s.schedule(delay+backlogCutDuration, func() {
		s.network.isBlocked = func(m message.Message) bool {
			return m.Kind == message.Inputs && s.topology.GetLocation(m.To).Region == region
		}
		s.schedule(inputsLossDuration, func() { s.network.isBlocked = nil })
	})
}
