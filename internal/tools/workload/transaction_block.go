package workload

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// statementCall is a statement with its arguments.
type statementCall struct {
	sql       string
	arguments []any
}

// transactionBlock is a coroutine that runs one attempt of an interactive transaction. After an error it skips the remaining statements.
type transactionBlock struct {
	// call is the statement whose reply the coroutine awaits.
	call statementCall
	// reply is that of the last statement, and that of the whole attempt once resume has returned false.
	reply serverReply
	err   error
	yield func(statementCall) bool
	next  func() (statementCall, bool)
}

// startTransactionBlock returns a block that awaits the reply to BEGIN. It leaves no transaction open.
func startTransactionBlock(runBlock func(*transactionBlock) int64) *transactionBlock {
	b := &transactionBlock{}
	// The coroutine needs no stop function, because it ends after the reply that reports a lost connection.
	b.next, _ = iter.Pull(func(yield func(statementCall) bool) {
		b.yield = yield
		b.queryRows("BEGIN")
		value := runBlock(b)
		if b.queryRows("COMMIT"); b.reply.transactionStatus != 0 && b.reply.transactionStatus != 'I' {
			if yield(statementCall{sql: "ROLLBACK"}); b.reply.err != nil {
				b.reply.transactionStatus = 0
			}
		}
		b.reply.result, b.reply.err = result{rows: []resultRow{{binary.BigEndian.AppendUint64(nil, uint64(value))}}}, b.err
	})
	b.resume(serverReply{})
	return b
}

// resume passes the reply to b.call, and reports whether the block has set another call.
func (b *transactionBlock) resume(reply serverReply) (hasCall bool) {
	b.reply = reply
	b.call, hasCall = b.next()
	return hasCall
}

// queryRows returns rows that are valid until the next statement.
func (b *transactionBlock) queryRows(sql string, arguments ...any) []resultRow {
	if b.err != nil {
		return nil
	}
	b.yield(statementCall{sql, arguments})
	b.err = b.reply.err
	return b.reply.rows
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
