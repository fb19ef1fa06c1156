package pgwire

import (
	"bytes"
	"encoding/binary"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// These messages name the unnamed portal, and the Execute has no row limit.
var (
	describePortalMessage  = []byte("D\x00\x00\x00\x06P\x00")
	executeAndSyncMessages = []byte("E\x00\x00\x00\x09\x00\x00\x00\x00\x00S\x00\x00\x00\x04")
)

// boundRequest is what drivers send to run a prepared statement: Bind, an optional Describe, Execute and Sync.
// Unlike pgproto3, it decodes them without allocating.
type boundRequest struct {
	gateway.DirectRead
	statementName []byte
	hasDescribe   bool
	// length is that of all its messages.
	length int

	inlineFormats    [2][8]int16
	inlineParameters [4][]byte
}

// parse reports whether input starts with a whole request for a named statement. The fields then refer to input.
func (r *boundRequest) parse(input []byte) bool {
	if len(input) < messageHeaderSize || input[0] != 'B' {
		return false
	}
	bindEnd := 1 + int(binary.BigEndian.Uint32(input[1:]))
	if bindEnd < messageHeaderSize || bindEnd > len(input) {
		return false
	}
	rest, hasDescribe := bytes.CutPrefix(input[bindEnd:], describePortalMessage)
	rest, isWhole := bytes.CutPrefix(rest, executeAndSyncMessages)
	r.hasDescribe, r.length = hasDescribe, len(input)-len(rest)
	return isWhole && r.parseBind(input[messageHeaderSize:bindEnd])
}

func (r *boundRequest) parseBind(data []byte) bool {
	data, isUnnamedPortal := bytes.CutPrefix(data, []byte{0})
	r.statementName, data, _ = bytes.Cut(data, []byte{0})
	if r.Parameters == nil {
		r.Parameters, r.ParameterFormats, r.ResultFormats = r.inlineParameters[:], r.inlineFormats[0][:], r.inlineFormats[1][:]
	}
	body := cryptobyte.String(data)
	return isUnnamedPortal && len(r.statementName) > 0 &&
		parseFormats(&body, &r.ParameterFormats) && r.parseParameters(&body) && parseFormats(&body, &r.ResultFormats) && body.Empty()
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
