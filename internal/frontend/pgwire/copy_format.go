package pgwire

import (
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/text/encoding/charmap"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	binaryCopySignature = "PGCOPY\n\xff\r\n\x00"
	// endMarker, alone on a line, ends the data of the text and CSV formats.
	endMarker = `\.`
	// The text format writes controlCharacters[i] as a backslash and controlEscapes[i].
	controlCharacters = "\b\f\n\r\t\v"
	controlEscapes    = "bfnrtv"
)

// copyFormat holds the options of a COPY.
type copyFormat struct {
	code                     int16 // pgproto3.TextFormat, for CSV too, or pgproto3.BinaryFormat
	isCSV, hasHeader         bool
	delimiter, quote, escape byte
	nullText                 string
	matchesHeader            bool
	// charmap is nil for UTF-8.
	charmap       *charmap.Charmap
	columnOptions []columnOptions
	// quotedColumns is the argument of FORCE_QUOTE, or nil.
	quotedColumns *pg_query.Node
}

// copyOptionFormats lists, for each supported option, the formats that it applies to.
var copyOptionFormats = map[string][]string{
	"format": {"text", "csv", "binary"}, "freeze": {"text", "csv", "binary"}, "encoding": {"text", "csv", "binary"},
	"delimiter": {"text", "csv"}, "null": {"text", "csv"}, "header": {"text", "csv"},
	"quote": {"csv"}, "escape": {"csv"}, "force_quote": {"csv"}, "force_not_null": {"csv"}, "force_null": {"csv"},
}

func parseCopyOptions(nodes []*pg_query.Node) (*copyFormat, error) {
	var options []assignment
	formatName := "text"
	for _, node := range nodes {
		option := assignment{name: node.GetDefElem().GetDefname(), text: "true"}
		if copyOptionFormats[option.name] == nil {
			return nil, sqlerr.NewUnsupported("COPY option %q", option.name)
		}
		if slices.ContainsFunc(options, func(earlier assignment) bool { return earlier.name == option.name }) {
			return nil, sqlerr.New(sqlerr.SyntaxError, "COPY option %q is repeated", option.name)
		}
		if argument := node.GetDefElem().GetArg(); argument != nil && columnOptionsByName[option.name] == 0 {
			var err error
			if option.text, err = formatConstant(argument); err != nil {
				return nil, err
			}
		}
		if options = append(options, option); option.name == "format" {
			formatName = option.text
		}
	}
	format := &copyFormat{delimiter: '\t', nullText: `\N`}
	switch formatName {
	case "text":
	case "csv":
		format = &copyFormat{isCSV: true, delimiter: ',', quote: '"'}
	case "binary":
		format.code = pgproto3.BinaryFormat
	default:
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "COPY format %q not recognized", formatName)
	}
	for _, option := range options {
		if !slices.Contains(copyOptionFormats[option.name], formatName) {
			return nil, sqlerr.NewUnsupported("COPY option %q in format %s", option.name, formatName)
		}
		if !format.applyOption(option) {
			return nil, sqlerr.NewUnsupported("the value %q of COPY option %q", option.text, option.name)
		}
	}
	if format.escape == 0 {
		format.escape = format.quote
	}
	return format, format.checkAmbiguity()
}

// applyOption returns false if the option's value is not supported.
func (f *copyFormat) applyOption(option assignment) bool {
	switch option.name {
	case "null":
		f.nullText = option.text
	case "encoding":
		_, err := normalizeEncoding(option.text)
		f.charmap = findCharmap(option.text)
		return err == nil || f.charmap != nil && f.code != pgproto3.BinaryFormat
	case "header":
		normalized, err := normalizeBool(option.text)
		f.matchesHeader = strings.EqualFold(option.text, "match")
		f.hasHeader = normalized == "on" || f.matchesHeader
		return err == nil || f.matchesHeader
	case "delimiter", "quote", "escape":
		if len(option.text) != 1 || option.text == "\r" || option.text == "\n" {
			return false
		}
		*map[string]*byte{"delimiter": &f.delimiter, "quote": &f.quote, "escape": &f.escape}[option.name] = option.text[0]
	}
	return true
}

func (f *copyFormat) checkAmbiguity() error {
	reservedDelimiters := `\.abcdefghijklmnopqrstuvwxyz0123456789`
	reservedInNull := "\r\n" + string(f.delimiter)
	if f.isCSV {
		reservedDelimiters, reservedInNull = string(f.quote), reservedInNull+string(f.quote)
	}
	if strings.IndexByte(reservedDelimiters, f.delimiter) >= 0 {
		return sqlerr.New(sqlerr.InvalidParameterValue, "COPY delimiter cannot be %q", f.delimiter)
	}
	if strings.ContainsAny(f.nullText, reservedInNull) {
		return sqlerr.New(sqlerr.InvalidParameterValue, "COPY null representation cannot contain any of %q", reservedInNull)
	}
	return nil
}

func (f *copyFormat) listColumnCodes(columnCount int) []uint16 {
	return slices.Repeat([]uint16{uint16(f.code)}, columnCount)
}

// appendLine appends a row in the text or CSV format.
func (f *copyFormat) appendLine(buffer []byte, row []value.Value, zone *time.Location, isHeader bool) []byte {
	for index, field := range row {
		if index > 0 {
			buffer = append(buffer, f.delimiter)
		}
		switch {
		case field.IsNull():
			buffer = append(buffer, f.nullText...)
		case f.isCSV:
			text := field.FormatText(zone)
			buffer = f.appendCSVField(buffer, text, len(row) == 1 && text == endMarker || !isHeader && f.hasColumnOption(index, forceQuote))
		default:
			buffer = f.appendTextField(buffer, field.FormatText(zone))
		}
	}
	return append(buffer, '\n')
}

func (f *copyFormat) appendTextField(buffer []byte, text string) []byte {
	for _, character := range []byte(text) {
		if index := strings.IndexByte(controlCharacters, character); index >= 0 {
			buffer = append(buffer, '\\', controlEscapes[index])
		} else if character == '\\' || character == f.delimiter {
			buffer = append(buffer, '\\', character)
		} else {
			buffer = append(buffer, character)
		}
	}
	return buffer
}

func (f *copyFormat) appendCSVField(buffer []byte, text string, needsQuotes bool) []byte {
	hasSpecialCharacter := strings.ContainsAny(text, string([]byte{f.delimiter, f.quote, '\r', '\n'}))
	if !hasSpecialCharacter && text != f.nullText && !needsQuotes {
		return append(buffer, text...)
	}
	buffer = append(buffer, f.quote)
	for _, character := range []byte(text) {
		if character == f.quote || character == f.escape {
			buffer = append(buffer, f.escape)
		}
		buffer = append(buffer, character)
	}
	return append(buffer, f.quote)
}
