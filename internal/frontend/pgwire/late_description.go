package pgwire

// An unprepared statement with parameters arrives as Parse, Bind, Describe and Execute of the unnamed statement. DDL may
// change its columns before it runs, so its RowDescription is sent with its result if the client has not seen them yet.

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
	}
	o.describedPortal = nil
}

// sendPostponedDescription precedes the result or the error of p, which may be nil.
func (c *connection) sendPostponedDescription(p *portal) {
	if p != nil && p.isDescriptionPostponed {
		c.sendColumns(p.statement, p.formats)
	}
}
