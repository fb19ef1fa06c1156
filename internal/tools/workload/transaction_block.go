package workload

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// transactionBlock runs the statements of an interactive transaction. After an error it skips the remaining ones.
type transactionBlock struct {
	connection *connection
	err        error
}

// queryRows returns rows that are valid until the next statement.
func (b *transactionBlock) queryRows(sql string, arguments ...any) []resultRow {
	if b.err != nil {
		return nil
	}
	var reply result
	reply, b.err = b.connection.execute(sql, arguments)
	return reply.rows
}

// queryRow fails the block unless sql returns one row. After a failure it returns NULLs.
func (b *transactionBlock) queryRow(sql string, arguments ...any) resultRow {
	const maxColumnCount = 8
	rows := b.queryRows(sql, arguments...)
	if b.err == nil && len(rows) != 1 {
		b.err = &pgconn.PgError{Severity: "ERROR", Code: string(sqlerr.NoDataFound), Message: fmt.Sprintf("%.60q returned %d rows, expected 1", sql, len(rows))}
	}
	if b.err != nil {
		return make(resultRow, maxColumnCount)
	}
	return rows[0]
}

// executeOperation runs one attempt of op, and leaves no transaction open.
func (c *connection) executeOperation(op *operation) (result, error) {
	if op.runBlock == nil {
		return c.execute(op.statement.sql, op.arguments)
	}
	b := &transactionBlock{connection: c}
	b.queryRows("BEGIN")
	value := op.runBlock(b)
	if b.queryRows("COMMIT"); !c.pg.IsClosed() && c.pg.TxStatus() != 'I' {
		if _, err := c.executeScript("ROLLBACK"); err != nil {
			c.close()
		}
	}
	return result{rows: []resultRow{{binary.BigEndian.AppendUint64(nil, uint64(value))}}}, b.err
}
