package node

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
)

// openChangeFeeds needs the gateway and the change log.
func (n *node) openChangeFeeds() {
	n.feeds = &changefeed.Service{Gateway: n.gateway, Changes: n.changeClient, Home: n.topology.GetLocation(n.self).Region, RegionNames: n.topology.GetRegionNames()}
	n.changes.AddConsumer(n.feeds.FindConsumed)
}

func (n *node) refreshFeedRetention(ctx context.Context) error {
	return tickUntilDone(ctx, changefeed.RefreshInterval, func(txn.Time) { n.feeds.RefreshRetention(ctx) })
}
