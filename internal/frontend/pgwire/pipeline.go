package pgwire

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A pipeline that reaches one of these bounds continues as an interactive transaction.
const (
	maxPipelineLength = 16384
	maxPipelineBytes  = 16 << 20
)

// pipeline holds the calls that the client has requested and the gateway has not seen yet. While it
// is not empty the output buffer must not be flushed: it lacks the calls' responses, and holds those
// of later messages, which are void if a call fails.
type pipeline struct {
	calls   []gateway.Call
	entries []pipelineEntry // parallel to calls
	// segments covers the calls that a utility statement has followed.
	segments []segment
	// statementChanges lists the Parse and Close messages that followed a queued call.
	statementChanges []statementChange
	argumentBytes    int
	// heldRowCount and heldRowBytes measure the rows of a COPY that is the first query of its transaction. They do not
	// count against the bounds.
	heldRowCount, heldRowBytes int
	// copyTarget is that of the queued rows of COPY FROM, or nil.
	copyTarget      *copyTarget
	hasDDL, hasCopy bool
	spareBuffer     []byte
}

type pipelineEntry struct {
	// portal receives the result. It is nil for a row of COPY FROM, of which only the last has a response.
	portal   *portal
	rowLimit uint32
	// outputOffset is where the response belongs in the output buffer.
	outputOffset int
	// copyRowNumber counts from 1 for a row of COPY FROM.
	copyRowNumber int
	isLastCopyRow bool
}

// statementChange can undo a change of connection.statements, or the CLOSE of heldCursor unless that is nil.
type statementChange struct {
	name               string
	previous           *statement
	heldCursor         *portal
	precedingCallCount int
}

// prefetchBuffers starts to load the buffers that the next call and its response will fill.
func (c *connection) prefetchBuffers() {
	const typicalResponseBytes, cacheLineBytes = 256, 64
	prefetch.GetArrayRange(c.output.buffer, cacheLineBytes).Prefetch()
	prefetch.GetArrayRange(c.pipeline.spareBuffer, typicalResponseBytes).Prefetch()
	prefetch.GetArrayRange(c.pipeline.calls, cacheLineBytes).Prefetch()
	prefetch.GetArrayRange(c.pipeline.entries, cacheLineBytes).Prefetch()
}

func (c *connection) enqueueCall(call gateway.Call, target *portal, rowLimit uint32) {
	p := &c.pipeline
	call.Portal = eval.Portal{RowLimit: rowLimit, IsCursor: target != nil && target.isCursor, IsInBlock: c.transaction.isBlock()}
	p.calls = append(p.calls, call)
	p.entries = append(p.entries, pipelineEntry{portal: target, rowLimit: rowLimit, outputOffset: len(c.output.buffer)})
	p.hasDDL = p.hasDDL || call.Statement.Parsed.Kind == parser.DDL
	p.hasCopy = p.hasCopy || p.entries[len(p.entries)-1].isCopy()
	if target != nil {
		p.argumentBytes += len(call.Statement.Parsed.Text)
	}
	for _, literal := range call.Statement.Parsed.Literals {
		p.argumentBytes += len(literal.Text)
	}
	for _, argument := range call.Arguments {
		p.argumentBytes += argument.GetSize()
	}
}

// setStatement defines a prepared statement, or removes it if prepared is nil.
func (c *connection) setStatement(name string, prepared *statement) {
	if p := &c.pipeline; len(p.calls) > 0 {
		p.statementChanges = append(p.statementChanges, statementChange{name: name, previous: c.statements[name], precedingCallCount: len(p.calls)})
	}
	c.statementMemory.noteStatementChange(c.statements[name], prepared)
	if prepared == nil {
		delete(c.statements, name)
	} else {
		c.statements[name] = prepared
	}
}

// enforcePipelineBounds limits the memory that a client can occupy by not sending Sync.
func (c *connection) enforcePipelineBounds() error {
	p := &c.pipeline
	if max(len(p.calls)-p.heldRowCount, len(p.statementChanges)) >= maxPipelineLength || p.argumentBytes+len(c.output.buffer) >= maxPipelineBytes {
		if err := c.drainPipeline(); err != nil {
			return err
		}
	}
	if len(p.calls) == 0 {
		c.output.flushIfFull()
	}
	return nil
}

// drainPipeline runs the queued calls without committing them.
func (c *connection) drainPipeline() error {
	if len(c.pipeline.calls) > 0 {
		c.beginInteractive()
	}
	return c.runPipeline()
}

// checkCanceled returns 57014 if the client has canceled the request in progress.
func (c *connection) checkCanceled() error {
	if c.isCancelRequested.Load() {
		return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to user request")
	}
	return nil
}

// executeCalls passes the queued calls from index start to end to the gateway, with the settings in effect.
func (c *connection) executeCalls(start, end int) ([]*sql.Result, error) {
	if err := c.checkCanceled(); err != nil {
		return nil, err
	}
	calls := c.pipeline.calls[start:end]
	c.setTimeoutExemption(c.pipeline.hasCopy && c.exemptCopyCalls(calls, c.pipeline.entries[start:end]))
	defer c.setTimeoutExemption(false)
	c.settings.effective.ArrivalMark = c.consumeArrivalMark()
	results, err := c.session.Execute(calls)
	for errors.Is(err, gateway.ErrChangedColumns) && !c.transaction.isInteractive {
		if err = cmp.Or(c.checkCanceled(), c.retargetCopy()); err == nil {
			results, err = c.session.Execute(calls)
		}
	}
	return results, err
}

func (e pipelineEntry) isCopy() bool { return e.portal == nil || e.portal.copyFormat != nil }

func hasNonCopyEntry(entries []pipelineEntry) bool {
	return slices.ContainsFunc(entries, func(entry pipelineEntry) bool { return !entry.isCopy() })
}

// exemptCopyCalls leaves statement_timeout only to those of calls that do not belong to a COPY. It reports whether the
// request as a whole is exempt, as it is if its commit replays a COPY.
func (c *connection) exemptCopyCalls(calls []gateway.Call, entries []pipelineEntry) bool {
	if calls[0].Settings == nil && !hasNonCopyEntry(entries) {
		return true
	} else if calls[0].Settings == nil {
		c.assignCallSettings(calls, entries, nil)
	}
	return entries[0].portal == nil ||
		!c.transaction.isInteractive && slices.ContainsFunc(calls, func(call gateway.Call) bool { return mayWrite(call.Statement) })
}

// runPipeline runs the queued calls, as a whole transaction unless an interactive one is open, and
// merges their responses into the output. If a call fails, it leaves the connection as if the
// messages after that call had been skipped.
func (c *connection) runPipeline() error {
	_, err := c.runQueuedCalls(false)
	return err
}

// runQueuedCalls is runPipeline. If a COMMIT follows the calls, an error after all their results is that of the COMMIT.
func (c *connection) runQueuedCalls(precedesCommit bool) (isCommitError bool, _ error) {
	p := &c.pipeline
	if len(p.calls) == 0 {
		return false, nil
	}
	start := requeststats.ReadClock()
	c.startCalls(start)
	c.reportClosedPortals()
	var results []*sql.Result
	err := cmp.Or(c.reportHeldMemory(), c.checkAdmission())
	if err == nil {
		results, err = c.executeSegments()
	}
	c.recordCalls(results, err, c.recordRequest(c.classifyPipeline(), len(p.calls), start, err))
	if p.hasCopy {
		c.transaction.hasCopyFrom = c.transaction.hasCopyFrom || p.entries[0].copyRowNumber > 0
		c.transaction.copyDuration += max(requeststats.ReadClock()-start, 1)
	}
	c.output.updateTokens(c.session.GetToken())
	if t := &c.transaction; !t.isInteractive {
		c.output.tokenOffsets = nil // they are final
	} else if !t.hasWrite {
		t.hasWrite = slices.ContainsFunc(p.calls[:len(results)], func(call gateway.Call) bool { return mayWrite(call.Statement) })
	}
	calls, entries, segments, changes, staged := p.calls, p.entries, p.segments, p.statementChanges, c.output
	c.output = output{writer: staged.writer, buffer: p.spareBuffer, hasFailed: staged.hasFailed, hasSentToken: staged.hasSentToken}
	*p = pipeline{spareBuffer: recycleBuffer(staged.buffer)}

	succeededCount, stagedEnd := len(entries), len(staged.buffer)
	if err != nil {
		c.noteFailedCalls(calls)
	}
	isCommitError = err != nil && precedesCommit && !c.transaction.isInteractive && len(results) == len(entries)
	hasFailedCall := err != nil && !isCommitError
	if hasFailedCall {
		succeededCount = min(len(results), len(entries)-1)
		stagedEnd = entries[succeededCount].outputOffset
		if index := slices.IndexFunc(segments, func(s segment) bool { return s.end > succeededCount }); index >= 0 {
			c.transaction.status = segments[index].status
		}
		// Classes 22 and 23 are errors of one row. Others may concern the whole transaction.
		if number, class := entries[succeededCount].copyRowNumber, sqlerr.Convert(err).Code[:2]; number > 0 && (class == "22" || class == "23") {
			err = sql.AddCopyRowDetail(err, number)
		}
		for _, change := range slices.Backward(changes) {
			if change.precedingCallCount > succeededCount && change.heldCursor != nil {
				c.portals[change.name] = change.heldCursor
			} else if change.precedingCallCount > succeededCount {
				c.setStatement(change.name, change.previous)
			}
		}
	}
	copied := 0
	_ = c.visitSegments(segments, succeededCount, func(start, end int) error {
		for index, entry := range entries[start:end] {
			c.output.appendStaged(&staged, copied, entry.outputOffset)
			copied = entry.outputOffset
			c.sendResult(entry, results[start+index])
		}
		return nil
	})
	c.output.appendStaged(&staged, copied, stagedEnd)
	if hasFailedCall {
		c.sendPostponedDescription(entries[succeededCount].portal)
		for _, notice := range sqlerr.Convert(err).Notices {
			c.sendNotice(notice)
		}
	}

	const maxRetainedEntryCount = 64
	if cap(entries) <= maxRetainedEntryCount {
		clear(entries)
		clear(calls)
		p.calls, p.entries = calls[:0], entries[:0]
	}
	return isCommitError, err
}

func (c *connection) sendResult(entry pipelineEntry, result *sql.Result) {
	c.sendPostponedDescription(entry.portal)
	for _, notice := range result.Notices {
		c.sendNotice(notice)
	}
	if entry.portal == nil {
		c.countCopyRow(entry, result)
		return
	}
	switch entry.portal.statement.removeAddedColumns(result); {
	case entry.portal.isCursor:
		entry.portal.result = result
	case entry.portal.copyFormat != nil:
		c.sendCopyRows(entry.portal.copyFormat, result)
	default:
		c.startPortalResult(entry.portal, result, entry.rowLimit)
	}
}
