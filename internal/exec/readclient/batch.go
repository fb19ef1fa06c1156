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

// readBatch is the requests of one kind for one node that wait for Flush.
type readBatch struct {
	node             txn.NodeID
	kind             message.Kind
	public, personal codec.Writer
}

// QueueRead reads the buckets of owner, a node of this region, and calls done exactly once. It asks a replica
// if owner is known to be down. The status is shard.ReadFailed if that node does not answer.
//
// The request waits for Flush, which the caller must arrange if needsFlush is set. Otherwise an earlier caller does.
func (c *Client) QueueRead(now txn.Time, owner txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsFlush = len(c.batches) == 0
	c.queueReadLocked(now, c.selectReplicaLocked(owner), request, done)
	return needsFlush
}

func (c *Client) queueReadLocked(now txn.Time, node txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) {
	batch := c.addPendingReadLocked(now, message.ReadRequest, pendingRead{node: node, done: done})
	shard.AppendReadRequest(&batch.public, c.lastReadID, request)
}

// addPendingReadLocked gives read the ID lastReadID, and returns the batch for its request.
func (c *Client) addPendingReadLocked(now txn.Time, kind message.Kind, read pendingRead) *readBatch {
	c.lastReadID++
	c.reads[c.lastReadID], c.readsSentAt = read, append(c.readsSentAt, now)
	index := slices.IndexFunc(c.batches, func(batch readBatch) bool {
		return batch.node == read.node && batch.kind == kind && len(batch.public) < maxBatchBytes
	})
	if index < 0 {
		index = len(c.batches)
		c.batches = append(c.batches, readBatch{node: read.node, kind: kind, public: make(codec.Writer, 0, initialBatchBytes)})
	}
	return &c.batches[index]
}

// Flush sends the queued reads, in one message for each node unless they exceed maxBatchBytes.
func (c *Client) Flush() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.flushLocked()
}

func (c *Client) flushLocked() {
	for _, batch := range c.batches {
		c.outgoing = append(c.outgoing, message.Message{To: batch.node, Kind: batch.kind, Public: batch.public, Personal: batch.personal})
	}
	c.sentBatchCount.Add(uint64(len(c.batches)))
	clear(c.batches)
	c.batches = c.batches[:0]
}

// GetSentBatchCount returns the number of messages that have carried reads.
func (c *Client) GetSentBatchCount() uint64 { return c.sentBatchCount.Load() }
