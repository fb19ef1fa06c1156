package pgwire

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func connectClient(t *testing.T, url string) *pgx.Conn {
	client, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.PgConn().Conn().Close() })
	return client
}

func requireCode(t *testing.T, expected sqlerr.Code, err error) pgconn.PgError {
	t.Helper()
	var pgError *pgconn.PgError
	require.ErrorAs(t, err, &pgError)
	require.Equal(t, string(expected), pgError.Code)
	return *pgError
}

func executeStatement(t *testing.T, client *pgx.Conn, text string) error {
	_, err := client.Exec(t.Context(), text)
	return err
}

type person struct {
	ID   int64
	Name *string
	Born *time.Time
}

func TestQueryModes(t *testing.T) {
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		t.Run(mode, func(t *testing.T) {
			client := connectClient(t, startTestServer(t).url+"&default_query_exec_mode="+mode)
			expected := []person{{1, new(strings.Repeat("é", flushThreshold)), new(time.Date(1990, 2, 3, 0, 0, 0, 0, time.UTC))}, {2, new(""), nil}}
			for _, each := range expected {
				_, err := client.Exec(t.Context(), "INSERT INTO t VALUES ($1, $2, $3)", each.ID, each.Name, each.Born)
				require.NoError(t, err)
			}
			rows, _ := client.Query(t.Context(), "SELECT * FROM t")
			actual, err := pgx.CollectRows(rows, pgx.RowToStructByName[person])
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestLongPipelineStaysAtomic(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url)
	for _, c := range []struct {
		lastID, expectedRowCount int
		ending                   string
	}{{invalidID, 0, "rollback"}, {1, maxPipelineLength + 1, "commit"}} {
		var batch pgx.Batch
		for range maxPipelineLength {
			batch.Queue("INSERT INTO t VALUES ($1)", 1)
		}
		batch.Queue("INSERT INTO t VALUES ($1)", c.lastID)
		require.Equal(t, c.lastID == invalidID, client.SendBatch(t.Context(), &batch).Close() != nil)
		require.Len(t, server.fake.getRows(), c.expectedRowCount)
		events, _ := server.fake.takeEvents()
		require.Equal(t, fmt.Sprintf("begin, execute %d, execute 1, %s", maxPipelineLength, c.ending), events)
	}
}

func TestDisconnectionCommitsNothing(t *testing.T) {
	server := startTestServer(t)
	raw := connectRaw(t, server.url)
	for _, line := range []string{"Parse - INSERT INTO t VALUES (1)", "Bind - -", "Execute -", "Flush", "Bind - -", "Execute -"} {
		raw.Frontend.Send(parseFrontendMessage(t, line))
	}
	require.NoError(t, raw.Frontend.Flush())
	require.NoError(t, raw.Conn.(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, raw.Conn)
	require.NoError(t, err)
	events, _ := server.fake.takeEvents()
	require.Equal(t, "begin, execute 1, rollback, close", events)
}

func TestSettingsReachGateway(t *testing.T) {
	server := startTestServer(t)
	options := url.PathEscape(`-c domicile.read_mode=stale --statement-timeout=1.5s -capplication_name=a\ b`)
	client := connectClient(t, server.url+"&timezone=Asia/Tokyo&options="+strings.ReplaceAll(options, "=", "%3D"))
	require.Equal(t, "a b", client.PgConn().ParameterStatus("application_name"))
	require.Equal(t, "15.0", client.PgConn().ParameterStatus("server_version"))
	zone, err := value.LoadTimeZone("Asia/Tokyo")
	require.NoError(t, err)
	initial := gateway.Settings{ReadMode: gateway.ReadStale, StatementTimeout: 1500 * time.Millisecond, TimeZone: zone, Role: principal.Principal{User: "alice", IsUnregistered: true}.Encode()}
	changed, exempt := initial, initial
	changed.ReadMode, changed.StatementTimeout, exempt.StatementTimeout = gateway.ReadSession, time.Minute, 0
	exempt.InDoubtTimeout = initial.StatementTimeout
	for _, step := range []struct {
		text     string
		expected gateway.Settings
	}{
		{"SET domicile.read_mode = 'SESSION'; SET statement_timeout = '1min'; SELECT * FROM t", changed},
		{"RESET ALL; SELECT * FROM t", initial},
		{"COPY t TO STDOUT", exempt},
		{"SELECT * FROM t", initial},
	} {
		require.NoError(t, executeStatement(t, client, step.text))
		_, settings := server.fake.takeEvents()
		require.NotNil(t, settings.Access)
		settings.Access, settings.Statistics = nil, nil
		require.Equal(t, step.expected, settings, step.text)
	}

	_, err = pgx.Connect(t.Context(), server.url+"&missing=1")
	require.Equal(t, "FATAL", requireCode(t, sqlerr.UndefinedObject, err).Severity)
}

func TestNewerProtocolIsDowngraded(t *testing.T) {
	client := connectClient(t, startTestServer(t).url+"&max_protocol_version=3.2")
	require.NoError(t, executeStatement(t, client, "SELECT * FROM t"))
}

func TestErrorsAndLogsOmitPersonalValues(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url).PgConn()
	insert := func(id, born string) error {
		return client.ExecParams(t.Context(), "INSERT INTO t VALUES ($1, $2, $3)", [][]byte{[]byte(id), nil, []byte(born)}, nil, nil, nil).Read().Err
	}
	require.Contains(t, requireCode(t, sqlerr.InvalidTextRepresentation, insert("canary", "2020-01-01")).Message, "canary")
	_, copyError := client.CopyFrom(t.Context(), strings.NewReader("1\ta\tcanary\n"), "COPY t FROM STDIN")
	for _, err := range []error{insert("1", "canary"), copyError} {
		require.NotContains(t, fmt.Sprintf("%#v", requireCode(t, sqlerr.InvalidDatetimeFormat, err)), "canary")
	}
	requireCode(t, sqlerr.SyntaxError, client.Exec(t.Context(), "canary").Close())

	// The fake panics with the canary. Only this connection ends.
	requireCode(t, sqlerr.InternalError, client.Exec(t.Context(), "CALL panic('canary')").Close())
	require.NoError(t, executeStatement(t, connectClient(t, server.url), "SELECT * FROM t"))
	require.NoError(t, server.Close())
	require.Contains(t, server.fake.logs.String(), "runCall")
	require.NotContains(t, server.fake.logs.String(), "canary")
}

func sendCancelRequest(t *testing.T, address string, processID uint32, secretKey []byte) {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	frontend := pgproto3.NewFrontend(socket, socket)
	frontend.Send(&pgproto3.CancelRequest{ProcessID: processID, SecretKey: secretKey})
	require.NoError(t, frontend.Flush())
	_, err = io.Copy(io.Discard, socket)
	require.NoError(t, err)
	require.NoError(t, socket.Close())
}

func TestCancelRequest(t *testing.T) {
	server := startTestServer(t)
	client := connectClient(t, server.url).PgConn()
	call := client.Exec(t.Context(), "CALL block()")
	<-server.fake.blocked
	wrongKey := bytes.Clone(client.SecretKey())
	wrongKey[0]++
	sendCancelRequest(t, server.address, client.PID(), wrongKey)
	events, _ := server.fake.takeEvents()
	require.Equal(t, "execute 1", events)
	sendCancelRequest(t, server.address, client.PID(), client.SecretKey())
	requireCode(t, sqlerr.QueryCanceled, call.Close())
	require.NoError(t, client.Exec(t.Context(), "SELECT * FROM t").Close())
}

func TestCloseEndsBusyAndIdleConnections(t *testing.T) {
	server := startTestServer(t)
	idle, call := connectRaw(t, server.url), connectClient(t, server.url).PgConn().Exec(t.Context(), "CALL block()")
	<-server.fake.blocked
	require.NoError(t, server.Close())
	require.Zero(t, server.GetSessionCount())
	requireCode(t, sqlerr.QueryCanceled, call.Close())
	message, err := idle.Frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, "FATAL 57P01", formatBackendMessage(message))
}

func TestSessionLimit(t *testing.T) {
	server := startTestServer(t)
	var last *pgx.Conn
	for range testSessionLimit {
		last = connectClient(t, server.url)
	}
	_, err := pgx.Connect(t.Context(), server.url)
	requireCode(t, sqlerr.TooManyConnections, err)
	require.NoError(t, last.Close(t.Context()))
	require.Eventually(t, func() bool { return server.GetSessionCount() < testSessionLimit }, testTimeout, time.Millisecond)
	connectClient(t, server.url)
}

func TestMalformedMessagesAreFatal(t *testing.T) {
	server := startTestServer(t)
	for input, expected := range map[string]string{
		"Q\x7f\x00\x00\x00":  "FATAL 54000",
		"?\x00\x00\x00\x04":  "FATAL 08P01",
		"B\x00\x00\x00\x05x": "FATAL 08P01",
	} {
		raw := connectRaw(t, server.url)
		_, err := io.WriteString(raw.Conn, input)
		require.NoError(t, err)
		message, err := raw.Frontend.Receive()
		require.NoError(t, err)
		require.Equal(t, expected, formatBackendMessage(message))
	}
}

func TestExpiredPortalIsRefused(t *testing.T) {
	expired := &portal{statement: &statement{}, suspensionTime: time.Now().Add(-maxPortalAge - time.Second)}
	expired.statement.Prepared = &sql.Prepared{ReturnsRows: true}
	require.True(t, sqlerr.HasCode((&connection{}).resumePortal(expired, 1), sqlerr.SnapshotTooOld))
}

// Rows full of special characters are loaded with pgx's binary COPY, dumped in each format, and loaded
// into another server.
func TestCopyRoundTrip(t *testing.T) {
	source := startTestServer(t)
	client := connectClient(t, source.url)
	random := rand.New(rand.NewPCG(1, 1))
	pieces := []string{"a", "é", ",", ";", `"`, "'", `\`, `\N`, `\.`, "\n", "\r", "\t", " "}
	var rows [][]any
	for id := range 2000 {
		name := ""
		for range random.IntN(5) {
			name += pieces[random.IntN(len(pieces))]
		}
		rows = append(rows, []any{100 + id, name, []any{nil, time.Unix(86400*int64(id), 0).UTC()}[id%2]})
	}
	count, err := client.CopyFrom(t.Context(), pgx.Identifier{"t"}, []string{"id", "name", "born"}, pgx.CopyFromRows(rows))
	require.NoError(t, err)
	require.EqualValues(t, len(rows), count)
	for index, row := range source.fake.getRows() {
		require.Equal(t, rows[index][1], row[1].GetText())
	}
	for _, options := range []string{"", "(DELIMITER ';', HEADER)", "CSV", `CSV HEADER QUOTE '''' ESCAPE '\' NULL 'a'`, "BINARY"} {
		var dump bytes.Buffer
		_, err := client.PgConn().CopyTo(t.Context(), &dump, "COPY t TO STDOUT "+options)
		require.NoError(t, err)
		target := startTestServer(t)
		_, err = connectClient(t, target.url).PgConn().CopyFrom(t.Context(), &dump, "COPY t FROM STDIN "+options)
		require.NoError(t, err, options)
		require.Equal(t, fmt.Sprintf("%q", source.fake.getRows()), fmt.Sprintf("%q", target.fake.getRows()), options)
	}
}
