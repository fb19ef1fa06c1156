package pgwire

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
)

// classifyPipeline returns the class of the queued calls, which have just run.
func (c *connection) classifyPipeline() requeststats.Class {
	switch {
	case c.pipeline.hasDDL || c.pipeline.hasCopy:
		return requeststats.Bulk
	case c.transaction.isInteractive:
		return requeststats.Interactive
	}
	for _, call := range c.pipeline.calls {
		if prepared := call.Statement.Prepared; prepared != nil && (prepared.WritesHomed || prepared.WritesGlobal) {
			return requeststats.Write
		}
	}
	return requeststats.Read
}

// recordRequest counts a call of the session that began at start and returned err. It returns the current time.
func (c *connection) recordRequest(class requeststats.Class, statementCount int, start time.Duration, err error) time.Duration {
	now := requeststats.ReadClock()
	c.statistics.Record(class, statementCount, now-start, err)
	if err != nil {
		c.failedClass = class
	}
	return now
}

// appendError counts err and appends it to the output.
func (c *connection) appendError(severity string, err *sqlerr.Error) {
	c.server.Statistics.RecordError(c.failedClass, err.Code)
	c.failedClass = requeststats.None
	c.output.appendErrorFields(newErrorResponse(severity, err), err)
}
