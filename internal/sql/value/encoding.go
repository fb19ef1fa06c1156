package value

import (
	"encoding/binary"
	"net"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// layout says which members of a Value a kind uses.
type layout uint8

const (
	layoutEmpty layout = iota
	layoutNumber
	layoutData
	layoutAll
	layoutInvalid
)

func getLayout(kind Kind) layout {
	switch kind {
	case Unknown, Void:
		return layoutEmpty
	case Bool, Int8, Float4, Float8, Date, Timestamp, Timestamptz, Time, PgLSN, XID8:
		return layoutNumber
	case Text, Char, Bytea, UUID, JSONB, JSON, Inet, CIDR:
		return layoutData
	case Numeric, Interval, Record, Array, Int2Vector, RegClass, Enum, kindReference:
		return layoutAll
	}
	return layoutInvalid
}

// getRepresentation returns the Value.Kind of the values of a type of kind k.
func (k Kind) getRepresentation() Kind {
	switch k {
	case Int2, Int4, OID:
		return Int8
	case Unknown, Varchar, Region, Name, InternalChar:
		return Text
	case OIDVector:
		return Int2Vector
	case RegType, RegProc, RegProcedure, RegNamespace, RegRole:
		return RegClass
	}
	return min(k, Array)
}

// AppendField appends v, which may be NULL or a reference, to a stored row. Integers, and the other
// kinds that fit 64 bits, become TagInt fields.
func (v Value) AppendField(r row.Row) row.Row {
	switch {
	case v.IsNull():
		return r.AppendNull()
	case v.IsReference():
		return r.AppendReference(v.GetReference().Reference)
	}
	switch getLayout(v.kind) {
	case layoutData:
		return r.AppendString(v.data)
	case layoutAll:
		var scratch [32]byte
		return r.AppendString(viewString(v.appendMembers(scratch[:0])))
	}
	return r.AppendInt(v.number)
}

// ConvertField returns the value in a stored field of type t. A TagReference field gives a reference
// without Key and Subject: use NewReference to supply them. The result aliases field.Bytes, which is
// safe because a row.Row is immutable.
func ConvertField(t Type, field *row.Field) Value {
	kind := t.Kind.getRepresentation()
	switch {
	case field.Tag == row.TagInt:
		return Value{kind: kind, number: field.Int}
	case field.Tag == row.TagNull:
		return Null
	case field.Tag == row.TagReference:
		return NewReference(Reference{Reference: field.Reference})
	case getLayout(kind) == layoutAll:
		r := codec.NewReader(field.Bytes)
		return Value{kind: kind, number: r.GetInt(), extra: int32(r.GetInt()), data: viewString(r.GetBytes())}
	}
	return Value{kind: kind, data: viewString(field.Bytes)}
}

// Encode appends v in a self-describing form, NULL and references included. The format that contains
// the result carries the version.
func (v Value) Encode(w *codec.Writer) {
	w.PutByte(byte(v.kind))
	switch getLayout(v.kind) {
	case layoutNumber:
		w.PutInt(v.number)
	case layoutData:
		w.PutString(v.data)
	case layoutAll:
		*w = v.appendMembers(*w)
	}
}

func (v Value) appendMembers(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, v.number), int64(v.extra))
	return append(binary.AppendUvarint(buffer, uint64(len(v.data))), v.data...)
}

// Decode consumes what Encode appended. The result does not alias the input.
func Decode(r *codec.Reader) Value { return (*Arena)(nil).Decode(r) }

// Decode is the function Decode with the result in a.
func (a *Arena) Decode(r *codec.Reader) Value {
	v := Value{kind: Kind(r.GetByte())}
	switch getLayout(v.kind) {
	case layoutNumber:
		v.number = r.GetInt()
	case layoutData:
		v.data = a.getString(r)
	case layoutAll:
		v.number, v.extra, v.data = r.GetInt(), int32(r.GetInt()), a.getString(r)
	}
	if r.Err() != nil || !v.isWellFormed() {
		r.Fail()
		return Null
	}
	return v
}

// isWellFormed checks, in constant time, the invariants that accessors rely on.
func (v Value) isWellFormed() bool {
	switch v.kind {
	case Bool:
		return v.number == 0 || v.number == 1
	case UUID:
		return len(v.data) == int(kindTable[UUID].size)
	case Inet, CIDR:
		return len(v.data) == 2*net.IPv4len+2 || len(v.data) == 2*net.IPv6len+2
	case Numeric:
		return v.extra <= decimal.MaxScale
	case Array, Int2Vector:
		return len(v.data) >= arrayOffsetBytes*(v.GetLength()+1)
	case kindReference:
		keyLength := len(v.GetReference().Key)
		return keyLength == 0 || keyLength >= txn.KeyPrefixLength
	}
	return getLayout(v.kind) != layoutInvalid
}

// ViewEncoded is Decode without a copy. It returns false unless encoded is exactly one value that is only a number or only bytes.
func ViewEncoded(encoded []byte) (Value, bool) {
	r := codec.NewReader(encoded)
	v := Value{kind: Kind(r.GetByte())}
	switch getLayout(v.kind) {
	case layoutNumber:
		v.number = r.GetInt()
	case layoutData:
		v.data = viewString(r.GetBytes())
	default:
		return Null, false
	}
	return v, r.Finish() == nil && v.isWellFormed()
}
