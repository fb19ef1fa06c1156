package pgwire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// messageRecorder keeps each Write, of which pgconn makes one for each CopyData.
type messageRecorder []string

func (r *messageRecorder) Write(data []byte) (int, error) {
	*r = append(*r, string(data))
	return len(data), nil
}

func TestBinaryCopyHeaderSharesItsMessage(t *testing.T) {
	const header, trailer = binaryCopySignature + "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
	client := connectClient(t, startTestServer(t).url)
	readMessages := func() (messages messageRecorder) {
		_, err := client.PgConn().CopyTo(t.Context(), &messages, "COPY t TO STDOUT (FORMAT binary)")
		require.NoError(t, err)
		return messages
	}
	require.Equal(t, messageRecorder{header + trailer}, readMessages())
	for range 2 {
		require.NoError(t, executeStatement(t, client, "INSERT INTO t VALUES (1, 'a')"))
	}
	messages := readMessages()
	require.Len(t, messages, 3)
	require.Equal(t, messageRecorder{header + messages[1], messages[1], trailer}, messages)
}
