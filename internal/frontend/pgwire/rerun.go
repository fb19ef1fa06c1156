package pgwire

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
)

// A savepoint makes a transaction interactive, since an error must leave it open. If its COMMIT conflicts before the client
// has received anything, it runs again as one request, which cannot conflict. That needs no savepoint if it succeeds.

// maxRerunBytes bounds the texts and arguments that a rerunLog retains outside the session's memory account.
const maxRerunBytes = 64 << 10

// rerunLog has all calls of a transaction that only SAVEPOINT and RELEASE have interrupted.
type rerunLog struct {
	settings settingValues
	calls    []gateway.Call
	// The response of a call lies between the outputOffset of its entry and its element of responseEnds.
	entries      []pipelineEntry
	responseEnds []int
	// flushCount is output.flushCount before the first response.
	flushCount, argumentBytes int
}

// drainBeforeSavepoint is drainPipeline before SAVEPOINT or RELEASE.
func (c *connection) drainBeforeSavepoint() error {
	if t := &c.transaction; !t.isInteractive {
		t.rerun = &rerunLog{settings: c.settings.current, flushCount: c.output.flushCount}
	}
	if len(c.pipeline.calls) > 0 {
		c.beginInteractive()
	}
	return c.runPipeline()
}

// addCalls returns l with the calls of p, or nil if they cannot run again.
func (l *rerunLog) addCalls(p *pipeline, settings settingValues) *rerunLog {
	if l == nil || p.hasDDL || p.hasCopy || l.argumentBytes+p.argumentBytes > maxRerunBytes ||
		!slices.Equal(l.settings, settings) || !hasOnlySettings(p.segments, settings) ||
		slices.ContainsFunc(p.entries, func(entry pipelineEntry) bool { return entry.rowLimit > 0 }) {
		return nil
	}
	l.calls, l.argumentBytes = append(l.calls, p.calls...), l.argumentBytes+p.argumentBytes
	return l
}

func (l *rerunLog) addResponse(entry pipelineEntry, start, end int) {
	if entry.outputOffset = start; l != nil {
		l.entries, l.responseEnds = append(l.entries, entry), append(l.responseEnds, end)
	}
}

// commitInteractive is Session.Commit, with a rerun after a conflict if the responses can still be replaced.
func (c *connection) commitInteractive() error {
	var undoDraws func()
	log := c.transaction.rerun
	if log != nil && log.flushCount == c.output.flushCount && len(c.output.tokenOffsets) == 0 && slices.Equal(log.settings, c.settings.current) {
		undoDraws = c.session.PrepareRerun()
	}
	conflict := c.session.Commit()
	if undoDraws == nil || !sqlerr.HasCode(conflict, sqlerr.SerializationFailure) {
		return conflict
	}
	undoDraws()
	if err := c.checkCanceled(); err != nil {
		return err
	}
	results, err := c.session.Execute(log.calls)
	if err == nil {
		c.replaceResponses(log, results)
	} else if failure := sqlerr.Convert(err); failure.IsRaised || !slices.Contains(commitErrorClasses, failure.Code[:2]) {
		return conflict // an error of a statement must leave the block open, so only the client's retry can get it
	}
	return err
}

func (c *connection) replaceResponses(log *rerunLog, results []*sql.Result) {
	staged, copied := c.output, 0
	c.output = output{writer: staged.writer, hasFailed: staged.hasFailed}
	for index, entry := range log.entries {
		c.output.appendStaged(&staged, copied, entry.outputOffset)
		copied, entry.portal.sentRowCount = log.responseEnds[index], 0
		c.sendResult(entry, results[index])
	}
	c.output.appendStaged(&staged, copied, len(staged.buffer))
}

// commitErrorClasses describe the cluster or the request, and not one statement.
var commitErrorClasses = []sqlerr.Code{"08", "40", "53", "57", "XX"}
