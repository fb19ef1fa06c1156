package pgwire

import (
	"maps"
	"strconv"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// Bits of DeclareCursorStmt.Options, from PostgreSQL's parsenodes.h.
const (
	cursorOptionBinary = 0x01
	cursorOptionScroll = 0x02
	cursorOptionHold   = 0x20
)

// prepareCursorStatement sets the fields of a DECLARE or FETCH. It does nothing for another statement.
func (c *connection) prepareCursorStatement(s *statement) error {
	if s.Parsed == nil || s.Parsed.Kind != parser.Other {
		return nil
	}
	if fetch := s.Parsed.Node.GetFetchStmt(); fetch != nil && !fetch.Ismove {
		if s.fetchedColumns = nil; c.portals[fetch.Portalname] != nil {
			s.fetchedColumns, _ = c.portals[fetch.Portalname].statement.getColumns()
		}
	}
	declaration := s.Parsed.Node.GetDeclareCursorStmt()
	if declaration == nil || s.cursorQuery != nil {
		return nil
	}
	if err := c.checkNotFailed(s); err != nil {
		return err
	}
	if declaration.Options&(cursorOptionBinary|cursorOptionScroll) != 0 {
		return sqlerr.NewUnsupported("a cursor with BINARY or SCROLL")
	}
	text, err := s.Parsed.ExtractQuery()
	if err == nil {
		s.cursorQuery, err = c.prepareGeneratedStatement(text, s.ParameterOIDs)
	}
	return err
}

// startCursor runs the whole query of cursor, which keeps the rows.
func (c *connection) startCursor(cursor *portal) error {
	cursor.isStarted, cursor.isCursor = true, true
	cursor.markSuspended()
	c.enqueueCall(gateway.Call{Statement: &cursor.statement.Statement, Arguments: cursor.arguments}, cursor, 0)
	return c.drainPipeline()
}

func (c *connection) declareCursor(p *portal) (*sql.Result, error) {
	name, query := p.statement.Parsed.Node.GetDeclareCursorStmt().Portalname, p.statement.cursorQuery
	isHoldable := p.statement.Parsed.Node.GetDeclareCursorStmt().Options&cursorOptionHold != 0
	if isHoldable && (query.Prepared.UsesPersonal || query.Prepared.LocksRows) {
		return nil, newHoldError()
	}
	if !c.transaction.isBlock() && !isHoldable {
		return nil, sqlerr.New(sqlerr.NoActiveSQLTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	if query.Prepared.WritesHomed || query.Prepared.WritesGlobal {
		// The whole query runs at once, so it would also write for the rows that are never fetched.
		return nil, sqlerr.NewUnsupported("a cursor whose query may write")
	}
	if err := c.checkNewPortal(name); err != nil {
		return nil, err
	}
	query.AllowsNewColumns = true // the client learns them from the open cursor
	cursor := &portal{statement: query, arguments: p.arguments, savepointSerial: c.transaction.savepointSerial, isHoldable: isHoldable}
	if err := c.startCursor(cursor); err != nil {
		return nil, err
	}
	if isHoldable {
		if len(cursor.result.PersonalOrigins) > 0 { // DDL has changed the query
			return nil, newHoldError()
		}
		// As in PostgreSQL, all rows count as read. They no longer depend on the transaction.
		cursor.result.MarkFetched(len(cursor.result.Rows), false)
		cursor.result, cursor.suspensionTime = &sql.Result{Columns: cursor.result.Columns, Rows: cursor.result.Rows, Tag: cursor.result.Tag}, time.Time{}
	}
	cursor.result.MarkFetched(0, true)
	c.portals[name], c.transaction.suspendedPortals = cursor, append(c.transaction.suspendedPortals, cursor)
	return &sql.Result{Tag: "DECLARE CURSOR"}, nil
}

// runFetch runs FETCH or MOVE. The result is itself that of a portal, which may be suspended.
func (c *connection) runFetch(node *pg_query.FetchStmt, formats formatCodes) (*sql.Result, error) {
	cursor, err := c.findPortal(node.Portalname)
	if err != nil {
		return nil, err
	}
	if node.Direction != pg_query.FetchDirection_FETCH_FORWARD || node.HowMany <= 0 {
		return nil, sqlerr.NewUnsupported("moving a cursor in any direction but forward")
	}
	if _, returnsRows := cursor.statement.getColumns(); returnsRows && !cursor.isStarted && cursor.statement.isForGateway() {
		if err := c.startCursor(cursor); err != nil {
			return nil, err
		}
	}
	if cursor.result == nil {
		return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal %q has no rows to fetch", node.Portalname)
	}
	// The name may have meant another cursor at Bind.
	if err := checkFormats(formats, len(cursor.result.Columns), "result"); err != nil && !node.Ismove {
		return nil, err
	}
	if err := c.checkHeldRows(cursor, uint32(min(int64(len(cursor.result.Rows)), node.HowMany))); err != nil {
		return nil, err
	}
	rows := cursor.result.Rows[cursor.sentRowCount:]
	rows = rows[:min(int64(len(rows)), node.HowMany)]
	result := &sql.Result{Tag: "MOVE " + strconv.Itoa(len(rows))}
	if !node.Ismove {
		result = &sql.Result{Tag: "FETCH " + strconv.Itoa(len(rows)), Columns: cursor.result.Columns, Rows: rows}
		for _, origin := range cursor.listNextOrigins(uint32(len(rows))) {
			origin.RowIndex -= cursor.sentRowCount
			result.PersonalOrigins = append(result.PersonalOrigins, origin)
		}
	}
	cursor.sentRowCount += len(rows)
	cursor.result.MarkFetched(cursor.sentRowCount, int64(len(rows)) == node.HowMany)
	return result, nil
}

func (c *connection) closeCursor(name string) (string, error) {
	for closedName, cursor := range c.portals {
		if p := &c.pipeline; cursor.isHeld && len(p.calls) > 0 && (name == "" || name == closedName) {
			p.statementChanges = append(p.statementChanges, statementChange{name: closedName, heldCursor: cursor, precedingCallCount: len(p.calls)})
		}
	}
	if name == "" {
		clear(c.portals)
		return "CLOSE CURSOR ALL", nil
	}
	_, err := c.findPortal(name)
	delete(c.portals, name)
	return "CLOSE CURSOR", err
}

// closePortalsSince closes the portals that were created after s.
func (c *connection) closePortalsSince(s savepoint) {
	maps.DeleteFunc(c.portals, func(_ string, p *portal) bool { return p.savepointSerial >= s.serial })
}

// newHoldError refuses a cursor whose rows an erasure or a write could change after its transaction.
func newHoldError() error {
	return sqlerr.NewUnsupported("a cursor WITH HOLD that reads personal values or locks rows")
}

// holdCursors makes the cursors WITH HOLD outlive the transaction, which has committed.
func (c *connection) holdCursors() {
	for _, p := range c.portals {
		if p.isHoldable {
			p.isHeld, p.savepointSerial, p.arguments = true, 0, nil
		}
	}
}
