package sim

import (
	"bytes"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	// maxSessionCount is the size of the connection pool of one node's clients.
	maxSessionCount = 64
	// maxTimeoutExcess is how long a call may outlast its timeout: three results of drawDelay, for its task, the executor and its task again.
	maxTimeoutExcess = 90 * time.Millisecond
)

// sqlRequest is what a client asks of a session.
type sqlRequest struct {
	calls []sqlCall
	// isInteractive sends each call on its own, between BEGIN and COMMIT.
	isInteractive  bool
	mode           gateway.ReadMode
	idempotencyKey string
	// cancelDelay is 0 unless the client cancels.
	timeout, cancelDelay time.Duration
	// handedToken continues another session, of any region.
	handedToken   txn.Position
	createsSchema bool
	// statusOf is nil unless calls asks for the status of that transaction.
	statusOf *sqlTransaction
	// onCommit may be nil.
	onCommit func()
}

// sqlTransaction is a request and what its client saw.
type sqlTransaction struct {
	sqlRequest
	node                  *node
	startedAt, finishedAt txn.Time
	// acknowledged is what the region had acknowledged before the transaction began.
	acknowledged map[txn.Home]txn.Position
	// The tokens are from before the first call, after the last one, and after COMMIT.
	startToken, readToken, endToken txn.Position
	responses                       []sqlResponse
	// err ended the transaction. It is from the call after responses, or from the transaction as a whole.
	err        error
	isFinished bool
	// records holds the attempts that the gateway submitted.
	records []*txn.Record
}

// sqlResponse is the result of one call.
type sqlResponse struct {
	requestedAt txn.Time
	// fields holds the command tag, and then the text of each value.
	fields []string
}

func (t *sqlTransaction) String() string {
	text := fmt.Sprintf("transaction at node %d (mode %d, interactive %t, tokens %v to %v, error %v):", t.node.id, t.mode, t.isInteractive, t.startToken, t.endToken, t.err)
	for _, call := range t.calls {
		text += fmt.Sprintf(" %.100s %v;", call.statement.Text, call.arguments)
	}
	return text
}

func (r *sqlRequest) isDDL() bool { return r.calls[0].statement.Kind == parser.DDL }

func formatResult(result *sql.Result) []string {
	fields := []string{result.Tag}
	for _, field := range slices.Concat(result.Rows...) {
		if field.IsNull() {
			fields = append(fields, "NULL")
		} else {
			fields = append(fields, field.FormatText(time.UTC))
		}
	}
	return fields
}

// sqlSession stands for one connection: a task that makes the calls that package pgwire would.
type sqlSession struct {
	host     *gatewayHost
	settings gateway.Settings
	// session is nil until the task has started.
	session    gateway.Session
	statements map[*parser.Statement]*gateway.Statement
	// transaction is nil while the session is idle.
	transaction *sqlTransaction
	// isInterrupted is set by a cancel request since the start of the last request.
	isInterrupted bool
}

// startSQLTransaction drops t if n is down, does not know the schema yet or has no idle connection.
func (n *node) startSQLTransaction(t *sqlTransaction) {
	s, h := n.simulation, n.host
	if n.executor == nil || !t.createsSchema && !h.checkSchema() || len(h.sessions)-len(h.idleSessions) == maxSessionCount {
		return
	}
	t.node, t.startedAt, t.acknowledged = n, s.now, maps.Clone(s.acknowledged[n.region])
	s.sqlTransactions = append(s.sqlTransactions, t)
	c := h.acquireSession()
	c.transaction, c.settings.ArrivalMark = t, n.reads.TakeMark()
	c.settings.Task.Wake()
	if t.cancelDelay > 0 {
		n.schedule(t.cancelDelay, func(txn.Time) {
			if !t.isFinished {
				c.interrupt()
			}
		})
	}
}

func (h *gatewayHost) checkSchema() bool {
	if x := h.gateway.Executor; !h.hasSchema && x.IsCaughtUp() {
		if global := x.GetGlobalSnapshot(x.GetHomeEra()); global != nil {
			h.hasSchema = h.node.simulation.loadCatalog(global).GetTable(accounts) != nil
		}
	}
	return h.hasSchema
}

func (h *gatewayHost) acquireSession() *sqlSession {
	if last := len(h.idleSessions) - 1; last >= 0 {
		c := h.idleSessions[last]
		h.idleSessions = h.idleSessions[:last]
		return c
	}
	c := &sqlSession{host: h, statements: map[*parser.Statement]*gateway.Statement{}}
	h.sessions = append(h.sessions, c)
	eventloop.Start(h, c.serveTransactions)
	return c
}

func (c *sqlSession) interrupt() {
	if c.isInterrupted = true; c.session != nil {
		c.session.Cancel()
	}
}

func (c *sqlSession) serveTransactions(task *eventloop.Task) {
	h := c.host
	defer func() {
		// A panic loses its stack when it leaves the coroutine.
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	c.settings.Task, h.sessionsByTask[task], h.running = task, c, c
	c.session = h.gateway.OpenSession(&c.settings)
	for c.transaction != nil || !h.isStopping {
		if t := c.transaction; t != nil {
			t.err = c.runTransaction(t)
			t.endToken = c.session.GetToken()
			c.finishTransaction()
		} else {
			task.Park()
		}
	}
}

func (c *sqlSession) runTransaction(t *sqlTransaction) error {
	c.settings.ReadMode, c.settings.StatementTimeout, c.settings.IdempotencyKey = t.mode, t.timeout, t.idempotencyKey
	if t.mode == gateway.ReadStale {
		// Such a snapshot may lie below the token, so only the token of a new session identifies it.
		c.session.Close()
		c.session = c.host.gateway.OpenSession(&c.settings)
	}
	if t.handedToken != (txn.Position{}) {
		if err := c.session.AdvanceToken(t.handedToken); err != nil && !sqlerr.HasCode(err, sqlerr.InvalidParameterValue) {
			return err
		}
	}
	plantSettingsDefect(c.host.node.simulation.options.Defect, &c.settings)
	t.startToken = c.session.GetToken()
	if !t.isInteractive {
		return c.executeCalls(t.calls)
	}
	c.session.Begin()
	defer c.session.Rollback()
	for calls := range slices.Chunk(t.calls, 1) {
		if err := c.executeCalls(calls); err != nil {
			return err
		}
		c.sleep(c.host.node.simulation.drawDuration(50 * time.Millisecond))
	}
	defer c.checkTimeout(c.host.node.simulation.now)
	return c.session.Commit()
}

func (c *sqlSession) executeCalls(calls []sqlCall) error {
	t, requestedAt := c.transaction, c.host.node.simulation.now
	var request []gateway.Call
	for _, call := range calls {
		if c.statements[call.statement] == nil {
			c.statements[call.statement] = &gateway.Statement{Parsed: call.statement}
		}
		request = append(request, gateway.Call{Statement: c.statements[call.statement], Arguments: slices.Clone(call.arguments)})
	}
	results, err := c.runRequest(request)
	c.checkTimeout(requestedAt)
	if err != nil && c.host.node.simulation.options.Defect == WithholdEarlierResults {
		results = nil
	}
	if len(t.responses) == 0 {
		// The first call began when it arrived, before its task had a turn.
		requestedAt = t.startedAt
	}
	for _, result := range results {
		t.responses = append(t.responses, sqlResponse{requestedAt, result})
	}
	// The check of an idempotency key reads outside the snapshot.
	if !sql.IsDuplicateTransaction(err) {
		t.readToken = c.session.GetToken()
	}
	return err
}

// runRequest returns the sqlResponse.fields of each call that has succeeded.
func (c *sqlSession) runRequest(request []gateway.Call) (formatted [][]string, err error) {
	if len(request) == 1 && !c.transaction.isInteractive {
		mark := c.settings.ArrivalMark
		c.isInterrupted = false
		if fields := c.readDirectly(&request[0]); fields != nil {
			return [][]string{fields}, nil
		} else if c.isInterrupted {
			// As in package pgwire, no Execute follows. It would forget the cancel request, and start a new timeout.
			return nil, sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to user request")
		}
		c.settings.ArrivalMark = mark
	}
	results, err := c.session.Execute(request)
	for _, result := range results {
		formatted = append(formatted, formatResult(result))
	}
	return formatted, err
}

// readDirectly returns nil unless call is served as a gateway.DirectRead.
func (c *sqlSession) readDirectly(call *gateway.Call) []string {
	if !c.session.BeginRead(&gateway.DirectRead{Statement: call.Statement, Arguments: call.Arguments}) {
		return nil
	}
	messages, rowCount, status := c.session.PollRead(nil)
	for ; status == gateway.ReadPending; messages, rowCount, status = c.session.PollRead(nil) {
		c.settings.Task.Park()
	}
	if status != gateway.ReadServed {
		return nil
	}
	fields, frontend := []string{fmt.Sprint("SELECT ", rowCount)}, pgproto3.NewFrontend(bytes.NewReader(messages), nil)
	for message, err := frontend.Receive(); err == nil; message, err = frontend.Receive() {
		for _, field := range message.(*pgproto3.DataRow).Values {
			if field == nil {
				field = []byte("NULL")
			}
			fields = append(fields, string(field))
		}
	}
	return fields
}

func (c *sqlSession) checkTimeout(requestedAt txn.Time) {
	t, n := c.transaction, c.host.node
	duration := n.simulation.now.Sub(requestedAt)
	// Each of the three steps of maxTimeoutExcess may await the end of one pause.
	if !t.isDDL() && duration-min(n.measureThrottledTime(requestedAt.Add(t.timeout)), 3*throttlePause) > t.timeout+maxTimeoutExcess {
		n.check(fmt.Errorf("%v a call took %v with a timeout of %v", t, duration, t.timeout))
	}
}

func (c *sqlSession) sleep(duration time.Duration) {
	isOver := false
	c.host.AfterFunc(duration, func() {
		isOver = true
		c.settings.Task.Wake()
	})
	for !isOver && !c.host.isStopping {
		c.settings.Task.Park()
	}
}

// finishTransaction acts on the result as a careful client would.
func (c *sqlSession) finishTransaction() {
	h, s, t := c.host, c.host.node.simulation, c.transaction
	t.isFinished, t.finishedAt, c.transaction, h.idleSessions = true, s.now, nil, append(h.idleSessions, c)
	if h.isStopping {
		t.err = errConnectionLost
	}
	switch {
	case t.createsSchema && t.getDataErrorCode() != "" && t.getDataErrorCode() != sqlerr.DuplicateTable:
		h.node.check(fmt.Errorf("create the schema: %w", t.err))
	case t.err == nil && t.statusOf == nil && len(t.records) > 0:
		// A gateway acknowledges a write of any home only once the log of its own region has passed it.
		s.acknowledgeWrite(h.node.region, t.records[len(t.records)-1].Homes.With(h.node.region), t.endToken)
		s.lastToken = t.endToken
		if t.onCommit != nil {
			s.scheduleUnlessDraining(time.Microsecond, t.onCommit)
		}
	case t.isOutcomeUnknown() && t.idempotencyKey != "":
		s.resendTransaction(h.node.region, t)
	case sqlerr.HasCode(t.err, sqlerr.StatementCompletionUnknown):
		s.askForStatus(t, sqlerr.Convert(t.err).Detail)
	}
}
