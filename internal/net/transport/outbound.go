package transport

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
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
	wakeup     chan struct{} // signalled when the writer goroutine has work
	// outbound is nil while the writer goroutine has no connection.
	outbound                atomic.Pointer[outboundConnection]
	sendMeter, receiveMeter stagetime.Meter

	mutex       sync.Mutex
	queue       []message.Message
	queuedBytes int
	inbound     net.Conn
}

func (p *peer) enqueueMessage(m message.Message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasCapacity := p.queuedBytes < maxQueuedBytes && len(p.queue) < maxQueuedMessages
	if hasCapacity {
		p.queue = append(p.queue, m)
		p.queuedBytes += measureFrame(m)
	}
	return hasCapacity
}

func (p *peer) wakeWriter() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// swapQueue returns the queued messages, and reuses the array of previous for the next ones. It does nothing if
// they exceed maxBytes.
func (p *peer) swapQueue(previous []message.Message, maxBytes int) (batch []message.Message, isTaken bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queuedBytes > maxBytes {
		return nil, false
	}
	batch, p.queue, p.queuedBytes = p.queue, previous[:0], 0
	return batch, true
}

// runWriter writes the queued messages until the Transport is closed.
func (p *peer) runWriter() {
	t := p.transport
	backoff := minBackoff
	for p.waitForMessages() {
		connection, err := p.dialConnection()
		if err != nil {
			// A peer that returns after an outage has no use for a backlog of obsolete messages.
			dropped, _ := p.swapQueue(nil, math.MaxInt)
			t.droppedMessages.Add(uint64(len(dropped)))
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
		if !clock.SleepUnlessDone(t.lifetime, backoff) {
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

// outboundConnection is a connection that this node has dialed.
type outboundConnection struct {
	peer   *peer
	socket net.Conn
	ended  chan struct{} // closed once the socket is

	// mutex guards the remaining fields, and is held from taking a batch until it is written.
	mutex    sync.Mutex
	direct   *directSocket
	batch    []message.Message
	deadline time.Time
	buffer   []byte
	endpoint Endpoint
	// connectionID is that of the preamble.
	connectionID ClusterID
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
		Destination: route.Host, DestinationVirtualNode: p.node, DestinationIncarnation: route.Incarnation, ClusterID: routes.ConnectionID,
	}
	dialer := net.Dialer{Timeout: dialTimeout, Control: setRetransmissionTimeout}
	socket, err := dialer.DialContext(t.lifetime, "tcp", route.Address)
	if err != nil {
		return nil, err
	}
	direct := &directSocket{Conn: netbatch.BypassScheduler(socket)}
	c := &outboundConnection{peer: p, socket: direct, direct: direct, ended: make(chan struct{}), endpoint: route.Endpoint, connectionID: routes.ConnectionID}
	if t.config.NewTLSConfig == nil {
		c.buffer = preamble.Append(nil)
	} else if c.socket, err = p.dialTLS(direct, preamble); err != nil {
		return nil, err
	}
	// The peer never writes, so Read returns when the connection ends. Without it, the first batch
	// after a restart of the peer would be written to the old connection and lost.
	t.goroutines.Go(func() {
		deregister := context.AfterFunc(t.lifetime, c.closeSocket)
		defer deregister()
		_, _ = direct.Read(make([]byte, 1))
		c.closeSocket()
		close(c.ended)
	})
	return c, nil
}

// closeSocket leaves later messages in the queue for the next connection.
func (c *outboundConnection) closeSocket() {
	c.peer.outbound.CompareAndSwap(c, nil)
	_ = c.socket.Close()
}

// writeQueuedMessages writes each batch that accumulates during the previous write, until the
// connection ends.
func (c *outboundConnection) writeQueuedMessages() error {
	c.peer.outbound.Store(c)
	for {
		if err := c.writeQueue(); err != nil {
			return err
		}
		select {
		case <-c.peer.wakeup:
		case <-c.ended:
			return net.ErrClosed
		}
	}
}

// writeQueue completes the last direct write, and then writes the queued messages.
func (c *outboundConnection) writeQueue() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.writeWithDeadline(c.direct, c.direct.unwritten)
	if err != nil {
		return err
	}
	c.direct.unwritten = nil
	batch, _ := c.peer.swapQueue(c.batch, math.MaxInt)
	return c.writeAndRecycle(batch)
}

// writeAndRecycle closes the socket after a failure, so that nothing follows an incomplete frame.
func (c *outboundConnection) writeAndRecycle(batch []message.Message) error {
	c.peer.sendMeter.StartTurn()
	err := c.writeBatch(batch)
	c.peer.sendMeter.EndTurn()
	if err != nil {
		c.peer.transport.droppedMessages.Add(uint64(len(batch)))
		c.closeSocket()
	}
	clear(batch)
	c.batch = batch
	return err
}

// writeBatch reads the routes after batch was taken, so they are as new as those that its senders knew.
func (c *outboundConnection) writeBatch(batch []message.Message) error {
	if routes := c.peer.transport.config.Directory.GetRoutes(); routes != c.sentRoutes {
		if routes.ConnectionID != c.connectionID || !c.peer.isCurrent(routes, c.endpoint) {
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

func (c *outboundConnection) writeBytes(data []byte) error {
	length, err := c.writeWithDeadline(c.socket, data)
	c.peer.transport.sentBytes.Add(uint64(length))
	if c.peer.isWideArea {
		c.peer.transport.wideAreaSentBytes.Add(uint64(length))
	}
	return err
}

// writeWithDeadline fails only if no byte is accepted until a deadline, so a slow link can carry a large
// message. It moves the deadline rarely, because that updates a runtime timer.
func (c *outboundConnection) writeWithDeadline(socket net.Conn, data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		if !c.direct.isNonBlocking && time.Until(c.deadline) < writeTimeout/2 {
			c.deadline = time.Now().Add(writeTimeout)
			if err := socket.SetWriteDeadline(c.deadline); err != nil {
				return writtenBytes, err
			}
		}
		length, err := socket.Write(data[writtenBytes:])
		writtenBytes += length
		if err != nil && (length == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
