package pgwire

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// scriptedSocket supplies fixed input, and collects the output.
type scriptedSocket struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (s *scriptedSocket) Read(buffer []byte) (int, error)  { return s.input.Read(buffer) }
func (s *scriptedSocket) Write(buffer []byte) (int, error) { return s.output.Write(buffer) }
func (s *scriptedSocket) SetDeadline(time.Time) error      { return nil }

// tableGateway treats every statement as a query of one table, with the parameters that it names.
type tableGateway struct{ *fakeGateway }

type tableSession struct{ gateway.Session }

func (g tableGateway) OpenSession(settings *gateway.Settings) gateway.Session {
	return tableSession{g.fakeGateway.OpenSession(settings)}
}

func (tableSession) Describe(statement *gateway.Statement) error {
	statement.Prepared = &sql.Prepared{Statement: statement.Parsed, Columns: fakeColumns[:len(statement.Parsed.Text)%3+1], ReturnsRows: true}
	for index := range statement.Parsed.ParameterCount {
		statement.Prepared.ParameterTypes = append(statement.Prepared.ParameterTypes, fakeColumns[index%len(fakeColumns)].Type)
	}
	return nil
}

func (s tableSession) Execute(calls []gateway.Call) (results []*sql.Result, err error) {
	for _, call := range calls {
		_ = s.Describe(call.Statement)
		columns := call.Statement.Prepared.Columns
		row := []value.Value{value.NewInt(1), value.NewText("a"), value.Null}[:len(columns)]
		results = append(results, &sql.Result{Tag: "SELECT 2", Columns: columns, Rows: [][]value.Value{row, row}})
	}
	return results, nil
}

// No input makes a connection panic or send a malformed message.
func FuzzConnection(f *testing.F) {
	startup, _ := (&pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "a", "options": `-c lock_timeout=1s --application-name=a\ b`},
	}).Encode(nil)
	for _, script := range []string{
		"Query BEGIN; SAVEPOINT s | Parse s SELECT $1 | Bind p s 1 | Describe P p | Execute p 1 | Sync | Query ROLLBACK TO s | Execute p | Close S s | Flush",
		"Query BEGIN; DECLARE c CURSOR FOR SELECT 1 | Parse f FETCH 1 c | Bind p f | Query CLOSE c; DECLARE c CURSOR FOR SELECT a, b | Execute p | Sync",
		`Query COPY t FROM STDIN CSV | CopyData "1,\"a\"\n" | CopyDone | Query SET TIME ZONE 3; SHOW ALL; COPY t TO STDOUT; DISCARD ALL`,
	} {
		input := bytes.Clone(startup)
		for line := range strings.SplitSeq(script, " | ") {
			input, _ = parseFrontendMessage(f, line).Encode(input)
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		socket := &scriptedSocket{input: bytes.NewReader(input)}
		_ = newConnection(NewServer(tableGateway{&fakeGateway{}}, slog.New(slog.DiscardHandler)), socket).runProtocol()
		// The answer to a request for encryption is one byte, N.
		if output := socket.output.Bytes(); !bytes.HasPrefix(output, []byte("N")) {
			frontend := pgproto3.NewFrontend(bytes.NewReader(output), nil)
			var err error
			for err == nil {
				_, err = frontend.Receive()
			}
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	})
}

// The rows that COPY FROM decodes are decoded again from the output of COPY TO.
func FuzzCopyData(f *testing.F) {
	for _, seed := range []string{
		"1\ta\\tb\\101\\x4\\\n\t\\N\r\n\\.\n", "1,\"a,\"\"b\"\"\n\",,\"\"\n", "'a\\';'\n",
		binaryCopySignature + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01a\xff\xff",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, format := range []*copyFormat{
			{delimiter: '\t', nullText: `\N`}, {isCSV: true, delimiter: ',', quote: '"', escape: '"'},
			{isCSV: true, delimiter: ';', quote: '\'', escape: '\\', nullText: "x"}, {code: pgproto3.BinaryFormat},
		} {
			decoder := copyDecoder{format: format, input: bufio.NewReader(bytes.NewReader(data))}
			for err := decoder.readHeader(nil); err == nil; {
				var fields [][]byte
				if fields, err = decoder.readRow(); err != nil || format.code == pgproto3.BinaryFormat {
					continue
				}
				row := make([]value.Value, len(fields))
				for index, field := range fields {
					if row[index] = value.NewText(string(field)); field == nil {
						row[index] = value.Null
					}
				}
				again, err := (&copyDecoder{format: format, input: bufio.NewReader(bytes.NewReader(format.appendLine(nil, row, nil, false)))}).readRow()
				require.NoError(t, err)
				require.Equal(t, fields, again)
			}
		}
	})
}
