package readclient

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A hedge sends the bytes of an unanswered batch to a second replica of this region. So it has the same snapshots and
// erasure barriers, and the first answer to each request wins.

const (
	// A batch is hedged after hedgeDelayFactor times the p95 of the last hedgeSampleCount batches, and not before minHedgeDelay.
	hedgeSampleCount = 128
	hedgeDelayFactor = 1.5
	minHedgeDelay    = 3 * time.Millisecond
	// One batch in batchesPerHedge may be hedged, and maxHedgeBurst hedges can be saved up.
	batchesPerHedge = 32
	maxHedgeBurst   = 32
)

// hedger holds the batches that have been sent, and the budget of their hedges.
type hedger struct {
	// unanswered is the batches with a pending request that have been sent only once, oldest first.
	unanswered []*readBatch
	// latencies holds the times from the first request of a batch to the first answer.
	latencies latency.Window
	// budget counts batches.
	budget int
}

func (h *hedger) addBatch(batch *readBatch) {
	h.unanswered, h.budget = append(h.unanswered, batch), min(h.budget+1, maxHedgeBurst*batchesPerHedge)
}

// SetOverloaded suspends hedging, which would add to the load.
func (c *Client) SetOverloaded(isOverloaded bool) { c.isOverloaded.Store(isOverloaded) }

// isOverloadedLocked also covers queues at the other nodes, which delay most batches and not only a few.
func (c *Client) isOverloadedLocked() bool {
	return c.isOverloaded.Load() || c.hedger.latencies.GetPercentile(50) > latency.OutlierMargin
}

// resendOverdueBatchesLocked hedges within the budget. The batches of an avoided node are all resent, since that is
// where they would go now.
func (c *Client) resendOverdueBatchesLocked(now txn.Time) {
	h := &c.hedger
	hedgeDelay := max(time.Duration(hedgeDelayFactor*float64(h.latencies.GetPercentile(95))), minHedgeDelay)
	h.unanswered = slices.DeleteFunc(h.unanswered, func(batch *readBatch) bool {
		p, age := c.peers[batch.node], now.Sub(batch.queuedAt)
		if batch.pendingCount == 0 || p.isAvoided() && c.tryResendLocked(batch) {
			return true
		}
		if latency.OutlierMargin <= age && age < readTimeout {
			c.suspectNodeLocked(now, batch.node, batch.queuedAt)
		}
		// If the node has answered a later batch, this one waits for rows, and would on any replica.
		if age < hedgeDelay || p.answeredBatchTime >= batch.queuedAt || h.budget < batchesPerHedge || c.isOverloadedLocked() || !c.tryResendLocked(batch) {
			return false
		}
		h.budget -= batchesPerHedge
		return true
	})
}

func (c *Client) tryResendLocked(batch *readBatch) bool {
	alternative := c.peers[batch.node].selectAlternative(batch.excludedNode)
	if alternative != nil {
		c.outgoing = append(c.outgoing, batch.buildMessage(alternative.node))
		c.hedgeCount.Add(1)
	}
	return alternative != nil
}

// GetHedgeCount returns the number of messages that have repeated a batch of reads to a second replica.
func (c *Client) GetHedgeCount() uint64 { return c.hedgeCount.Load() }
