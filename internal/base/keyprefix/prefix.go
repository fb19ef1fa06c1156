// Package keyprefix compares and sorts keys by their first 16 bytes, which decide most comparisons without a cache miss.
package keyprefix

import (
	"cmp"
	"encoding/binary"
)

// Length is the number of bytes in a Prefix.
const Length = 16

// Prefix is the first Length bytes of a key, zero-padded and big-endian.
type Prefix struct{ High, Low uint64 }

// New returns the Prefix of key.
func New(key []byte) Prefix {
	var start [Length]byte
	copy(start[:], key)
	return Prefix{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])}
}

// IsLess reports whether p sorts before other.
func (p Prefix) IsLess(other Prefix) bool {
	return p.High < other.High || p.High == other.High && p.Low < other.Low
}

// Compare returns -1, 0 or 1 if p sorts before, with or after other.
func (p Prefix) Compare(other Prefix) int {
	if p.High != other.High {
		return cmp.Compare(p.High, other.High)
	}
	return cmp.Compare(p.Low, other.Low)
}
