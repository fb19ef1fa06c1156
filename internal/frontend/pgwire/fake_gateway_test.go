package pgwire

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Inserting one of these IDs fails the statement, fails the commit, or leaves its outcome unknown.
const (
	invalidID     = 13
	conflictingID = 40001
	inDoubtID     = 40003
)

// fakeSchema is the PostgreSQL equivalent of fakeGateway, which also takes name and born as personal.
const fakeSchema = `DROP TABLE IF EXISTS t, u; CREATE TABLE t (id int8 CHECK (id <> 13), name text, born date)`

var fakeColumns = []sql.Column{
	{Name: "id", Type: value.NewType(value.Int8)}, {Name: "name", Type: value.NewType(value.Text)}, {Name: "born", Type: value.NewType(value.Date)},
}

// fakeGateway has one table. It runs SELECT of all rows, INSERT of one row, and a few procedures, and
// records the calls of its sessions.
type fakeGateway struct {
	mutex        sync.Mutex
	rows         [][]value.Value
	events       []string
	lastSettings gateway.Settings
	logs         strings.Builder
	blocked      chan struct{} // receives when CALL block() starts
	pool         *memory.Pool
	// executionTimeout is the statement timeout of the last call of the last Execute.
	executionTimeout atomic.Int64
}

func (g *fakeGateway) NewSharedAccount() *memory.SharedAccount {
	return memory.NewSharedAccount(g.pool)
}

func (g *fakeGateway) OpenSession(settings *gateway.Settings) gateway.Session {
	return &fakeSession{gateway: g, settings: settings, cancellation: make(chan struct{}, 1)}
}

func (g *fakeGateway) Write(line []byte) (int, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.logs.Write(line)
}

// takeEvents returns the calls since the previous takeEvents, and the settings of the last one.
func (g *fakeGateway) takeEvents() (string, gateway.Settings) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	events := strings.Join(g.events, ", ")
	g.events = nil
	return events, g.lastSettings
}

func (g *fakeGateway) getRows() [][]value.Value {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clip(g.rows)
}

type fakeSession struct {
	gateway       *fakeGateway
	settings      *gateway.Settings
	cancellation  chan struct{}
	isInteractive bool
	pendingRows   [][]value.Value
	hasTableU     bool
	token         txn.Position
}

func (s *fakeSession) recordEvent(event string) {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	s.gateway.events, s.gateway.lastSettings = append(s.gateway.events, event), *s.settings
}

func (s *fakeSession) Describe(statement *gateway.Statement) error {
	node, err := parser.ParseTree(statement.Parsed.Text)
	if err != nil {
		return err
	}
	prepared := &sql.Prepared{Statement: statement.Parsed, WritesHomed: node.GetInsertStmt() != nil}
	if query := node.GetSelectStmt(); query != nil {
		if table := query.FromClause[0].GetRangeVar().Relname; table != "t" && (table != "u" || !s.hasTableU) {
			return sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", table)
		}
		prepared.Columns, prepared.ReturnsRows = fakeColumns, true
		if query.TargetList[0].GetResTarget().Val.GetColumnRef().Fields[0].GetAStar() == nil {
			prepared.Columns = fakeColumns[:len(query.TargetList)]
		}
	}
	for index, column := range fakeColumns[:statement.Parsed.ParameterCount] {
		prepared.ParameterTypes = append(prepared.ParameterTypes, value.Type{Kind: column.Type.Kind, IsPersonal: index > 0})
	}
	statement.Prepared = prepared
	return nil
}

func (s *fakeSession) Execute(calls []gateway.Call) ([]*sql.Result, error) {
	s.recordEvent(fmt.Sprint("execute ", len(calls)))
	s.gateway.executionTimeout.Store(int64(s.settings.StatementTimeout))
	if own := calls[len(calls)-1].Settings; own != nil {
		s.gateway.executionTimeout.Store(int64(own.StatementTimeout))
	}
	var results []*sql.Result
	for _, call := range calls {
		result, err := s.runCall(call)
		if err != nil {
			if !s.isInteractive {
				s.pendingRows = nil
			}
			return results, err
		}
		results = append(results, result)
	}
	if !s.isInteractive {
		if err := s.publishRows(); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (s *fakeSession) runCall(call gateway.Call) (*sql.Result, error) {
	if call.Statement.Prepared == nil {
		if err := s.Describe(call.Statement); err != nil {
			return nil, err
		}
	}
	parsed, columns := call.Statement.Parsed, call.Statement.Prepared.Columns
	switch {
	case parsed.Kind == parser.DDL:
		s.hasTableU = true
		return &sql.Result{Tag: "CREATE TABLE"}, nil
	case strings.HasPrefix(strings.ToUpper(parsed.Text), "INSERT"):
		return s.insertRow(call)
	case strings.Contains(parsed.Text, "block"):
		s.gateway.blocked <- struct{}{}
		<-s.cancellation
		return nil, sqlerr.New(sqlerr.QueryCanceled, "canceled")
	case strings.Contains(parsed.Text, "panic"):
		panic("canary")
	case parsed.Node.GetDoStmt() != nil:
		return &sql.Result{Tag: "DO", Notices: []*sqlerr.Error{sqlerr.New(sqlerr.SuccessfulCompletion, "notice")}}, nil
	}
	result := &sql.Result{Columns: columns}
	for _, row := range append(s.gateway.getRows(), s.pendingRows...) {
		result.Rows = append(result.Rows, row[:len(columns)])
	}
	result.Tag = fmt.Sprint("SELECT ", len(result.Rows))
	return result, nil
}

func (s *fakeSession) insertRow(call gateway.Call) (*sql.Result, error) {
	row := make([]value.Value, len(fakeColumns))
	if copy(row, call.Arguments); call.EncodedArguments != "" {
		copy(row, call.Statement.DecodeArguments(call.EncodedArguments))
	}
	for index, literal := range call.Statement.Parsed.Literals {
		var err error
		if row[index], err = value.ParseText(fakeColumns[index].Type, literal.Text, nil); err != nil {
			return nil, err
		}
	}
	if s.settings.IsReadOnly {
		return nil, sqlerr.New(sqlerr.ReadOnlySQLTransaction, "read-only transaction")
	}
	if row[0].GetInt() == invalidID {
		return nil, sqlerr.New(sqlerr.CheckViolation, "check violation")
	}
	s.pendingRows = append(s.pendingRows, row)
	return &sql.Result{Tag: "INSERT 0 1"}, nil
}

func (s *fakeSession) publishRows() error {
	rows := s.pendingRows
	s.pendingRows, s.isInteractive = nil, false
	for _, row := range rows {
		if id := row[0].GetInt(); id == conflictingID || id == inDoubtID {
			return sqlerr.New(sqlerr.Code(fmt.Sprint(id)), "commit failed")
		}
	}
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	s.gateway.rows = append(s.gateway.rows, rows...)
	return nil
}

func (s *fakeSession) Begin() {
	s.recordEvent("begin")
	s.isInteractive = true
}

func (s *fakeSession) Commit() error {
	s.recordEvent("commit")
	return s.publishRows()
}

func (s *fakeSession) Rollback() {
	s.recordEvent("rollback")
	s.pendingRows, s.isInteractive = nil, false
}

func (s *fakeSession) TakeIdempotencyKeyUse() bool { return false }

func (s *fakeSession) SaveIdempotencyKeyUse() func() { return func() {} }

func (s *fakeSession) CheckIdempotencyKey(*parser.Statement) error { return nil }

func (s *fakeSession) IsReadOnlyRoutine(_, _ string) bool { return false }

func (s *fakeSession) CheckErasures([]sql.PersonalOrigin) error { return nil }

func (s *fakeSession) GetToken() txn.Position { return s.token }

func (s *fakeSession) AdvanceToken(token txn.Position) error {
	s.token = txn.MaxPosition(s.token, token)
	return nil
}

func (s *fakeSession) Cancel() {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	s.gateway.events = append(s.gateway.events, "cancel")
	select {
	case s.cancellation <- struct{}{}:
	default:
	}
}

func (*fakeSession) Discard() {}

func (*fakeSession) DiscardSequences() {}

func (s *fakeSession) Close() { s.recordEvent("close") }

const testSessionLimit = 4

// testServer is a Server over a fakeGateway, on a loopback port.
type testServer struct {
	*Server
	fake         *fakeGateway
	address, url string
}

func startTestServer(t testing.TB) *testServer { return startServerWithPool(t, nil) }

func startServerWithPool(t testing.TB, pool *memory.Pool) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	fake, address := &fakeGateway{blocked: make(chan struct{}, 1), pool: pool}, listener.Addr().String()
	server := NewServer(fake, slog.New(slog.NewTextHandler(fake, &slog.HandlerOptions{Level: slog.LevelDebug})))
	server.MaxSessionCount = testSessionLimit
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.NoError(t, <-served)
	})
	return &testServer{Server: server, fake: fake, address: address, url: "postgres://alice@" + address + "/test?sslmode=prefer"}
}

func (*fakeSession) SetHeldMemory(int) error { return nil }
