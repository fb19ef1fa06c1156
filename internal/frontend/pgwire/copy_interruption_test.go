package pgwire

import (
	"bytes"
	"io"
	"testing"
	"time"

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

func TestTimeoutOfASegmentAfterCopy(t *testing.T) {
	const copyIn, data = "> Query COPY t (id) FROM STDIN; ", ` | CopyData "1\n" | CopyDone` + "\n< CopyInResponse | COPY 1 | "
	for script, expected := range map[string]time.Duration{
		"> Query COPY t (id) TO STDOUT; SET statement_timeout = 200; SELECT id FROM t\n< CopyOutResponse | CopyDone | COPY 0 | SET | Columns id:20 | SELECT 0": 200 * time.Millisecond,

		copyIn + "SET statement_timeout = 200; INSERT INTO t VALUES (2)" + data + "SET | INSERT 0 1":            200 * time.Millisecond,
		copyIn + "SHOW jit; INSERT INTO t VALUES (2)" + data + `Columns jit:25 | Row "off" | SHOW | INSERT 0 1`: 10 * time.Second,
		copyIn + "SET statement_timeout = 200" + data + "SET":                                                   0,
	} {
		server := startTestServer(t)
		runScript(t, script+" | Ready I", server.url, nil)
		require.Equal(t, expected, time.Duration(server.fake.executionTimeout.Load()), script)
	}
}
