package csvimport

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

// maxRecordBytes bounds the memory that an unclosed quote can occupy.
const maxRecordBytes = 32 << 20

// field is one value of a record. text is "" if isNull is set.
type field struct {
	text   string
	isNull bool
}

// record is one row of the file.
type record struct {
	// line is the 1-based line on which the record starts.
	line   int
	fields []field
	// followsEmptyLine means that an empty line was skipped before the record.
	followsEmptyLine bool
	// hasCRLFEnding describes the record's line ending, or without one that of the previous record.
	hasCRLFEnding bool
	// blankSuffixLength counts the last fields that are unquoted and hold at most white space.
	blankSuffixLength int
}

func (r *record) isBlank() bool { return r.blankSuffixLength == len(r.fields) }

// recordReader parses RFC 4180. It retains each record's source, because encoding/csv reports neither
// which fields were quoted nor the carriage returns inside them. Its errors never quote the input.
type recordReader struct {
	input    io.Reader
	parser   *csv.Reader
	nullText string
	// isTranscoded means that input comes from a decoder, which gives U+FFFD for invalid bytes.
	isTranscoded bool
	// hasCRLFEnding describes the last record that had a line ending.
	hasCRLFEnding bool
	// source holds the bytes that parser has read, from the start of line sourceLine at sourceOffset.
	source       []byte
	sourceOffset int64
	sourceLine   int
}

func newRecordReader(input io.Reader, delimiter rune, nullText string, isTranscoded bool) *recordReader {
	r := &recordReader{input: input, nullText: nullText, isTranscoded: isTranscoded, sourceLine: 1}
	r.parser = csv.NewReader(r)
	r.parser.Comma, r.parser.FieldsPerRecord, r.parser.ReuseRecord = delimiter, -1, true
	return r
}

// Read is the input of r.parser.
func (r *recordReader) Read(buffer []byte) (int, error) {
	if len(r.source) > maxRecordBytes {
		return 0, fmt.Errorf("line %d: the row exceeds %d MiB; a closing quote may be missing", r.sourceLine, maxRecordBytes>>20)
	}
	length, err := r.input.Read(buffer)
	r.source = append(r.source, buffer[:length]...)
	return length, err
}

// readRecord returns io.EOF after the last record.
func (r *recordReader) readRecord() (record, error) {
	texts, err := r.parser.Read()
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		return record{}, fmt.Errorf(`line %d: %w at line %d, byte %d; enclose the whole field in quotes, and write a quote in it as ""`,
			parseError.StartLine, parseError.Err, parseError.Line, parseError.Column)
	} else if err != nil {
		return record{}, err
	}
	length := r.parser.InputOffset() - r.sourceOffset
	lines, firstLine := bytes.SplitAfter(r.source[:length], []byte("\n")), r.sourceLine
	if bytes.HasSuffix(r.source[:length], []byte("\n")) {
		r.hasCRLFEnding = bytes.HasSuffix(r.source[:length], []byte("\r\n"))
	}
	r.source, r.sourceOffset, r.sourceLine = r.source[length:], r.sourceOffset+length, firstLine+len(lines)-1

	result := record{fields: make([]field, len(texts)), hasCRLFEnding: r.hasCRLFEnding}
	result.line, _ = r.parser.FieldPos(0)
	result.followsEmptyLine = result.line > firstLine
	for index, text := range texts {
		line, column := r.parser.FieldPos(index)
		isQuoted := bytes.HasPrefix(lines[line-firstLine][column-1:], []byte(`"`))
		if result.blankSuffixLength++; isQuoted || strings.TrimSpace(text) != "" {
			result.blankSuffixLength = 0
		}
		switch {
		case !utf8.ValidString(text) || strings.Contains(text, "\x00"):
			return record{}, fmt.Errorf("line %d: field %d is not UTF-8 text; name the file's encoding with --encoding", line, index+1)
		case r.isTranscoded && strings.ContainsRune(text, utf8.RuneError):
			return record{}, fmt.Errorf("line %d: field %d has bytes that are not valid in the file's encoding, or U+FFFD; check --encoding, or convert the file to UTF-8", line, index+1)
		case !isQuoted && strings.Contains(text, "\r"):
			return record{}, fmt.Errorf("line %d: field %d has an unquoted carriage return; quote the field, or end all lines alike", line, index+1)
		case !isQuoted && text == r.nullText:
			result.fields[index].isNull = true
		case isQuoted:
			result.fields[index].text = restoreCarriageReturns(text, lines[line-firstLine:])
		default:
			result.fields[index].text = text
		}
	}
	return result, nil
}

// readNonBlankRecord is readRecord without the rows that hold only white space and delimiters.
func (r *recordReader) readNonBlankRecord() (record, error) {
	for {
		if next, err := r.readRecord(); err != nil || !next.isBlank() {
			return next, err
		}
	}
}

// restoreCarriageReturns undoes encoding/csv's conversion of CRLF to LF in text, which starts on lines[0].
func restoreCarriageReturns(text string, lines [][]byte) string {
	if !strings.Contains(text, "\n") {
		return text
	}
	parts := strings.Split(text, "\n")
	for index := range len(parts) - 1 {
		if bytes.HasSuffix(lines[index], []byte("\r\n")) {
			parts[index] += "\r"
		}
	}
	return strings.Join(parts, "\n")
}
