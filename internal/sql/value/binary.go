package value

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// jsonbWireVersion is the first byte of jsonb's binary format.
const jsonbWireVersion = 1

// AppendBinary appends the binary format of v, a value of t that is neither NULL nor a reference.
func (v Value) AppendBinary(buffer []byte, t Type) []byte {
	switch t.Kind {
	case Bool:
		return append(buffer, byte(v.number))
	case Int2:
		return binary.BigEndian.AppendUint16(buffer, uint16(v.number))
	case Int4, Date, OID, RegClass, RegType, RegProc, RegProcedure, RegNamespace, RegRole:
		return binary.BigEndian.AppendUint32(buffer, uint32(v.number))
	case Inet, CIDR:
		return v.appendBinaryNetwork(buffer)
	case Int8, Float8, Timestamp, Timestamptz, Time:
		return binary.BigEndian.AppendUint64(buffer, uint64(v.number))
	case PgLSN, XID8:
		return binary.BigEndian.AppendUint64(buffer, v.GetUnsigned())
	case Float4:
		return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(v.GetFloat())))
	case Numeric:
		return v.GetNumeric().AppendBinary(buffer)
	case Interval:
		interval := v.GetInterval()
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(interval.Microseconds))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(interval.Days))
		return binary.BigEndian.AppendUint32(buffer, uint32(interval.Months))
	case JSONB:
		buffer = append(buffer, jsonbWireVersion)
	case Record:
		return appendBinaryRecord(buffer, v.GetFields())
	case InternalChar:
		return append(buffer, (v.data + "\x00")[0])
	}
	if v.isArray() {
		return appendBinaryArray(buffer, v, t.GetElement())
	}
	return append(buffer, v.data...)
}

// inferElementKind returns the representation of the elements of the array v, or Text if all are NULL.
func (v Value) inferElementKind() Kind {
	for _, element := range v.ListElements() {
		if !element.IsNull() {
			return element.GetKind()
		}
	}
	return Text
}

// appendBinaryRecord labels each field with the type of its representation, such as bigint for any
// integer, since a record does not keep the static types of its fields.
func appendBinaryRecord(buffer []byte, fields []Value) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(fields)))
	for _, field := range fields {
		fieldType := NewType(field.GetKind())
		if fieldType.Kind == Array {
			fieldType.Kind += field.inferElementKind()
		}
		buffer = appendLengthAndBinary(binary.BigEndian.AppendUint32(buffer, fieldType.OID()), field, fieldType)
	}
	return buffer
}

// ParseBinary is ParseColumnText for the binary format. The result does not alias data.
func ParseBinary(t Type, data []byte) (Value, error) {
	switch size := int(t.GetSize()); {
	case t.Kind == Void:
		return NewVoid(), nil
	case t.Kind == Enum:
		return ParseBinary(t.GetArgumentType(), data)
	case t.Kind.HasEnum():
		labels, err := parseBinaryArray(t, data)
		if err != nil {
			return Null, err
		}
		return ParseText(t.GetArgumentType(), labels.FormatText(nil), nil)
	case t.Kind == Name:
	case len(data) < size:
		return Null, sqlerr.New(sqlerr.ProtocolViolation, "insufficient data left in message")
	case size > 0 && len(data) > size:
		return Null, newBinaryFormatError(t)
	}
	v, err := parseUnmodifiedBinary(t, data)
	return finishInput(t, v, err)
}

func parseUnmodifiedBinary(t Type, data []byte) (Value, error) {
	getInt32 := func(offset int) int32 { return int32(binary.BigEndian.Uint32(data[offset:])) }
	getInt64 := func() int64 { return int64(binary.BigEndian.Uint64(data)) }
	var err error
	switch t.Kind {
	case Bool:
		return NewBool(data[0] != 0), nil
	case Int2:
		return NewInt(int64(int16(binary.BigEndian.Uint16(data)))), nil
	case Int4:
		return NewInt(int64(getInt32(0))), nil
	case Int8:
		return NewInt(getInt64()), nil
	case PgLSN, XID8:
		return NewUnsigned(t.Kind, uint64(getInt64())), nil
	case Float4:
		return NewFloat4(math.Float32frombits(uint32(getInt32(0)))), nil
	case Float8:
		return NewFloat(math.Float64frombits(uint64(getInt64()))), nil
	case Numeric:
		number, isValid := decimal.ParseBinary(data)
		if !isValid {
			return Null, newBinaryFormatError(t)
		}
		return NewNumeric(number), nil
	case Time:
		if timeOfDay := getInt64(); timeOfDay >= 0 && timeOfDay <= datetime.Day {
			return NewTime(datetime.Time(timeOfDay)), nil
		}
		return Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "time out of range")
	case Inet, CIDR:
		return parseBinaryNetwork(t, data)
	case Bytea:
		return NewBytea(data), nil
	case UUID:
		return NewUUID([16]byte(data)), nil
	case Date:
		date := datetime.Date(getInt32(0))
		if date.IsFinite() {
			date, err = datetime.NewDate(int64(date))
		}
		return NewDate(date), err
	case Timestamp, Timestamptz:
		timestamp := datetime.Timestamp(getInt64())
		if timestamp.IsFinite() {
			timestamp, err = datetime.NewTimestamp(0, int64(timestamp))
		}
		return Value{kind: t.Kind, number: int64(timestamp)}, err
	case Interval:
		return NewInterval(datetime.Interval{Microseconds: getInt64(), Days: getInt32(8), Months: getInt32(12)}), nil
	case JSONB:
		if len(data) == 0 || data[0] != jsonbWireVersion {
			return Null, newBinaryFormatError(t)
		}
		data = data[1:]
	case OID:
		return NewInt(int64(uint32(getInt32(0)))), nil
	case InternalChar:
		data = bytes.TrimRight(data, "\x00")
	}
	if t.Kind.IsArray() {
		return parseBinaryArray(t, data)
	}
	if t.Kind.IsOIDAlias() {
		return NewOIDAlias(uint32(getInt32(0)), ""), nil
	}
	return ParseText(NewType(t.Kind), string(data), nil)
}

func newBinaryFormatError(t Type) error {
	return sqlerr.New(sqlerr.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t.Kind)
}
