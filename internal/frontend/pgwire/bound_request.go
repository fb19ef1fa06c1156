package pgwire

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const oidSize = 4

// These messages name the unnamed portal, and the Execute has no row limit.
var (
	describePortalMessage  = []byte("D\x00\x00\x00\x06P\x00")
	executeAndSyncMessages = []byte("E\x00\x00\x00\x09\x00\x00\x00\x00\x00S\x00\x00\x00\x04")
)

// requestForm is the sequence of messages that runs one statement.
type requestForm uint8

const (
	// formNamed is Bind, an optional Describe, Execute and Sync.
	formNamed requestForm = iota
	// formUnnamed is the same after a Parse of the unnamed statement.
	formUnnamed
	// formSimple is a Query.
	formSimple
)

// boundRequest is what drivers send to run one statement. Unlike pgproto3, it decodes the messages without allocating.
type boundRequest struct {
	gateway.DirectRead
	form requestForm
	// statementName is empty unless form is formNamed. Otherwise text and parameterOIDs define the statement.
	statementName, text, parameterOIDs []byte
	// hasDescribe is set if the response has a RowDescription.
	hasDescribe bool
	// length is that of all its messages.
	length int

	inlineFormats    [2][8]int16
	inlineParameters [4][]byte
}

// cutMessage reports whether input starts with a whole message of messageType. Otherwise rest is input.
func cutMessage(input []byte, messageType byte) (body, rest []byte, isFound bool) {
	if len(input) < messageHeaderSize || input[0] != messageType {
		return nil, input, false
	}
	end := 1 + int(binary.BigEndian.Uint32(input[1:]))
	if end < messageHeaderSize || end > len(input) {
		return nil, input, false
	}
	return input[messageHeaderSize:end], input[end:], true
}

// parse reports whether input starts with a whole request. The fields then refer to input.
func (r *boundRequest) parse(input []byte) bool {
	if r.Parameters == nil {
		r.Parameters, r.ParameterFormats, r.ResultFormats = r.inlineParameters[:], r.inlineFormats[0][:], r.inlineFormats[1][:]
	}
	if query, rest, isQuery := cutMessage(input, 'Q'); isQuery {
		r.length = len(input) - len(rest)
		return r.parseQuery(query)
	}
	r.form = formNamed
	definition, rest, hasParse := cutMessage(input, 'P')
	bind, rest, hasBind := cutMessage(rest, 'B')
	rest, r.hasDescribe = bytes.CutPrefix(rest, describePortalMessage)
	rest, isWhole := bytes.CutPrefix(rest, executeAndSyncMessages)
	r.length = len(input) - len(rest)
	return hasBind && isWhole && r.parseBind(bind) && hasParse == (len(r.statementName) == 0) && (!hasParse || r.parseDefinition(definition))
}

func (r *boundRequest) parseQuery(data []byte) bool {
	text, rest, isTerminated := bytes.Cut(data, []byte{0})
	r.form, r.text, r.parameterOIDs, r.hasDescribe = formSimple, text, nil, true
	r.Parameters, r.ParameterFormats, r.ResultFormats = r.Parameters[:0], r.ParameterFormats[:0], r.ResultFormats[:0]
	return isTerminated && len(rest) == 0
}

func (r *boundRequest) parseDefinition(data []byte) bool {
	data, isUnnamed := bytes.CutPrefix(data, []byte{0})
	r.form = formUnnamed
	r.text, data, _ = bytes.Cut(data, []byte{0})
	var count uint16
	body := cryptobyte.String(data)
	return isUnnamed && body.ReadUint16(&count) && body.ReadBytes(&r.parameterOIDs, oidSize*int(count)) && body.Empty()
}

// buildStatement returns the uncompiled statement of a request whose form is not formNamed, or nil unless its text is one query.
func (r *boundRequest) buildStatement() *statement {
	parsed, err := parser.Parse(string(r.text))
	if err != nil || len(parsed) != 1 || parsed[0].Kind != parser.Query || r.form == formSimple && parsed[0].ParameterCount > 0 {
		return nil
	}
	s := newStatement(parsed[0], slices.Grow([]uint32(nil), len(r.parameterOIDs)/oidSize))
	for oid := range slices.Chunk(r.parameterOIDs, oidSize) {
		s.ParameterOIDs = append(s.ParameterOIDs, binary.BigEndian.Uint32(oid))
	}
	return s
}

func (r *boundRequest) parseBind(data []byte) bool {
	data, isUnnamedPortal := bytes.CutPrefix(data, []byte{0})
	r.statementName, data, _ = bytes.Cut(data, []byte{0})
	body := cryptobyte.String(data)
	return isUnnamedPortal && parseFormats(&body, &r.ParameterFormats) && r.parseParameters(&body) && parseFormats(&body, &r.ResultFormats) && body.Empty()
}

func parseFormats(body *cryptobyte.String, formats *[]int16) bool {
	var count, format uint16
	isValid := body.ReadUint16(&count)
	for *formats = (*formats)[:0]; isValid && count > 0; count-- {
		isValid = body.ReadUint16(&format)
		*formats = append(*formats, int16(format))
	}
	return isValid
}

func (r *boundRequest) parseParameters(body *cryptobyte.String) bool {
	var count uint16
	isValid := body.ReadUint16(&count)
	for r.Parameters = r.Parameters[:0]; isValid && count > 0; count-- {
		var length uint32
		var parameter []byte
		isValid = body.ReadUint32(&length) && (length == nullLength || length <= math.MaxInt32 && body.ReadBytes(&parameter, int(length)))
		r.Parameters = append(r.Parameters, parameter)
	}
	return isValid
}

// isValidRead reports whether s is a described query that only reads, and r passes the checks of checkBind.
func (r *boundRequest) isValidRead(s *statement) bool {
	return s.Prepared != nil && s.Parsed.Kind == parser.Query && s.Prepared.ReturnsRows && !mayWrite(&s.Statement) &&
		len(r.Parameters) == len(s.Prepared.ParameterTypes) &&
		checkFormats(r.ParameterFormats, len(r.Parameters), "parameter") == nil && checkFormats(r.ResultFormats, len(s.Prepared.Columns), "result") == nil
}
