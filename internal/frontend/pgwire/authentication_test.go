package pgwire

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/security"
)

// dialSecureServer returns a connection to a new server that has answered its SSLRequest. trailer
// follows that request in clear.
func dialSecureServer(t *testing.T, startupTimeout time.Duration, trailer ...pgproto3.FrontendMessage) net.Conn {
	directory, identity := security.Directory(t.TempDir()), security.Identity{Region: "eu", Name: "node"}
	require.NoError(t, directory.Initialize(time.Hour))
	require.NoError(t, directory.IssueNodeCertificate(identity, time.Hour))
	require.NoError(t, directory.IssueServerCertificate(identity.Name, []string{"localhost"}, time.Hour))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(&fakeGateway{}, nil)
	server.StartupTimeout = startupTimeout
	server.Credentials, err = directory.LoadCredentials(identity)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })

	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	frontend := pgproto3.NewFrontend(socket, socket)
	frontend.Send(&pgproto3.SSLRequest{})
	for _, message := range trailer {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	_, err = socket.Read(make([]byte, 1))
	require.NoError(t, err)
	return socket
}

func newStartupMessage(user string) *pgproto3.StartupMessage {
	return &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": user}}
}

func TestIdleConnectionIsClosedBeforeLogin(t *testing.T) {
	_, err := io.ReadAll(dialSecureServer(t, 2*time.Second))
	require.NoError(t, err)
}

func TestMessagesBeforeLoginAreRefused(t *testing.T) {
	for expectedCode, message := range map[string]pgproto3.FrontendMessage{
		"54000": &pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: make([]byte, maxStartupMessageSize)},
		"28P01": &pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: []byte("malformed")},
		"08P01": &pgproto3.Query{String: "SELECT 1"},
	} {
		// The startup message that is sent in clear must be ignored, or the second one would be malformed.
		socket := tls.Client(dialSecureServer(t, time.Minute, newStartupMessage("other")), &tls.Config{InsecureSkipVerify: true})
		frontend := pgproto3.NewFrontend(socket, socket)
		var response pgproto3.BackendMessage
		for _, request := range []pgproto3.FrontendMessage{newStartupMessage("domicile"), message} {
			encoded, err := request.Encode(nil)
			require.NoError(t, err)
			// The server refuses a long message by its header.
			_, err = socket.Write(encoded[:min(len(encoded), 100)])
			require.NoError(t, err)
			response, err = frontend.Receive()
			require.NoError(t, err)
		}
		require.IsType(t, &pgproto3.ErrorResponse{}, response)
		require.Equal(t, expectedCode, response.(*pgproto3.ErrorResponse).Code)
	}
}
