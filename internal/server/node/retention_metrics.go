package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/exec/executor"
)

// listRetentionMetrics returns the metrics of regions that fall behind the logs' retention.
func (n *node) listRetentionMetrics() []prometheus.Collector {
	view := func(read func(*executor.Executor) float64) func() float64 {
		return n.host.combineOverNodes(math.Max, func(n *node) (value float64) {
			n.executor.View(func(x *executor.Executor) { value = read(x) })
			return value
		})
	}
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "domicile_log_gap_seconds", Help: "The longest span of a log on this node that was dropped before some region had mirrored it.",
		}, n.host.combineOverNodes(math.Max, func(n *node) (seconds float64) {
			for _, replica := range n.logs.GetStatus().Replicas {
				seconds = max(seconds, replica.GapDuration.Seconds())
			}
			return seconds
		})),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_awaited_homes", Help: "Homes whose rows this node awaits from another region."},
			view(func(x *executor.Executor) float64 { return float64(x.GetAwaitedHomes().Count()) })),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "domicile_home_transfer_blocked", Help: "1 if a pending transaction of this region's home has prevented the copy of other homes' rows for a minute.",
		}, view(func(x *executor.Executor) float64 {
			if x.IsHomeTransferBlocked() {
				return 1
			}
			return 0
		})),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "domicile_home_transfers_total", Help: "Copies of other homes' rows that this node has installed."},
			view(func(x *executor.Executor) float64 { return float64(x.GetHomeTransferCount()) })),
	}
}
