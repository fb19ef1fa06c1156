package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const readBufferSize = 64 << 10

// Serve delivers the messages of an accepted connection until it fails or the Transport is closed.
func (t *Transport) Serve(connection net.Conn, preamble Preamble) {
	t.serving.RLock()
	defer t.serving.RUnlock()
	if t.lifetime.Err() != nil {
		return
	}
	defer context.AfterFunc(t.lifetime, func() { _ = connection.Close() })()
	if err := t.receiveMessages(netbatch.BypassScheduler(connection), preamble); errors.Is(err, errProtocol) {
		t.refusals.report(t.config.Logger, connection, err)
	}
}

func (t *Transport) receiveMessages(connection net.Conn, preamble Preamble) error {
	source, err := t.identifyPeer(preamble)
	if err != nil {
		return err
	}
	var input io.Reader = connection
	if t.config.NewTLSConfig != nil {
		if input, err = t.acceptTLS(connection, preamble); err != nil {
			return err
		}
	}
	source.replaceInbound(connection)
	deliveries := &deliveryReader{input: input, transport: t, meter: &source.receiveMeter}
	defer source.receiveMeter.EndTurn()
	defer deliveries.finishDeliveries()
	reader := bufio.NewReaderSize(deliveries, readBufferSize)
	for {
		m, err := readMessage(reader, !source.isWideArea)
		switch routes := t.config.Directory.GetRoutes(); {
		case err != nil:
			return fmt.Errorf("node %d: %w", source.node, err)
		case routes.ConnectionID != preamble.ClusterID || !source.isCurrent(routes, preamble.getSourceEndpoint()):
			return ErrSuperseded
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

// deliveryReader finishes the work of the delivered messages before each read, which may block.
type deliveryReader struct {
	input        io.Reader
	transport    *Transport
	meter        *stagetime.Meter
	hasDelivered bool
}

func (r *deliveryReader) Read(buffer []byte) (int, error) {
	r.finishDeliveries()
	r.meter.EndTurn()
	defer r.meter.StartTurn()
	return r.input.Read(buffer)
}

func (r *deliveryReader) finishDeliveries() {
	if !r.hasDelivered {
		return
	}
	r.hasDelivered = false
	if r.transport.config.AfterDelivery != nil {
		r.transport.config.AfterDelivery()
	}
	r.transport.Flush()
}

func (t *Transport) identifyPeer(preamble Preamble) (*peer, error) {
	from := preamble.SourceVirtualNode
	switch {
	case preamble.Destination != t.config.Endpoint.Host || preamble.DestinationVirtualNode != t.config.Self:
		return nil, fmt.Errorf("%w: destination is virtual node %d of node %d, expected %d of %d", errProtocol,
			preamble.DestinationVirtualNode, preamble.Destination, t.config.Self, t.config.Endpoint.Host)
	case int(from) >= len(t.peers) || t.peers[from] == nil:
		return nil, fmt.Errorf("%w: source %d is not a peer", errProtocol, from)
	case preamble.DestinationIncarnation != t.config.Endpoint.Incarnation ||
		!t.peers[from].isCurrent(t.config.Directory.GetRoutes(), preamble.getSourceEndpoint()):
		// Whichever end has the older placement learns the newer one from another node.
		return nil, ErrSuperseded
	}
	return t.peers[from], nil
}

// replaceInbound closes the peer's previous connection, which may be half-open after a partition.
func (p *peer) replaceInbound(connection net.Conn) {
	p.mutex.Lock()
	previous := p.inbound
	p.inbound = connection
	p.mutex.Unlock()
	if previous != nil {
		_ = previous.Close()
	}
}
