package difftest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// statement is SQL text with its parameters in the text format. A nil parameter is NULL.
type statement struct {
	sql        string
	parameters [][]byte
	// isOrdered is true if the statement defines a total order of its rows.
	isOrdered bool
}

func (s statement) String() string {
	text := s.sql
	for i, parameter := range s.parameters {
		text += fmt.Sprintf(" /* $%d = %s */", i+1, formatField(parameter))
	}
	return text
}

// protocol is the way in which a request's statements are sent.
type protocol int

const (
	// simpleQuery sends all statements in one Query message.
	simpleQuery protocol = iota
	// pipeline sends unnamed statements, followed by one Sync.
	pipeline
	// preparedText and preparedBinary prepare one named statement, and execute it with that result format.
	preparedText
	preparedBinary
)

var protocolNames = []string{"simple query", "pipeline", "prepared, text results", "prepared, binary results"}

// request is one round trip, and so one implicit transaction outside a transaction block.
type request struct {
	protocol   protocol
	statements []statement
}

func (r request) String() string {
	text := protocolNames[r.protocol] + ":"
	for _, s := range r.statements {
		text += "\n  " + s.String() + ";"
	}
	return text
}

// outcome is everything about a reply that both servers must agree on.
type outcome struct {
	// lines describes the columns, rows and tag of each statement that succeeded, then the notices and the error.
	lines []string
	// errorCode is empty after success. errorMessage is only for reports.
	errorCode, errorMessage string
	rowCount                int
}

func formatField(field []byte) string {
	if field == nil {
		return "NULL"
	}
	return strconv.Quote(string(field))
}

// raisedPrefix starts the text of every RAISE in these tests. Other messages are the server's own, and may differ.
const raisedPrefix = "raised"

// client is one connection to either server.
type client struct {
	pg      *pgconn.PgConn
	notices []string
	// statementNames keeps statements prepared, so that a repeated text reuses the server's cached plan.
	statementNames map[string]string
}

func connectClient(ctx context.Context, url string) (*client, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	c := &client{statementNames: map[string]string{}}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if strings.HasPrefix(notice.Message, raisedPrefix) {
			c.notices = append(c.notices, fmt.Sprintf("%s %s %s", notice.Severity, notice.Code, notice.Message))
		}
	}
	c.pg, err = pgconn.ConnectConfig(ctx, config)
	return c, err
}

// send returns an error only if the connection failed.
func (c *client) send(ctx context.Context, r request) (outcome, error) {
	c.notices = nil
	var result outcome
	err := c.readResults(ctx, r, &result)
	result.lines = append(result.lines, c.notices...)
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		result.errorCode, result.errorMessage = serverError.Code, serverError.Message
		line := "error " + serverError.Code
		if strings.HasPrefix(serverError.Message, raisedPrefix) {
			line += fmt.Sprintf(" %q detail %q hint %q", serverError.Message, serverError.Detail, serverError.Hint)
		}
		result.lines, err = append(result.lines, line), nil
	}
	result.lines = append(result.lines, "transaction status "+string(c.pg.TxStatus()))
	return result, err
}

func (c *client) readResults(ctx context.Context, r request, result *outcome) error {
	var readers *pgconn.MultiResultReader
	switch r.protocol {
	case simpleQuery:
		var texts []string
		for _, s := range r.statements {
			texts = append(texts, s.sql)
		}
		readers = c.pg.Exec(ctx, strings.Join(texts, "; "))
	case pipeline:
		batch := &pgconn.Batch{}
		for _, s := range r.statements {
			batch.ExecParams(s.sql, s.parameters, nil, nil, nil)
		}
		readers = c.pg.ExecBatch(ctx, batch)
	default:
		s := r.statements[0]
		name, isPrepared := c.statementNames[s.sql]
		if !isPrepared {
			name = fmt.Sprint("s", len(c.statementNames))
			if _, err := c.pg.Prepare(ctx, name, s.sql, nil); err != nil {
				return err
			}
			c.statementNames[s.sql] = name
		}
		return result.addResult(c.pg.ExecPrepared(ctx, name, s.parameters, nil, []int16{int16(r.protocol - preparedText)}), s.isOrdered)
	}
	for i := 0; readers.NextResult(); i++ {
		if result.addResult(readers.ResultReader(), i < len(r.statements) && r.statements[i].isOrdered) != nil {
			break
		}
	}
	return readers.Close()
}

// addResult adds nothing for a statement that failed: how many rows precede an error is not defined.
func (o *outcome) addResult(reader *pgconn.ResultReader, isOrdered bool) error {
	var columns, rows []string
	for _, field := range reader.FieldDescriptions() {
		const firstUserOID = 16384 // each server numbers its enum types in its own way
		columns = append(columns, fmt.Sprintf("%s:%d", field.Name, min(field.DataTypeOID, firstUserOID)))
	}
	for reader.NextRow() {
		row := "row"
		for i, field := range reader.Values() {
			row += " " + formatField(normalizeNaN(field, reader.FieldDescriptions()[i]))
		}
		rows = append(rows, row)
	}
	tag, err := reader.Close()
	if err != nil {
		return err
	}
	if !isOrdered {
		slices.Sort(rows)
	}
	o.rowCount += len(rows)
	o.lines = slices.Concat(o.lines, []string{"columns " + strings.Join(columns, " ")}, rows, []string{"tag " + tag.String()})
	return nil
}

// normalizeNaN removes the sign and payload of a binary NaN, which in PostgreSQL depend on the processor.
func normalizeNaN(field []byte, description pgconn.FieldDescription) []byte {
	if description.Format != pgtype.BinaryFormatCode || field == nil {
		return field
	}
	if description.DataTypeOID == pgtype.Float8OID && len(field) == 8 && math.IsNaN(math.Float64frombits(binary.BigEndian.Uint64(field))) ||
		description.DataTypeOID == pgtype.Float4OID && len(field) == 4 && math.IsNaN(float64(math.Float32frombits(binary.BigEndian.Uint32(field)))) {
		return []byte("NaN")
	}
	return field
}

// describeDifference returns the first line on which the outcomes differ, or "" if they are equal.
func describeDifference(expected, actual outcome) string {
	getLine := func(o outcome, i int) string {
		if i >= len(o.lines) {
			return "(end)"
		}
		return o.lines[i]
	}
	for i := range max(len(expected.lines), len(actual.lines)) {
		if getLine(expected, i) != getLine(actual, i) {
			return fmt.Sprintf("line %d\n  expected: %s\t%s\n  actual:   %s\t%s",
				i+1, getLine(expected, i), expected.errorMessage, getLine(actual, i), actual.errorMessage)
		}
	}
	return ""
}
