package pgwire

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	maxCopyRowSize    = value.MaxSize
	maxCopyFieldCount = 1 << 15
)

// copyDecoder splits the input of COPY FROM into rows and fields. Its errors never quote the input.
type copyDecoder struct {
	format *copyFormat
	input  *bufio.Reader
	// fields is the memory of the last result of readRow. The bytes of fields come from free, and are never reused.
	fields [][]byte
	free   []byte
	// lineEnding is the last byte of the first line's ending, or 0 before it. Only '\r' makes a lone carriage return end a line.
	lineEnding byte
	// hasNoColumns makes an empty line a row without fields.
	hasNoColumns bool
}

// allocateBytes returns length new bytes. Short results share an allocation.
func (d *copyDecoder) allocateBytes(length int) []byte {
	const chunkSize = 4 << 10
	if length > chunkSize/8 {
		return make([]byte, length)
	}
	if length >= len(d.free) {
		d.free = make([]byte, chunkSize)
	}
	allocated := d.free[:length:length]
	d.free = d.free[length:]
	return allocated
}

func newCopyFormatError(message string) error {
	return sqlerr.New(sqlerr.BadCopyFileFormat, "%s", message)
}

func newCopyRowSizeError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "COPY row exceeds %d bytes or %d fields", maxCopyRowSize, maxCopyFieldCount)
}

// refuseEOF converts the end of the input, where more is required, into a format error.
func refuseEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newCopyFormatError("unexpected end of COPY data")
	}
	return err
}

func (d *copyDecoder) readHeader(columns []sql.Column) error {
	if d.format.hasHeader {
		headerFormat := *d.format
		headerFormat.columnOptions = nil
		header := copyDecoder{format: &headerFormat, input: d.input, hasNoColumns: d.hasNoColumns}
		fields, err := header.readRow()
		d.lineEnding = header.lineEnding
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if d.format.matchesHeader {
			return checkHeader(fields, columns)
		}
	}
	if d.format.code != pgproto3.BinaryFormat {
		return nil
	}
	header, err := d.readBytes(len(binaryCopySignature) + 8)
	if err != nil {
		return err
	}
	signature, words := header[:len(binaryCopySignature)], header[len(binaryCopySignature):]
	// The upper 16 flags change the format; a reader ignores the lower 16.
	if string(signature) != binaryCopySignature || binary.BigEndian.Uint16(words) != 0 {
		return newCopyFormatError("COPY file signature or flags not recognized")
	}
	_, err = d.input.Discard(int(binary.BigEndian.Uint32(words[4:])))
	return refuseEOF(err)
}

// readRow returns the fields of the next row, nil for each NULL, or io.EOF after the last row. The next call overwrites the list.
func (d *copyDecoder) readRow() ([][]byte, error) {
	if _, err := d.input.Peek(1); err != nil {
		return nil, err
	}
	if d.format.code == pgproto3.BinaryFormat {
		return d.readBinaryRow()
	}
	fields := d.fields[:0]
	for remainingSize := maxCopyRowSize; len(fields) < maxCopyFieldCount; {
		raw, terminator, err := d.readRawField(remainingSize)
		isLast := terminator != d.format.delimiter
		remainingSize -= len(raw)
		switch {
		case err != nil:
			return nil, err
		case isLast && len(fields) == 0 && string(raw) == endMarker && (terminator == '\n' || !d.format.isCSV):
			return nil, io.EOF
		case isLast && len(fields)+len(raw) == 0 && d.hasNoColumns:
			return nil, nil
		case string(raw) == d.format.nullText && !d.format.hasColumnOption(len(fields), forceNotNull):
			fields = append(fields, nil)
		case d.format.isCSV:
			isQuoted := string(raw) != d.format.nullText
			field := d.format.unquoteCSVField(raw)
			if isQuoted && string(field) == d.format.nullText && d.format.hasColumnOption(len(fields), forceNull) {
				field = nil
			}
			fields = append(fields, field)
		default:
			field, err := unescapeTextField(raw)
			if err != nil {
				return nil, err
			}
			fields = append(fields, field)
		}
		if isLast {
			d.fields = fields
			return fields, nil
		}
	}
	return nil, newCopyRowSizeError()
}

// readRawField returns a field with its quotes and escapes, and what ends it: the delimiter, '\n' for a line ending, or 0 for the end of the input.
func (d *copyDecoder) readRawField(maxSize int) (raw []byte, terminator byte, err error) {
	f := d.format
	raw = d.allocateBytes(32)[:0]
	for isQuoted, isEscaped := false, false; len(raw) <= maxSize; {
		character, err := d.input.ReadByte()
		switch {
		case err != nil && (isQuoted || isEscaped || !errors.Is(err, io.EOF)):
			return nil, 0, refuseEOF(err)
		case err != nil:
			return raw, 0, nil
		case isEscaped:
			isEscaped = false
		case f.isCSV && character == f.quote:
			// A doubled quote closes and reopens the quoted section.
			isQuoted = !isQuoted
		case isQuoted:
			isEscaped = character == f.escape
		case !f.isCSV && character == '\\':
			isEscaped = true
		case character == f.delimiter:
			return raw, character, nil
		case character == '\n' || character == '\r':
			return raw, '\n', d.readLineEnding(character)
		}
		raw = append(raw, character)
	}
	return nil, 0, newCopyRowSizeError()
}

// readLineEnding consumes the line ending that starts with first. LF and CRLF may be mixed, but neither with CR.
func (d *copyDecoder) readLineEnding(first byte) error {
	last := first
	if first == '\r' && d.lineEnding != '\r' {
		if next, err := d.input.Peek(1); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if err == nil && next[0] == '\n' {
			last, _ = d.input.ReadByte() // it is buffered
		}
	}
	switch d.lineEnding = cmp.Or(d.lineEnding, last); last {
	case d.lineEnding:
		return nil
	case '\r':
		return newCopyFormatError("unescaped carriage return found in data")
	}
	return newCopyFormatError("unescaped newline found in data")
}

// unquoteCSVField decodes raw in place.
func (f *copyFormat) unquoteCSVField(raw []byte) []byte {
	field := raw[:0]
	for index, isQuoted := 0, false; index < len(raw); index++ {
		switch character := raw[index]; {
		case isQuoted && character == f.escape && index+1 < len(raw) && (raw[index+1] == f.quote || raw[index+1] == f.escape):
			index++
			field = append(field, raw[index])
		case character == f.quote:
			isQuoted = !isQuoted
		default:
			field = append(field, character)
		}
	}
	return field
}

// unescapeTextField decodes raw in place. readRawField guarantees a character after each backslash.
func unescapeTextField(raw []byte) ([]byte, error) {
	field := raw[:0]
	for len(raw) > 0 {
		character, length := raw[0], 1
		if character == '\\' {
			if raw[1] == '.' {
				return nil, newCopyFormatError("end-of-copy marker is not alone on its line")
			}
			character, length = decodeEscape(raw[1:])
			length++
		}
		field, raw = append(field, character), raw[length:]
	}
	return field, nil
}

// decodeEscape decodes the escape sequence that follows a backslash, and returns its length.
func decodeEscape(sequence []byte) (character byte, length int) {
	if index := strings.IndexByte(controlEscapes, sequence[0]); index >= 0 {
		return controlCharacters[index], 1
	}
	// A byte is up to three octal digits, or x and up to two hexadecimal digits.
	base, start := 8, 0
	if sequence[0] == 'x' {
		base, start = 16, 1
	}
	for end := min(3, len(sequence)); end > start; end-- {
		if number, err := strconv.ParseUint(string(sequence[start:end]), base, 16); err == nil {
			return byte(number), end
		}
	}
	return sequence[0], 1
}

func (d *copyDecoder) readBytes(length int) ([]byte, error) {
	data := d.allocateBytes(length)
	_, err := io.ReadFull(d.input, data)
	return data, refuseEOF(err)
}

func (d *copyDecoder) readBinaryRow() ([][]byte, error) {
	header, err := d.readBytes(2)
	if err != nil {
		return nil, err
	}
	fieldCount := int16(binary.BigEndian.Uint16(header))
	if fieldCount == -1 {
		if _, err := d.input.Peek(1); err != nil {
			return nil, err
		}
		return nil, newCopyFormatError("received COPY data after the end marker")
	}
	d.fields = append(d.fields[:0], make([][]byte, max(fieldCount, 0))...)
	fields := d.fields
	remainingSize := uint32(maxCopyRowSize)
	for index := range fields {
		if header, err = d.readBytes(4); err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header)
		if length == nullLength {
			continue
		}
		if length > remainingSize {
			return nil, newCopyRowSizeError()
		}
		remainingSize -= length
		if fields[index], err = d.readBytes(int(length)); err != nil {
			return nil, err
		}
	}
	return fields, nil
}
