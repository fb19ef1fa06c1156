package pgwire

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
)

const testTimeout = 20 * time.Second

func connectRaw(t testing.TB, url string) *pgconn.HijackedConn {
	connection, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	raw, err := connection.Hijack()
	require.NoError(t, err)
	t.Cleanup(func() { _ = raw.Conn.Close() })
	require.NoError(t, raw.Conn.SetDeadline(time.Now().Add(testTimeout)))
	return raw
}

// parseFrontendMessage parses a line of a script. The name "-" is the unnamed statement or portal.
func parseFrontendMessage(t testing.TB, line string) pgproto3.FrontendMessage {
	command, rest, _ := strings.Cut(line, " ")
	words := append(strings.Fields(rest), "", "")
	getName := func(index int) string { return strings.TrimPrefix(words[index], "-") }
	switch command {
	case "Query":
		return &pgproto3.Query{String: rest}
	case "Parse":
		return &pgproto3.Parse{Name: getName(0), Query: strings.TrimPrefix(rest, words[0])}
	case "Bind":
		bind := &pgproto3.Bind{DestinationPortal: getName(0), PreparedStatement: getName(1)}
		for _, parameter := range words[2 : len(words)-2] {
			bind.Parameters = append(bind.Parameters, []byte(parameter))
		}
		return bind
	case "Describe":
		return &pgproto3.Describe{ObjectType: rest[0], Name: getName(1)}
	case "Close":
		return &pgproto3.Close{ObjectType: rest[0], Name: getName(1)}
	case "Execute":
		rowLimit, _ := strconv.Atoi(words[1])
		return &pgproto3.Execute{Portal: getName(0), MaxRows: uint32(rowLimit)}
	case "CopyData":
		data, err := strconv.Unquote(rest)
		require.NoError(t, err)
		return &pgproto3.CopyData{Data: []byte(data)}
	}
	message := map[string]pgproto3.FrontendMessage{
		"Sync": &pgproto3.Sync{}, "Flush": &pgproto3.Flush{}, "CopyDone": &pgproto3.CopyDone{}, "CopyFail": &pgproto3.CopyFail{},
	}[command]
	require.NotNil(t, message, "unknown command %q", command)
	return message
}

func formatBackendMessage(message pgproto3.BackendMessage) string {
	switch m := message.(type) {
	case *pgproto3.CommandComplete:
		return string(m.CommandTag)
	case *pgproto3.ReadyForQuery:
		return "Ready " + string(m.TxStatus)
	case *pgproto3.ErrorResponse:
		return m.Severity + " " + m.Code
	case *pgproto3.NoticeResponse:
		return m.Severity + " " + m.Code
	case *pgproto3.ParameterStatus:
		return m.Name + "=" + m.Value
	case *pgproto3.ParameterDescription:
		return fmt.Sprint("Parameters ", m.ParameterOIDs)
	case *pgproto3.CopyData:
		return fmt.Sprintf("CopyData %q", m.Data)
	case *pgproto3.RowDescription:
		text := "Columns"
		for _, field := range m.Fields {
			text += fmt.Sprintf(" %s:%d", field.Name, field.DataTypeOID)
		}
		return text
	case *pgproto3.DataRow:
		text := "Row"
		for _, field := range m.Values {
			if field == nil {
				text += " NULL"
			} else {
				text += fmt.Sprintf(" %q", field)
			}
		}
		return text
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
	}
}

// runScript sends each "> message" line. For a "< response | response" line it reads that many
// responses and compares them. An "= calls" line lists the gateway's calls since the previous one.
func runScript(t *testing.T, script, url string, fake *fakeGateway) {
	frontend := connectRaw(t, url).Frontend
	for line := range strings.Lines(script + "\n> Sync\n< Ready I") {
		switch marker, text, _ := strings.Cut(strings.TrimSpace(line), " "); marker {
		case ">":
			for part := range strings.SplitSeq(text, " | ") {
				frontend.Send(parseFrontendMessage(t, part))
			}
		case "<":
			require.NoError(t, frontend.Flush())
			for expected := range strings.SplitSeq(text, " | ") {
				message, err := frontend.Receive()
				require.NoError(t, err, line)
				require.Equal(t, expected, formatBackendMessage(message), "%s%+v", line, message)
			}
		case "=":
			if fake != nil {
				events, _ := fake.takeEvents()
				require.Equal(t, text, events)
			}
		}
	}
}

// forEachScript runs a subtest for each section of a file. A section starts with "## name".
func forEachScript(t *testing.T, path string, run func(t *testing.T, script string)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, section := range strings.Split(string(content), "\n## ")[1:] {
		name, script, _ := strings.Cut(section, "\n")
		t.Run(name, func(t *testing.T) { run(t, script) })
	}
}

func TestScripts(t *testing.T) {
	for _, path := range []string{"testdata/postgres_compatible.txt", "testdata/domicile_specific.txt"} {
		forEachScript(t, path, func(t *testing.T, script string) {
			server := startTestServer(t)
			runScript(t, script, server.url, server.fake)
		})
	}
}

// TestScriptsOnPostgreSQL checks the expected responses themselves.
func TestScriptsOnPostgreSQL(t *testing.T) {
	url := pgtest.Start(t).CreateEmptyDatabase()
	forEachScript(t, "testdata/postgres_compatible.txt", func(t *testing.T, script string) {
		connection, err := pgconn.Connect(t.Context(), url)
		require.NoError(t, err)
		require.NoError(t, connection.Exec(t.Context(), fakeSchema).Close())
		require.NoError(t, connection.Close(t.Context()))
		runScript(t, script, url, nil)
	})
}
