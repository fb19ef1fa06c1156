// Package codec holds the primitives of Domicile's binary formats. Decoding is zero-copy: returned
// slices alias the input, which must therefore stay immutable.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrCorrupt reports input that is truncated or malformed.
var ErrCorrupt = errors.New("corrupt encoding")

// Writer appends fields to itself. The zero value is empty.
type Writer []byte

// PutByte appends one byte.
func (w *Writer) PutByte(v byte) { *w = append(*w, v) }

// PutBool appends v as one byte.
func (w *Writer) PutBool(v bool) {
	if v {
		w.PutByte(1)
	} else {
		w.PutByte(0)
	}
}

// PutUint appends v as a varint.
func (w *Writer) PutUint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// PutInt appends v as a zigzag varint.
func (w *Writer) PutInt(v int64) { *w = binary.AppendVarint(*w, v) }

// PutCount appends the length of a list, for Reader.GetCount.
func (w *Writer) PutCount(count int) { w.PutUint(uint64(count)) }

// PutFixed64 appends v as eight big-endian bytes.
func (w *Writer) PutFixed64(v uint64) { *w = binary.BigEndian.AppendUint64(*w, v) }

// PutBytes appends v with a length prefix.
func (w *Writer) PutBytes(v []byte) {
	w.PutCount(len(v))
	*w = append(*w, v...)
}

// PutString appends v with a length prefix.
func (w *Writer) PutString(v string) {
	w.PutCount(len(v))
	*w = append(*w, v...)
}

// Reader consumes fields that a Writer appended. After the first malformed field every method
// returns a zero value and Err returns ErrCorrupt, so callers check once at the end.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as corrupt.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Err returns ErrCorrupt if any field was malformed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrCorrupt
	}
	return nil
}

// Finish is Err, and also reports unread input as corrupt.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// GetRemaining returns the unread input without consuming it.
func (r *Reader) GetRemaining() []byte { return r.data }

// GetRaw consumes length bytes. It returns nil if length is 0.
func (r *Reader) GetRaw(length int) []byte {
	if length > len(r.data) {
		r.Fail()
		return nil
	}
	if length == 0 {
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

// GetByte consumes one byte.
func (r *Reader) GetByte() byte {
	if field := r.GetRaw(1); field != nil {
		return field[0]
	}
	return 0
}

// GetBool consumes a field written by PutBool.
func (r *Reader) GetBool() bool { return r.GetByte() != 0 }

// GetUint consumes a varint.
func (r *Reader) GetUint() uint64 {
	if data := r.data; len(data) > 1 && data[0] < 0x80 {
		r.data = data[1:]
		return uint64(data[0])
	}
	if len(r.data) >= 8 {
		if word := binary.LittleEndian.Uint64(r.data); ^word&continuationBits != 0 {
			return r.consumeShortVarint(word)
		}
	}
	v, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return v
}

const continuationBits = 0x8080808080808080

// consumeShortVarint decodes, without a branch, a varint that ends within word, the next eight bytes. Every time is one of those.
func (r *Reader) consumeShortVarint(word uint64) uint64 {
	endBits := ^word & continuationBits
	r.data = r.data[bits.TrailingZeros64(endBits)/8+1:]
	v := word & (endBits ^ (endBits - 1)) &^ continuationBits
	v = v&0x007F007F007F007F | v&0x7F007F007F007F00>>1
	v = v&0x00003FFF00003FFF | v&0x3FFF00003FFF0000>>2
	return v&0x000000000FFFFFFF | v&0x0FFFFFFF00000000>>4
}

// GetInt consumes a zigzag varint.
func (r *Reader) GetInt() int64 {
	v := r.GetUint()
	return int64(v>>1) ^ -int64(v&1)
}

// GetCount consumes the length of a list whose elements take at least one byte each. The result is
// at most the remaining input size, so it is safe to allocate by.
func (r *Reader) GetCount() int {
	count := r.GetUint()
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// GetFixed64 consumes eight big-endian bytes.
func (r *Reader) GetFixed64() uint64 {
	if field := r.GetRaw(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// GetBytes consumes a length-prefixed field. It returns nil for an empty one.
func (r *Reader) GetBytes() []byte { return r.GetRaw(r.GetCount()) }

// GetString consumes a length-prefixed field and copies it.
func (r *Reader) GetString() string { return string(r.GetBytes()) }

// PutList appends the length of items and then each item.
func PutList[T any](w *Writer, items []T, put func(T, *Writer)) {
	w.PutCount(len(items))
	for _, item := range items {
		put(item, w)
	}
}

// GetList consumes a list written by PutList. It returns nil for an empty one.
func GetList[T any](r *Reader, get func(*Reader) T) []T {
	count := r.GetCount()
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for i := range items {
		items[i] = get(r)
	}
	return items
}
