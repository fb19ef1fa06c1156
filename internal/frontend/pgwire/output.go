package pgwire

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The types of the frequent messages, which are encoded here to spare pgproto3's intermediate copies.
const (
	typeParseComplete      = '1'
	typeBindComplete       = '2'
	typeCloseComplete      = '3'
	typeCommandComplete    = 'C'
	typeDataRow            = 'D'
	typeEmptyQueryResponse = 'I'
	typeRowDescription     = 'T'
	typeReadyForQuery      = 'Z'
	typeCopyDone           = 'c'
	typeCopyData           = 'd'
	typeNoData             = 'n'
	typePortalSuspended    = 's'
)

const (
	// flushThreshold is the buffer size from which responses are written before the client asks.
	flushThreshold = 32 << 10
	// maxRetainedCapacity bounds a buffer that an idle connection keeps.
	maxRetainedCapacity = 2 * flushThreshold
	nullLength          = 0xFFFFFFFF
)

// formatCodes holds the formats of a Bind message: none (all text), one for all, or one for each.
type formatCodes []int16

func (codes formatCodes) getFormat(index int) int16 {
	if len(codes) == 0 {
		return pgproto3.TextFormat
	}
	return codes[min(index, len(codes)-1)]
}

// output buffers the messages for a client.
type output struct {
	writer io.Writer
	buffer []byte
	// hasFailed is set by the first failed write, after which everything is discarded.
	hasFailed bool
	// completionStart and completionEnd delimit the last CommandComplete in buffer.
	completionStart, completionEnd int
	// describedPortal, unless it is nil, has its RowDescription between descriptionStart and descriptionEnd in buffer.
	describedPortal                  *portal
	descriptionStart, descriptionEnd int
	// tokenOffsets locates the session tokens in buffer that SHOW has returned during the current transaction.
	tokenOffsets []int
	// hasSentToken is set if flushIfFull has sent such a token during the request in progress.
	hasSentToken bool
}

// markToken notes that the last rows have token.
func (o *output) markToken(token txn.Position) {
	if offset := bytes.LastIndex(o.buffer, []byte(token.String())); offset >= 0 {
		o.tokenOffsets = append(o.tokenOffsets, offset)
	}
}

// updateTokens overwrites the marked tokens, so that they cover the calls and the commit that have run since.
// All tokens have one length.
func (o *output) updateTokens(token txn.Position) {
	for _, offset := range o.tokenOffsets {
		copy(o.buffer[offset:], token.String())
	}
}

// appendStaged appends staged.buffer[start:end], which holds whole messages, and moves its marks along.
func (o *output) appendStaged(staged *output, start, end int) {
	shift := len(o.buffer) - start
	if staged.completionEnd > start && staged.completionEnd <= end {
		o.completionStart, o.completionEnd = staged.completionStart+shift, staged.completionEnd+shift
	}
	for ; len(staged.tokenOffsets) > 0 && staged.tokenOffsets[0] < end; staged.tokenOffsets = staged.tokenOffsets[1:] {
		o.tokenOffsets = append(o.tokenOffsets, staged.tokenOffsets[0]+shift)
	}
	o.buffer = append(o.buffer, staged.buffer[start:end]...)
}

func (o *output) flushBuffer() {
	if len(o.buffer) > 0 && !o.hasFailed {
		_, err := o.writer.Write(o.buffer)
		o.hasFailed = err != nil
	}
	o.buffer, o.completionStart, o.completionEnd, o.tokenOffsets = recycleBuffer(o.buffer), 0, 0, nil
	o.describedPortal = nil
}

// flushIfFull holds back a marked token for longer, since a commit may follow in the same request.
func (o *output) flushIfFull() {
	if hasToken := len(o.tokenOffsets) > 0; len(o.buffer) >= flushThreshold && (!hasToken || len(o.buffer) >= maxPipelineBytes) {
		o.hasSentToken = o.hasSentToken || hasToken
		o.flushBuffer()
	}
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedCapacity {
		return nil
	}
	return buffer[:0]
}

func (o *output) appendMessage(message pgproto3.BackendMessage) {
	if buffer, err := message.Encode(o.buffer); err == nil {
		o.buffer = buffer
	} else {
		o.hasFailed = true
	}
}

// appendErrorFields appends message, an ErrorResponse or a NoticeResponse for err. pgproto3 omits an empty text, which the protocol requires.
func (o *output) appendErrorFields(message pgproto3.BackendMessage, err *sqlerr.Error) {
	lengthOffset := len(o.buffer) + 1
	if o.appendMessage(message); err.Message == "" && !o.hasFailed {
		o.buffer = append(o.buffer[:len(o.buffer)-1], 'M', 0, 0)
		o.endMessage(lengthOffset)
	}
}

// beginMessage returns the offset of the length field, for endMessage.
func (o *output) beginMessage(messageType byte) int {
	o.buffer = append(o.buffer, messageType, 0, 0, 0, 0)
	return len(o.buffer) - 4
}

func (o *output) endMessage(offset int) {
	binary.BigEndian.PutUint32(o.buffer[offset:], uint32(len(o.buffer)-offset))
}

func (o *output) appendEmptyMessage(messageType byte) { o.endMessage(o.beginMessage(messageType)) }

func (o *output) appendReadyForQuery(status transactionStatus) {
	o.hasSentToken = false
	offset := o.beginMessage(typeReadyForQuery)
	o.buffer = append(o.buffer, "ITE"[status])
	o.endMessage(offset)
}

func (o *output) appendCommandComplete(tag string) {
	o.completionStart = len(o.buffer)
	offset := o.beginMessage(typeCommandComplete)
	o.buffer = append(append(o.buffer, tag...), 0)
	o.endMessage(offset)
	o.completionEnd = len(o.buffer)
}

// retractCommandComplete removes the last message if it is a CommandComplete that is still buffered.
func (o *output) retractCommandComplete() {
	if o.completionEnd == len(o.buffer) {
		o.buffer = o.buffer[:o.completionStart]
	}
}

func (o *output) appendRowDescription(columns []sql.Column, formats formatCodes) {
	offset := o.beginMessage(typeRowDescription)
	buffer := binary.BigEndian.AppendUint16(o.buffer, uint16(len(columns)))
	for index, column := range columns {
		buffer = binary.BigEndian.AppendUint32(append(append(buffer, column.Name...), 0), column.TableOID)
		buffer = binary.BigEndian.AppendUint16(buffer, column.Number)
		buffer = binary.BigEndian.AppendUint32(buffer, column.Type.OID())
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(column.Type.GetSize()))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(column.Type.GetTypmod()))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(formats.getFormat(index)))
	}
	o.buffer = buffer
	o.endMessage(offset)
}

// appendRow appends a message of messageType whose body is row.
func (o *output) appendRow(messageType byte, row []value.Value, columns []sql.Column, formats formatCodes, zone *time.Location) {
	offset := o.beginMessage(messageType)
	o.appendFields(row, columns, formats, zone)
	o.endMessage(offset)
}

// appendFields appends the body of a DataRow, which is also a row of the binary COPY format.
func (o *output) appendFields(row []value.Value, columns []sql.Column, formats formatCodes, zone *time.Location) {
	buffer := binary.BigEndian.AppendUint16(o.buffer, uint16(len(row)))
	for index, field := range row {
		buffer = field.AppendWireField(buffer, columns[index].Type, value.Formats(formats).IsBinary(index), zone)
	}
	o.buffer = buffer
}

func newErrorResponse(severity string, err *sqlerr.Error) *pgproto3.ErrorResponse {
	// The fields are NUL-terminated, and these two may quote a client's input.
	escapeText := func(text string) string { return strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", `\0`) }
	return &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: string(err.Code),
		Message: escapeText(err.Message), Detail: escapeText(err.Detail), Hint: err.Hint, Position: err.Position,
		TableName: err.Table, ColumnName: err.Column, ConstraintName: err.Constraint, Routine: err.Routine,
	}
}
