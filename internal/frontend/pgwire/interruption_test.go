package pgwire

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestCancelBeforeTheGatewayIsCalled(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url)
	sendCancel := func() {
		server.cancelCall(&pgproto3.CancelRequest{ProcessID: client.PgConn().PID(), SecretKey: client.PgConn().SecretKey()})
	}
	// SET ROLE calls this, after the query has arrived and before its INSERT runs.
	server.LoadCatalog = func() (*catalog.Catalog, error) {
		sendCancel()
		return catalog.NewEmpty(), nil
	}
	sendCancel()
	require.NoError(t, executeStatement(t, client, "INSERT INTO t VALUES (1)"), "a cancel of an idle session has no effect")
	requireCode(t, sqlerr.QueryCanceled, executeStatement(t, client, "SET ROLE domicile; INSERT INTO t VALUES (2)"))
	require.Len(t, server.fake.getRows(), 1)
}

func TestCommitAfterCopyHasATimeout(t *testing.T) {
	for text, exchange := range map[string]string{
		"COPY t (id) TO STDOUT":  "\n< CopyOutResponse | CopyDone | COPY 0",
		"COPY t (id) FROM STDIN": ` | CopyData "1\n" | CopyDone` + "\n< CopyInResponse | COPY 1",
	} {
		server, start := startTestServer(t), time.Now()
		runScript(t, "> Query BEGIN\n< BEGIN | Ready T\n> Query "+text+exchange+" | Ready T\n> Query COMMIT\n< COMMIT | Ready I", server.url, nil)
		_, settings := server.fake.takeEvents()
		require.Greater(t, settings.StatementTimeout, 10*time.Second, text)
		require.Less(t, settings.StatementTimeout, 10*time.Second+10*time.Since(start), text)
	}
}

func TestCommitThatReplaysCopyToHasNoTimeout(t *testing.T) {
	const insert, export = "INSERT INTO t VALUES (1);", "COPY t (id) TO STDOUT;"
	for text, expected := range map[string]time.Duration{insert + export: 0, export + insert: 0, export + "SELECT id FROM t": 10 * time.Second} {
		server := startTestServer(t)
		require.NoError(t, executeStatement(t, connectClient(t, server.url), text))
		_, settings := server.fake.takeEvents()
		require.Equal(t, expected, settings.StatementTimeout, text)
	}
}
