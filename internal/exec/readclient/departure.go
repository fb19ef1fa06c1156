package readclient

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// AvoidNode treats node, which is about to stop, as failed until it answers a later probe.
func (c *Client) AvoidNode(now txn.Time, node txn.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures.recordResult(node, shard.ReadFailed)
	c.failures.probedAt = now
}

func (d *failureDetector) hasAnyFailed(nodes []txn.NodeID) bool {
	return slices.ContainsFunc(d.failed, func(failed txn.NodeID) bool { return slices.Contains(nodes, failed) })
}
