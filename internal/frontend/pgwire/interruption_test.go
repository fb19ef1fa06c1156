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

func TestCommitAfterCopyToHasATimeout(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url)
	for _, text := range []string{"BEGIN; INSERT INTO t VALUES (1)", "COPY t TO STDOUT", "COMMIT"} {
		require.NoError(t, executeStatement(t, client, text))
	}
	_, settings := server.fake.takeEvents()
	require.Equal(t, 10*time.Second, settings.StatementTimeout)
}
