package pgwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// copyTarget is a COPY FROM, compiled for one definition of its table. The rows stay queued as the client wrote them,
// so that they can be read again for another definition.
type copyTarget struct {
	node    *pg_query.CopyStmt
	format  copyFormat
	zone    *time.Location
	columns []sql.Column
	// types is parallel to columns.
	types              []value.Type
	insert, lastInsert *gateway.Statement
	columnQuery        *sql.Prepared
}

func (c *connection) prepareCopyTarget(node *pg_query.CopyStmt, format copyFormat, zone *time.Location) (*copyTarget, error) {
	for {
		t := &copyTarget{node: node, format: format, zone: zone}
		query, err := c.describeGeneratedStatement(formatColumnQuery(node.Relation, node.Attlist), nil, true)
		if err != nil {
			return nil, err
		}
		t.columnQuery, t.columns = query.Prepared, query.Prepared.Columns
		if err := t.format.bindColumns(node, t.columns); err != nil {
			return nil, err
		}
		if t.insert, err = c.prepareCopyRow(t, sql.CopyRowAlias, &query.Statement); err == nil {
			t.lastInsert, err = c.prepareCopyRow(t, sql.LastCopyRowAlias, &query.Statement)
		}
		if err == nil && slices.Equal(t.insert.Prepared.ParameterTypes, t.lastInsert.Prepared.ParameterTypes) {
			t.types = listInputTypes(t.insert, t.columns)
			return t, nil
		} else if err != nil && !errors.Is(err, gateway.ErrChangedColumns) {
			return nil, err
		}
	}
}

// prepareCopyRow returns the INSERT of one row into the table of t, with alias.
func (c *connection) prepareCopyRow(t *copyTarget, alias string, columnQuery *gateway.Statement) (*gateway.Statement, error) {
	names, parameters := make([]string, len(t.columns)), make([]string, len(t.columns))
	for index, column := range t.columns {
		names[index], parameters[index] = parser.QuoteIdentifier(column.Name), "$"+strconv.Itoa(index+1)
	}
	values := "DEFAULT VALUES"
	if len(names) > 0 {
		values = fmt.Sprintf("(%s) OVERRIDING SYSTEM VALUE VALUES (%s)", strings.Join(names, ", "), strings.Join(parameters, ", "))
	}
	parsed, err := parser.Parse(fmt.Sprintf("INSERT INTO %s AS %q %s", formatTableName(t.node.Relation), alias, values))
	if err != nil {
		return nil, err
	}
	insert := newStatement(new(*parsed[0]), nil) // the original is shared with clients
	insert.Parsed.IsCopyRow, insert.ColumnQuery = true, columnQuery
	insert.DecodeArguments = func(row string) []value.Value {
		arguments := make([]value.Value, len(t.columns))
		_ = t.decodeRow(row, arguments) // it has succeeded for every queued row
		return arguments
	}
	return &insert.Statement, c.describeStatement(insert)
}

// listInputTypes returns the parameter types of insert, with the modifiers that give the intervals in columns their unit.
func listInputTypes(insert *gateway.Statement, columns []sql.Column) []value.Type {
	types := slices.Clone(insert.Prepared.ParameterTypes)
	for index, column := range columns {
		if kind := types[index].Kind; kind == column.Type.Kind && (kind == value.Interval || kind.IsArray() && kind.GetElement() == value.Interval) {
			types[index].Modifier = column.Type.Modifier
		}
	}
	return types
}

// readEncodedRow returns the next row, or io.EOF. The encoding is the field count, and for each field 0 if it is NULL,
// or else its length plus 1 and its bytes. The numbers are varints.
func (d *copyDecoder) readEncodedRow() (string, error) {
	fields, err := d.readRow()
	if err != nil {
		return "", err
	}
	row := binary.AppendUvarint(make([]byte, 0, 512), uint64(len(fields)))
	for _, field := range fields {
		if field == nil {
			row = append(row, 0)
		} else {
			row = append(binary.AppendUvarint(row, uint64(len(field)+1)), field...)
		}
	}
	return string(row), d.format.checkDecodedFields(fields)
}

func cutVarint(data string) (number int, rest string) {
	decoded, length := binary.Uvarint([]byte(data[:min(len(data), binary.MaxVarintLen32)]))
	return int(decoded), data[length:]
}

// decodeRow fills arguments, which is parallel to t.columns, from a result of readEncodedRow.
func (t *copyTarget) decodeRow(row string, arguments []value.Value) (err error) {
	fieldCount, row := cutVarint(row)
	if fieldCount != len(t.columns) {
		return sqlerr.New(sqlerr.BadCopyFileFormat, "row has %d fields, expected %d", fieldCount, len(t.columns))
	}
	clear(arguments)
	for index := range arguments {
		var prefix int
		if prefix, row = cutVarint(row); prefix == 0 {
			continue
		}
		if arguments[index], err = decodeValue(row[:prefix-1], t.format.code, t.types[index], t.zone); err != nil {
			return addErrorDetail(err, "The value is for column %q.", t.columns[index].Name)
		}
		row = row[prefix-1:]
	}
	return nil
}

// retargetCopy follows gateway.ErrChangedColumns. It gives the COPY that starts the pipeline the new types of its columns.
func (c *connection) retargetCopy() error {
	queued := c.pipeline
	previous := queued.copyTarget
	c.pipeline = pipeline{} // no queued call precedes the COPY, so its description must not run any
	target, err := c.prepareCopyTarget(previous.node, previous.format, previous.zone)
	if c.pipeline = queued; err == nil {
		err = target.checkReplacement(previous)
	}
	if err != nil {
		return err
	}
	arguments := make([]value.Value, len(target.columns))
	for index := range queued.calls {
		call := &queued.calls[index]
		switch call.Statement {
		case previous.insert:
			call.Statement = target.insert
		case previous.lastInsert:
			call.Statement = target.lastInsert
		default:
			continue
		}
		if err := target.decodeRow(call.EncodedArguments, arguments); err != nil {
			return sql.AddCopyRowDetail(err, index+1)
		}
	}
	c.pipeline.copyTarget = target
	return nil
}

// checkReplacement returns nil if t can take the rows that were received for previous.
func (t *copyTarget) checkReplacement(previous *copyTarget) error {
	if index := gateway.FindDeclassifiedParameter(previous.insert.Prepared, t.insert.Prepared); index >= 0 {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "a concurrent schema change has replaced personal column %q of COPY by shared column %q",
			previous.columns[index].Name, t.columns[index].Name)
	}
	if !t.columnQuery.StartsWithColumnsOf(previous.columnQuery) {
		// After 40001, a client would resend the same fields to the wrong columns.
		return sqlerr.New(sqlerr.BadCopyFileFormat, "a concurrent schema change has moved, dropped or replaced a column of COPY")
	}
	for index, column := range previous.columns {
		if t.format.matchesHeader && t.columns[index].Name != column.Name {
			return sqlerr.New(sqlerr.BadCopyFileFormat, "a concurrent schema change has renamed column %q of the header line", column.Name)
		}
		if t.format.code == pgproto3.BinaryFormat && t.types[index].Kind != previous.types[index].Kind {
			return sqlerr.New(sqlerr.BadCopyFileFormat, "a concurrent schema change has changed the type of column %q of a binary COPY", column.Name)
		}
	}
	return nil
}
