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
	// lagProbes holds the probes of the failed nodes that answer, but whose logs are behind.
	lagProbes map[txn.NodeID]shard.ReadRequest
}

// newProbe returns a read of a key of home that belongs to no relation.
func newProbe(home txn.Home) shard.ReadRequest {
	return shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(home, 0)}, Mode: shard.ReadGuessing, Limit: 1}
}

// ReportLag treats node as failed until it is no longer behind request.
func (c *Client) ReportLag(node txn.NodeID, request *shard.ReadRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	probe := shard.ReadRequest{
		Span:     txn.Span{Start: slices.Clone(request.Span.Start), End: slices.Clone(request.Span.End)},
		Position: request.Position, Barrier: request.Barrier, IsReverse: request.IsReverse, Limit: 1,
	}
	if c.failures.lagProbes == nil {
		c.failures.lagProbes = map[txn.NodeID]shard.ReadRequest{}
	}
	c.failures.lagProbes[node] = probe
	c.failures.recordResult(node, shard.ReadFailed)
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
	case status != shard.ReadFailed && status != shard.ReadBehind && index >= 0:
		delete(d.lagProbes, node)
		d.failed = slices.Delete(d.failed, index, index+1)
	}
}

func (c *Client) probeFailedNodesLocked(now txn.Time) {
	if len(c.failures.failed) == 0 || !now.HasElapsed(c.failures.probedAt, probeInterval) {
		return
	}
	c.failures.probedAt = now
	for _, node := range c.failures.failed {
		probe, isLagging := c.failures.lagProbes[node]
		if !isLagging {
			probe = newProbe(c.location.Region)
		}
		c.queueReadLocked(now, node, &probe, func(shard.ReadResult) {})
	}
	c.flushLocked()
}
