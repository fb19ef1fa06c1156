package value

import (
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// AppendText appends the text format of v, which is neither NULL nor a reference. A nil zone is UTC.
func (v Value) AppendText(buffer []byte, zone *time.Location) []byte {
	switch v.kind {
	case Text, Char, JSONB, JSON, Void, RegClass, Enum:
		return append(buffer, v.data...)
	case Bool:
		return append(buffer, "ft"[v.number])
	case Int8:
		return strconv.AppendInt(buffer, v.number, 10)
	case Numeric:
		return v.GetNumeric().AppendText(buffer)
	case Float4:
		return appendFloat(buffer, v.GetFloat(), 32)
	case Float8:
		return appendFloat(buffer, v.GetFloat(), 64)
	case Bytea:
		return hex.AppendEncode(append(buffer, `\x`...), v.GetBytes())
	case UUID:
		return appendUUID(buffer, v.GetBytes())
	case Date:
		return v.GetDate().AppendText(buffer)
	case Timestamp:
		return v.GetTimestamp().AppendText(buffer, datetime.StyleISO, nil, false)
	case Timestamptz:
		return v.GetTimestamp().AppendText(buffer, datetime.StyleISO, zone, true)
	case Time:
		return v.GetTime().AppendText(buffer)
	case PgLSN:
		return append(buffer, LSN(v.GetUnsigned()).String()...)
	case XID8:
		return strconv.AppendUint(buffer, v.GetUnsigned(), 10)
	case Inet, CIDR:
		return v.appendNetwork(buffer)
	case Interval:
		if datetime.HasISOIntervals(zone) {
			return v.GetInterval().AppendISOText(buffer)
		}
		return v.GetInterval().AppendText(buffer)
	case Record:
		return appendRecord(buffer, v.GetFields(), zone)
	case Array:
		return appendArray(buffer, v, zone)
	case Int2Vector:
		return appendVector(buffer, v)
	}
	panic("value: NULL or a reference has no text format")
}

// FormatText is AppendText into a string.
func (v Value) FormatText(zone *time.Location) string {
	if v.kind == Text || v.kind == Char || v.kind == JSONB {
		return v.data
	}
	return viewString(v.AppendText(make([]byte, 0, 32), zone))
}

// String returns the text format in UTC, "NULL", or a placeholder for a reference.
func (v Value) String() string {
	switch {
	case v.IsNull():
		return "NULL"
	case v.IsReference():
		return "<personal>"
	}
	return v.FormatText(nil)
}

func appendUUID(buffer, uuid []byte) []byte {
	for _, length := range [...]int{4, 2, 2, 2} {
		buffer, uuid = append(hex.AppendEncode(buffer, uuid[:length]), '-'), uuid[length:]
	}
	return hex.AppendEncode(buffer, uuid)
}

var recordEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

func appendRecord(buffer []byte, fields []Value, zone *time.Location) []byte {
	buffer = append(buffer, '(')
	for index, field := range fields {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if field.IsNull() {
			continue
		}
		text := field.FormatText(zone)
		if text == "" || strings.ContainsAny(text, "\"\\(), \t\n\r\v\f") {
			text = `"` + recordEscaper.Replace(text) + `"`
		}
		buffer = append(buffer, text...)
	}
	return append(buffer, ')')
}
