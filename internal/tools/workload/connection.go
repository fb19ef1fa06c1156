package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	connectTimeout = 10 * time.Second
	// replyTimeout ends a connection to a paused or unreachable gateway. It exceeds every statement_timeout in use.
	replyTimeout = time.Minute
)

var (
	binaryFormat  = []int16{pgtype.BinaryFormatCode}
	postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
)

// resultRow is one row in PostgreSQL's binary format. A nil field is NULL.
type resultRow [][]byte

func (r resultRow) isNull(column int) bool    { return r[column] == nil }
func (r resultRow) getText(column int) string { return string(r[column]) }
func (r resultRow) getBool(column int) bool   { return len(r[column]) == 1 && r[column][0] == 1 }

// getInt decodes an integer or a bigint. NULL gives 0.
func (r resultRow) getInt(column int) int64 {
	switch field := r[column]; len(field) {
	case 4:
		return int64(int32(binary.BigEndian.Uint32(field)))
	case 8:
		return int64(binary.BigEndian.Uint64(field))
	default:
		return 0
	}
}

func (r resultRow) getFloat(column int) float64 {
	return math.Float64frombits(uint64(r.getInt(column)))
}

// result is a statement's reply. Its rows are valid until the connection's next statement.
type result struct {
	rows         []resultRow
	affectedRows int64
}

// connection runs prepared statements in the binary format, reusing its buffers. It is not goroutine-safe.
type connection struct {
	pg         *pgconn.PgConn
	statements map[string]*pgconn.StatementDescription
	// stopWatching cancels the callback that closes the socket when the context ends.
	stopWatching func() bool
	deadline     time.Time

	arguments argumentBuffers
	bytes     []byte
	fields    [][]byte
	rows      []resultRow
}

// openConnection connects to url. The socket is closed when ctx ends; the statements themselves run without a
// context, because pgx would otherwise register a callback for each of them. wrapSocket may be nil.
func openConnection(ctx context.Context, url string, wrapSocket func(net.Conn) net.Conn) (*connection, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	if dial := config.DialFunc; wrapSocket != nil {
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := dial(ctx, network, address)
			return wrapSocket(socket), err
		}
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pg, err := pgconn.ConnectConfig(connectContext, config)
	if err != nil {
		return nil, err
	}
	socket := pg.Conn()
	return &connection{
		pg:           pg,
		statements:   map[string]*pgconn.StatementDescription{},
		stopWatching: context.AfterFunc(ctx, func() { _ = socket.Close() }),
		bytes:        make([]byte, 0, 512),
	}, nil
}

func (c *connection) close() {
	c.stopWatching()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = c.pg.Close(ctx) // No transaction is open, so a failure loses nothing.
}

// extendDeadline leaves at least replyTimeout for the next reply, and rarely modifies the socket's timer.
func (c *connection) extendDeadline() error {
	if time.Until(c.deadline) > replyTimeout {
		return nil
	}
	c.deadline = time.Now().Add(replyTimeout + replyTimeout/4)
	return c.pg.Conn().SetDeadline(c.deadline)
}

// executeScript runs sql as one simple query, and returns the rows of its last statement in the text format.
func (c *connection) executeScript(sql string) ([][][]byte, error) {
	if err := c.extendDeadline(); err != nil {
		return nil, err
	}
	results, err := c.pg.Exec(context.Background(), sql).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

func formatStatementName(index int) string { return fmt.Sprintf("s%d", index) }

func (c *connection) prepare(sql string) (*pgconn.StatementDescription, error) {
	if err := c.extendDeadline(); err != nil {
		return nil, err
	}
	if statement := c.statements[sql]; statement != nil {
		return statement, nil
	}
	statement, err := c.pg.Prepare(context.Background(), formatStatementName(len(c.statements)), sql, nil)
	if err != nil {
		return nil, err
	}
	c.statements[sql] = statement
	return statement, nil
}

// execute runs sql, preparing it on first use. arguments are nil, int64, float64, bool, string, time.Time, or
// []int64 for an integer[].
func (c *connection) execute(sql string, arguments []any) (result, error) {
	statement, err := c.prepare(sql)
	if err != nil {
		return result{}, err
	}
	parameters, err := c.arguments.encode(statement, arguments)
	if err != nil {
		return result{}, err
	}
	c.bytes, c.fields, c.rows = c.bytes[:0], c.fields[:0], c.rows[:0]
	reader := c.pg.ExecStatement(context.Background(), statement, parameters, binaryFormat, binaryFormat)
	for reader.NextRow() {
		firstField := len(c.fields)
		for _, field := range reader.Values() {
			if field != nil {
				c.bytes = append(c.bytes, field...)
				field = c.bytes[len(c.bytes)-len(field):]
			}
			c.fields = append(c.fields, field)
		}
		c.rows = append(c.rows, c.fields[firstField:])
	}
	tag, err := reader.Close()
	return result{rows: c.rows, affectedRows: tag.RowsAffected()}, err
}

// argumentBuffers holds the encoded arguments of one statement.
type argumentBuffers struct {
	bytes      []byte
	parameters [][]byte
}

func (b *argumentBuffers) encode(statement *pgconn.StatementDescription, arguments []any) ([][]byte, error) {
	if len(arguments) != len(statement.ParamOIDs) {
		return nil, &pgconn.PgError{Severity: "ERROR", Code: string(sqlerr.UndefinedParameter),
			Message: fmt.Sprintf("the server described %d parameters, expected %d", len(statement.ParamOIDs), len(arguments))}
	}
	// An empty string must not be a nil slice, which is NULL.
	b.bytes, b.parameters = slices.Grow(b.bytes[:0], 1), b.parameters[:0]
	for i, argument := range arguments {
		if argument == nil {
			b.parameters = append(b.parameters, nil)
			continue
		}
		start := len(b.bytes)
		b.bytes = appendArgument(b.bytes, argument, statement.ParamOIDs[i])
		b.parameters = append(b.parameters, b.bytes[start:])
	}
	return b.parameters, nil
}

func appendArgument(buffer []byte, argument any, oid uint32) []byte {
	switch typed := argument.(type) {
	case int64:
		if oid == pgtype.Int4OID {
			return binary.BigEndian.AppendUint32(buffer, uint32(typed))
		}
		return binary.BigEndian.AppendUint64(buffer, uint64(typed))
	case []int64:
		// The header is: dimension count, null flag, element type, length, lower bound.
		for _, word := range []uint32{1, 0, pgtype.Int4OID, uint32(len(typed)), 1} {
			buffer = binary.BigEndian.AppendUint32(buffer, word)
		}
		for _, element := range typed {
			buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, 4), uint32(element))
		}
		return buffer
	case float64:
		return binary.BigEndian.AppendUint64(buffer, math.Float64bits(typed))
	case string:
		return append(buffer, typed...)
	case time.Time:
		return binary.BigEndian.AppendUint64(buffer, uint64(typed.Sub(postgresEpoch).Microseconds()))
	case bool:
		if typed {
			return append(buffer, 1)
		}
		return append(buffer, 0)
	default:
		panic(fmt.Sprintf("workload: unsupported argument type %T", argument))
	}
}

// status says whether a statement took effect.
type status int

const (
	statusCommitted status = iota
	// statusConflict is a serialization failure or a deadlock. Nothing was applied, and the client retries at once.
	statusConflict
	// statusRefused means that nothing was applied, for a reason that a fault or overload explains.
	statusRefused
	// statusUnknown means that the statement was applied wholly or not at all, possibly later.
	statusUnknown
	// statusFailed is an error that a correct server never returns to this workload. Nothing was applied.
	statusFailed
	// statusDropped means that the statement was never sent, because its queue was full or it waited too long.
	statusDropped
)

const deadlockDetected sqlerr.Code = "40P01"

func classifyError(err error) status {
	var serverError *pgconn.PgError
	switch {
	case err == nil:
		return statusCommitted
	case !errors.As(err, &serverError):
		return statusUnknown
	case hasCode(err, sqlerr.SerializationFailure, deadlockDetected):
		return statusConflict
	case hasCode(err, sqlerr.StatementCompletionUnknown) || strings.HasPrefix(serverError.Code, "57P"):
		return statusUnknown
	case hasCode(err, sqlerr.HomeUnavailable, sqlerr.LockNotAvailable, sqlerr.QueryCanceled, sqlerr.SnapshotTooOld) ||
		strings.HasPrefix(serverError.Code, "53"):
		return statusRefused
	default:
		return statusFailed
	}
}

func hasCode(err error, codes ...sqlerr.Code) bool {
	var serverError *pgconn.PgError
	return errors.As(err, &serverError) && slices.Contains(codes, sqlerr.Code(serverError.Code))
}
