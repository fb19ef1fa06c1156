package pgwire

import (
	"errors"
	"strconv"
	"time"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

// Between two transactions, a connection is a state machine on the stack of the event loop's worker. So one pass parses and
// begins the requests of all ready connections, and a later one writes their responses. That serves the reads
// which the gateway can answer directly. The coroutine resumes for any other input, and gets all of its bytes.

// stagedRead is the state of that machine.
type stagedRead struct {
	// statement is nil unless the gateway has begun request.
	statement *statement
	startedAt time.Duration
	// isDeclined is set from a decline until the coroutine has answered that request.
	isDeclined bool
	// step is connection.stepStagedReads, and err the result of its panic.
	step    func() bool
	err     error
	request boundRequest
}

// serveStagedReads returns once the next input, or the failure to read it, is for the coroutine.
func (c *connection) serveStagedReads() error {
	if c.task == nil || !c.boundary.isReached || !c.input.isBackendEmpty() || c.resendableKey != nil || c.output.hasFailed {
		return nil
	}
	for isWriteBlocked := true; isWriteBlocked; {
		c.polled.SetNonBlockingRead(true)
		c.polled.SetNonBlockingWrite(true)
		c.task.RunSteps(c.staged.step)
		c.polled.SetNonBlockingRead(false)
		c.polled.SetNonBlockingWrite(false)
		if isWriteBlocked = c.polled.HasUnwritten() && c.staged.err == nil; isWriteBlocked {
			if _, err := c.polled.Write(nil); err != nil {
				return errDisconnected
			}
		}
	}
	return c.staged.err
}

func (c *connection) stepStagedReads() (isDone bool) {
	c.staged.err = c.callRecovering(func() error {
		isDone = c.advanceStagedReads()
		return nil
	})
	return isDone || c.staged.err != nil
}

// advanceStagedReads reports whether the coroutine must resume. Otherwise the task waits for input or for the gateway.
func (c *connection) advanceStagedReads() bool {
	for !c.output.hasFailed && !c.polled.HasUnwritten() {
		if c.staged.statement == nil {
			if err := c.input.fillUnparsed(); err != nil {
				return !errors.Is(err, netbatch.ErrWouldBlock)
			}
			if c.decideAdmission(); c.admission == admissionRefused && c.tryRefuseStagedRequest() {
				continue
			} else if c.admission == admissionRefused || !c.tryBeginStagedRead() {
				return true
			}
		}
		output, rowCount, status := c.session.PollRead(c.output.buffer)
		switch status {
		case gateway.ReadPending:
			return false
		case gateway.ReadDeclined:
			c.output.buffer, c.staged.statement, c.staged.isDeclined = c.output.buffer[:0], nil, true
			return true
		case gateway.ReadServed:
			c.output.buffer = output
			c.finishStagedRead(rowCount)
		}
	}
	return true
}

func (c *connection) tryBeginStagedRead() bool {
	request := &c.staged.request
	if !request.parse(c.input.unparsed) || c.server.isDraining.Load() || c.convertReceiveError(nil) != nil {
		return false
	}
	if c.settings.current[searchPathIndex] == "" {
		return false // Only the coroutine calls checkSearchPath.
	}
	s := c.findStagedStatement()
	if s == nil || !c.tryLeaveBoundary() {
		return false
	}
	c.isAwaitingRequest = false
	c.isCancelRequested.Store(false)
	request.Statement, s.AllowsNewColumns, c.settings.effective.ArrivalMark = &s.Statement, false, c.peekArrivalMark()
	hasBegun := c.session.BeginRead(&request.DirectRead)
	if request.Statement = nil; !hasBegun {
		c.staged.isDeclined = true
		return false
	}
	c.staged.statement, c.staged.startedAt = s, requeststats.ReadClock()
	c.sessionStatistics.activity.StartStatement(c.resolveCounters(s), c.staged.startedAt)
	if request.form == formUnnamed {
		c.output.appendEmptyMessage(typeParseComplete)
	}
	if request.form != formSimple {
		c.output.appendEmptyMessage(typeBindComplete)
	}
	if request.hasDescribe {
		c.sendColumns(s, request.ResultFormats)
	}
	return true
}

// findStagedStatement returns nil unless the statement of the request may be a direct read. If that is new, BeginRead compiles
// it and checks its parameters. Its owner then refuses a plan from an outdated catalog, so nothing waits for the era beforehand.
func (c *connection) findStagedStatement() *statement {
	request := &c.staged.request
	if request.form != formNamed && !c.isReplication {
		return request.buildStatement()
	}
	if s := c.statements[string(request.statementName)]; s != nil && request.form == formNamed && request.isValidRead(s) {
		return s
	}
	return nil
}

// replaceUnnamedStatement follows a served read of s, which the request has defined.
func (c *connection) replaceUnnamedStatement(s *statement) {
	if request := &c.staged.request; request.form == formSimple {
		s = nil
	} else if !request.hasDescribe || len(request.ResultFormats) > 1 {
		s.RequiredColumns = s.Prepared.Columns // as in postponeDescription
	}
	c.setStatement("", s)
	c.releaseClosedStatements()
}

// finishStagedRead leaves the connection as finishExchange does.
func (c *connection) finishStagedRead(rowCount int) {
	s, o := c.staged.statement, &c.output
	s.bindCount, s.hasRun, c.staged.statement, c.isArrivalMarkUsed, c.isAwaitingRequest = s.bindCount+1, true, nil, true, true
	if c.staged.request.form != formNamed {
		c.replaceUnnamedStatement(s)
	}
	c.input.unparsed = c.input.unparsed[c.staged.request.length:]
	c.sessionStatistics.requestEnd = c.recordRequest(requeststats.Read, 1, c.staged.startedAt, nil)
	execution := statementstats.Execution{Duration: c.sessionStatistics.requestEnd - c.staged.startedAt, RowCount: uint64(rowCount)}
	s.counters.statement = c.server.Statements.Table.Record(c.resolveCounters(s), c.cancelKey.ProcessID, execution)
	c.markIdle()
	offset := o.beginMessage(typeCommandComplete)
	o.buffer = append(strconv.AppendInt(append(o.buffer, "SELECT "...), int64(rowCount), 10), 0)
	o.endMessage(offset)
	o.appendReadyForQuery(statusIdle)
	o.flushBuffer()
	c.resetAdmission()
	c.enterBoundary()
}
