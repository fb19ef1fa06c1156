package workload

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
)

var echoStatement, updateStatement = &statement{"echo", "SELECT $1"}, &statement{"update", "UPDATE $1"}

// mockGateway returns the argument of a SELECT, and writes each reply one byte at a time.
type mockGateway struct {
	url       string
	tlsConfig *tls.Config
	// onExecute, if set, runs before the reply to each Execute.
	onExecute func()
	mutex     sync.Mutex
	// requests holds the encoded messages of each request that has an Execute.
	requests []string
}

func startMockGateway(t *testing.T, sslMode string, onExecute func()) *mockGateway {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	g := &mockGateway{url: fmt.Sprintf("postgres://test@%s/test?sslmode=%s", listener.Addr(), sslMode),
		tlsConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates}, onExecute: onExecute}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go g.serveConnection(socket)
		}
	}()
	return g
}

func (g *mockGateway) serveConnection(socket net.Conn) {
	defer func() { _ = socket.Close() }()
	backend := pgproto3.NewBackend(socket, socket)
	startup, _ := backend.ReceiveStartupMessage()
	if _, isSecure := startup.(*pgproto3.SSLRequest); isSecure {
		_, _ = socket.Write([]byte{'S'})
		g.serveConnection(tls.Server(socket, g.tlsConfig))
		return
	}
	sendMessages := func(messages ...pgproto3.BackendMessage) {
		for _, message := range messages {
			encoded, _ := message.Encode(nil)
			for i := range encoded {
				_, _ = socket.Write(encoded[i : i+1])
			}
		}
	}
	sendMessages(&pgproto3.AuthenticationOk{}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	isSelect := map[string]bool{}
	var request []byte
	for message, err := backend.Receive(); err == nil; message, err = backend.Receive() {
		request, _ = message.Encode(request)
		switch typed := message.(type) {
		case *pgproto3.Parse:
			sendMessages(&pgproto3.ParseComplete{}, &pgproto3.ParameterDescription{ParameterOIDs: []uint32{pgtype.Int8OID}})
			if isSelect[typed.Name] = strings.HasPrefix(typed.Query, "SELECT"); isSelect[typed.Name] {
				sendMessages(&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{DataTypeOID: pgtype.Int8OID}}})
			}
		case *pgproto3.Bind:
			if g.onExecute != nil {
				g.onExecute()
			}
			if sendMessages(&pgproto3.BindComplete{}); isSelect[typed.PreparedStatement] {
				sendMessages(&pgproto3.DataRow{Values: typed.Parameters})
			}
			// The client reads the reply so far in one pass, and the rest in another.
			time.Sleep(5 * passInterval)
			sendMessages(&pgproto3.CommandComplete{CommandTag: []byte("UPDATE 7")})
		case *pgproto3.Sync:
			if request[0] == 'B' {
				g.mutex.Lock()
				g.requests = append(g.requests, string(request))
				g.mutex.Unlock()
			}
			request = nil
			sendMessages(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		}
	}
}

func selectMockStatement(number int64) *statement {
	return []*statement{echoStatement, updateStatement}[(number-1)%2]
}

// driveMockGateway sends the numbers from 1 to operationCount within 100 ms, and checks each reply.
func driveMockGateway(t *testing.T, g *mockGateway, operationCount int, options RunOptions) *Measurements {
	t.Helper()
	target, err := Target{Regions: []Region{{Name: "eu", GatewayURLs: []string{g.url}}}}.normalize()
	require.NoError(t, err)
	var lastNumber int64
	offered := &traffic{rates: make([][classCount]float64, 1), statements: [classCount][]*statement{classLocal: {echoStatement, updateStatement}},
		sources: []operationSource{{rate: 10 * float64(operationCount), generate: func() *operation {
			lastNumber++
			number, s := lastNumber, selectMockStatement(lastNumber)
			return &operation{statement: s, arguments: []any{number}, finish: func(_ status, reply result) bool {
				return reply.affectedRows == 7 && (s == updateStatement || len(reply.rows) == 1 && reply.rows[0].getInt(0) == number)
			}}
		}}}}
	options.Duration = 100 * time.Millisecond
	results, err := driveTraffic(t.Context(), target, options, offered)
	require.NoError(t, err)
	m := results.summarize(1)
	require.Equal(t, Counts{Completed: int64(operationCount)}, m.Transactions)
	return m
}

func TestEventLoopSendsTheBytesOfPgx(t *testing.T) {
	const operationCount = 10
	for _, sslMode := range []string{"disable", "require"} {
		actual, expected := startMockGateway(t, sslMode, nil), startMockGateway(t, sslMode, nil)
		driveMockGateway(t, actual, operationCount, RunOptions{})
		stock, err := openConnection(t.Context(), expected.url, nil)
		require.NoError(t, err)
		for number := int64(1); number <= operationCount; number++ {
			_, err := stock.execute(selectMockStatement(number).sql, []any{number})
			require.NoError(t, err)
		}
		stock.close()
		require.Len(t, expected.listRequests(), operationCount)
		require.ElementsMatch(t, expected.listRequests(), actual.listRequests(), sslMode)
	}
}

func (g *mockGateway) listRequests() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.requests
}

// The gateway answers only once all operations are in flight, which takes more connections than the pool starts with.
func TestPoolGrowsToItsLimit(t *testing.T) {
	const operationCount = 20
	var receivedCount atomic.Int64
	hasReceivedAll := make(chan struct{})
	g := startMockGateway(t, "disable", func() {
		if receivedCount.Add(1) == operationCount {
			close(hasReceivedAll)
		}
		<-hasReceivedAll
		time.Sleep(20 * time.Millisecond)
	})
	require.GreaterOrEqual(t, driveMockGateway(t, g, operationCount, RunOptions{}).AddedConnectionCount, operationCount-minPoolSize)
	require.LessOrEqual(t, driveMockGateway(t, g, 3*operationCount, RunOptions{MaxConnections: 5}).ConnectionCount, 5)
}

func TestNetworkAllowanceRaisesTheLatencyLimit(t *testing.T) {
	g := startMockGateway(t, "disable", func() { time.Sleep(2 * classLocal.getLatencyLimit(0)) })
	require.False(t, driveMockGateway(t, g, 2, RunOptions{}).LatencyLimitsMet)
	m := driveMockGateway(t, g, 2, RunOptions{NetworkAllowance: time.Minute})
	require.True(t, m.LatencyLimitsMet)
	require.InDelta(t, 60_000, m.NetworkAllowanceMS, 0)
}

func TestMergedPercentilesAreThoseOfAllOperations(t *testing.T) {
	start := time.Unix(1000, 0)
	newDriverHistory := func(index, operationCount int, latency time.Duration) *History {
		results := newRunResults()
		results.Totals = Measurements{DurationSeconds: 1, OfferedRate: float64(operationCount)}
		for range operationCount {
			op := &operation{statement: transferStatement, due: start, networkDelay: time.Duration(index) * 50 * time.Millisecond}
			results.Classes[classLocal].recordOperation(op, Counts{Completed: 1}, start.Add(latency), window{start, start.Add(time.Second)})
		}
		return &History{DriverRegion: "eu", DriverIndex: index, DriverCount: 2, StartAt: start, Results: results}
	}
	fast, slow := newDriverHistory(0, 995, time.Millisecond), newDriverHistory(1, 5, 150*time.Millisecond)
	m, err := MergeMeasurements(fast, slow)
	require.NoError(t, err)
	require.InDelta(t, 1000, m.TransactionsPerSecond, 0)
	require.InEpsilon(t, 1, m.Latencies["local"].P99MS, 0.01)
	require.InEpsilon(t, 100, m.Latencies["local"].P999MS, 0.01)
	require.EqualValues(t, 5, m.RemoteOperationCount)

	slow.Results.Totals.DurationSeconds++
	_, err = MergeMeasurements(fast, slow)
	require.ErrorContains(t, err, "another window")
}
