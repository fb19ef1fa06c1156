package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	preambleTimeout  = 30 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	readBufferSize   = 64 << 10
	// spareConnectionCount bounds the inbound connections in excess of two per peer.
	spareConnectionCount = 64
)

func (t *Transport) acceptConnections() {
	slots := make(chan struct{}, 2*len(t.peers)+spareConnectionCount)
	for {
		connection, err := t.config.Listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !t.waitForDelay(acceptRetryDelay) {
				return
			}
			t.config.Logger.Warn("failed to accept a peer connection", "error", err)
			continue
		}
		select {
		case slots <- struct{}{}:
			t.goroutines.Go(func() {
				t.serveConnection(connection)
				<-slots
			})
		default:
			_ = connection.Close()
		}
	}
}

// waitForDelay returns false if the Transport is closed before delay has passed.
func (t *Transport) waitForDelay(delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-t.lifetime.Done():
		return false
	}
}

func (t *Transport) serveConnection(connection net.Conn) {
	deregister := context.AfterFunc(t.lifetime, func() { _ = connection.Close() })
	defer deregister()
	if err := t.receiveMessages(connection); errors.Is(err, errProtocol) {
		t.reportRefusal(connection, err)
	}
	_ = connection.Close()
}

// receiveMessages delivers the messages of connection until it fails.
func (t *Transport) receiveMessages(connection net.Conn) error {
	source, err := t.identifyPeer(connection)
	if err != nil {
		return err
	}
	var input io.Reader = connection
	if t.config.NewTLSConfig != nil {
		if input, err = t.acceptTLS(connection, source); err != nil {
			return err
		}
	}
	source.replaceInbound(connection)
	reader := bufio.NewReaderSize(input, readBufferSize)
	for {
		m, err := readFrame(reader, !source.isWideArea)
		if err != nil {
			return fmt.Errorf("node %d: %w", source.node, err)
		}
		m.From, m.To = source.node, t.config.Self
		t.config.Deliver(m)
	}
}

func (t *Transport) identifyPeer(connection net.Conn) (*peer, error) {
	if err := connection.SetReadDeadline(time.Now().Add(preambleTimeout)); err != nil {
		return nil, err
	}
	preamble, err := ReadPreamble(connection)
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) {
		return nil, err
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errProtocol, err)
	case preamble.Destination != t.config.Self:
		return nil, fmt.Errorf("%w: destination is node %d, expected %d", errProtocol, preamble.Destination, t.config.Self)
	case int(preamble.Source) >= len(t.peers) || t.peers[preamble.Source] == nil:
		return nil, fmt.Errorf("%w: source %d is not a peer", errProtocol, preamble.Source)
	}
	return t.peers[preamble.Source], connection.SetReadDeadline(time.Time{})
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
