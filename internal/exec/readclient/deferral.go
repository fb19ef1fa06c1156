package readclient

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// A node without CPU headroom forwards statements to nearly every owner of its zone after each poll of its clients. A read that
// waits for those shares their writes, and the wake-ups of the owners (journal/write-exchanges.md).

// QueueDeferrableRead is QueueRead for a read that may wait for the next statements, up to two polls of the clients.
func (c *Client) QueueDeferrableRead(now txn.Time, owner txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read := pendingRead{node: c.selectReplicaLocked(owner), done: done}
	if now.HasElapsed(c.statementsSentAt, c.getMaxDeferral()) {
		needsFlush = len(c.batches) == 0
		c.queueReadLocked(now, read, request)
		return needsFlush
	}
	c.batches, c.deferredBatches = c.deferredBatches, c.batches
	c.queueReadLocked(now, read, request)
	c.batches, c.deferredBatches = c.deferredBatches, c.batches
	return false
}

func (c *Client) getMaxDeferral() time.Duration { return 2 * c.Cadence.GetIntervals().ClientPoll }

// sendDeferredBatchesLocked leaves c.batches to the Flush that their caller has arranged.
func (c *Client) sendDeferredBatchesLocked(now txn.Time) {
	for _, batch := range c.deferredBatches {
		batch.queuedAt = now
		c.outgoing = append(c.outgoing, batch.buildMessage(batch.node))
		c.hedger.addBatch(batch)
	}
	c.sentBatchCount.Add(uint64(len(c.deferredBatches)))
	clear(c.deferredBatches)
	c.deferredBatches = c.deferredBatches[:0]
}
