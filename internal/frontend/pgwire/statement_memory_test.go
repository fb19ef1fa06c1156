package pgwire

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const statementPoolBytes, largeLiteralBytes = 4 << 20, 256 << 10

var largeStatement = "INSERT INTO t VALUES (1, '" + strings.Repeat("a", largeLiteralBytes) + "')"

func startBudgetedServer(t *testing.T) (url string, pool *memory.Pool) {
	server := startServerWithPool(t, memory.NewPool(statementPoolBytes))
	return server.url, server.fake.pool
}

func prepareStatement(t *testing.T, client *pgx.Conn, name, text string) error {
	_, err := client.PgConn().Prepare(t.Context(), name, text, nil)
	return err
}

func TestPreparedStatementsAreWithinTheBudget(t *testing.T) {
	url, pool := startBudgetedServer(t)
	client := connectClient(t, url)
	exhaustBudget := func() {
		var err error
		for i := 0; err == nil && i < statementPoolBytes/largeLiteralBytes; i++ {
			err = prepareStatement(t, client, strconv.Itoa(i), largeStatement)
		}
		requireCode(t, sqlerr.OutOfMemory, err)
	}
	for _, release := range []string{"DEALLOCATE ALL", "DISCARD ALL"} {
		exhaustBudget()
		require.NoError(t, prepareStatement(t, client, "small", "SELECT * FROM t"))
		require.NoError(t, executeStatement(t, client, release))
		require.Zero(t, pool.GetUsedBytes(), release)
	}
	exhaustBudget()
	require.NoError(t, client.Close(t.Context()))
	require.Eventually(t, func() bool { return pool.GetUsedBytes() == 0 }, testTimeout, time.Millisecond)
}

func TestStatementThatConnectionsShareIsChargedOnce(t *testing.T) {
	url, pool := startBudgetedServer(t)
	text := "SELECT id FROM t WHERE id IN (id" + strings.Repeat(", id", 6000) + ")"
	for range 2 {
		require.NoError(t, prepareStatement(t, connectClient(t, url), "shared", text))
		require.Greater(t, pool.GetUsedBytes(), int64(statementPoolBytes/2))
	}
}

func TestClosedStatementIsChargedWhileItIsHeld(t *testing.T) {
	url, pool := startBudgetedServer(t)
	raw := connectRaw(t, url)
	sendLines := func(lines ...string) {
		for _, line := range lines {
			raw.Frontend.Send(parseFrontendMessage(t, line))
		}
		require.NoError(t, raw.Frontend.Flush())
		for isReady := false; !isReady; {
			response, err := raw.Frontend.Receive()
			require.NoError(t, err)
			_, isReady = response.(*pgproto3.ReadyForQuery)
		}
	}
	sendLines("Parse large "+largeStatement, "Parse - INSERT INTO t VALUES (13)", "Bind - -", "Execute -", "Close S large", "Sync")
	require.Positive(t, pool.GetUsedBytes(), "the failed call voids the Close")
	sendLines("Query BEGIN")
	sendLines("Bind held large", "Close S large", "Sync")
	require.Positive(t, pool.GetUsedBytes(), "the portal holds the statement")
	sendLines("Query ROLLBACK")
	require.Zero(t, pool.GetUsedBytes())
}
