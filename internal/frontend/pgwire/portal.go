package pgwire

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxPortalAge is how long the rows of a suspended portal can be fetched.
const maxPortalAge = 60 * time.Second

// portal is a statement with its arguments, and then with its result. It ends with its transaction.
type portal struct {
	statement *statement
	arguments []value.Value
	formats   formatCodes
	// inlineFormats spares most portals an allocation for formats.
	inlineFormats [12]int16
	// isSimpleQuery makes a RowDescription precede the rows.
	isSimpleQuery bool
	// isDescriptionPostponed is set by postponeDescription.
	isDescriptionPostponed bool
	// tag, if set, replaces the command tag of a result without rows.
	tag string
	// copyFormat is set if the rows are the output of COPY TO.
	copyFormat *copyFormat
	// isCursor is set if DECLARE created the portal, whose result then awaits FETCH.
	isCursor bool
	// isHoldable is set by WITH HOLD, and isHeld once the transaction of such a cursor has committed.
	isHoldable, isHeld bool
	// savepointSerial is transaction.savepointSerial at the portal's creation.
	savepointSerial int

	isStarted    bool
	result       *sql.Result
	sentRowCount int
	// hasReachedRowLimit means that readCallDirectly has sent as many rows as Execute allows.
	hasReachedRowLimit bool
	// resultBytes caches the memory of result.
	resultBytes int
	// suspensionTime is when the portal was first suspended, or zero.
	suspensionTime time.Time
}

// portalSlot is memory for one portal inside a connection. It is cleared between transactions, when only cursors exist.
type portalSlot struct {
	isUsed    bool
	portal    portal
	arguments [4]value.Value
}

// allocatePortal returns an empty portal, which is the slot's own if that is free and large enough.
func (s *portalSlot) allocatePortal(argumentCount int) *portal {
	if s.isUsed || argumentCount > len(s.arguments) {
		return &portal{arguments: make([]value.Value, argumentCount)}
	}
	s.isUsed, s.portal.arguments = true, s.arguments[:argumentCount:argumentCount]
	return &s.portal
}

// executePortal queues p if it is for the gateway, and otherwise runs it. A rowLimit of 0 is no limit.
func (c *connection) executePortal(p *portal, rowLimit uint32) error {
	s := p.statement
	if s.Parsed == nil {
		c.output.appendEmptyMessage(typeEmptyQueryResponse)
		return nil
	}
	if err := c.checkNotFailed(s); err != nil {
		return err
	}
	c.transaction.hasParsedScopeEnd = false
	if err := c.trackResend(p); err != nil {
		return err
	}
	p.isStarted = true
	if s.isForGateway() {
		if err := c.isolateTimeZoneChange(p); err != nil {
			return err
		}
		c.postponeDescription(p)
		c.enqueueCall(gateway.Call{Statement: &s.Statement, Arguments: p.arguments}, p, rowLimit)
		return nil
	}
	if !isCommitOrRollback(s.Parsed) {
		if err := c.applyTimeZoneChange(); err != nil {
			return err
		}
	}
	if s.Parsed.Node.GetCopyStmt().GetIsFrom() {
		c.transaction.endsIdempotencyKey = true // it may fail or end before its first row
	}
	c.startUtility(s)
	result, err := c.runUtility(p)
	if len(c.pipeline.calls) == 0 {
		c.consumeArrivalMark()
	}
	if err != nil || result == nil {
		return err
	}
	c.startPortalResult(p, result, rowLimit)
	show := s.Parsed.Node.GetVariableShowStmt()
	if show != nil && (show.Name == "all" || getSettingIndex(show.Name) == sessionTokenIndex) && (c.transaction.isInteractive || len(c.pipeline.calls) > 0) {
		c.output.markToken(c.session.GetToken())
	}
	return nil
}

// resumePortal handles a further Execute of p.
func (c *connection) resumePortal(p *portal, rowLimit uint32) error {
	if _, returnsRows := p.statement.getColumns(); !returnsRows {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal has already been run")
	}
	if err := c.checkNotFailed(p.statement); err != nil {
		return err
	}
	if err := c.checkHeldRows(p, rowLimit); err != nil {
		return err
	}
	c.sendPortalRows(p, rowLimit)
	return nil
}

// checkHeldRows returns nil if the next rowLimit rows of p's result may still be sent. It skips those that a locking clause omits.
func (c *connection) checkHeldRows(p *portal, rowLimit uint32) error {
	if !p.suspensionTime.IsZero() && time.Since(p.suspensionTime) > maxPortalAge {
		return sqlerr.New(sqlerr.SnapshotTooOld, "portal has been suspended for more than %v", maxPortalAge)
	}
	if err := c.drainPipeline(); err != nil {
		return err
	}
	if p.result == nil {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal has failed, and cannot be run again")
	}
	var err error
	if p.sentRowCount, err = p.result.SkipModifiedRows(p.sentRowCount, int(rowLimit)); err != nil {
		return err
	}
	if origins := p.listNextOrigins(rowLimit); len(origins) > 0 {
		return c.session.CheckErasures(origins)
	}
	return nil
}

func (p *portal) markSuspended() {
	if p.suspensionTime.IsZero() {
		p.suspensionTime = time.Now()
	}
}

// listNextOrigins returns the origins of the personal values in the rows that the next Execute sends.
func (p *portal) listNextOrigins(rowLimit uint32) []sql.PersonalOrigin {
	return p.result.SliceOrigins(p.sentRowCount, p.sentRowCount+cmp.Or(int(rowLimit), len(p.result.Rows)))
}

func (c *connection) startPortalResult(p *portal, result *sql.Result, rowLimit uint32) {
	if _, returnsRows := p.statement.getColumns(); !returnsRows {
		c.output.appendCommandComplete(cmp.Or(p.tag, result.Tag))
		return
	}
	if p.isSimpleQuery {
		c.output.appendRowDescription(result.Columns, nil)
	}
	p.result = result
	c.sendPortalRows(p, rowLimit)
}

func (c *connection) sendPortalRows(p *portal, rowLimit uint32) {
	rows := p.result.Rows[p.sentRowCount:]
	// Like PostgreSQL, it suspends at the limit even if no row remains.
	isSuspended := rowLimit > 0 && int64(len(rows)) >= int64(rowLimit)
	if isSuspended {
		rows = rows[:rowLimit]
	}
	for _, row := range rows {
		c.output.appendRow(typeDataRow, row, p.result.Columns, p.formats, c.settings.effective.TimeZone)
		if len(c.pipeline.calls) == 0 && p.statement.Parsed.Kind != parser.Show {
			c.output.flushIfFull()
		}
	}
	p.sentRowCount += len(rows)
	p.result.MarkFetched(p.sentRowCount, isSuspended)
	if isSuspended || p.hasReachedRowLimit {
		p.markSuspended()
		c.output.appendEmptyMessage(typePortalSuspended)
		return
	}
	tag := p.result.Tag
	if len(rows) < len(p.result.Rows) && strings.HasPrefix(tag, "SELECT ") {
		// The tag counts the rows of the last Execute only.
		tag = "SELECT " + strconv.Itoa(len(rows))
	}
	c.output.appendCommandComplete(tag)
}
