package pgwire

import (
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// constantSession answers every call with the same results, without allocating.
type constantSession struct {
	gateway.Session
	results []*sql.Result
}

func (s constantSession) Execute([]gateway.Call) ([]*sql.Result, error) { return s.results, nil }

// repeatingSocket yields request remainingCount times, once per Read, and counts the calls of Write.
type repeatingSocket struct {
	net.Conn
	request                    []byte
	remainingCount, writeCount int
}

func (s *repeatingSocket) Read(buffer []byte) (int, error) {
	if s.remainingCount--; s.remainingCount < 0 {
		return 0, io.EOF
	}
	return copy(buffer, s.request), nil
}

func (s *repeatingSocket) Write(data []byte) (int, error) {
	s.writeCount++
	return len(data), nil
}

// BenchmarkPreparedQuery measures Bind, Describe, Execute and Sync without the gateway and the kernel.
func BenchmarkPreparedQuery(b *testing.B) {
	socket := &repeatingSocket{remainingCount: b.N}
	binary := []int16{pgproto3.BinaryFormat}
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Bind{PreparedStatement: "query", ParameterFormatCodes: binary, Parameters: [][]byte{make([]byte, 8)}, ResultFormatCodes: binary},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		var err error
		socket.request, err = message.Encode(socket.request)
		require.NoError(b, err)
	}
	c := newConnection(NewServer(&fakeGateway{}, nil), socket)
	c.settings.loadDefaults(principal.Principal{User: "alice"}, true)
	c.session = constantSession{&fakeSession{}, []*sql.Result{{
		Columns: fakeColumns, Rows: [][]value.Value{{value.NewInt(1), value.NewText("name"), value.Null}}, Tag: "SELECT 1",
	}}}
	require.NoError(b, c.handleMessage(&pgproto3.Parse{Name: "query", Query: "SELECT * FROM t WHERE id = $1"}))
	b.ReportAllocs()
	b.ResetTimer()
	require.ErrorIs(b, c.handleMessages(), errDisconnected)
	require.Equal(b, b.N, socket.writeCount)
}
