package transport

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A virtual node that has moved may still run at its old host. So no message may reach that incarnation
// from a node that knows of the move, directly or through other nodes: each connection carries the sender's
// placements ahead of the messages that follow their adoption. journal/membership.md has the argument.

// ErrSuperseded ends a connection on whose placements or ConnectionID its two ends differ. That is no protocol violation.
var ErrSuperseded = errors.New("one end of the connection has an outdated placement")

// Endpoint identifies one incarnation of a virtual node.
type Endpoint struct {
	// Host is the ID of the process that runs it.
	Host txn.NodeID
	// Incarnation grows with each move.
	Incarnation uint32
}

// Route says where a virtual node runs.
type Route struct {
	Endpoint
	Address string
}

// Routes is an immutable view of the whole cluster.
type Routes struct {
	// ConnectionID is the Preamble.ClusterID of every open connection. Unlike ClusterID, it changes with each recovery.
	ClusterID, ConnectionID ClusterID
	// ByVirtualNode is indexed by NodeID-1. It may omit the virtual nodes that no placement has, or have the zero Route for them.
	ByVirtualNode []Route
	// Placements is the argument of Directory.Merge that gives another process this view. It is empty
	// until the first change.
	Placements []byte
}

// GetRoute returns the zero Route if no placement has virtualNode.
func (r *Routes) GetRoute(virtualNode txn.NodeID) Route {
	if int(virtualNode) > len(r.ByVirtualNode) {
		return Route{}
	}
	return r.ByVirtualNode[virtualNode-1]
}

// Directory holds the newest Routes of a process. Its methods are goroutine-safe.
type Directory interface {
	// GetRoutes returns the same pointer until a change.
	GetRoutes() *Routes
	// Merge durably adopts those of another process's placements that are newer. If that process is
	// foreign and has a newer one of this process's region, it adopts none and returns ErrSuperseded.
	Merge(placements []byte, isForeign bool) error
}

// isCurrent reports whether routes has this Transport's incarnation, and endpoint for p.
func (p *peer) isCurrent(routes *Routes, endpoint Endpoint) bool {
	config := &p.transport.config
	return endpoint.Host != 0 && routes.GetRoute(p.node).Endpoint == endpoint && routes.GetRoute(config.Self).Endpoint == config.Endpoint
}
