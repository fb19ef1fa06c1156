package readclient

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// This file chooses among the replicas of a node's buckets, from what probe.go has measured (journal/slow-machines.md).

const probeSampleCount = 8

// peer is a node of this region.
type peer struct {
	node txn.NodeID
	set  *replicaSet
	// answeredBatchTime is readBatch.queuedAt of the newest batch of which it has answered a request.
	answeredBatchTime txn.Time
	// indexAwaitedSince is the time of the first read index request after its last answer, or 0.
	indexAwaitedSince txn.Time
	// hasFailed is set if its last read failed, so that only the first reads of a node that is down wait for the timeout.
	hasFailed bool
	// lagProbe is set for a failed node that answers, but whose log is behind.
	lagProbe *shard.ReadRequest
	// slowUntil grows with each probe to which it is an outlier.
	slowUntil      txn.Time
	probeLatencies latency.Window
}

// replicaSet is the nodes that store the same buckets, and the same logs.
type replicaSet struct {
	members []*peer
	// outlier is the one member that has failed or, if none has, the slowest of the slow ones. It may be nil.
	outlier  *peer
	rounds   []*probeRound
	probedAt txn.Time
	// backoffExponent counts the rounds, up to maxBackoffExponent, since one has found a late member or the set was quiet.
	backoffExponent int
}

// newPeers returns the nodes that region can ever have, by ID.
func newPeers(topology *placement.Topology, region txn.Home) []*peer {
	peers := make([]*peer, topology.GetMaxNodeID()+1)
	for index := range topology.GetMaxNodeID() {
		first := txn.NodeID(index + 1)
		if peers[first] != nil || topology.GetLocation(first).Region != region {
			continue
		}
		set := &replicaSet{}
		for _, node := range append([]txn.NodeID{first}, topology.ListBucketReplicas(first)...) {
			peers[node] = &peer{node: node, set: set, probeLatencies: latency.NewWindow(probeSampleCount)}
			set.members = append(set.members, peers[node])
		}
	}
	return peers
}

func (p *peer) isAvoided() bool { return p.hasFailed || p.set.outlier == p }

func (p *peer) getTailLatency() time.Duration { return p.probeLatencies.GetPercentile(99) }

// selectAlternative returns the fastest other replica that is neither avoided nor excludedNode, or nil. Among equals it
// takes that of the next zone, so that each zone serves one other.
func (p *peer) selectAlternative(excludedNode txn.NodeID) (fastest *peer) {
	members := p.set.members
	for offset, index := 1, slices.Index(members, p); offset < len(members); offset++ {
		member := members[(index+offset)%len(members)]
		if member.node != excludedNode && !member.isAvoided() && (fastest == nil || member.getTailLatency() < fastest.getTailLatency()) {
			fastest = member
		}
	}
	return fastest
}

// selectReplicaLocked returns the node to ask for the buckets of owner. A caller that names a node of another zone
// has already had no answer in its own, so only a failure overrides that choice.
func (c *Client) selectReplicaLocked(owner txn.NodeID) txn.NodeID {
	if p := c.peers[owner]; p.hasFailed || p.isAvoided() && c.topology.GetLocation(owner).Zone == c.location.Zone {
		if alternative := p.selectAlternative(0); alternative != nil {
			return alternative.node
		}
	}
	return owner
}

func (s *replicaSet) selectOutlier(now txn.Time) {
	s.outlier = nil
	failedCount := 0
	for _, member := range s.members {
		if member.hasFailed {
			s.outlier, failedCount = member, failedCount+1
		} else if failedCount == 0 && member.slowUntil > now && (s.outlier == nil || member.slowUntil > s.outlier.slowUntil) {
			s.outlier = member
		}
	}
	if failedCount > 1 || len(s.members) < placement.ZonesPerRegion {
		s.outlier = nil
	}
}

// IsAvoided reports whether node, which is in this region, is known to be down or slow.
func (c *Client) IsAvoided(node txn.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.peers[node].isAvoided()
}

// ListOutliers returns the other nodes that are down or slow while both of their replicas answer.
func (c *Client) ListOutliers() (nodes []txn.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.watchedSets {
		if set.outlier != nil && set.outlier.node != c.self {
			nodes = append(nodes, set.outlier.node)
		}
	}
	return nodes
}

func (c *Client) recordResultLocked(node txn.NodeID, status shard.ReadStatus) {
	p := c.peers[node]
	if hasFailed := status == shard.ReadFailed; hasFailed != p.hasFailed && status != shard.ReadBehind {
		if p.hasFailed = hasFailed; !hasFailed {
			p.lagProbe = nil
		}
		c.watchSetLocked(p.set)
		p.set.selectOutlier(c.now)
	}
}

// ReportLag treats node as failed until it is no longer behind request.
func (c *Client) ReportLag(node txn.NodeID, request *shard.ReadRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peers[node].lagProbe = &shard.ReadRequest{
		Span:     txn.Span{Start: slices.Clone(request.Span.Start), End: slices.Clone(request.Span.End)},
		Position: request.Position, Barrier: request.Barrier, IsReverse: request.IsReverse, Limit: 1,
	}
	c.recordResultLocked(node, shard.ReadFailed)
}

// AvoidNode treats node, which is about to stop, as failed until it answers a later probe.
func (c *Client) AvoidNode(now txn.Time, node txn.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordResultLocked(node, shard.ReadFailed)
	c.peers[node].set.probedAt = now
}
