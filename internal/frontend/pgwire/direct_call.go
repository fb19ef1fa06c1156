package pgwire

import (
	"encoding/binary"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
)

// readCallDirectly returns nil unless the pipeline is one call that is served as a gateway.DirectRead. Its description and its
// rows are then in the output, and the result has only the command tag.
func (c *connection) readCallDirectly() *sql.Result {
	if len(c.pipeline.calls) != 1 || c.transaction.isInteractive || c.staged.isDeclined || c.checkCanceled() != nil {
		return nil
	}
	call, entry, o := &c.pipeline.calls[0], &c.pipeline.entries[0], &c.output
	p := entry.portal
	if entry.isCopy() || p.isCursor || entry.outputOffset != len(o.buffer) {
		return nil
	}
	mark := c.consumeArrivalMark()
	c.settings.effective.ArrivalMark = mark
	status, rowCount, rowsOffset := gateway.ReadDeclined, 0, 0
	if c.session.BeginRead(&gateway.DirectRead{Statement: call.Statement, Arguments: call.Arguments, ResultFormats: p.formats}) {
		if p.isSimpleQuery || p.isDescriptionPostponed {
			o.appendRowDescription(call.Statement.Prepared.Columns, p.formats)
		}
		rowsOffset = len(o.buffer)
		for o.buffer, rowCount, status = c.session.PollRead(o.buffer); status == gateway.ReadPending; {
			c.task.Park()
			o.buffer, rowCount, status = c.session.PollRead(o.buffer)
		}
	}
	if status != gateway.ReadServed {
		o.buffer, c.isArrivalMarkUsed = o.buffer[:entry.outputOffset], mark == 0
		return nil
	}
	if p.hasReachedRowLimit = entry.rowLimit > 0 && int64(rowCount) >= int64(entry.rowLimit); p.hasReachedRowLimit {
		// The portal ends with this transaction, so nothing can fetch the other rows.
		for range entry.rowLimit {
			rowsOffset += 1 + int(binary.BigEndian.Uint32(o.buffer[rowsOffset+1:]))
		}
		o.buffer = o.buffer[:rowsOffset]
	}
	if p.isDescriptionPostponed {
		p.statement.hasSentColumns, p.statement.AllowsNewColumns = true, false
	}
	entry.outputOffset, p.isSimpleQuery, p.isDescriptionPostponed = len(o.buffer), false, false
	return call.Statement.Prepared.NewRowlessResult(rowCount)
}
