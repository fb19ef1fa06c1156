package coordinator

import (
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup"
)

// mockNode answers its first failureCount commands with errorCode, and the others with all parts of its zone.
type mockNode struct {
	errorCode    string
	failureCount int64
	commandCount atomic.Int64
}

func (m *mockNode) start(t *testing.T, zone string) Node {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go m.serveConnection(connection)
		}
	}()
	return Node{Name: zone, Zone: zone, ConnectionString: "postgres://admin@" + listener.Addr().String() + "?sslmode=disable&default_query_exec_mode=exec"}
}

func (m *mockNode) serveConnection(connection net.Conn) {
	defer func() { _ = connection.Close() }()
	backend := pgproto3.NewBackend(connection, connection)
	message, err := backend.ReceiveStartupMessage()
	for ; err == nil; message, err = backend.Receive() {
		switch message.(type) {
		case *pgproto3.StartupMessage:
			backend.Send(&pgproto3.AuthenticationOk{})
		case *pgproto3.Sync:
			m.sendAnswer(backend)
		default:
			continue
		}
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = backend.Flush()
	}
}

func (m *mockNode) sendAnswer(backend *pgproto3.Backend) {
	if m.commandCount.Add(1) <= m.failureCount {
		backend.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: m.errorCode})
		return
	}
	response, _ := json.Marshal(backup.Response{Parts: []backup.Part{{Count: 1}}})
	backend.Send(&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{DataTypeOID: 25}}})
	backend.Send(&pgproto3.DataRow{Values: [][]byte{response}})
	backend.Send(&pgproto3.CommandComplete{})
}

func TestCommandIsRetriedOnlyAfterATemporaryRefusal(t *testing.T) {
	for errorCode, expectedCommandCount := range map[string]int64{"53000": 3, "57P03": 3, "40003": 1, "55000": 1} {
		node := mockNode{errorCode: errorCode, failureCount: 2}
		clients := clientSet{{Node: node.start(t, "a")}}
		_, err := clients.runCommand(t.Context(), backup.Register, backup.Request{})
		clients.close()
		require.Equal(t, expectedCommandCount, node.commandCount.Load(), errorCode)
		require.Equal(t, expectedCommandCount == 1, err != nil, "%s: %v", errorCode, err)
	}
}

func TestZoneSelectionSkipsARefusingNodeAndRetriesIfNoneIsLeft(t *testing.T) {
	const unlimitedCount = 1 << 30
	for expectedZone, nodes := range map[string][]*mockNode{
		"b": {{errorCode: "57P03", failureCount: unlimitedCount}, {}, {}},
		"c": {{errorCode: "55R01", failureCount: unlimitedCount}, {errorCode: "55R01", failureCount: unlimitedCount}, {errorCode: "57P03", failureCount: 2}},
	} {
		cluster := Cluster{Nodes: []Node{nodes[0].start(t, "a"), nodes[1].start(t, "b"), nodes[2].start(t, "c")}}
		zones, err := cluster.connectToRegions(t.Context(), connectToZone)
		require.NoError(t, err)
		zones[0].close()
		require.Equal(t, expectedZone, zones[0][0].Zone)
		require.LessOrEqual(t, nodes[0].commandCount.Load(), int64(3))
	}
}

func TestRetriesEndAtTheRefusalTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, startedAt := &pgconn.PgError{Code: "53000"}, time.Now()
		_, err := retryRefusals(t.Context(), func() (any, error) { return nil, refusal })
		require.ErrorIs(t, err, refusal)
		require.InDelta(t, refusalTimeout, time.Since(startedAt), float64(maxRetryInterval))
	})
}
