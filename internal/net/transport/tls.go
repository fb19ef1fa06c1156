package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// With TLS the Preamble stays in clear, so that a proxy can route by it. The handshake follows, in
// which each end proves that it is the node that the Preamble names.

// handshakeTimeout covers a round trip between regions and the signatures of a busy node.
const handshakeTimeout = 5 * time.Second

// dialTLS sends the preamble and performs the handshake. It closes socket if it fails.
func (p *peer) dialTLS(socket net.Conn, preamble Preamble) (io.ReadWriter, error) {
	t := p.transport
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	records := &recordBuffer{Conn: socket}
	session := tls.Client(records, t.config.NewTLSConfig(preamble.Destination, preamble.DestinationVirtualNode))
	_, err := socket.Write(preamble.Append(nil))
	if err == nil {
		err = session.HandshakeContext(ctx)
	}
	if err != nil {
		if ctx.Err() == nil && !isConnectionLoss(err) {
			t.refusals.report(t.config.Logger, socket, fmt.Errorf("node %d: %w", p.node, err))
		}
		return nil, errors.Join(err, socket.Close())
	}
	records.isBuffering = true
	return &encryptedStream{session: session, records: records}, nil
}

// acceptTLS performs the handshake with the source of preamble, and returns the stream of frames.
func (t *Transport) acceptTLS(socket net.Conn, preamble Preamble) (io.ReadWriter, error) {
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	records := &recordBuffer{Conn: socket}
	session := tls.Server(records, t.config.NewTLSConfig(preamble.Source, preamble.SourceVirtualNode))
	err := session.HandshakeContext(ctx)
	if err != nil && ctx.Err() == nil && !isConnectionLoss(err) {
		err = fmt.Errorf("%w: TLS handshake with node %d: %w", errProtocol, preamble.Source, err)
	}
	records.isBuffering = true
	return &encryptedStream{session: session, records: records}, err
}

func isConnectionLoss(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// recordBuffer collects TLS records, which crypto/tls would write with one system call for each 16 KiB.
type recordBuffer struct {
	net.Conn
	isBuffering bool
	// mutex guards data, because a read of the session may write an alert.
	mutex sync.Mutex
	data  []byte
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	if !b.isBuffering {
		return b.Conn.Write(record)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = append(b.data, record...)
	return len(record), nil
}

// swapRecords returns the collected records, and reuses the array of previous for the next ones.
func (b *recordBuffer) swapRecords(previous []byte) (records []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	records, b.data = b.data, previous[:0]
	return records
}

// encryptedStream is a TLS session after its handshake.
type encryptedStream struct {
	session *tls.Conn
	records *recordBuffer
	written []byte
}

func (s *encryptedStream) Read(buffer []byte) (int, error) { return s.session.Read(buffer) }

// Write passes the socket the records of coalescingLimit bytes at a time.
func (s *encryptedStream) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += coalescingLimit {
		if _, err := s.session.Write(data[offset:min(offset+coalescingLimit, len(data))]); err != nil {
			return offset, err
		}
		s.written = s.records.swapRecords(s.written)
		if _, err := s.records.Conn.Write(s.written); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}
