package readclient

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	initialBatchBytes = 8 * shard.TypicalReadRequestBytes
	// maxBatchBytes bounds the requests that their owner serves before it reads its next message.
	maxBatchBytes = 256 * shard.TypicalReadRequestBytes
)

// readBatch is the requests of one kind for one node that share a message.
type readBatch struct {
	node txn.NodeID
	kind message.Kind
	// isDirect keeps the replicas of node from answering, and excludedNode one of them.
	isDirect         bool
	excludedNode     txn.NodeID
	public, personal codec.Writer
	queuedAt         txn.Time
	// pendingCount is the number of unanswered requests, and hasAnswer is set once it has decreased.
	pendingCount int
	hasAnswer    bool
}

func (b *readBatch) buildMessage(to txn.NodeID) message.Message {
	return message.Message{To: to, Kind: b.kind, Public: b.public, Personal: b.personal}
}

// QueueRead reads the buckets of owner, a node of this region, and calls done exactly once. It asks a replica
// if owner is down or slow. The status is shard.ReadFailed if no node answers.
//
// The request waits for Flush, which the caller must arrange if needsFlush is set. Otherwise an earlier caller does.
func (c *Client) QueueRead(now txn.Time, owner txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsFlush = len(c.batches) == 0
	c.queueReadLocked(now, pendingRead{node: c.selectReplicaLocked(owner), done: done}, request)
	return needsFlush
}

// QueueDirectRead is QueueRead without failover: if node is known to have failed, done gets ReadFailed at once.
func (c *Client) QueueDirectRead(now txn.Time, node txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peers[node].hasFailed {
		done(shard.ReadResult{Status: shard.ReadFailed})
		return false
	}
	needsFlush = len(c.batches) == 0
	c.queueReadLocked(now, pendingRead{node: node, isDirect: true, done: done}, request)
	return needsFlush
}

func (c *Client) queueReadLocked(now txn.Time, read pendingRead, request *shard.ReadRequest) {
	batch := c.addPendingReadLocked(now, message.ReadRequest, read)
	shard.AppendReadRequest(&batch.public, c.lastReadID, request)
}

// addPendingReadLocked gives read the ID lastReadID, and returns the batch for its request.
func (c *Client) addPendingReadLocked(now txn.Time, kind message.Kind, read pendingRead) *readBatch {
	index := slices.IndexFunc(c.batches, func(batch *readBatch) bool {
		return batch.node == read.node && batch.kind == kind && batch.isDirect == read.isDirect && batch.excludedNode == read.excludedNode && len(batch.public) < maxBatchBytes
	})
	if index < 0 {
		index = len(c.batches)
		c.batches = append(c.batches, &readBatch{
			node: read.node, kind: kind, isDirect: read.isDirect, excludedNode: read.excludedNode, public: make(codec.Writer, 0, initialBatchBytes), queuedAt: now,
		})
	}
	read.batch = c.batches[index]
	read.batch.pendingCount++
	c.lastReadID++
	c.reads[c.lastReadID], c.readsSentAt = read, append(c.readsSentAt, now)
	return read.batch
}

// takeReadLocked removes the pending read with id, which sender has answered. If isError is set and sender got only a hedge,
// the read stays pending, since its first node may still serve it.
func (c *Client) takeReadLocked(id uint64, sender txn.NodeID, isError bool) (_ pendingRead, isTaken bool) {
	read, isPending := c.reads[id]
	if !isPending || isError && sender != read.node {
		return read, false
	}
	delete(c.reads, id)
	batch := read.batch
	if batch.pendingCount--; !batch.hasAnswer && !isError {
		p := c.peers[sender]
		batch.hasAnswer, p.answeredBatchTime = true, min(max(p.answeredBatchTime, batch.queuedAt), c.now)
		if !batch.isDirect {
			c.hedger.latencies.AddSample(c.now.Sub(batch.queuedAt))
		}
	}
	return read, true
}

// Flush sends the queued reads, in one message for each node unless they exceed maxBatchBytes.
func (c *Client) Flush() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if index := slices.IndexFunc(c.batches, func(batch *readBatch) bool { return batch.kind == message.StatementRequest }); index >= 0 {
		c.statementsSentAt = c.batches[index].queuedAt
		c.sendDeferredBatchesLocked(c.statementsSentAt)
	}
	c.sentBatchCount.Add(uint64(len(c.batches)))
	c.flushSelectedLocked(func(*readBatch) bool { return true })
}

func (c *Client) flushSelectedLocked(isSelected func(*readBatch) bool) {
	c.batches = slices.DeleteFunc(c.batches, func(batch *readBatch) bool {
		if !isSelected(batch) {
			return false
		}
		if c.outgoing = append(c.outgoing, batch.buildMessage(batch.node)); !batch.isDirect {
			c.hedger.addBatch(batch)
		}
		return true
	})
}

// GetSentBatchCount returns the number of messages that have carried reads.
func (c *Client) GetSentBatchCount() uint64 { return c.sentBatchCount.Load() }
