package pgwire

import (
	"slices"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
)

// An unprepared statement with parameters arrives as Parse, Bind, Describe and Execute of the unnamed statement. DDL may
// change its columns before it runs, so its RowDescription is sent with its result if the client has not seen them yet.
// If the client has seen them before its first result, its results omit the columns that are added.

// describePortal sends the columns of p, and marks the message for postponeDescription.
func (c *connection) describePortal(p *portal) {
	s, o := p.statement, &c.output
	start := len(o.buffer)
	isFirstUse := !s.hasSentColumns && s.bindCount == 1 && !p.isStarted
	c.sendColumns(s, p.formats)
	if _, returnsRows := s.getColumns(); returnsRows && isFirstUse && s == c.statements[""] && s.isForGateway() && len(p.formats) <= 1 {
		o.describedPortal, o.descriptionStart, o.descriptionEnd = p, start, len(o.buffer)
	}
}

// postponeDescription precedes the execution of p. It removes the RowDescription of p if that is the last buffered message.
func (c *connection) postponeDescription(p *portal) {
	o := &c.output
	if o.describedPortal == p && o.descriptionEnd == len(o.buffer) {
		o.buffer, p.isDescriptionPostponed, p.statement.AllowsNewColumns = o.buffer[:o.descriptionStart], true, true
	} else if s := p.statement; s.Prepared != nil && s == c.statements[""] && !s.AllowsNewColumns && !s.hasRun {
		s.RequiredColumns, _ = s.getColumns()
	}
	o.describedPortal = nil
}

// sendPostponedDescription precedes the result or the error of p, which may be nil.
func (c *connection) sendPostponedDescription(p *portal) {
	if p != nil && p.isDescriptionPostponed {
		c.sendColumns(p.statement, p.formats)
	}
}

// removeAddedColumns gives result, which is one of s, the columns that the client expects.
func (s *statement) removeAddedColumns(result *sql.Result) {
	if s.hasRun = true; s.RequiredColumns == nil || len(result.Columns) == len(s.RequiredColumns) {
		return
	}
	for index, row := range result.Rows {
		result.Rows[index] = gateway.RemoveAddedColumns(&s.Statement, result.Columns, slices.Clone(row))
	}
	result.Columns = s.RequiredColumns
}
