package pgwire

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// Running the queued calls before SET, SHOW or BEGIN would make their transaction interactive. So such a statement
// runs ahead of them, and they keep the state in which they were queued.

// segment is a run of queued calls, and the state of the session when they were queued.
type segment struct {
	// end is the index after its last call.
	end      int
	settings settingValues
	status   transactionStatus
	mayWrite bool
}

// mayPrecedeQueuedCalls reports whether a failure of the queued calls can undo the utility statement parsed.
func (c *connection) mayPrecedeQueuedCalls(parsed *parser.Statement) bool {
	switch kind := parsed.Node.GetTransactionStmt().GetKind(); parsed.Kind {
	case parser.Transaction:
		return kind == pg_query.TransactionStmtKind_TRANS_STMT_BEGIN || kind == pg_query.TransactionStmtKind_TRANS_STMT_START
	case parser.Set:
		node := parsed.Node.GetVariableSetStmt()
		return getSettingIndex(node.Name) != sessionTokenIndex || !c.mayRaiseToken(node)
	case parser.Discard:
		target := parsed.Node.GetDiscardStmt().Target
		return target == pg_query.DiscardMode_DISCARD_PLANS || target == pg_query.DiscardMode_DISCARD_TEMP
	default:
		return parsed.Kind == parser.Show || parsed.Kind == parser.Deallocate || parsed.Node.GetVacuumStmt() != nil ||
			parsed.Node.GetUnlistenStmt() != nil || parsed.Node.GetClosePortalStmt() != nil
	}
}

// mayRaiseToken is false if node assigns a session token that the session has already reached.
func (c *connection) mayRaiseToken(node *pg_query.VariableSetStmt) bool {
	text, err := formatSetArguments(node)
	if err != nil {
		return true
	}
	token, isValid := txn.ParseToken(text)
	return !isValid || c.session.GetToken().Less(token)
}

// closeSegment makes a segment of the calls after the last one. It returns false if they must run before the
// settings are read or changed.
func (c *connection) closeSegment() bool {
	p, start := &c.pipeline, 0
	if c.transaction.isInteractive {
		return false
	}
	if len(p.segments) > 0 {
		start = p.segments[len(p.segments)-1].end
	}
	if p.hasDDL && start < len(p.calls) && c.mayChangeSettings(p.calls[start:]) {
		return false
	}
	closed := segment{end: len(p.calls), settings: c.settings.current, status: c.transaction.status}
	for index, call := range p.calls[start:] {
		if index > 0 && call.Statement == p.calls[start+index-1].Statement {
			continue
		}
		// The client is not told the columns of this copy, so the call itself remains free to change them.
		described := *call.Statement
		if c.settings.effective.ArrivalMark = c.getArrivalMark(); p.hasDDL {
			described.Prepared = nil // the catalog lacks the queued DDL
		} else if described.Prepared == nil && c.session.Describe(&described) != nil || described.Prepared.ChangesSettings {
			return false
		}
		closed.mayWrite = closed.mayWrite || mayWrite(&described)
	}
	if closed.end > start {
		p.segments = append(p.segments, closed)
	}
	return true
}

// visitSegments calls visit for each run of the first callCount calls, with their settings in effect, until it fails.
func (c *connection) visitSegments(segments []segment, callCount int, visit func(start, end int) error) (err error) {
	start := 0
	for _, s := range segments {
		if end := min(s.end, callCount); start < end && err == nil {
			restore := c.settings.substituteValues(s.settings)
			err, start = visit(start, end), end
			restore()
		}
	}
	if start < callCount && err == nil {
		return visit(start, callCount)
	}
	return err
}

// executeSegments passes the queued calls to the gateway. It makes the transaction interactive if they cannot share settings.
func (c *connection) executeSegments() (results []*sql.Result, err error) {
	p := &c.pipeline
	if len(p.segments) == 0 {
		if result := c.readCallDirectly(); result != nil {
			return []*sql.Result{result}, nil
		}
	}
	if hasOnlySettings(p.segments, c.settings.current) && (len(p.segments) == 0 || !p.hasDDL) {
		return c.executeCalls(0, len(p.calls))
	}
	if c.closeSegment() {
		if merged := c.mergeSegments(); merged != nil {
			_ = c.visitSegments(p.segments, len(p.calls), func(start, end int) error {
				c.assignCallSettings(p.calls[start:end], p.entries[start:end], segmentAccess{new(c.settings)})
				return nil
			})
			defer c.settings.substituteValues(merged)()
			return c.executeCalls(0, len(p.calls))
		}
	}
	c.beginInteractive()
	err = c.visitSegments(p.segments, len(p.calls), func(start, end int) error {
		segmentResults, err := c.executeCalls(start, end)
		results = append(results, segmentResults...)
		return err
	})
	return results, err
}

func hasOnlySettings(segments []segment, settings settingValues) bool {
	return !slices.ContainsFunc(segments, func(s segment) bool { return !slices.Equal(s.settings, settings) })
}

// mergeSegments returns the settings with which the segments, which cover all queued calls, can be one request, or nil.
// Reads that differ in settings are not merged, since they cannot conflict.
func (c *connection) mergeSegments() settingValues {
	p := &c.pipeline
	writerIndex := slices.IndexFunc(p.segments, func(s segment) bool { return s.mayWrite })
	merged := p.segments[max(writerIndex, 0)].settings
	switch key := merged[idempotencyKeyIndex]; {
	case writerIndex >= 0 && cmp.Or(c.settings.current[idempotencyKeyIndex], key) != key:
		return nil
	case hasOnlySettings(p.segments, merged):
		return merged
	case writerIndex < 0:
		return nil
	}
	for _, s := range p.segments {
		isReadOnly := cmp.Or(s.settings[readOnlyIndex], c.settings.onRollback[defaultReadOnlyIndex]) == "on"
		if isReadOnly || s.mayWrite && s.settings[idempotencyKeyIndex] != merged[idempotencyKeyIndex] {
			return nil
		}
		for _, index := range [...]int{statementTimeoutIndex, lockTimeoutIndex} {
			if isLongerTimeout(s.settings[index], merged[index]) {
				merged = merged.replaceValue(index, s.settings[index])
			}
		}
	}
	return merged
}

// assignCallSettings gives calls, which are within one segment, the settings in effect and access, which may be nil.
func (c *connection) assignCallSettings(calls []gateway.Call, entries []pipelineEntry, access gateway.SettingAccess) {
	settings := c.settings.effective
	settings.Access = access
	exempt := settings
	exempt.StatementTimeout = 0
	hasDDL := slices.ContainsFunc(calls, func(call gateway.Call) bool { return call.Statement.Parsed.Kind == parser.DDL })
	for index, entry := range entries {
		if calls[index].Settings = &settings; hasDDL || entry.isCopy() {
			calls[index].Settings = &exempt
		}
	}
}

// isLongerTimeout compares two normalized timeouts, of which 0 is the longest.
func isLongerTimeout(text, otherText string) bool {
	timeout, _ := parseDuration(text)
	other, _ := parseDuration(otherText)
	return other != 0 && (timeout == 0 || timeout > other)
}
