package pgwire

import (
	"encoding/json"
	"net"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var errTerminated = &fatalError{sqlerr.New(sqlerr.AdminShutdown, "terminating connection due to administrator command")}

// RecordAttempt implements gateway.StatisticsAccess.
func (c *connection) RecordAttempt(attempt statementstats.Attempt) {
	c.sessionStatistics.RecordAttempt(attempt)
}

// RunServerFunction implements gateway.StatisticsAccess.
func (c *connection) RunServerFunction(call *eval.GatewayCall, writer gateway.EffectWriter) (value.Value, error) {
	switch call.Function {
	case pgcatalog.ProcessIDFunction:
		return value.NewInt(int64(c.cancelKey.ProcessID)), nil
	case pgcatalog.CreateSlotFunction, pgcatalog.DropSlotFunction, pgcatalog.ListSlotsFunction:
		return c.runSlotFunction(call, writer)
	}
	var request pgcatalog.StatisticsRequest
	if err := json.Unmarshal([]byte(call.Arguments[0].GetText()), &request); err != nil {
		return value.Null, err
	}
	reply, err := c.server.AskRegion(request, writer.CheckDeadline)
	if err != nil {
		return value.Null, err
	}
	encoded, err := json.Marshal(reply)
	return value.NewText(string(encoded)), err
}

// AnswerStatisticsRequest applies request to this server. The requester has checked the privileges.
func (s *Server) AnswerStatisticsRequest(request pgcatalog.StatisticsRequest) (reply pgcatalog.StatisticsReply) {
	switch request.Action {
	case pgcatalog.ListStatements:
		reply.Statements = s.Statements.Table.ListStatements()
	case pgcatalog.ResetStatements:
		s.Statements.Table.Reset(request.Role, request.QueryID)
	case pgcatalog.ListSessions:
		s.visitSessions(request.ProcessID, func(c *connection) { reply.Sessions = append(reply.Sessions, c.describeActivity()) })
	case pgcatalog.CancelSession:
		s.visitSessions(request.ProcessID, (*connection).cancelRequest)
	case pgcatalog.TerminateSession:
		s.visitSessions(request.ProcessID, func(c *connection) {
			_ = c.socket.SetWriteDeadline(time.Now().Add(shutdownWriteTimeout))
			if !c.isTerminated.Swap(true) {
				c.interruptUntilClosed()
			}
		})
	}
	return reply
}

// visitSessions calls visit, with the mutex held, for the session with processID, or for all if that is 0.
func (s *Server) visitSessions(processID uint32, visit func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.sessions[processID]; c != nil {
		visit(c)
	} else if processID == 0 {
		for _, c := range s.sessions {
			visit(c)
		}
	}
}

func (c *connection) describeActivity() pgcatalog.SessionActivity {
	row := c.sessionStatistics.activity.Describe()
	row.ProcessID, row.User, row.BackendStart = c.cancelKey.ProcessID, c.user, c.openedAt.UnixMicro()
	if address, isTCP := c.socket.RemoteAddr().(*net.TCPAddr); isTCP {
		row.ClientAddress, row.ClientPort = address.IP.String(), uint16(address.Port)
	}
	return row
}

// cancelRequest interrupts the request in progress. The caller holds the server's mutex.
func (c *connection) cancelRequest() {
	c.isCancelRequested.Store(true)
	c.session.Cancel()
}

// interruptUntilClosed ends the waits of a terminated connection. Cancel affects only a call in progress, so it is repeated for one
// that was about to start. The caller holds the server's mutex.
func (c *connection) interruptUntilClosed() {
	if !c.isTerminated.Load() {
		return
	}
	c.cancelRequest()
	_ = c.socket.SetReadDeadline(time.Now())
	time.AfterFunc(interruptInterval, func() { c.server.visitSessions(c.cancelKey.ProcessID, (*connection).interruptUntilClosed) })
}

// reportTermination replaces the response to err if that is the cancellation which pg_terminate_backend has caused. It reports whether
// it has, and the connection then sends nothing more.
func (c *connection) reportTermination(err error) bool {
	if !c.isTerminated.Load() || !sqlerr.HasCode(err, sqlerr.QueryCanceled) {
		return false
	}
	c.appendError("FATAL", errTerminated.cause)
	c.output.flushBuffer()
	c.output.hasFailed = true
	return true
}
