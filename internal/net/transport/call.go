package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
)

// A call is one JSON request and one JSON reply between two processes, on a connection of its own to the
// peer port.

const maxCallBytes = 16 << 20

// Call sends request to the process at address, and decodes its answer into reply. tlsConfig is nil without TLS.
func Call(ctx context.Context, address string, preamble Preamble, tlsConfig *tls.Config, request, reply any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if _, err := socket.Write(preamble.Append(nil)); err != nil {
		return err
	}
	connection := socket
	if tlsConfig != nil {
		connection = tls.Client(socket, tlsConfig)
	}
	if err := writeJSON(connection, request); err != nil {
		return err
	}
	return readJSON(connection, reply)
}

// AnswerCall serves the Call whose Preamble has been read from connection. If answer returns nil, the call
// gets no reply. tlsConfig is nil without TLS.
func AnswerCall[Request, Reply any](connection net.Conn, tlsConfig *tls.Config, answer func(Request) *Reply) {
	if tlsConfig != nil {
		connection = tls.Server(connection, tlsConfig)
	}
	var request Request
	if readJSON(connection, &request) != nil {
		return
	}
	reply := answer(request)
	if reply != nil && writeJSON(connection, reply) == nil {
		// The caller closes first, so that no proxy drops the reply with the connection.
		_, _ = connection.Read(make([]byte, 1))
	}
}

func readJSON(connection net.Conn, value any) error {
	return json.NewDecoder(io.LimitReader(connection, maxCallBytes)).Decode(value)
}

// writeJSON adds no newline, which the reader might leave unread.
func writeJSON(connection net.Conn, value any) error {
	data, err := json.Marshal(value)
	if err == nil {
		_, err = connection.Write(data)
	}
	return err
}
