package relay

import (
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A link to a region or zone is up while any of its nodes answers. This file finds the single nodes that do not, and a
// node in another zone of either region through which they do.

const (
	// nodePingTickCount is the highest number of ticks between two pings of a node that is in use.
	nodePingTickCount = placement.ZonesPerRegion
	// usageTickCount is the number of ticks for which a node is in use after a message to it.
	usageTickCount = 50
)

// nodePath is what this node knows of its paths to one other node. Its times are values of Router.tickCount, and 0 means never.
type nodePath struct {
	usedUntil, pingedAt int
	// unansweredSince is the first direct ping after the last direct reply.
	unansweredSince int
	// via relayed a reply at viaAnsweredAt.
	via           txn.NodeID
	viaAnsweredAt int
}

func (p *nodePath) isCut(now int) bool {
	return p.unansweredSince != 0 && now-p.unansweredSince >= maxUnansweredCount
}

// getVia returns the node that relays messages while the direct path is cut, or 0.
func (p *nodePath) getVia(now int) txn.NodeID {
	if !p.isCut(now) || now-p.viaAnsweredAt > maxUnansweredCount {
		return 0
	}
	return p.via
}

// pingRoute is the destination of a ping, and the node that relays it, or 0.
type pingRoute struct{ to, via txn.NodeID }

// useNodePathLocked keeps the paths to node measured, and returns nodePath.getVia.
func (r *Router) useNodePathLocked(node txn.NodeID) txn.NodeID {
	path := &r.nodePaths[node]
	path.usedUntil = r.tickCount + usageTickCount
	return path.getVia(r.tickCount)
}

// appendDirectPingLocked appends a ping of node to routes, and counts it as unanswered.
func (r *Router) appendDirectPingLocked(routes []pingRoute, node txn.NodeID) []pingRoute {
	path := &r.nodePaths[node]
	if path.pingedAt = r.tickCount; path.unansweredSince == 0 {
		path.unansweredSince = r.tickCount
	}
	return append(routes, pingRoute{to: node})
}

// appendNodePingsLocked appends the pings of the nodes that are in use to routes.
func (r *Router) appendNodePingsLocked(routes []pingRoute) []pingRoute {
	for _, node := range r.topology.ListNodes() {
		path := &r.nodePaths[node]
		if path.usedUntil < r.tickCount || node == r.self {
			continue
		}
		if r.tickCount-path.pingedAt >= nodePingTickCount {
			routes = r.appendDirectPingLocked(routes, node)
		}
		if via := path.getVia(r.tickCount); via != 0 {
			routes = append(routes, pingRoute{node, via})
		} else if path.isCut(r.tickCount) {
			routes = r.appendRelayedPingsLocked(routes, node)
		}
	}
	return routes
}

// appendRelayedPingsLocked appends a ping of node through one node of each zone of the two regions, other than the zones of both ends.
func (r *Router) appendRelayedPingsLocked(routes []pingRoute, node txn.NodeID) []pingRoute {
	destination := r.topology.GetLocation(node)
	for region := range txn.NewHomeSet(r.location.Region, destination.Region).All() {
		for zone := range placement.ZonesPerRegion {
			if (region != r.location.Region || zone != r.location.Zone) && (region != destination.Region || zone != destination.Zone) {
				nodes := r.topology.ListZoneNodes(region, zone)
				routes = append(routes, pingRoute{node, nodes[(r.location.Index+r.tickCount)%len(nodes)]})
			}
		}
	}
	return routes
}

// noteRelayedPong records that node has answered through via.
func (r *Router) noteRelayedPong(node, via txn.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if path := &r.nodePaths[node]; path.via == via || path.getVia(r.tickCount) == 0 {
		path.via, path.viaAnsweredAt = via, r.tickCount
	}
}
