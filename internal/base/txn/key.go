package txn

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Key addresses a row or an index entry. It is one byte of home, four bytes of relation ID, and
// then self-delimiting elements whose bytewise order is their value order. The first element is the
// partition value. A Key is immutable once it has been passed to another package.
type Key []byte

// ViewString returns k as a string that shares its memory.
func (k Key) ViewString() string { return unsafe.String(unsafe.SliceData(k), len(k)) }

// RelationID identifies a table or an index. IDs are never reused, and 0 belongs to no relation.
type RelationID uint32

// KeyPrefixLength is the length of a key's home and relation ID.
const KeyPrefixLength = 5

// Element tags. An integer's tag is tagZero plus its byte count, or tagZero-1 minus it if negative.
const (
	tagFirstNull = 0x01
	tagZero      = 0x20
	tagBytes     = 0x40
	tagNull      = 0xF0
	tagLimit     = 0xFF // above every element
)

// NewKey returns the prefix of all keys of relation in home, with capacity for a few elements.
func NewKey(home Home, relation RelationID) Key {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), byte(home)), uint32(relation))
}

// AppendInt appends an integer element.
func (k Key) AppendInt(v int64) Key {
	magnitude := uint64(v ^ v>>63)
	length := (bits.Len64(magnitude) + 7) / 8
	if v < 0 {
		k = append(k, byte(tagZero-1-length))
	} else {
		k = append(k, byte(tagZero+length))
	}
	for shift := (length - 1) * 8; shift >= 0; shift -= 8 {
		k = append(k, byte(v>>shift))
	}
	return k
}

// DecodeIntElement returns the first element of elements, and false if that is not a whole integer.
func DecodeIntElement(elements []byte) (v int64, isInt bool) {
	length := MeasureElement(elements)
	if length == 0 || elements[0] > tagZero+8 || elements[0] == tagFirstNull {
		return 0, false
	}
	if elements[0] < tagZero {
		v = -1
	}
	for _, digit := range elements[1:length] {
		v = v<<8 | int64(digit)
	}
	return v, true
}

// AppendString appends a byte-string element. Zero bytes are escaped as 00 FF, and 00 01 ends it.
func (k Key) AppendString(v string) Key {
	k = append(k, tagBytes)
	for i := range len(v) {
		if k = append(k, v[i]); v[i] == 0 {
			k = append(k, 0xFF)
		}
	}
	return append(k, 0, 1)
}

// AppendNull appends a NULL element, which sorts after all others.
func (k Key) AppendNull() Key { return append(k, tagNull) }

// AppendFirstNull appends a NULL element that sorts before all others.
func (k Key) AppendFirstNull() Key { return append(k, tagFirstNull) }

// MeasureElement returns the length of the first element of elements, or 0 if it has no whole one.
func MeasureElement(elements []byte) int {
	if len(elements) == 0 {
		return 0
	}
	length := 0
	switch tag := int(elements[0]); {
	case tag == tagNull || tag == tagFirstNull:
		length = 1
	case tag == tagBytes:
		if end := bytes.Index(elements, []byte{0, 1}); end >= 0 {
			length = end + 2
		}
	case tag >= tagZero && tag <= tagZero+8:
		length = 1 + tag - tagZero
	case tag < tagZero && tag >= tagZero-9:
		length = tagZero - tag
	}
	if length > len(elements) {
		return 0
	}
	return length
}

// GetHome returns the home that owns k.
func (k Key) GetHome() Home { return Home(k[0]) }

// GetRelation returns the table or index that k belongs to.
func (k Key) GetRelation() RelationID { return RelationID(binary.BigEndian.Uint32(k[1:])) }

// PartitionValue returns k's first element, or nothing if it has none.
func (k Key) PartitionValue() []byte {
	elements := k[KeyPrefixLength:]
	return elements[:MeasureElement(elements)]
}

// PartitionPrefix returns k up to and including its partition value.
func (k Key) PartitionPrefix() Key {
	length := KeyPrefixLength + len(k.PartitionValue())
	return k[:length:length]
}

// GetPrefixEnd returns a new key above all keys that extend k by whole elements, and below all others
// that are above k.
func (k Key) GetPrefixEnd() Key { return k[:len(k):len(k)].AppendPrefixEnd() }

// AppendPrefixEnd is GetPrefixEnd in the spare capacity of k.
func (k Key) AppendPrefixEnd() Key { return append(k, tagLimit) }

// GetSuccessor returns a new key that is the immediate successor of k.
func (k Key) GetSuccessor() Key { return append(k[:len(k):len(k)], 0) }

// Bucket is the unit of placement: rows with equal home and partition value share one.
type Bucket uint16

// BucketCount is fixed by the disk format.
const BucketCount = 4096

// GetBucket returns the bucket of k.
func (k Key) GetBucket() Bucket {
	return Bucket((xxhash.Sum64(k.PartitionValue()) + uint64(k.GetHome().GetBucketOffset())) % BucketCount)
}

// GetBucketOffset returns what h adds to the hash of a partition value, so that equal values of several homes get different buckets.
func (h Home) GetBucketOffset() Bucket { return Bucket(uint64(h) * 1531 % BucketCount) }

// DecodeKey consumes a length-prefixed Key.
func DecodeKey(r *codec.Reader) Key {
	key := r.GetBytes()
	if len(key) < KeyPrefixLength {
		r.Fail()
		return make(Key, KeyPrefixLength)
	}
	return key
}

// Span is the keys from Start up to but excluding End, within one relation of one home.
type Span struct {
	Start, End Key
}

// NewPrefixSpan returns the span of prefix and all keys that extend it by whole elements.
func NewPrefixSpan(prefix Key) Span { return Span{Start: prefix, End: prefix.GetPrefixEnd()} }

// Contains reports whether key is in s.
func (s Span) Contains(key Key) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether s and other intersect.
func (s Span) Overlaps(other Span) bool {
	return bytes.Compare(s.Start, other.End) < 0 && bytes.Compare(other.Start, s.End) < 0
}

// Intersect returns the keys that are in both s and other.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(s.Start, other.Start) < 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}

// IsEmpty reports whether s contains no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// GetBucket returns the bucket of all keys in s. It returns false if s spans several partition values.
func (s Span) GetBucket() (Bucket, bool) {
	prefix := s.Start.PartitionPrefix()
	return s.Start.GetBucket(), len(prefix) > KeyPrefixLength && bytes.HasPrefix(s.End, prefix)
}

// GetSingleBucket is GetBucket, except that s is the single key s.Start if s.End is nil.
func (s Span) GetSingleBucket() (_ Bucket, isSingle bool) {
	if s.End == nil {
		return s.Start.GetBucket(), true
	}
	return s.GetBucket()
}

// Encode appends s.
func (s Span) Encode(w *codec.Writer) {
	w.PutBytes(s.Start)
	w.PutBytes(s.End)
}

// DecodeSpan consumes a Span.
func DecodeSpan(r *codec.Reader) Span { return Span{Start: DecodeKey(r), End: DecodeKey(r)} }
