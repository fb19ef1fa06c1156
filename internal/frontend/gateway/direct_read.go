package gateway

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// declinedSkipCount is the number of executions for which a statement that an owner has declined is no direct read.
	declinedSkipCount = 16
	inlineCallBytes   = 256
)

// DirectRead is a statement that is a whole transaction. If it is a brief SELECT on one partition, the partition's owner runs it
// and returns DataRow messages, without a transaction at the gateway (journal/direct-reads.md).
type DirectRead struct {
	Statement *Statement
	// Parameters are those of a Bind message. Arguments, unless it is nil, replaces them.
	Parameters [][]byte
	Arguments  []value.Value
	// ParameterFormats and ResultFormats are those of a Bind message.
	ParameterFormats, ResultFormats []int16
}

// ReadStatus is the state of a DirectRead.
type ReadStatus uint8

const (
	// ReadPending means that Settings.Task will be woken for another poll, within a second.
	ReadPending ReadStatus = iota
	// ReadServed means that the rows have been appended. The command tag is SELECT with their number.
	ReadServed
	// ReadDeclined means that the read has had no effect. Execute, with the same ArrivalMark, gives its result or its error.
	ReadDeclined
)

// The values of directRead.stage. The session's task owns the directRead in each but directReadWaiting.
const (
	directReadIdle uint32 = iota
	// directReadWaiting means that it belongs to a readGroup, or awaits another node. That may outlast the read's timeout.
	directReadWaiting
	// directReadLocal means that this node is to run request.
	directReadLocal
	// directReadAnswered means that result is set.
	directReadAnswered
)

// directRead is the state of a session's DirectRead. A readGroup touches nothing else of the session.
type directRead struct {
	stage    atomic.Uint32
	mode     ReadMode
	location sql.Location
	token    txn.Position
	prepared *sql.Prepared
	task     *eventloop.Task
	// request and definitionsAt get their snapshot from the readGroup. The latter is what observeDefinitions would observe.
	request       readclient.StatementRequest
	definitionsAt txn.Position
	result        readclient.StatementResult
	// onResult is setResult, bound once.
	onResult func(readclient.StatementResult)

	earlyCount    atomic.Int32
	onEarlyResult func(readclient.StatementResult)

	statement *Statement
	// hasCompiled means that BeginRead has set statement.Prepared.
	hasCompiled bool
	// inlineCall holds request.Call unless that is long.
	inlineCall [inlineCallBytes]byte
}

func (d *directRead) setResult(result readclient.StatementResult) {
	d.result = result
	d.returnToSession(directReadAnswered)
}

func (d *directRead) returnToSession(stage uint32) {
	d.stage.Store(stage)
	d.task.Wake()
}

// directReader adds DirectRead to a client's session.
type directReader struct {
	clientSession
	direct directRead
}

func newDirectReader(client clientSession) *directReader {
	s := &directReader{clientSession: client}
	s.direct.task, s.direct.onResult = s.task, s.direct.setResult
	s.direct.onEarlyResult = func(result readclient.StatementResult) {
		s.direct.result = result
		s.direct.finishEarlyPart()
	}
	return s
}

// BeginRead implements Session.
func (s *directReader) BeginRead(read *DirectRead) bool {
	// Hundreds of sessions take turns, so none of this memory is in the processor's cache.
	prefetch.GetObjectRange(s).Prefetch()
	prefetch.GetObjectRange(&s.requestContext).Prefetch()
	g, d, statement := s.gateway, &s.direct, read.Statement
	if !s.mayReadDirectly(statement) {
		return false
	}
	d.statement, d.hasCompiled = statement, statement.Prepared == nil
	if !s.encodeDirectRead(read) {
		d.discardPlan()
		d.releaseReferences()
		return false
	}
	mark := s.settings.ArrivalMark
	s.startCall()
	d.mode, d.token, d.prepared = s.settings.ReadMode, s.token, statement.Prepared
	d.stage.Store(directReadWaiting)
	g.joinReadGroup(d, mark)
	return true
}

func (s *directReader) mayReadDirectly(statement *Statement) bool {
	switch {
	case statement.Prepared != nil && !statement.Prepared.MayBeRemoteCall(), statement.Prepared == nil && !sql.MayCompileToRemoteCall(statement.Parsed):
	case statement.RequiredColumns != nil && len(statement.RequiredColumns) != len(statement.Prepared.Columns), statement.ColumnQuery != nil:
	case s.task == nil || s.interactive != nil || s.direct.stage.Load() == directReadWaiting || s.gateway.isRepeatingErasures():
	case statement.directSkipCount > 0:
		statement.directSkipCount--
	default:
		return (s.leasedLocks == nil || s.leasedLocks.CheckLease() == nil) && s.gateway.CheckCaughtUp() == nil
	}
	return false
}

// encodeDirectRead sets the call and the location of s.direct. It leaves an outdated plan to Execute, which has the rules for
// changed result types.
func (s *directReader) encodeDirectRead(read *DirectRead) bool {
	g, d, statement, zone := s.gateway, &s.direct, read.Statement, s.settings.TimeZone
	era := g.findEra(g.Executor.GetHomeEra())
	if era == nil {
		return false
	}
	if statement.Prepared == nil {
		if _, err := s.prepare(era.catalog, statement); err != nil {
			return false
		}
	}
	prepared, arguments, formats := statement.Prepared, read.Arguments, value.Formats(read.ParameterFormats)
	if !prepared.IsCurrent(era.catalog) {
		return false
	}
	if arguments == nil {
		if len(read.Parameters) != len(prepared.ParameterTypes) || !formats.IsValid(len(read.Parameters)) || !prepared.MayBeRemoteCall() {
			return false
		}
		arguments = make([]value.Value, 0, sql.TypicalArgumentCount)
		for index, data := range read.Parameters {
			argument, err := value.ParseWireParameter(prepared.ParameterTypes[index], data, formats.IsBinary(index), zone)
			if err != nil {
				return false
			}
			arguments = append(arguments, argument)
		}
	}
	call := sql.RemoteCall{Now: g.ReadClock(), Role: s.settings.Role, TimeZone: zone, ResultFormats: read.ResultFormats}
	d.request.Call = d.inlineCall[:0]
	var isEncoded bool
	d.location, isEncoded = g.Engine.EncodeRemoteCall((*codec.Writer)(&d.request.Call), prepared, arguments, &call)
	return isEncoded
}

// discardPlan follows a read that was not served. No read index has confirmed the catalog of a plan that it has compiled.
func (d *directRead) discardPlan() {
	if d.hasCompiled {
		d.statement.Prepared = nil
	}
}

func (d *directRead) releaseReferences() {
	d.statement, d.prepared, d.result.Rows, d.request.Call = nil, nil, nil, nil
}

// PollRead implements Session.
func (s *directReader) PollRead(output []byte) (_ []byte, rowCount int, status ReadStatus) {
	g, d := s.gateway, &s.direct
	switch d.stage.Load() {
	case directReadAnswered:
		return s.finishDirectRead(&d.result, output)
	case directReadLocal:
		execution := g.executions.Acquire()
		result := execution.RunStatement(&d.request)
		output, rowCount, status = s.finishDirectRead(&result, output)
		g.executions.Release(execution)
		return output, rowCount, status
	case directReadWaiting:
		if deadline := s.getCallbackDeadline(); !g.hasStopped() && (deadline.IsZero() || s.tryStartTimer(deadline)) {
			return output, 0, ReadPending
		}
		s.declineDirectRead()
	}
	return output, 0, ReadDeclined
}

// declineDirectRead touches nothing that a readGroup uses.
func (s *directReader) declineDirectRead() {
	if !s.deadline.IsZero() && !s.isCanceled.Load() {
		s.declinedReadTime = s.settings.StatementTimeout - s.getRemainingTime()
	}
	s.direct.discardPlan()
	s.gateway.DirectReadCounts.Declined.Add(1)
}

func (s *directReader) finishDirectRead(result *readclient.StatementResult, output []byte) (_ []byte, rowCount int, status ReadStatus) {
	d := &s.direct
	d.stage.Store(directReadIdle)
	dataRows, rowCount, isValid := sql.SplitRemoteResult(result.Rows)
	if result.Status != readclient.StatementServed || !isValid {
		if result.Status == readclient.StatementDeclined {
			d.statement.directSkipCount = declinedSkipCount
		}
		s.declineDirectRead()
		d.releaseReferences()
		return output, 0, ReadDeclined
	}
	s.observe(txn.MaxPosition(result.Newest, d.definitionsAt))
	if d.hasCompiled {
		d.statement.isDescribed = true
	}
	d.releaseReferences()
	return append(output, dataRows...), rowCount, ReadServed
}

// Execute implements Session. It starts no further wait for a declined read that has used up its timeout.
func (s *directReader) Execute(calls []Call) ([]*sql.Result, error) {
	if timeout := s.settings.StatementTimeout; timeout > 0 && s.declinedReadTime >= timeout {
		s.startCall()
		return nil, s.checkDeadline()
	}
	return s.clientSession.Execute(calls)
}

// DirectReadCounts counts the reads that BeginRead has accepted, and those of them that ended with ReadDeclined.
type DirectReadCounts struct{ Begun, Declined atomic.Uint64 }
