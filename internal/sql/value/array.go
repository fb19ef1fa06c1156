package value

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// An array has one dimension. Its data is the element count, the end offset of each element, all as
// 32-bit little-endian integers, and then the encoded elements. extra is its lower bound, and number
// is what Size adds for its decoded elements and its text format.
const arrayOffsetBytes = 4

// IsArray reports whether k is an array kind or a vector kind.
func (k Kind) IsArray() bool { return k > Array && k < KindCount || k.isVector() }

func (k Kind) isVector() bool { return k == Int2Vector || k == OIDVector }

// GetElement returns the kind of the elements of k, which is an array kind or a vector kind.
func (k Kind) GetElement() Kind {
	switch k {
	case Int2Vector:
		return Int2
	case OIDVector:
		return OID
	}
	return k - Array
}

// GetElement returns the shared type of the elements of t, with the modifier of t.
func (t Type) GetElement() Type { return Type{Kind: t.Kind.GetElement(), Modifier: t.Modifier} }

// NewArrayType returns the shared type of the arrays of element, or 0A000 if there is none.
func NewArrayType(element Type) (Type, error) {
	if element.Kind.IsArray() {
		return Type{}, NewDimensionError()
	}
	if kindTable[element.Kind].arrayOID == 0 {
		return Type{}, sqlerr.NewUnsupported("an array of %s", element.Kind)
	}
	return Type{Kind: Array + element.Kind, Modifier: element.Modifier}, nil
}

// NewDimensionError returns the error for an array of more than one dimension.
func NewDimensionError() error { return sqlerr.NewUnsupported("a multidimensional array") }

// ArrayBuilder collects the elements of an array. The zero value is empty.
type ArrayBuilder struct {
	offsets   []byte
	elements  codec.Writer
	expansion int64
}

// Append adds a plain value or NULL. It returns 54000 once the array exceeds MaxSize.
func (b *ArrayBuilder) Append(element Value) error {
	element.Encode(&b.elements)
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(len(b.elements)))
	b.expansion += int64(unsafe.Sizeof(element)) + 2*element.countTextExpansion()
	return CheckSize(int64(len(b.elements)) + b.expansion)
}

// Build returns the array of the elements so far, whose first subscript is lowerBound.
func (b *ArrayBuilder) Build(lowerBound int32) Value {
	if len(b.offsets) == 0 {
		lowerBound = 1
	}
	data := make([]byte, 0, arrayOffsetBytes+len(b.offsets)+len(b.elements))
	data = binary.LittleEndian.AppendUint32(data, uint32(len(b.offsets)/arrayOffsetBytes))
	return Value{kind: Array, data: viewString(append(append(data, b.offsets...), b.elements...)), number: b.expansion, extra: lowerBound}
}

// NewArray returns the array of elements, whose first subscript is 1.
func NewArray(elements []Value) (Value, error) { return NewBoundedArray(elements, 1) }

// NewBoundedArray returns the array of elements whose first subscript is lowerBound.
func NewBoundedArray(elements []Value, lowerBound int32) (Value, error) {
	var builder ArrayBuilder
	for _, element := range elements {
		if err := builder.Append(element); err != nil {
			return Null, err
		}
	}
	if upperBound := int64(lowerBound) + int64(len(elements)); upperBound != int64(int32(upperBound)) {
		return Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "array lower bound is too large: %d", lowerBound)
	}
	return builder.Build(lowerBound), nil
}

// NewVector returns a value of kind Int2Vector or OIDVector, whose first subscript is 0.
func NewVector(elements []Value) (Value, error) {
	if slices.Contains(elements, Null) {
		return Null, sqlerr.New(sqlerr.NullValueNotAllowed, "an element of a vector must not be null")
	}
	vector, err := NewArray(elements)
	vector.kind, vector.extra = Int2Vector, 0
	return vector, err
}

func (v Value) isArray() bool { return v.kind == Array || v.kind == Int2Vector }

// GetLength returns the number of elements of an array or a vector. It returns 0 for NULL.
func (v Value) GetLength() int {
	if len(v.data) < arrayOffsetBytes {
		return 0
	}
	return int(binary.LittleEndian.Uint32(v.GetBytes()))
}

// GetLowerBound returns the first subscript of an array or a vector.
func (v Value) GetLowerBound() int32 { return v.extra }

// GetElement returns the element at index, which counts from 0 and is less than Length, in constant time.
func (v Value) GetElement(index int) Value {
	data, start := v.GetBytes(), uint64(arrayOffsetBytes*(v.GetLength()+1))
	if index > 0 {
		start += uint64(binary.LittleEndian.Uint32(data[arrayOffsetBytes*index:]))
	}
	r := codec.NewReader(data[min(start, uint64(len(data))):])
	return Decode(&r)
}

// ListElements returns all elements of an array or a vector. It returns none for NULL.
func (v Value) ListElements() []Value {
	elements := make([]Value, v.GetLength())
	for index := range elements {
		elements[index] = v.GetElement(index)
	}
	return elements
}

// MapElements returns the array with the bounds of v that holds the result of convert for each element that is not NULL.
func (v Value) MapElements(convert func(Value) (Value, error)) (Value, error) {
	var builder ArrayBuilder
	for index := range v.GetLength() {
		var err error
		element := v.GetElement(index)
		if !element.IsNull() {
			element, err = convert(element)
		}
		if err == nil {
			err = builder.Append(element)
		}
		if err != nil {
			return Null, err
		}
	}
	return builder.Build(v.extra), nil
}
