package pgwire

import (
	"context"
	"io"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// createSyncSlot implements USE_SNAPSHOT. The transaction then has the slot's snapshot.
func (c *connection) createSyncSlot(command *changefeed.Command) (catalog.RestartPoint, error) {
	if c.transaction.status != statusInBlock || c.transaction.isInteractive || len(c.pipeline.calls) > 0 {
		return catalog.RestartPoint{}, sqlerr.New(sqlerr.ActiveSQLTransaction, "%s with USE_SNAPSHOT must be called in a transaction block, before any query", command.Name)
	}
	sync, err := c.server.Feeds.CreateSyncSlot(context.Background(), command.SlotName, c.getSlotSession(command), c.settings.effective.Role)
	if err != nil {
		return catalog.RestartPoint{}, err
	}
	c.transaction.tableSync, c.transaction.isSyncUnused = sync, true
	return sync.Start, c.importSnapshot(sync.Start.Position.String())
}

// copySyncedTable implements COPY TO of a table in a transaction with tableSync. It has the rows and the values that the slot
// would have sent, since no later change would update or erase any other.
func (c *connection) copySyncedTable(node *pg_query.CopyStmt, format *copyFormat) (*sql.Result, error) {
	if len(node.Options) > 0 {
		return nil, sqlerr.NewUnsupported("an option of COPY after USE_SNAPSHOT")
	} else if err := c.drainPipeline(); err != nil {
		return nil, err
	}
	sync := c.transaction.tableSync
	table, err := sync.FindTable(node.Relation.Schemaname, node.Relation.Relname)
	if err != nil {
		return nil, err
	}
	var ordinals []int
	for _, name := range node.Attlist {
		ordinal, err := table.ResolveColumn(name.GetString_().GetSval())
		if err != nil {
			return nil, err
		}
		ordinals = append(ordinals, ordinal)
	}
	for ordinal := 0; len(node.Attlist) == 0 && ordinal < len(table.GetVisibleColumns()); ordinal++ {
		ordinals = append(ordinals, ordinal)
	}
	o, rowCount := &c.output, 0
	o.appendMessage(&pgproto3.CopyOutResponse{ColumnFormatCodes: format.listColumnCodes(len(ordinals))})
	err = sync.CopyRows(context.Background(), table, ordinals, func(row []value.Value) error {
		offset := o.beginMessage(typeCopyData)
		o.buffer, rowCount = format.appendLine(o.buffer, row, c.settings.effective.TimeZone, false), rowCount+1
		o.endMessage(offset)
		if o.flushIfFull(); o.hasFailed {
			return io.ErrClosedPipe
		} else if c.isCancelRequested.Load() {
			return newCanceledError()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	o.appendEmptyMessage(typeCopyDone)
	return &sql.Result{Tag: "COPY " + strconv.Itoa(rowCount)}, nil
}
