// Package row defines the stored form of a row: a list of tagged fields. The tags let shards apply
// bounded adds and find references without a schema.
package row

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/txn"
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
	reader := codec.NewReader(r[1:])
	switch field.Tag = Tag(r[0]); field.Tag {
	case TagNull:
	case TagInt:
		field.Int = reader.GetInt()
	case TagBytes:
		field.Bytes = reader.GetBytes()
	case TagReference:
		field.Reference = txn.DecodeReference(&reader)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		panic("row: malformed field")
	}
	return reader.Remaining()
}

// References yields the references in r.
func (r Row) References() iter.Seq[txn.Reference] {
	return func(yield func(txn.Reference) bool) {
		var field Field
		for rest := r; len(rest) > 0; {
			if rest = rest.DecodeNext(&field); field.Tag == TagReference && !yield(field.Reference) {
				return
			}
		}
	}
}

// HasReference reports whether r refers to any personal value.
func (r Row) HasReference() bool {
	for range r.References() {
		return true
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
	result := make(Row, 0, len(r)+2*len(deltas))
	var field Field
	for index, rest := 0, r; len(rest) > 0; index++ {
		encoded := rest
		rest = rest.DecodeNext(&field)
		if field.Tag != TagInt {
			result = append(result, encoded[:len(encoded)-len(rest)]...)
			continue
		}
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
