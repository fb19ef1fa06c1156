package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

const readBufferSize, maxBytesBetweenYields = 64 << 10, 256 << 10

// Serve delivers the messages of an accepted connection until it fails or the Transport is closed.
func (t *Transport) Serve(socket net.Conn, preamble Preamble) {
	t.serving.RLock()
	defer t.serving.RUnlock()
	if t.lifetime.Err() == nil {
		t.reportViolation(socket, t.serveAccepted(socket, preamble))
	}
}

// reportViolation counts err, which has ended the connection of socket, if it is a protocol violation.
func (t *Transport) reportViolation(socket net.Conn, err error) {
	if errors.Is(err, errProtocol) {
		t.refusals.report(t.config.Logger, socket, err)
	}
}

func (t *Transport) serveAccepted(socket net.Conn, preamble Preamble) error {
	source, err := t.identifyPeer(preamble)
	if err != nil {
		return err
	}
	c, err := source.newConnection(socket, preamble.getSourceEndpoint(), preamble.ClusterID)
	if err != nil {
		return err
	}
	defer c.closeSocket()
	defer context.AfterFunc(t.lifetime, c.closeSocket)()
	if t.config.NewTLSConfig != nil {
		if c.stream, err = t.acceptTLS(c.socket, preamble); err != nil {
			return err
		}
	}
	source.replaceAccepted(c)
	c.runReader()
	return nil
}

// runReader delivers the messages of c in a task of the event loop. It returns once c has ended, and is closed.
func (c *connection) runReader() {
	c.socket.StartTask(func(task *eventloop.Task) {
		c.peer.transport.reportViolation(c.socket, c.receiveMessages(task))
		c.closeSocket()
		close(c.ended)
	})
	<-c.ended
}

func (c *connection) receiveMessages(task *eventloop.Task) error {
	source, t := c.peer, c.peer.transport
	deliveries := &deliveryReader{connection: c, transport: t, task: task, meter: &source.receiveMeter}
	defer source.receiveMeter.EndTurn()
	defer deliveries.finishDeliveries()
	reader := bufio.NewReaderSize(deliveries, readBufferSize)
	for {
		m, err := readMessage(reader, !source.isWideArea)
		switch {
		case err != nil:
			return fmt.Errorf("node %d: %w", source.node, err)
		case !c.isCurrent(t.config.Directory.GetRoutes()):
			return ErrSuperseded
		case m.Kind == message.ClusterVersion:
			if err := c.receiveVersion(m); err != nil {
				return err
			}
		case m.Kind != message.Placements:
			m.From, m.To = source.node, t.config.Self
			t.config.Deliver(m)
			deliveries.hasDelivered = true
		default:
			if err := t.config.Directory.Merge(m.Public, source.isWideArea); errors.Is(err, ErrSuperseded) {
				return err
			} else if err != nil {
				return fmt.Errorf("%w: placements of node %d: %w", errProtocol, source.node, err)
			}
		}
	}
}

// deliveryReader schedules the work of the delivered messages before each read, which may park task.
type deliveryReader struct {
	connection   *connection
	transport    *Transport
	task         *eventloop.Task
	meter        *stagetime.Meter
	hasDelivered bool
	// readBytes counts the input since task last yielded. Under continuous input it would never park.
	readBytes int
}

func (r *deliveryReader) Read(buffer []byte) (int, error) {
	r.finishDeliveries()
	r.meter.EndTurn()
	defer r.meter.StartTurn()
	if r.readBytes >= maxBytesBetweenYields {
		r.readBytes = 0
		r.task.Yield()
	}
	length, err := r.connection.stream.Read(buffer)
	r.connection.wasUsed.Store(true)
	r.readBytes += length
	// The direct replies precede the callbacks that these messages will wake.
	r.transport.urgentFlush.Wake()
	return length, err
}

func (r *deliveryReader) finishDeliveries() {
	if r.hasDelivered {
		r.hasDelivered = false
		r.transport.afterDelivery.Wake()
	}
}

func (t *Transport) identifyPeer(preamble Preamble) (*peer, error) {
	from := preamble.SourceVirtualNode
	switch {
	case preamble.Destination != t.config.Endpoint.Host || preamble.DestinationVirtualNode != t.config.Self:
		return nil, fmt.Errorf("%w: destination is virtual node %d of node %d, expected %d of %d", errProtocol,
			preamble.DestinationVirtualNode, preamble.Destination, t.config.Self, t.config.Endpoint.Host)
	case !t.config.Topology.HasNode(from) || from == t.config.Self:
		return nil, fmt.Errorf("%w: source %d is not a peer", errProtocol, from)
	case preamble.DestinationIncarnation != t.config.Endpoint.Incarnation ||
		!t.getPeer(from).isCurrent(t.config.Directory.GetRoutes(), preamble.getSourceEndpoint()):
		// Whichever end has the older placement learns the newer one from another node.
		return nil, ErrSuperseded
	}
	return t.getPeer(from), nil
}
