package pgwire

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// directGateway is a fakeGateway that begins the reads of serveStagedReads. Each poll gets the result of chooseStatus.
type directGateway struct {
	fakeGateway
	chooseStatus func() gateway.ReadStatus
	servedCount  atomic.Int64
}

type directSession struct {
	*fakeSession
	direct   *directGateway
	rows     output
	rowCount int
}

func (g *directGateway) OpenSession(settings *gateway.Settings) gateway.Session {
	return &directSession{fakeSession: g.fakeGateway.OpenSession(settings).(*fakeSession), direct: g}
}

func (s *directSession) BeginRead(read *gateway.DirectRead) bool {
	if read.Parameters == nil || read.Statement.Prepared == nil && s.Describe(read.Statement) != nil {
		return false
	}
	if p := read.Statement.Prepared; !p.ReturnsRows || len(read.Parameters) != len(p.ParameterTypes) || !value.Formats(read.ResultFormats).IsValid(len(p.Columns)) {
		return false
	}
	for _, parameter := range read.Parameters {
		if _, err := decodeArgument(parameter, pgproto3.TextFormat, fakeColumns[0].Type, nil); err != nil {
			return false
		}
	}
	rows := s.gateway.getRows()
	s.rows.buffer, s.rowCount = s.rows.buffer[:0], len(rows)
	for _, row := range rows {
		s.rows.appendRow(typeDataRow, row, fakeColumns, read.ResultFormats, s.settings.TimeZone)
	}
	return true
}

func (s *directSession) PollRead(output []byte) ([]byte, int, gateway.ReadStatus) {
	status := s.direct.chooseStatus()
	if status == gateway.ReadServed {
		s.direct.servedCount.Add(1)
		return append(output, s.rows.buffer...), s.rowCount, status
	}
	s.settings.Task.Wake()
	return output, 0, status
}

func startDirectServer(t *testing.T, chooseStatus func() gateway.ReadStatus, configure ...func(*Server)) (*directGateway, *testServer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	g := &directGateway{chooseStatus: chooseStatus}
	server := NewServer(g, nil)
	server.Poller, err = netbatch.NewPoller(netbatch.Config{GetIntervals: func() cadence.Intervals { return cadence.Intervals{ClientPoll: 50 * time.Microsecond} }})
	require.NoError(t, err)
	for _, apply := range configure {
		apply(server)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.NoError(t, server.Poller.Close())
	})
	return g, &testServer{Server: server, fake: &g.fakeGateway, url: "postgres://alice@" + listener.Addr().String() + "/test"}
}

func serveRead() gateway.ReadStatus { return gateway.ReadServed }

// encodeScript encodes the lines of parseFrontendMessage that script separates by "|".
func encodeScript(t *testing.T, script string) (encoded []byte) {
	for line := range strings.SplitSeq(script, "|") {
		var err error
		encoded, err = parseFrontendMessage(t, line).Encode(encoded)
		require.NoError(t, err)
	}
	return encoded
}

// exchangeInPieces writes input in pieces of random lengths, and returns all responses.
func exchangeInPieces(t *testing.T, url string, input []byte, seed uint64) []byte {
	socket, random := connectRaw(t, url).Conn.(*net.TCPConn), rand.New(rand.NewPCG(seed, 1))
	go func() {
		for len(input) > 0 {
			length := min(len(input), 1+random.IntN(1<<random.IntN(9)))
			_, _ = socket.Write(input[:length])
			input = input[length:]
			for start := time.Now(); time.Since(start) < 100*time.Microsecond; { //nolint:revive // a sleep would take a millisecond
			}
		}
		_ = socket.CloseWrite()
	}()
	responses, err := io.ReadAll(socket)
	require.NoError(t, err)
	return responses
}

// exchangeInTurn writes each of requests, which end with Sync or Query, after the responses to the previous one.
func exchangeInTurn(t *testing.T, url string, requests [][]byte) (responses []byte) {
	raw := connectRaw(t, url)
	for _, request := range requests {
		_, err := raw.Conn.Write(request)
		require.NoError(t, err)
		for syncCount := max(bytes.Count(request, encodeScript(t, "Sync")), 1); syncCount > 0; {
			response, err := raw.Frontend.Receive()
			require.NoError(t, err)
			if _, isReady := response.(*pgproto3.ReadyForQuery); isReady {
				syncCount--
			}
			responses, err = response.Encode(responses)
			require.NoError(t, err)
		}
	}
	return responses
}

func TestStagedReadsAnswerLikeTheCoroutine(t *testing.T) {
	const read, runUnnamed = "Bind - read 1|Execute -|Sync", "|Bind - -|Execute -|Sync"
	const parseRead = "Parse - SELECT * FROM t WHERE id = $1"
	var choices [][]byte
	for _, script := range []string{
		read, read, read + "|" + read + "|" + read, "Bind - read 1|Describe P -|Execute -|Sync", read + "|Bind - insert 1|Execute -|Sync|" + read,
		"Bind - read x|Execute -|Sync", "Bind - read|Execute -|Sync", "Bind - read 1|Execute - 1|Sync", "Bind - read 1|Execute -|" + read,
		"Bind - read " + strings.Repeat("0", maxStagedInputSize) + "|Execute -|Sync|" + read, read + "|Execute -|Sync", "Bind - unknown|Execute -|" + read,
		"Bind - insert 13|Execute -|Sync", "Parse - BEGIN" + runUnnamed, "Parse - COMMIT" + runUnnamed, "Parse - ROLLBACK" + runUnnamed,
		"Parse - SELECT * FROM t" + runUnnamed, "Parse - SELECT * FROM missing" + runUnnamed, "Parse - SELEC" + runUnnamed, "Parse - " + runUnnamed, runUnnamed[1:],
		parseRead + "|Bind - - 1|Describe P -|Execute -|Sync", parseRead + "|Bind - - x|Execute -|Sync", parseRead + runUnnamed, parseRead + "|" + read,
		"Bind - - 1|Describe P -|Execute -|Sync", "Parse read SELECT * FROM t" + runUnnamed, "Parse - INSERT INTO t VALUES ($1)|Bind - - 1|Execute -|Sync",
		"Query SELECT * FROM t", "Query SELECT * FROM t WHERE id = $1", "Query SELECT * FROM t; SELECT * FROM t", "Query SELECT * FROM missing", "Query ",
	} {
		choices = append(choices, encodeScript(t, script))
	}
	for _, formats := range [][]int16{{1}, {1, 0, 1}, {1, 0}, {2}} {
		bind, err := (&pgproto3.Bind{PreparedStatement: "read", Parameters: [][]byte{nil}, ResultFormatCodes: formats}).Encode(nil)
		require.NoError(t, err)
		choices = append(choices, append(bind, encodeScript(t, "Describe P -|Execute -|Sync")...))
	}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		requests := [][]byte{encodeScript(t, "Parse read SELECT * FROM t WHERE id = $1|Parse insert INSERT INTO t VALUES ($1)|Sync")}
		for range 400 {
			requests = append(requests, choices[random.IntN(len(choices))])
		}
		expected := exchangeInTurn(t, startTestServer(t).url, requests)
		chooseStatus := func() gateway.ReadStatus { return gateway.ReadStatus(random.IntN(3)) }
		g, server := startDirectServer(t, chooseStatus)
		require.Equal(t, expected, exchangeInTurn(t, server.url, requests), seed)
		require.Greater(t, g.servedCount.Load(), int64(10))
		_, server = startDirectServer(t, serveRead)
		require.Equal(t, expected, exchangeInPieces(t, server.url, bytes.Join(requests, nil), seed), seed)
	}
}

func TestReadsThatDefineTheirStatementsAreStaged(t *testing.T) {
	g, server := startDirectServer(t, serveRead)
	exchangeInTurn(t, server.url, [][]byte{
		encodeScript(t, "Query SELECT * FROM t"), encodeScript(t, "Parse - SELECT * FROM t WHERE id = $1|Bind - - 1|Describe P -|Execute -|Sync"),
	})
	require.EqualValues(t, 2, g.servedCount.Load())
}

func TestNoReadIsStagedWhileSearchPathIsEmpty(t *testing.T) {
	g, server := startDirectServer(t, serveRead)
	read := encodeScript(t, "Query SELECT * FROM t")
	exchangeInTurn(t, server.url, [][]byte{encodeScript(t, "Query SET search_path = ''"), read, encodeScript(t, "Query RESET search_path"), read})
	require.EqualValues(t, 1, g.servedCount.Load())
}

func TestStagedReadAllocatesNothing(t *testing.T) {
	g, server := startDirectServer(t, serveRead)
	socket, buffer := connectRaw(t, server.url).Conn, make([]byte, 1024)
	exchange := func(request []byte) {
		_, _ = socket.Write(request)
		_, _ = socket.Read(buffer)
	}
	exchange(encodeScript(t, "Parse read SELECT * FROM t|Sync"))
	request := encodeScript(t, "Bind - read|Describe P -|Execute -|Sync")
	require.Zero(t, testing.AllocsPerRun(1000, func() { exchange(request) }))
	require.EqualValues(t, 1001, g.servedCount.Load())
}

func TestStagedReadsWaitForAClientThatDoesNotRead(t *testing.T) {
	const requestCount, nameLength = 1000, 60_000
	g, server := startDirectServer(t, serveRead)
	require.NoError(t, executeStatement(t, connectClient(t, server.url), "INSERT INTO t VALUES (1, '"+strings.Repeat("x", nameLength)+"')"))
	raw := connectRaw(t, server.url)
	_, err := raw.Conn.Write(encodeScript(t, "Parse read SELECT * FROM t|Sync"))
	require.NoError(t, err)
	_, err = raw.Conn.Read(make([]byte, 100))
	require.NoError(t, err)
	for range requestCount {
		expectedCount := g.servedCount.Load() + 1
		_, err = raw.Conn.Write(encodeScript(t, "Bind - read|Execute -|Sync"))
		require.NoError(t, err)
		for start := time.Now(); g.servedCount.Load() < expectedCount && time.Since(start) < time.Millisecond; {
			time.Sleep(time.Microsecond)
		}
	}
	require.Less(t, g.servedCount.Load(), int64(requestCount/2))
	require.NoError(t, raw.Conn.(*net.TCPConn).CloseWrite())
	responses, err := io.ReadAll(raw.Conn)
	require.NoError(t, err)
	require.Greater(t, len(responses), requestCount*nameLength)
	require.True(t, bytes.Equal(bytes.Repeat(responses[:len(responses)/requestCount], requestCount), responses))
}

func TestPanicInAStagedReadEndsOnlyItsConnection(t *testing.T) {
	_, server := startDirectServer(t, func() gateway.ReadStatus { panic("canary") })
	_, err := connectClient(t, server.url).Exec(t.Context(), "SELECT * FROM t WHERE id = $1", nil)
	require.Equal(t, "FATAL", requireCode(t, sqlerr.InternalError, err).Severity)
	require.NoError(t, executeStatement(t, connectClient(t, server.url), "INSERT INTO t VALUES (1)"))
}
