package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

// With TLS the Preamble stays in clear, so that a proxy can route by it. The handshake follows, in
// which each end proves that it is the node that the Preamble names.

// handshakeTimeout covers a round trip between regions and the signatures of a busy node.
const handshakeTimeout = 5 * time.Second

// dialTLS sends the preamble and performs the handshake. It closes socket if it fails.
func (p *peer) dialTLS(socket net.Conn, preamble Preamble) (net.Conn, error) {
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
	return &encryptingConnection{Conn: socket, session: session, records: records}, nil
}

// acceptTLS performs the handshake with the source of preamble, and returns the reader of its frames.
func (t *Transport) acceptTLS(socket net.Conn, preamble Preamble) (io.Reader, error) {
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	session := tls.Server(socket, t.config.NewTLSConfig(preamble.Source, preamble.SourceVirtualNode))
	err := session.HandshakeContext(ctx)
	if err != nil && ctx.Err() == nil && !isConnectionLoss(err) {
		err = fmt.Errorf("%w: TLS handshake with node %d: %w", errProtocol, preamble.Source, err)
	}
	return session, err
}

func isConnectionLoss(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// recordBuffer collects TLS records, which crypto/tls would write with one system call for each 16 KiB.
type recordBuffer struct {
	net.Conn
	isBuffering bool
	data        []byte
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	if !b.isBuffering {
		return b.Conn.Write(record)
	}
	b.data = append(b.data, record...)
	return len(record), nil
}

// encryptingConnection is the dialer's end. Only Write uses TLS: the acceptor sends nothing after the
// handshake but an alert, so any byte that Read returns means that the connection has ended.
type encryptingConnection struct {
	net.Conn
	session *tls.Conn
	records *recordBuffer
}

// Write makes one system call for each coalescingLimit bytes. A record cannot be abandoned halfway,
// so Write extends the deadline for as long as the socket accepts bytes.
func (c *encryptingConnection) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += coalescingLimit {
		c.records.data = c.records.data[:0]
		if _, err := c.session.Write(data[offset:min(offset+coalescingLimit, len(data))]); err != nil {
			return 0, err
		}
		for pending := c.records.data; len(pending) > 0; {
			length, err := c.Conn.Write(pending)
			if length > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
				err = c.SetWriteDeadline(time.Now().Add(writeTimeout))
			}
			if err != nil {
				return 0, err
			}
			pending = pending[length:]
		}
	}
	return len(data), nil
}
