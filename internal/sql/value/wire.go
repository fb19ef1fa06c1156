package value

import (
	"encoding/binary"
	"time"
)

const (
	binaryFormat   = 1
	nullWireLength = 0xFFFFFFFF
)

// Formats holds the format codes of a Bind message: none (all text), one for all values, or one for each.
type Formats []int16

// IsBinary reports whether the value at index has the binary format.
func (f Formats) IsBinary(index int) bool {
	return len(f) > 0 && f[min(index, len(f)-1)] == binaryFormat
}

// IsValid reports whether f has only known codes, and a length that suits valueCount values.
func (f Formats) IsValid(valueCount int) bool {
	for _, code := range f {
		if code != 0 && code != binaryFormat {
			return false
		}
	}
	return len(f) <= 1 || len(f) == valueCount
}

// AppendWireField appends v, a plain value of t or NULL, as a field of a DataRow message: its length and its bytes.
func (v Value) AppendWireField(buffer []byte, t Type, isBinary bool, zone *time.Location) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, nullWireLength)
	if v.IsNull() {
		return buffer
	}
	start := len(buffer)
	if isBinary {
		buffer = v.AppendBinary(buffer, t)
	} else {
		buffer = v.AppendText(buffer, zone)
	}
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

// ParseWireParameter converts a parameter of a Bind message, which is nil for NULL. The result may alias data.
func ParseWireParameter(t Type, data []byte, isBinary bool, zone *time.Location) (Value, error) {
	switch {
	case data == nil:
		return Null, nil
	case t.Kind == Text || t.Kind == Varchar || t.Kind == Region || t.Kind.IsInteger() && !isBinary:
		// Both formats of a text are equal. The parsers of other kinds may retain their input, as in a cache of time zones.
		return ParseText(t, viewString(data), zone)
	case isBinary:
		return ParseBinary(t, data)
	}
	return ParseColumnText(t, string(data), zone)
}
