package pgwire

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// runCopy translates COPY TO into a query, and COPY FROM into one INSERT per row.
func (c *connection) runCopy(parsed *parser.Statement) (*sql.Result, error) {
	node := parsed.Node.GetCopyStmt()
	switch {
	case node.Filename != "":
		return nil, sqlerr.NewUnsupported("COPY with a file or a program").WithHint(`Use STDIN, STDOUT or psql's \copy.`)
	case node.WhereClause != nil:
		return nil, sqlerr.NewUnsupported("COPY with WHERE")
	}
	format, err := parseCopyOptions(node.Options)
	if err != nil {
		return nil, err
	}
	queryText, err := formatCopyQuery(parsed)
	if err != nil {
		return nil, err
	}
	if node.IsFrom {
		return c.copyIntoTable(node, format)
	} else if c.transaction.tableSync != nil && node.Relation != nil {
		return c.copySyncedTable(node, format)
	}
	query, err := c.prepareGeneratedStatement(queryText, nil)
	if err == nil {
		err = format.bindColumns(node, query.Prepared.Columns)
	}
	if err != nil {
		return nil, err
	}
	if !query.Prepared.ReturnsRows || len(query.Prepared.ParameterTypes) > 0 {
		return nil, sqlerr.NewUnsupported("COPY of a query that has parameters or returns no rows")
	}
	query.AllowsNewColumns = true // the client learns them with the rows
	c.enqueueCall(gateway.Call{Statement: &query.Statement}, &portal{statement: query, copyFormat: format}, 0)
	return nil, nil
}

// formatCopyQuery returns a query whose columns are those that parsed copies.
func formatCopyQuery(parsed *parser.Statement) (string, error) {
	node := parsed.Node.GetCopyStmt()
	if node.Query != nil {
		return parsed.ExtractQuery()
	}
	return formatColumnQuery(node.Relation, node.Attlist), nil
}

// formatColumnQuery returns a query of the named columns of relation, or of all if there are none.
func formatColumnQuery(relation *pg_query.RangeVar, columns []*pg_query.Node) string {
	var names []string
	for _, column := range columns {
		names = append(names, parser.QuoteIdentifier(column.GetString_().GetSval()))
	}
	if names == nil {
		names = []string{"*"}
	}
	return "SELECT " + strings.Join(names, ", ") + " FROM " + formatTableName(relation)
}

func formatTableName(relation *pg_query.RangeVar) string {
	var parts []string
	for _, part := range []string{relation.Catalogname, relation.Schemaname, relation.Relname} {
		if part != "" {
			parts = append(parts, parser.QuoteIdentifier(part))
		}
	}
	return strings.Join(parts, ".")
}

func (c *connection) prepareGeneratedStatement(text string, parameterOIDs []uint32) (*statement, error) {
	return c.describeGeneratedStatement(text, parameterOIDs, false)
}

// describeGeneratedStatement is prepareGeneratedStatement with a value for gateway.Statement.DescribesWrite.
func (c *connection) describeGeneratedStatement(text string, parameterOIDs []uint32, describesWrite bool) (*statement, error) {
	parsed, err := parser.Parse(text)
	if err == nil {
		s := newStatement(parsed[0], parameterOIDs)
		s.DescribesWrite = describesWrite
		if err = c.describeStatement(s); err == nil {
			return s, nil
		}
	}
	// The position refers to a text that the client did not write.
	withoutPosition := *sqlerr.Convert(err)
	withoutPosition.Position = 0
	return nil, &withoutPosition
}

func (c *connection) copyIntoTable(node *pg_query.CopyStmt, format *copyFormat) (*sql.Result, error) {
	target, err := c.prepareCopyTarget(node, *format, c.settings.effective.TimeZone)
	if err != nil {
		return nil, err
	} else if c.settings.effective.IsReadOnly {
		return nil, sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute COPY FROM in a read-only transaction")
	}
	c.output.appendMessage(&pgproto3.CopyInResponse{OverallFormat: byte(format.code), ColumnFormatCodes: format.listColumnCodes(len(target.columns))})
	c.output.flushBuffer()

	decoder := copyDecoder{format: &target.format, input: bufio.NewReader(format.decodeInput(&copyDataReader{connection: c})), hasNoColumns: len(target.columns) == 0}
	if err := decoder.readHeader(target.columns); err != nil {
		return nil, err
	}
	var size copySize
	arguments := make([]value.Value, len(target.columns))
	for rowCount := 0; ; rowCount++ {
		row, err := decoder.readEncodedRow()
		if err == nil {
			err = target.decodeRow(row, arguments)
		}
		switch {
		case errors.Is(err, io.EOF):
			// The data may have an end marker before the CopyDone.
			if _, err = decoder.input.WriteTo(io.Discard); rowCount == 0 {
				return &sql.Result{Tag: "COPY 0"}, err
			}
			last := len(c.pipeline.calls) - 1 // only admitCopyRow runs the queued rows, and a row follows it
			c.pipeline.calls[last].Statement, c.pipeline.entries[last].isLastCopyRow = target.lastInsert, err == nil
			return nil, err
		case isConnectionError(err):
			return nil, err
		case err != nil:
			return nil, sql.AddCopyRowDetail(err, rowCount+1)
		}
		if err := c.admitCopyRow(&size, row, arguments); err != nil {
			return nil, err
		}
		c.enqueueCall(gateway.Call{Statement: target.insert, EncodedArguments: row}, nil, 0)
		c.pipeline.entries[len(c.pipeline.entries)-1].copyRowNumber, c.pipeline.copyTarget = rowCount+1, target
	}
}

// countCopyRow counts the result of a row of COPY FROM, and completes the command after its last row.
func (c *connection) countCopyRow(entry pipelineEntry, result *sql.Result) {
	t := &c.transaction
	if entry.copyRowNumber == 1 {
		t.skippedCopyRowCount = 0
	}
	if result.Tag == "INSERT 0 0" {
		t.skippedCopyRowCount++
	}
	if entry.isLastCopyRow {
		c.output.appendCommandComplete("COPY " + strconv.Itoa(entry.copyRowNumber-t.skippedCopyRowCount))
	}
}

// copyDataReader reads the concatenation of a client's CopyData messages, up to CopyDone.
type copyDataReader struct {
	connection *connection
	unread     []byte
	err        error
}

func (r *copyDataReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.receiveData()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	length := copy(buffer, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}

func (r *copyDataReader) receiveData() ([]byte, error) {
	message, err := r.connection.receiveMessage()
	if err != nil {
		return nil, err
	}
	if err := r.connection.checkCanceled(); err != nil {
		return nil, err
	}
	switch m := message.(type) {
	case *pgproto3.CopyData:
		return m.Data, nil
	case *pgproto3.CopyDone:
		return nil, io.EOF
	case *pgproto3.CopyFail:
		return nil, sqlerr.New(sqlerr.QueryCanceled, "COPY from stdin failed: %s", m.Message)
	case *pgproto3.Flush, *pgproto3.Sync:
		// A client may send these after Execute, before it knows that the statement is a COPY.
		return nil, nil
	default:
		return nil, newFatalError(sqlerr.ProtocolViolation, "unexpected message %T during COPY from stdin", message)
	}
}

// sendCopyRows sends result as the response to COPY TO.
func (c *connection) sendCopyRows(format *copyFormat, result *sql.Result) {
	o, zone := &c.output, c.settings.effective.TimeZone
	o.appendMessage(&pgproto3.CopyOutResponse{OverallFormat: byte(format.code), ColumnFormatCodes: format.listColumnCodes(len(result.Columns))})
	format.rebindForceQuote(result.Columns)
	rows, isBinary := result.Rows, format.code == pgproto3.BinaryFormat
	if format.hasHeader {
		names := make([]value.Value, len(result.Columns))
		for index, column := range result.Columns {
			names[index] = value.NewText(column.Name)
		}
		rows = slices.Concat([][]value.Value{names}, rows)
	}
	// The signature is followed by zero flags and an empty extension area. Clients expect a row or the trailer in the same message.
	unsentBinaryHeader := append([]byte(binaryCopySignature), 0, 0, 0, 0, 0, 0, 0, 0)
	for index, row := range rows {
		offset := o.beginMessage(typeCopyData)
		if isBinary {
			o.buffer, unsentBinaryHeader = append(o.buffer, unsentBinaryHeader...), nil
			o.appendFields(row, result.Columns, formatCodes{pgproto3.BinaryFormat}, zone)
		} else {
			o.buffer = format.appendLine(o.buffer, row, zone, format.hasHeader && index == 0)
		}
		o.endMessage(offset)
		o.flushIfFull()
	}
	if isBinary {
		o.appendMessage(&pgproto3.CopyData{Data: append(unsentBinaryHeader, 0xFF, 0xFF)})
	}
	o.appendEmptyMessage(typeCopyDone)
	o.appendCommandComplete("COPY " + strconv.Itoa(len(result.Rows)))
}
