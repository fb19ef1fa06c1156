package pgwire

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
)

// startDrain returns a channel that receives the number of remaining sessions, once the listener is closed.
func startDrain(t *testing.T, server *testServer, connectionWait, transactionWait time.Duration) <-chan int {
	remainingCounts := make(chan int, 1)
	go func() {
		count, _ := server.Drain(t.Context(), connectionWait, transactionWait)
		remainingCounts <- count
	}()
	require.Eventually(t, func() bool {
		socket, err := net.Dial("tcp", server.address)
		if err == nil {
			_ = socket.Close()
		}
		return err != nil
	}, time.Minute, time.Millisecond)
	return remainingCounts
}

func TestDrainLetsATransactionCommitAndRunsNoLaterOne(t *testing.T) {
	server := startTestServer(t)
	idle, client := connectRaw(t, server.url), connectClient(t, server.url)
	require.NoError(t, executeStatement(t, client, "BEGIN; INSERT INTO t VALUES (1, 'a', NULL)"))
	remainingCounts := startDrain(t, server, 0, time.Hour)
	message, err := idle.Frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, "FATAL 57P01", formatBackendMessage(message))

	require.NoError(t, executeStatement(t, client, "INSERT INTO t VALUES (2, 'b', NULL)"))
	require.NoError(t, executeStatement(t, client, "COMMIT"))
	requireCode(t, sqlerr.AdminShutdown, executeStatement(t, client, "INSERT INTO t VALUES (3, 'c', NULL)"))
	require.Zero(t, <-remainingCounts)
	require.Len(t, server.fake.rows, 2)
}

func TestDrainClosesAnIdleConnectionOnlyOnceAPoolWouldTestIt(t *testing.T) {
	server := startTestServer(t)
	idle, start := connectRaw(t, server.url), time.Now()
	remainingCounts := startDrain(t, server, time.Hour, 0)
	message, err := idle.Frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, "FATAL 57P01", formatBackendMessage(message))
	require.GreaterOrEqual(t, time.Since(start), validatedIdleTime)
	require.Zero(t, <-remainingCounts)
}

func TestDrainIsBounded(t *testing.T) {
	server := startTestServer(t)
	require.NoError(t, executeStatement(t, connectClient(t, server.url), "BEGIN"))
	require.Equal(t, 1, <-startDrain(t, server, 0, 100*time.Millisecond))
}

func TestRequestsAreCountedByClass(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url)
	for _, text := range []string{"SELECT * FROM t; SELECT * FROM t", "BEGIN", "INSERT INTO t VALUES (1, 'a', NULL)", "COMMIT"} {
		require.NoError(t, executeStatement(t, client, text))
	}
	requireCode(t, sqlerr.SyntaxError, executeStatement(t, client, "SELEC"))
	for class, expected := range map[requeststats.Class]uint64{requeststats.Read: 2, requeststats.Interactive: 1, requeststats.Commit: 1} {
		require.Equal(t, expected, server.Statistics.SumClass(class).StatementCount, class)
	}
	require.EqualValues(t, 1, server.Statistics.CountErrors())
}
