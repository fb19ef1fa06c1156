package pgwire

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/principal"
)

// callbackReader is an empty reader that calls its function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestIdleCancelAfterMessagesOfAFailedCopy(t *testing.T) {
	encodeMessage := func(line string) io.Reader {
		encoded, err := parseFrontendMessage(t, line).Encode(nil)
		require.NoError(t, err)
		return bytes.NewReader(encoded)
	}
	for _, line := range []string{`CopyData "1"`, "CopyDone", "CopyFail"} {
		server := startTestServer(t)
		c := newConnection(server.Server, nil)
		c.settings.loadDefaults(principal.Principal{}, true)
		c.session, c.output.writer = server.fake.OpenSession(&c.settings.effective), io.Discard
		c.input.reader = io.MultiReader(encodeMessage(line), callbackReader(func() { c.isCancelRequested.Store(true) }), encodeMessage("Query INSERT INTO t VALUES (1)"))
		c.sendReadyForQuery()
		require.ErrorIs(t, c.handleMessages(), errDisconnected)
		require.Len(t, server.fake.getRows(), 1, line)
	}
}
