// Package value defines SQL types and values, and their wire, row, key and log encodings. Input,
// output and comparison match PostgreSQL 15 with DateStyle ISO, IntervalStyle postgres,
// extra_float_digits 1 and collation C.
//
// Error messages quote the offending input, as PostgreSQL's do. A caller that handles a personal
// value must replace the message.
package value

import (
	"math"
	"strings"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// MaxSize bounds the size of one value in bytes.
const MaxSize = 64 << 20

// kindReference marks a Value that holds a Reference. No Type has this kind.
const kindReference Kind = 0x7F

// kindFailure marks a Value that holds an error. No Type has this kind.
const kindFailure Kind = 0x3F

// Value is one immutable SQL value. The zero Value is NULL. Two Values are == only if their
// representations are identical; SQL equality is Compare.
//
// The struct has four fields in four words, the most that the compiler keeps in registers.
type Value struct {
	data   string
	number int64
	extra  int32
	kind   Kind
}

// Null is the NULL of every type.
var Null Value

// NewBool returns a boolean.
func NewBool(v bool) Value {
	if v {
		return Value{kind: Bool, number: 1}
	}
	return Value{kind: Bool}
}

// NewInt returns a value of any integer kind. The caller checks the range of a narrow kind.
func NewInt(v int64) Value { return Value{kind: Int8, number: v} }

// NewFloat returns a double precision value.
func NewFloat(v float64) Value {
	if math.IsNaN(v) {
		// The sign and payload of a computed NaN depend on the processor.
		return Value{kind: Float8, number: 0x7FF8 << 48}
	}
	return Value{kind: Float8, number: int64(math.Float64bits(v))}
}

// NewFloat4 returns a real value.
func NewFloat4(v float32) Value { return Value{kind: Float4, number: NewFloat(float64(v)).number} }

// NewText returns a value of kind Text, Varchar, Region or Unknown. v must pass ValidateText.
func NewText(v string) Value { return Value{kind: Text, data: v} }

// NewChar returns a value of kind Char, whose trailing spaces do not take part in comparison.
func NewChar(v string) Value { return Value{kind: Char, data: v} }

// NewBytea returns a bytea value that holds a copy of v.
func NewBytea(v []byte) Value { return Value{kind: Bytea, data: string(v)} }

// NewByteaFromString returns a bytea value that holds the bytes of v.
func NewByteaFromString(v string) Value { return Value{kind: Bytea, data: v} }

// NewUUID returns a uuid value.
func NewUUID(v [16]byte) Value { return Value{kind: UUID, data: string(v[:])} }

// NewJSON returns a json value. text must be valid JSON.
func NewJSON(text string) Value { return Value{kind: JSON, data: text} }

// NewVoid returns the value of kind Void, which prints as an empty string.
func NewVoid() Value { return Value{kind: Void} }

// NewFailure returns a placeholder for a value whose computation failed. It may only be copied, and
// passed to GetFailure.
func NewFailure(failure *sqlerr.Error) Value {
	var w codec.Writer
	failure.Encode(&w)
	return Value{kind: kindFailure, data: viewString(w)}
}

// GetFailure returns the error of a result of NewFailure, and nil for any other value.
func (v Value) GetFailure() error {
	if v.kind != kindFailure {
		return nil
	}
	return sqlerr.DecodeError(new(codec.NewReader([]byte(v.data))))
}

// NewRecord returns an anonymous composite value. The caller passes its Size to CheckSize.
func NewRecord(fields []Value) Value {
	var w codec.Writer
	codec.PutList(&w, fields, Value.Encode)
	record := Value{kind: Record, data: viewString(w)}
	for _, field := range fields {
		record.number = min(record.number+2*field.countTextExpansion()+2, MaxSize)
	}
	return record
}

// countTextExpansion estimates the characters in the text format of v that its data does not
// account for. Quotes and backslashes double with each level of nested records.
func (v Value) countTextExpansion() int64 {
	switch v.kind {
	case Record, Array:
		return v.number
	case Numeric:
		return int64(max(v.extra, 0))
	}
	return int64(strings.Count(v.data, `"`) + strings.Count(v.data, `\`))
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == Unknown }

// GetKind returns the representation of v: Int8 for every integer kind and OID, Text for every text
// kind but Char, Array for every array, Int2Vector for both vectors, RegClass for every OID alias, and
// Unknown for NULL or a reference.
func (v Value) GetKind() Kind {
	if v.kind == kindReference {
		return Unknown
	}
	return v.kind
}

// GetBool returns a boolean. It returns false for NULL.
func (v Value) GetBool() bool { return v.number != 0 }

// GetInt returns an integer.
func (v Value) GetInt() int64 { return v.number }

// GetFloat returns a real or double precision value.
func (v Value) GetFloat() float64 { return math.Float64frombits(uint64(v.number)) }

// GetText returns the content of a value of a text kind (with the padding of a Char), the bytes of a
// bytea or uuid, or the normalized text of a jsonb.
func (v Value) GetText() string { return v.data }

// GetBytes is Text without a copy. The caller must not modify the result.
func (v Value) GetBytes() []byte { return viewBytes(v.data) }

// GetFields returns the fields of a record.
func (v Value) GetFields() []Value {
	r := codec.NewReader(v.GetBytes())
	return codec.GetList(&r, Decode)
}

// GetSize returns the approximate memory size of v in bytes, for budgets. That of a record or an array includes
// the expansion of its text format, which is exponential in the nesting depth.
func (v Value) GetSize() int {
	size := int(unsafe.Sizeof(v)) + len(v.data)
	if v.kind == Record || v.kind == Array {
		size += int(v.number)
	}
	return size
}

// Reference is a personal value as public data holds it.
type Reference struct {
	txn.Reference
	// Key is the row that the reference was read from, or nil if the client supplied the value in
	// the current transaction.
	Key txn.Key
	// Subject is the table of the data subject of that row.
	Subject txn.RelationID
	// Proposals has a bit for each running BEFORE trigger whose NEW has a value that this one is or derives from, unless a row has that.
	Proposals uint32
}

// NewReference returns a non-NULL value of a personal type. It copies reference.Key.
func NewReference(reference Reference) Value {
	w := make(codec.Writer, 0, 24+len(reference.Key))
	reference.Encode(&w)
	w = append(w, reference.Key...)
	return Value{kind: kindReference, data: viewString(w), number: int64(reference.Proposals)<<32 | int64(reference.Subject)}
}

// IsReference reports whether v holds a Reference.
func (v Value) IsReference() bool { return v.kind == kindReference }

// GetReference returns the Reference that v holds. The caller must not modify its Key.
func (v Value) GetReference() Reference {
	r := codec.NewReader(v.GetBytes())
	reference := Reference{Reference: txn.DecodeReference(&r), Subject: txn.RelationID(v.number), Proposals: uint32(v.number >> 32)}
	reference.Key = r.GetRaw(len(r.GetRemaining()))
	return reference
}

// CheckSize returns 54000 if a value of size bytes would exceed MaxSize.
func CheckSize(size int64) error {
	if size > MaxSize {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "value size exceeds the limit of %d bytes", MaxSize)
	}
	return nil
}

// viewString returns data as a string without a copy. data must not change while the result is used.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// viewBytes returns text as a read-only slice without a copy.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
