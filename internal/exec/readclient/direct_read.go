package readclient

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// QueueDirectRead is QueueRead without failover: if node is known to have failed, done gets ReadFailed at once.
func (c *Client) QueueDirectRead(now txn.Time, node txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.failures.failed, node) {
		done(shard.ReadResult{Status: shard.ReadFailed})
		return false
	}
	needsFlush = len(c.batches) == 0
	c.queueReadLocked(now, node, request, done)
	return needsFlush
}
