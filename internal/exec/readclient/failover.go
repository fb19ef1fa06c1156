package readclient

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// probeInterval is the time between reads that test whether a failed node answers again.
const probeInterval = 100 * time.Millisecond

// failureDetector remembers the nodes whose last read failed, so that only the first reads of a node
// that is down wait for the timeout.
type failureDetector struct {
	failed   []txn.NodeID
	probedAt txn.Time
}

// selectReplicaLocked returns owner, or else the first of its replicas that has not failed.
func (c *Client) selectReplicaLocked(owner txn.NodeID) txn.NodeID {
	if !slices.Contains(c.failures.failed, owner) {
		return owner
	}
	for _, replica := range c.topology.ListBucketReplicas(owner) {
		if !slices.Contains(c.failures.failed, replica) {
			return replica
		}
	}
	return owner
}

func (d *failureDetector) recordResult(node txn.NodeID, status shard.ReadStatus) {
	switch index := slices.Index(d.failed, node); {
	case status == shard.ReadFailed && index < 0:
		d.failed = append(d.failed, node)
	case status != shard.ReadFailed && index >= 0:
		d.failed = slices.Delete(d.failed, index, index+1)
	}
}

func (c *Client) probeFailedNodesLocked(now txn.Time) {
	if len(c.failures.failed) == 0 || !now.HasElapsed(c.failures.probedAt, probeInterval) {
		return
	}
	c.failures.probedAt = now
	// This key belongs to no relation.
	probe := shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(c.location.Region, 0)}, Mode: shard.ReadGuessing, Limit: 1}
	for _, node := range c.failures.failed {
		c.queueReadLocked(now, node, &probe, func(shard.ReadResult) {})
	}
	c.flushLocked()
}
