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
	// mayAwaitRound means that no result is of use before the next round of the region's own home has ended.
	mayAwaitRound bool
}

// QueueRead reads the buckets of owner, a node of this region, and calls done exactly once. It asks a replica
// if owner is known to be down. The status is shard.ReadFailed if that node does not answer.
//
// The request waits for Flush, which the caller must arrange if needsFlush is set. Otherwise an earlier caller does.
func (c *Client) QueueRead(now txn.Time, owner txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsFlush, c.isFlushDue = !c.isFlushDue, true
	c.queueReadLocked(now, c.selectReplicaLocked(owner), request, done)
	return needsFlush
}

func (c *Client) queueReadLocked(now txn.Time, node txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) {
	batch := c.addPendingReadLocked(now, message.ReadRequest, pendingRead{node: node, done: done})
	batch.mayAwaitRound = batch.mayAwaitRound && request.Mode == shard.ReadAtFrontier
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
		c.batches = append(c.batches, readBatch{node: read.node, kind: kind, public: make(codec.Writer, 0, initialBatchBytes), mayAwaitRound: true})
	}
	return &c.batches[index]
}

// Flush sends the queued reads, in one write for each node. Those that overlap a round of the read index go out with it.
func (c *Client) Flush() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.isFlushDue = false
	c.flushLocked()
}

func (c *Client) flushLocked() {
	c.outgoing, c.zoneIndexRequests = append(c.outgoing, c.zoneIndexRequests...), c.zoneIndexRequests[:0]
	c.batches = slices.DeleteFunc(c.batches, func(batch readBatch) (isSent bool) {
		if batch.mayAwaitRound && c.rounds[ownHomeRounds].next != nil {
			return false
		}
		c.outgoing = append(c.outgoing, message.Message{To: batch.node, Kind: batch.kind, Public: batch.public, Personal: batch.personal})
		c.sentBatchCount.Add(1)
		return true
	})
}

// releaseBatchesLocked follows the start of a round.
func (c *Client) releaseBatchesLocked() {
	for i := range c.batches {
		c.batches[i].mayAwaitRound = false
	}
	if !c.isFlushDue {
		c.flushLocked()
	}
}

// queueIndexRequestLocked lets a request to another node of this zone share the write of a Flush that is due. The round
// has to wait for another zone anyway.
func (c *Client) queueIndexRequestLocked(request message.Message) {
	if location := c.topology.GetLocation(request.To); c.isFlushDue && location.Zone == c.location.Zone && location != c.location {
		c.zoneIndexRequests = append(c.zoneIndexRequests, request)
	} else {
		c.outgoing = append(c.outgoing, request)
	}
}

// GetSentBatchCount returns the number of messages that have carried reads.
func (c *Client) GetSentBatchCount() uint64 { return c.sentBatchCount.Load() }
