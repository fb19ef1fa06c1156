// Package row defines the stored form of a row: a list of tagged fields. The tags let shards apply
// bounded adds and find references without a schema.
package row

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Row is an immutable list of fields. An absent row is nil; a present row has at least one field.
type Row []byte

// Tag is the representation of a field.
type Tag byte

// Field tags.
const (
	TagNull Tag = iota
	TagInt
	TagBytes
	TagReference
)

// AppendNull appends a NULL field.
func (r Row) AppendNull() Row { return append(r, byte(TagNull)) }

// AppendInt appends an integer field.
func (r Row) AppendInt(v int64) Row {
	w := append(codec.Writer(r), byte(TagInt))
	w.PutInt(v)
	return Row(w)
}

// AppendString appends a byte-string field.
func (r Row) AppendString(v string) Row {
	w := append(codec.Writer(r), byte(TagBytes))
	w.PutString(v)
	return Row(w)
}

// AppendReference appends a reference to a personal value.
func (r Row) AppendReference(reference txn.Reference) Row {
	w := append(codec.Writer(r), byte(TagReference))
	reference.Encode(&w)
	return Row(w)
}

// Field is one decoded field. Tag says which other member is set.
type Field struct {
	Tag       Tag
	Int       int64
	Bytes     []byte
	Reference txn.Reference
}

// DecodeNext decodes the first field of r into field and returns the rest. Past the end of a row
// every field is NULL. Rows are checksummed in storage, so a malformed one is a bug and panics.
func (r Row) DecodeNext(field *Field) Row {
	if len(r) == 0 {
		field.Tag = TagNull
		return nil
	}
	switch field.Tag = Tag(r[0]); field.Tag {
	case TagNull:
		return r[1:]
	case TagInt:
		zigzag, end := r.decodeVarint(1)
		field.Int = int64(zigzag>>1) ^ -int64(zigzag&1)
		return r[end:]
	case TagBytes:
		length, start := r.decodeVarint(1)
		end := start + int(length)
		field.Bytes = r[start:end:end]
		return r[end:]
	case TagReference:
		reader := codec.NewReader(r[1:])
		if field.Reference = txn.DecodeReference(&reader); reader.Err() == nil {
			return reader.GetRemaining()
		}
	}
	panic("row: malformed field")
}

// decodeVarint returns the varint at offset, and the offset after it.
func (r Row) decodeVarint(offset int) (v uint64, end int) {
	for shift := uint(0); ; shift, offset = shift+7, offset+1 {
		b := r[offset]
		if v |= uint64(b&0x7F) << (shift & 63); b < 0x80 {
			return v, offset + 1
		}
	}
}

func (r Row) skipVarint(offset int) int {
	for r[offset] >= 0x80 {
		offset++
	}
	return offset + 1
}

// MeasureField returns the length of the first field of r without decoding it, or 0 if r is empty.
func (r Row) MeasureField() int {
	if len(r) == 0 {
		return 0
	}
	switch Tag(r[0]) {
	case TagNull:
		return 1
	case TagInt:
		return r.skipVarint(1)
	case TagBytes:
		length, start := r.decodeVarint(1)
		return start + int(length)
	case TagReference:
		const serialLength = 8
		return r.skipVarint(r.skipVarint(1) + serialLength)
	}
	panic("row: malformed field")
}

// IterateReferences yields the references in r.
func (r Row) IterateReferences() iter.Seq[txn.Reference] {
	return func(yield func(txn.Reference) bool) {
		var field Field
		for rest := r; len(rest) > 0; {
			if Tag(rest[0]) != TagReference {
				rest = rest[rest.MeasureField():]
			} else if rest = rest.DecodeNext(&field); !yield(field.Reference) {
				return
			}
		}
	}
}

// HasReference reports whether r refers to any personal value.
func (r Row) HasReference() bool {
	for range r.IterateReferences() {
		return true
	}
	return false
}

// ClearReferences returns a copy of r with NULL in place of each reference.
func (r Row) ClearReferences() Row {
	cleared := make(Row, 0, len(r))
	for rest := r; len(rest) > 0; rest = rest[rest.MeasureField():] {
		if Tag(rest[0]) == TagReference {
			cleared = cleared.AppendNull()
		} else {
			cleared = append(cleared, rest[:rest.MeasureField()]...)
		}
	}
	return cleared
}

// RefersTo reports whether r has reference.
func (r Row) RefersTo(reference txn.Reference) bool {
	for candidate := range r.IterateReferences() {
		if candidate == reference {
			return true
		}
	}
	return false
}

// Delta is an amount to add to the integer field at index Field.
type Delta struct {
	Field  int
	Amount int64
}

// ApplyDeltas returns a copy of r with deltas added. NULL fields stay NULL and an absent row stays
// absent. It returns false if a sum overflows int64.
func (r Row) ApplyDeltas(deltas []Delta) (Row, bool) {
	if r == nil {
		return nil, true
	}
	return r.AppendWithDeltas(make(Row, 0, len(r)+2*len(deltas)), deltas)
}

// AppendWithDeltas is ApplyDeltas for a present row, with the copy appended to result.
func (r Row) AppendWithDeltas(result Row, deltas []Delta) (Row, bool) {
	var field Field
	for index, rest := 0, r; len(rest) > 0; index++ {
		if Tag(rest[0]) != TagInt {
			length := rest.MeasureField()
			result, rest = append(result, rest[:length]...), rest[length:]
			continue
		}
		rest = rest.DecodeNext(&field)
		for _, delta := range deltas {
			if delta.Field != index {
				continue
			}
			var fits bool
			if field.Int, fits = AddChecked(field.Int, delta.Amount); !fits {
				return nil, false
			}
		}
		result = result.AppendInt(field.Int)
	}
	return result, true
}

// AccumulateDelta adds delta to the element of sums with the same field, appending one if there is
// none. It returns false if the sum overflows int64.
func AccumulateDelta(sums []Delta, delta Delta) ([]Delta, bool) {
	index := slices.IndexFunc(sums, func(sum Delta) bool { return sum.Field == delta.Field })
	if index < 0 {
		return append(sums, delta), true
	}
	var fits bool
	sums[index].Amount, fits = AddChecked(sums[index].Amount, delta.Amount)
	return sums, fits
}

// AddChecked returns a + b, and false if the sum overflows.
func AddChecked(a, b int64) (int64, bool) {
	sum := a + b
	return sum, (sum > a) == (b > 0)
}
