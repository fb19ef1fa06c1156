package pgwire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShutdownAfterACommitDoesNotReportItAsUnapplied(t *testing.T) {
	const commit = "Parse - COMMIT | Bind - - | Execute - | Flush"
	for _, c := range []struct{ name, id, request, response, lateRequest, expected string }{
		{"a Sync is answered", "1", commit, "COMMIT", "Sync", "Ready I"},
		{"another message", "1", commit, "COMMIT", "Parse - SELECT * FROM t", "FATAL 08006"},
		{"no message", "1", commit, "COMMIT", "", "FATAL 08006"},
		{"unknown outcome", "40003", commit, "ERROR 40003", "", "FATAL 08006"},
		{"confirmed commit", "1", commit + " | Sync", "Ready I", "", "FATAL 57P01"},
		{"no commit", "1", "Sync", "Ready T", "Query COMMIT", "FATAL 57P01"},
		{
			"a Sync commits no later write", "1", commit + " | Parse - INSERT INTO t VALUES (2) | Bind - - | Execute - | Flush", "INSERT 0 1",
			"Sync", "FATAL 08006",
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			server := startTestServer(t)
			frontend := connectRaw(t, server.url).Frontend
			sendMessages := func(lines string) {
				for line := range strings.SplitSeq(lines, " | ") {
					frontend.Send(parseFrontendMessage(t, line))
				}
				require.NoError(t, frontend.Flush())
			}
			receiveMessage := func() string {
				message, err := frontend.Receive()
				require.NoError(t, err)
				return formatBackendMessage(message)
			}
			for _, exchange := range [][2]string{{"Query BEGIN; INSERT INTO t VALUES (" + c.id + ")", "Ready T"}, {c.request, c.response}} {
				sendMessages(exchange[0])
				for response := ""; response != exchange[1]; {
					response = receiveMessage()
				}
			}
			if c.lateRequest == "" {
				require.NoError(t, server.Close())
			} else {
				// This is the state of Close before it interrupts the socket.
				server.isClosed.Store(true)
				sendMessages(c.lateRequest)
			}
			require.Equal(t, c.expected, receiveMessage())
		})
	}
}
