package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	dialTimeout        = 2 * time.Second
	defaultIdleTimeout = 15 * time.Second
	// writeTimeout is how long a connection may make no progress before it is replaced.
	writeTimeout = 5 * time.Second
)

// connection carries frames in both directions, whichever node has dialed it.
type connection struct {
	peer   *peer
	socket *netbatch.Socket
	// stream is socket, or the TLS session over it.
	stream io.ReadWriter
	ended  chan struct{} // closed once the last message has been delivered
	// endpoint, which is the peer's, and connectionID are those of the preamble.
	endpoint     Endpoint
	connectionID ClusterID
	// wasUsed is set by each message in either direction.
	wasUsed atomic.Bool

	// mutex guards the remaining fields, and is held from taking a batch until it is written.
	mutex  sync.Mutex
	batch  []message.Message
	buffer []byte
	// sentRoutes is the view whose placements the peer has been sent.
	sentRoutes *Routes
	// sentVersion is the last cluster version that the peer has been sent, or 0.
	sentVersion clusterversion.Version
}

// newConnection closes tcp, and uses a duplicate of it.
func (p *peer) newConnection(tcp net.Conn, endpoint Endpoint, connectionID ClusterID) (*connection, error) {
	if err := setRetransmissionTimeout(tcp); err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	socket, err := p.transport.config.Poller.AdoptPeer(tcp)
	if err != nil {
		return nil, err
	}
	socket.StallTimeout = writeTimeout
	return &connection{peer: p, socket: socket, stream: socket, ended: make(chan struct{}), endpoint: endpoint, connectionID: connectionID}, nil
}

func (p *peer) dialConnection() (*connection, error) {
	t := p.transport
	routes := t.config.Directory.GetRoutes()
	route := routes.GetRoute(p.node)
	if !p.isCurrent(routes, route.Endpoint) {
		return nil, ErrSuperseded
	}
	preamble := Preamble{
		Source: t.config.Endpoint.Host, SourceVirtualNode: t.config.Self, SourceIncarnation: t.config.Endpoint.Incarnation,
		Destination: route.Host, DestinationVirtualNode: p.node, DestinationIncarnation: route.Incarnation, ClusterID: routes.ConnectionID,
	}
	tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(t.lifetime, "tcp", route.Address)
	if err != nil {
		return nil, err
	}
	c, err := p.newConnection(tcp, route.Endpoint, routes.ConnectionID)
	if err != nil {
		return nil, err
	}
	if t.config.NewTLSConfig == nil {
		c.buffer = preamble.Append(nil)
	} else if c.stream, err = p.dialTLS(c.socket, preamble); err != nil {
		return nil, err
	}
	t.goroutines.Go(func() {
		defer context.AfterFunc(t.lifetime, c.closeSocket)()
		c.runReader()
	})
	return c, nil
}

// closeSocket leaves later messages in the queue for the next connection.
func (c *connection) closeSocket() {
	c.peer.accepted.CompareAndSwap(c, nil)
	c.peer.outbound.CompareAndSwap(c, nil)
	_ = c.socket.Close()
}

// isCurrent reports whether routes still has both ends of c.
func (c *connection) isCurrent(routes *Routes) bool {
	return routes.ConnectionID == c.connectionID && c.peer.isCurrent(routes, c.endpoint)
}
