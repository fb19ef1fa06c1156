package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	// A queue accepts a message of any size while it is below both limits.
	maxQueuedBytes    = 32 << 20
	maxQueuedMessages = 1 << 16
	// coalescingLimit is the size at which the write buffer is flushed, and from which a payload is
	// written without being copied.
	coalescingLimit = 256 << 10

	dialTimeout = 2 * time.Second
	// writeTimeout is how long a connection may make no progress before it is replaced.
	writeTimeout = 5 * time.Second
	minBackoff   = 5 * time.Millisecond
	maxBackoff   = 100 * time.Millisecond
)

// peer holds the state of both directions of the link with one node.
type peer struct {
	transport  *Transport
	node       txn.NodeID
	isWideArea bool
	wakeup     chan struct{} // signalled when queue becomes non-empty

	mutex       sync.Mutex
	queue       []message.Message
	queuedBytes int
	inbound     net.Conn
}

func (p *peer) enqueueMessage(m message.Message) bool {
	p.mutex.Lock()
	count := len(p.queue)
	hasCapacity := p.queuedBytes < maxQueuedBytes && count < maxQueuedMessages
	if hasCapacity {
		p.queue = append(p.queue, m)
		p.queuedBytes += measureFrame(m)
	}
	p.mutex.Unlock()
	if count == 0 {
		select {
		case p.wakeup <- struct{}{}:
		default:
		}
	}
	return hasCapacity
}

func (p *peer) isNextMessage(kind message.Kind) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.queue) > 0 && p.queue[0].Kind == kind
}

// swapQueue returns the queued messages, and reuses the array of previous for the next ones.
func (p *peer) swapQueue(previous []message.Message) []message.Message {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := p.queue
	p.queue, p.queuedBytes = previous[:0], 0
	return batch
}

// runWriter writes the queued messages until the Transport is closed.
func (p *peer) runWriter() {
	t := p.transport
	backoff := minBackoff
	for p.waitForMessages() {
		connection, err := p.dialConnection()
		if err != nil {
			// A peer that returns after an outage has no use for a backlog of obsolete messages.
			t.droppedMessages.Add(uint64(len(p.swapQueue(nil))))
		} else {
			start := time.Now()
			err = connection.writeQueuedMessages()
			connection.closeSocket()
			t.config.Logger.Debug("peer connection ended", "peer", p.node, "error", err)
			// A proxy that accepts and then closes each connection does not reset the backoff.
			if time.Since(start) > maxBackoff {
				backoff = minBackoff
			}
		}
		if !waitForDelay(t.lifetime, backoff) {
			return
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// waitForMessages returns true once the queue is not empty, or false if the Transport is closed.
func (p *peer) waitForMessages() bool {
	for {
		p.mutex.Lock()
		isEmpty := len(p.queue) == 0
		p.mutex.Unlock()
		if !isEmpty {
			return true
		}
		select {
		case <-p.wakeup:
		case <-p.transport.lifetime.Done():
			return false
		}
	}
}

// outboundConnection is used by its peer's writer goroutine only, except for closeSocket.
type outboundConnection struct {
	peer     *peer
	socket   net.Conn
	ended    chan struct{} // closed once the socket is
	deadline time.Time
	buffer   []byte
	endpoint Endpoint
	// sentRoutes is the view whose placements the peer has been sent.
	sentRoutes *Routes
}

func (p *peer) dialConnection() (*outboundConnection, error) {
	t := p.transport
	routes := t.config.Directory.GetRoutes()
	route := routes.ByVirtualNode[p.node-1]
	if !p.isCurrent(routes, route.Endpoint) {
		return nil, ErrSuperseded
	}
	preamble := Preamble{
		Source: t.config.Endpoint.Host, SourceVirtualNode: t.config.Self, SourceIncarnation: t.config.Endpoint.Incarnation,
		Destination: route.Host, DestinationVirtualNode: p.node, DestinationIncarnation: route.Incarnation, ClusterID: routes.ClusterID,
	}
	dialer := net.Dialer{Timeout: dialTimeout, Control: setRetransmissionTimeout}
	socket, err := dialer.DialContext(t.lifetime, "tcp", route.Address)
	if err != nil {
		return nil, err
	}
	socket = netbatch.BypassScheduler(socket)
	c := &outboundConnection{peer: p, socket: socket, ended: make(chan struct{}), endpoint: route.Endpoint}
	if t.config.NewTLSConfig == nil {
		c.buffer = preamble.Append(nil)
	} else if c.socket, err = p.dialTLS(socket, preamble); err != nil {
		return nil, err
	}
	// The peer never writes, so Read returns when the connection ends. Without it, the first batch
	// after a restart of the peer would be written to the old connection and lost.
	t.goroutines.Go(func() {
		deregister := context.AfterFunc(t.lifetime, c.closeSocket)
		defer deregister()
		_, _ = socket.Read(make([]byte, 1))
		c.closeSocket()
		close(c.ended)
	})
	return c, nil
}

func (c *outboundConnection) closeSocket() { _ = c.socket.Close() }

// writeQueuedMessages writes each batch that accumulates during the previous write, until the
// connection ends.
func (c *outboundConnection) writeQueuedMessages() error {
	var batch []message.Message
	for {
		batch = c.peer.swapQueue(batch)
		if err := c.writeBatch(batch); err != nil {
			c.peer.transport.droppedMessages.Add(uint64(len(batch)))
			return err
		}
		clear(batch)
		select {
		case <-c.peer.wakeup:
			// This goroutine would run before the other sessions that one read index has woken.
			if c.peer.isNextMessage(message.ReadRequest) {
				runtime.Gosched()
			}
		case <-c.ended:
			return net.ErrClosed
		}
	}
}

// writeBatch reads the routes after batch was taken, so they are as new as those that its senders knew.
func (c *outboundConnection) writeBatch(batch []message.Message) error {
	if routes := c.peer.transport.config.Directory.GetRoutes(); routes != c.sentRoutes {
		if !c.peer.isCurrent(routes, c.endpoint) {
			return ErrSuperseded
		}
		if c.sentRoutes = routes; len(routes.Placements) > 0 {
			batch = append([]message.Message{{Kind: message.Placements, Public: routes.Placements}}, batch...)
		}
	}
	for _, m := range batch {
		if err := c.writeMessage(m); err != nil {
			return err
		}
	}
	return c.flushBuffer()
}

func (c *outboundConnection) writeMessage(m message.Message) error {
	frame, rest := splitMessage(m)
	c.buffer = appendFrameHeader(c.buffer, frame)
	for _, part := range [...][]byte{frame.Public, frame.Personal} {
		if err := c.writePart(part); err != nil {
			return err
		}
	}
	if frame.Kind == message.Continued {
		return c.writeMessage(rest)
	}
	return nil
}

func (c *outboundConnection) writePart(part []byte) error {
	if len(c.buffer)+len(part) > coalescingLimit {
		if err := c.flushBuffer(); err != nil {
			return err
		}
	}
	if len(part) > coalescingLimit {
		return c.writeBytes(part)
	}
	c.buffer = append(c.buffer, part...)
	return nil
}

func (c *outboundConnection) flushBuffer() error {
	err := c.writeBytes(c.buffer)
	c.buffer = c.buffer[:0]
	return err
}

// writeBytes fails only if no byte is accepted until a deadline, so a slow link can carry a large
// message. It moves the deadline rarely, because that updates a runtime timer.
func (c *outboundConnection) writeBytes(data []byte) error {
	for len(data) > 0 {
		if time.Until(c.deadline) < writeTimeout/2 {
			c.deadline = time.Now().Add(writeTimeout)
			if err := c.socket.SetWriteDeadline(c.deadline); err != nil {
				return err
			}
		}
		length, err := c.socket.Write(data)
		c.peer.transport.sentBytes.Add(uint64(length))
		if c.peer.isWideArea {
			c.peer.transport.wideAreaSentBytes.Add(uint64(length))
		}
		if err != nil && (length == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		data = data[length:]
	}
	return nil
}
