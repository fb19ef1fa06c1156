package pgwire

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/memory"
)

const (
	// maxUnchargedStatementBytes is what a connection's statements may hold outside Server.statementAccount, so that a
	// client that prepares every statement can run small ones while the budget is exhausted.
	maxUnchargedStatementBytes = 64 << 10
	// maxUntrackedQueryLength exempts a short unnamed statement, which the next one replaces.
	maxUntrackedQueryLength = 4 << 10
	// These approximate the part of a statement that no other connection shares.
	statementOverheadBytes, parameterOverheadBytes = 384, 24
)

// statementMemory is a connection's part of Server.statementAccount.
type statementMemory struct {
	unchargedBytes int
	// closed holds the tracked statements that have lost their name. A portal or the pipeline may still hold them.
	closed []*statement
	// parseReservation covers the last parse, and simpleStatements holds the long statements of the running simple query.
	parseReservation []memory.Object
	simpleStatements []*statement
}

// statementCharge is zero for a statement that is not tracked. Otherwise one of its fields is set.
type statementCharge struct {
	objects        []memory.Object
	unchargedBytes int
}

func (s *statement) listMemory(name string) []memory.Object {
	ownBytes := statementOverheadBytes + len(name) + parameterOverheadBytes*max(len(s.ParameterOIDs), len(s.getParameterTypes()))
	objects := []memory.Object{{Key: s, ByteCount: ownBytes}}
	if s.Parsed != nil {
		objects = append(objects, memory.Object{Key: s.Parsed, ByteCount: s.Parsed.EstimateMemory()})
	}
	if s.Prepared != nil {
		objects = append(objects, slices.Compact(s.Prepared.ListPlanMemory())...)
	}
	if s.cursorQuery != nil {
		objects = append(objects, s.cursorQuery.listMemory("")...)
	}
	return objects
}

// chargeStatement tracks s, which was parsed from queryLength bytes and is about to get name. It fails with 53200.
func (c *connection) chargeStatement(s *statement, name string, queryLength int) error {
	if name == "" && queryLength <= maxUntrackedQueryLength {
		return nil
	}
	c.releaseClosedStatements()
	objects, byteCount := s.listMemory(name), 0
	for _, object := range objects {
		byteCount += object.ByteCount
	}
	if c.statementMemory.unchargedBytes+byteCount <= maxUnchargedStatementBytes {
		c.statementMemory.unchargedBytes += byteCount
		s.charge.unchargedBytes = byteCount
		return nil
	}
	s.charge.objects = objects
	return c.server.statementAccount.AcquireObjects(objects)
}

// noteStatementChange records that a name passes from previous to next. Either may be nil.
func (m *statementMemory) noteStatementChange(previous, next *statement) {
	if previous != nil && (previous.charge.objects != nil || previous.charge.unchargedBytes > 0) {
		m.closed = append(m.closed, previous)
	}
	if next != nil {
		// A failed pipeline restores the statements that its later messages closed.
		m.closed = slices.DeleteFunc(m.closed, func(s *statement) bool { return s == next })
	}
}

// releaseClosedStatements releases the closed statements that nothing holds any more.
func (c *connection) releaseClosedStatements() {
	if len(c.statementMemory.closed) == 0 || len(c.pipeline.calls) > 0 {
		return
	}
	isBound := map[*statement]bool{}
	for _, p := range c.portals {
		isBound[p.statement] = true
	}
	c.statementMemory.closed = slices.DeleteFunc(c.statementMemory.closed, func(s *statement) bool {
		// A transaction retains the statements that it has run.
		isRetained := c.transaction.isInteractive && s.Parsed != nil && len(s.Parsed.Text) > maxUntrackedQueryLength
		if isBound[s] || isBound[s.cursorQuery] || isRetained {
			return false
		}
		c.releaseStatement(s)
		return true
	})
}

func (c *connection) releaseStatement(s *statement) {
	c.statementMemory.unchargedBytes -= s.charge.unchargedBytes
	if s.charge.objects != nil {
		c.server.statementAccount.ReleaseObjects(s.charge.objects)
	}
}

// releaseAllStatements is for the end of the connection.
func (c *connection) releaseAllStatements() {
	c.releaseParseMemory()
	for _, s := range slices.AppendSeq(c.statementMemory.closed, maps.Values(c.statements)) {
		c.releaseStatement(s)
	}
}
