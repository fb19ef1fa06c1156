package pgwire

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// copyRowOverheadBytes approximates the call of a queued row. The rows share the text of their statement.
const copyRowOverheadBytes = 128

// copySize measures the rows of a COPY FROM.
type copySize struct {
	rowCount int
	// valueBytes is at most what the rows write.
	valueBytes int
	// chargedBytes is pipeline.heldRowBytes when it was last charged to the session.
	chargedBytes int
}

// admitCopyRow precedes the queueing of each row, whose values are arguments. A COPY that is the first query of its
// transaction stays queued however long it is, so that the gateway can retry it, and no snapshot ages while its rows
// arrive. The limits of a transaction and the session's memory bound it instead.
func (c *connection) admitCopyRow(size *copySize, row string, arguments []value.Value) (err error) {
	const chargeIntervalBytes = 1 << 20
	rowBytes := copyRowOverheadBytes + max(len(row), gateway.MeasureValues(arguments))
	if c.transaction.isInteractive {
		if err = c.enforcePipelineBounds(); err == nil {
			c.pipeline.argumentBytes += rowBytes
		}
		return err
	}
	size.rowCount++
	c.pipeline.heldRowCount = size.rowCount
	c.pipeline.heldRowBytes += rowBytes
	for _, argument := range arguments {
		if kind := argument.GetKind(); kind.IsText() || kind == value.Bytea || kind == value.JSONB {
			size.valueBytes += argument.GetSize() - value.Null.GetSize()
		}
	}
	if size.rowCount > eval.MaxRowCount || size.valueBytes > eval.MaxWrittenBytes {
		err = sqlerr.New(sqlerr.ProgramLimitExceeded, "COPY writes more than %d rows or %d MiB", eval.MaxRowCount, eval.MaxWrittenBytes>>20).
			WithHint("Divide the rows among several transactions.")
	} else if c.pipeline.heldRowBytes-size.chargedBytes >= chargeIntervalBytes {
		size.chargedBytes, err = c.pipeline.heldRowBytes, c.reportHeldMemory()
	}
	if err != nil {
		c.pipeline = pipeline{} // it holds only these rows, and running them would take more memory
	}
	return err
}
