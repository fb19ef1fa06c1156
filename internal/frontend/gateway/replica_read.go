package gateway

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// readFromReplicas returns the answer of a replica that still has the versions for request, or else tooOld, which is
// owner's. A node that restarts keeps only the newest versions. A higher snapshot may need another region, and an
// interactive transaction cannot take one.
func (r *snapshotReader) readFromReplicas(owner txn.NodeID, request *shard.ReadRequest, tooOld shard.ReadResult) shard.ReadResult {
	for _, replica := range r.gateway.Topology.ListBucketReplicas(owner) {
		if page, err := r.sendRead(replica, request); err == nil && (page.Status == shard.ReadServed || page.Status == shard.ReadBlocked) {
			return page
		}
	}
	return tooOld
}
