package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
)

// openChangeFeeds needs the gateway and the change log.
func (n *node) openChangeFeeds() {
	n.feeds = &changefeed.Service{
		Gateway: n.gateway, Changes: n.changeClient, Home: n.topology.GetLocation(n.self).Region, RegionNames: n.topology.GetRegionNames(),
		GetGeneration: func() int64 { return int64(n.host.clusterID.GetGeneration()) },
	}
	n.changes.AddConsumer(n.feeds.FindConsumed)
}

func (n *node) maintainSlots(ctx context.Context) error {
	return tickUntilDone(ctx, changefeed.MaintenanceInterval, func(txn.Time) { n.feeds.MaintainSlots(ctx) })
}

func (n *node) registerFeedMetrics(registry *prometheus.Registry) {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_change_log_bytes", Help: "Size of the changes that are kept for slots and continuous backups."},
		n.host.sumOverNodes(func(n *node) float64 { return float64(n.changes.GetByteCount()) }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_replication_lag_seconds", Help: "Age of the oldest restart point of this home's replication slots, or 0."},
		func() float64 { return n.feeds.GetStatistics().MaxLag.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_lost_replication_slots", Help: "Replication slots of this home that can no longer send their changes."},
		func() float64 { return float64(n.feeds.GetStatistics().LostCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "domicile_replication_sent_bytes_total", Help: "Bytes of changes that this gateway has sent to replication clients."},
		func() float64 { return float64(n.feeds.GetStatistics().SentBytes) })
}
