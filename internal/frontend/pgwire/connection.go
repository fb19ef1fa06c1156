package pgwire

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxMessageSize admits a Bind with one value of the largest size.
const maxMessageSize = value.MaxSize + 1<<20

const connectionFailure sqlerr.Code = "08006"

// errDisconnected ends a connection without a response.
var errDisconnected = errors.New("client disconnected")

// fatalError ends a connection with a response of severity FATAL. Any other *sqlerr.Error only aborts
// the transaction.
type fatalError struct{ cause *sqlerr.Error }

func (e *fatalError) Error() string { return e.cause.Error() }

func newFatalError(code sqlerr.Code, format string, arguments ...any) error {
	return &fatalError{sqlerr.New(code, format, arguments...)}
}

func isConnectionError(err error) bool {
	_, isFatal := errors.AsType[*fatalError](err)
	return isFatal || errors.Is(err, errDisconnected)
}

// connection is the state of one client. Apart from session.Cancel and what Drain and AnswerStatisticsRequest
// touch, only its own goroutine uses it.
type connection struct {
	server  *Server
	socket  net.Conn
	backend *pgproto3.Backend // for input only
	output  output
	// polled is the socket below any encryption, if a poller has adopted it. task then runs the connection.
	polled *netbatch.Socket
	task   *eventloop.Task
	// arrivalMark is the mark of the latest input. isArrivalMarkUsed is set once a statement has run since then.
	arrivalMark       uint64
	isArrivalMarkUsed bool

	session   gateway.Session
	settings  settingStore
	cancelKey pgproto3.BackendKeyData
	// isCancelRequested stops a request outside calls of session: while it is parsed, or receives the rows of a COPY.
	isCancelRequested atomic.Bool
	// isReplication admits the commands of the replication protocol.
	isReplication bool
	// slotSession is 0 until the connection creates a temporary replication slot.
	slotSession changefeed.SessionID
	// isTerminated is set by pg_terminate_backend.
	isTerminated atomic.Bool
	// isAwaitingRequest is set while all messages have been answered. A cancel then has no effect.
	isAwaitingRequest bool
	admission         admissionState

	statements      map[string]*statement
	statementMemory statementMemory
	portals         map[string]*portal
	// isSkippingToSync is set by an error in the extended protocol.
	isSkippingToSync bool
	// failedParse is set while the error of a Parse is withheld.
	failedParse *failedParse
	// hasRunCommit is set from an attempt to commit until the next ReadyForQuery.
	hasRunCommit  bool
	boundary      boundary
	resendableKey *resendableKey
	// deallocated has the statements that DEALLOCATE or DISCARD ALL removed, by the digest of their names.
	deallocated map[digest]statementSummary

	statistics *requeststats.Stripe
	// failedClass is the class of the request whose error has not been sent yet.
	failedClass       requeststats.Class
	sessionStatistics sessionStatistics
	// These are for pg_stat_activity, and constant once the session is registered.
	user     string
	openedAt time.Time

	staged      stagedRead
	input       input
	firstPortal portalSlot
	pipeline    pipeline
	transaction transaction
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, input: input{reader: socket}, output: output{writer: socket},
		statements: map[string]*statement{}, portals: map[string]*portal{}, statistics: server.Statistics.AssignStripe(),
	}
	c.backend = pgproto3.NewBackend(&c.input, nil)
	c.polled, _ = socket.(*netbatch.Socket)
	c.input.polled, c.staged.step = c.polled, c.stepStagedReads
	return c
}

// consumeArrivalMark returns gateway.Settings.ArrivalMark for the first statement that runs after input has
// arrived. A later one gets 0, because it must see what was acknowledged until the first one ended.
func (c *connection) consumeArrivalMark() uint64 {
	mark := c.peekArrivalMark()
	c.isArrivalMarkUsed = true
	return mark
}

// peekArrivalMark returns what consumeArrivalMark would.
func (c *connection) peekArrivalMark() uint64 {
	if mark := c.getArrivalMark(); !c.isArrivalMarkUsed {
		return mark
	}
	return 0
}

// getArrivalMark returns a mark from after all input so far had arrived, or 0.
func (c *connection) getArrivalMark() uint64 {
	if c.polled == nil {
		return 0
	}
	if mark := c.polled.ConsumeMark(); mark != 0 {
		c.arrivalMark, c.isArrivalMarkUsed = mark, false
	}
	return c.arrivalMark
}

func (c *connection) serveClient() {
	// Closing the session is protected separately, since it may panic again after a first panic.
	err := c.callRecovering(c.runProtocol)
	if c.session != nil {
		c.server.deregisterSession(c)
		c.releaseAllStatements()
		_ = c.callRecovering(func() error {
			defer c.session.Close()
			c.dropTemporarySlots()
			c.rollBackTransaction()
			return nil
		})
	}
	if fatal, isFatal := errors.AsType[*fatalError](err); isFatal {
		if len(c.pipeline.entries) > 0 {
			c.output.buffer = c.output.buffer[:c.pipeline.entries[0].outputOffset]
		}
		cause := fatal.cause
		if c.hasRunCommit && cause.Code != sqlerr.InternalError {
			// Drivers report this error as the outcome of the COMMIT, and its own code would mean that nothing was applied.
			cause = sqlerr.New(connectionFailure, "%s", cause.Message).WithHint("The transaction may have committed.")
		}
		c.appendError("FATAL", cause)
		if c.output.flushBuffer(); fatal == errDrained {
			c.discardInput()
		}
	}
}

// callRecovering converts a panic into a fatalError. It logs neither the panic's value, unless the
// runtime composed it, nor the arguments on the stack, because they may be personal.
func (c *connection) callRecovering(run func() error) (err error) {
	defer func() {
		recovered := recover()
		if recovered == nil {
			return
		}
		description := fmt.Sprintf("%T", recovered)
		if runtimeError, isRuntimeError := recovered.(runtime.Error); isRuntimeError {
			description = runtimeError.Error()
		}
		c.server.logger.Error("panic in a client connection", "panic", description, "stack", listStackFrames())
		c.output.buffer, c.output.tokenOffsets, c.pipeline = nil, nil, pipeline{}
		err = newFatalError(sqlerr.InternalError, "internal error; the outcome of a commit in progress is unknown")
	}()
	return run()
}

func listStackFrames() []string {
	counters := make([]uintptr, 48)
	frames := runtime.CallersFrames(counters[:runtime.Callers(3, counters)])
	var locations []string
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		locations = append(locations, fmt.Sprintf("%s:%d", frame.Function, frame.Line))
	}
	return locations
}

// runProtocol returns the error that ends the connection.
func (c *connection) runProtocol() error {
	if err := c.negotiateStartup(); err != nil {
		return err
	}
	c.task.AddHotRange(prefetch.GetObjectRange(c))
	return c.handleMessages()
}

func (c *connection) handleMessages() error {
	for {
		if err := c.serveStagedReads(); err != nil {
			return err
		}
		message, err := c.receiveMessage()
		if !c.leaveBoundary() {
			return errDrained
		}
		if c.decideAdmission(); c.isAwaitingRequest && !isCopyMessage(message) {
			c.isAwaitingRequest = false
			c.isCancelRequested.Store(false)
		}
		if err == nil {
			err = c.handleMessage(message)
		} else if errors.Is(err, errFlushDue) {
			c.answerFlush()
			continue
		}
		if err != nil {
			return err
		}
	}
}

// receiveMessage returns a message that is valid until the next call, or a connection error.
func (c *connection) receiveMessage() (pgproto3.FrontendMessage, error) {
	if c.output.hasFailed {
		return nil, errDisconnected
	}
	message, err := c.backend.Receive()
	if err == nil && !c.input.isStartup {
		c.input.backendMessageCount--
	}
	if _, isTerminate := message.(*pgproto3.Terminate); isTerminate {
		return nil, errDisconnected
	}
	if _, isSync := message.(*pgproto3.Sync); isSync && c.hasRunCommit && len(c.pipeline.calls) == 0 && !c.transaction.isInteractive {
		// Drivers report the commit only at ReadyForQuery, so this is answered during a shutdown too. It runs nothing.
		return message, nil
	}
	return message, c.convertReceiveError(err)
}

func (c *connection) convertReceiveError(err error) error {
	if c.server.isClosed.Load() {
		return newFatalError(sqlerr.AdminShutdown, "terminating connection because the node is shutting down")
	}
	if c.isTerminated.Load() {
		return errTerminated
	}
	if err == nil || errors.Is(err, errFlushDue) {
		return err
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return errDisconnected
	}
	if tooLong, isTooLong := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); isTooLong {
		return newFatalError(sqlerr.ProgramLimitExceeded, "message is longer than the limit of %d bytes", tooLong.MaxExpectedBodyLen)
	}
	return newFatalError(sqlerr.ProtocolViolation, "invalid message: %v", err)
}

// handleMessage reports SQL errors to the client, and returns only connection errors.
func (c *connection) handleMessage(message pgproto3.FrontendMessage) error {
	if c.failedParse != nil {
		c.answerFailedParse(message)
	}
	if _, isSync := message.(*pgproto3.Sync); isSync {
		c.isSkippingToSync = false
		return c.finishExchange(nil)
	}
	if c.input.isFlushPending {
		c.answerFlush()
	}
	if c.isSkippingToSync {
		c.noteFailedMessage(message)
		return nil
	}
	var err error
	switch m := message.(type) {
	case *pgproto3.Query:
		return c.finishExchange(c.handleQuery(m.String))
	case *pgproto3.FunctionCall:
		return c.finishExchange(sqlerr.NewUnsupported("the FunctionCall message"))
	case *pgproto3.Parse:
		err = c.handleParse(m)
	case *pgproto3.Bind:
		err = c.handleBind(m)
	case *pgproto3.Describe:
		err = c.handleDescribe(m)
	case *pgproto3.Execute:
		err = c.handleExecute(m)
	case *pgproto3.Close:
		err = c.handleClose(m)
	case *pgproto3.Flush:
		if c.input.isFlushPending = len(c.pipeline.calls) > 0 && !c.transaction.isInteractive; !c.input.isFlushPending {
			c.answerFlush()
		}
	default:
		if !isCopyMessage(message) {
			return newFatalError(sqlerr.ProtocolViolation, "unexpected message %T", message)
		}
	}
	if err == nil {
		err = c.enforcePipelineBounds()
	}
	if err == nil || isConnectionError(err) {
		return err
	}
	c.noteFailedMessage(message)
	if parse, isParse := message.(*pgproto3.Parse); isParse {
		c.failedParse = &failedParse{name: parse.Name, err: err}
	}
	c.skipToSync(err)
	return nil
}

// isCopyMessage reports whether message belongs to COPY FROM. Those that remain from a failed COPY start no request.
func isCopyMessage(message pgproto3.FrontendMessage) bool {
	switch message.(type) {
	case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail:
		return true
	default:
		return false
	}
}

func (c *connection) answerFlush() {
	if err := c.drainPipeline(); err != nil {
		c.skipToSync(err)
	}
	c.output.flushBuffer()
	c.isAwaitingRequest, c.input.isFlushPending = true, false
	c.resetAdmission()
}

// skipToSync reports an error in the extended protocol.
func (c *connection) skipToSync(err error) {
	c.reportError(err)
	c.isSkippingToSync = true
	// A Flush that follows is skipped, and its sender waits for this error.
	c.output.flushBuffer()
}

// finishExchange ends a Query, whose outcome is err, or the messages up to a Sync.
func (c *connection) finishExchange(err error) error {
	switch {
	case isConnectionError(err):
		return err
	case err != nil:
	case c.transaction.status == statusIdle:
		err = c.commitTransaction(true)
	default:
		if err = c.drainPipeline(); err == nil {
			err = c.chargeSimpleStatements()
		}
	}
	c.releaseParseMemory()
	c.statementMemory.simpleStatements = nil
	if err != nil {
		c.reportError(err)
	}
	c.sendReadyForQuery()
	return nil
}

func (c *connection) sendReadyForQuery() {
	// This releases the results that have been sent. The remaining ones have been charged already.
	_ = c.reportHeldMemory()
	c.releaseClosedStatements()
	c.refreshStandby()
	c.settings.reportChanges(&c.output)
	c.markIdle()
	c.output.appendReadyForQuery(c.transaction.status)
	c.hasRunCommit, c.isAwaitingRequest, c.input.isFlushPending, c.staged.isDeclined = false, true, false, false
	c.output.flushBuffer()
	if c.resetAdmission(); c.transaction.status == statusIdle {
		c.firstPortal = portalSlot{}
		c.enterBoundary()
	}
}

// reportError aborts the transaction. The queued calls precede the message that caused err, so they
// run first to get their responses, and an error of theirs is reported instead.
func (c *connection) reportError(err error) {
	if earlier := c.drainPipeline(); earlier != nil {
		err, c.failedParse = earlier, nil
	}
	err = c.convertDuplicateError(err)
	c.saveResendableKey(err)
	c.abortTransaction()
	if c.failedParse != nil && sql.IsDuplicateTransaction(err) {
		c.failedParse.duplicate = err
	} else if c.failedParse = nil; !c.reportTermination(err) {
		c.appendError("ERROR", sqlerr.Convert(err))
	}
}

// sendNotice sends a notice unless client_min_messages suppresses it.
func (c *connection) sendNotice(notice *sqlerr.Error) {
	severity := "NOTICE"
	if notice.Code == sqlerr.Warning || notice.Code == sqlerr.ActiveSQLTransaction || notice.Code == sqlerr.NoActiveSQLTransaction {
		severity = "WARNING"
	}
	if level := c.settings.current[clientMinMessagesIndex]; level != "error" && (level != "warning" || severity == "WARNING") {
		c.output.appendErrorFields((*pgproto3.NoticeResponse)(newErrorResponse(severity, notice)), notice)
	}
}

// handleQuery runs or queues the statements of a simple query.
func (c *connection) handleQuery(text string) error {
	if insert := rewriteCaughtInsert(text); insert != "" {
		return c.runCaughtInsert(insert)
	}
	c.setStatement("", nil)
	delete(c.portals, "")
	if c.isReplication {
		if isCommand, err := c.runReplicationCommand(text); isCommand {
			return err
		}
	}
	if err := c.checkTextAdmission(text); err != nil {
		return err
	}
	parsed, err := c.parseQuery(text)
	if err != nil {
		c.transaction.endsIdempotencyKey = true
		return err
	}
	if len(parsed) == 0 {
		c.output.appendEmptyMessage(typeEmptyQueryResponse)
	}
	for index, each := range parsed {
		c.transaction.isMultiStatementQuery = len(parsed) > 1
		if err := c.runSimpleStatement(each); err != nil {
			c.noteFailedQuery(parsed[index:], true)
			return err
		}
	}
	return nil
}

func (c *connection) runSimpleStatement(parsed *parser.Statement) error {
	if parsed.ParameterCount > 0 && parsed.Kind != parser.DDL && parsed.Node.GetPrepareStmt() == nil {
		return sqlerr.New(sqlerr.UndefinedParameter, "there is no parameter $%d", parsed.ParameterCount)
	}
	// This may flush, so it does not follow the last statement, whose completion awaits the commit.
	if err := c.enforcePipelineBounds(); err != nil {
		return err
	}
	if execute := parsed.Node.GetExecuteStmt(); execute != nil {
		p, err := c.bindExecute(execute)
		if err != nil {
			return err
		}
		return c.executePortal(p, 0)
	}
	s := newStatement(parsed, nil)
	if len(parsed.Text) > maxUntrackedQueryLength {
		c.statementMemory.simpleStatements = append(c.statementMemory.simpleStatements, s)
	}
	return c.executePortal(&portal{statement: s, isSimpleQuery: true}, 0)
}
