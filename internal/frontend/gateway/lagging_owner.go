package gateway

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// hasReachedRead reports whether this node's copy of the log has reached request. If so, an owner that is behind lags its region.
func (g *Gateway) hasReachedRead(request *shard.ReadRequest) bool {
	return !request.IsAhead(g.Executor.GetFrontier(request.Span.Start.GetHome()))
}

// replaceLaggingOwner returns the next replica of owner, and diverts later reads too until owner has reached request.
func (g *Gateway) replaceLaggingOwner(owner txn.NodeID, request *shard.ReadRequest) txn.NodeID {
	replicas := g.Topology.ListBucketReplicas(owner)
	if len(replicas) == 0 || owner == g.Self {
		return owner
	}
	g.Reads.ReportLag(owner, request)
	return replicas[0]
}
