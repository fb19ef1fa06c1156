package placement

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// BucketSet is a bitmap of buckets.
type BucketSet [txn.BucketCount / 64]uint64

// Add inserts bucket.
func (s *BucketSet) Add(bucket txn.Bucket) { s[bucket/64] |= 1 << (bucket % 64) }

// AddAll inserts the buckets of other.
func (s *BucketSet) AddAll(other *BucketSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

// Contains reports whether s has bucket.
func (s *BucketSet) Contains(bucket txn.Bucket) bool { return s[bucket/64]&(1<<(bucket%64)) != 0 }

// IsEmpty reports whether s has no bucket.
func (s *BucketSet) IsEmpty() bool { return *s == BucketSet{} }

// Encode appends s.
func (s *BucketSet) Encode(w *codec.Writer) {
	for _, word := range s {
		w.PutUint(word)
	}
}

// DecodeBucketSet consumes a BucketSet.
func DecodeBucketSet(r *codec.Reader) (s BucketSet) {
	for i := range s {
		s[i] = r.GetUint()
	}
	return s
}

// GetAllBuckets returns the set of all buckets.
func GetAllBuckets() (all BucketSet) {
	for i := range all {
		all[i] = math.MaxUint64
	}
	return all
}

// Intersect returns the buckets that are in both s and other.
func (s *BucketSet) Intersect(other BucketSet) BucketSet {
	for i := range s {
		other[i] &= s[i]
	}
	return other
}

// Subtract returns the buckets of s that are not in other.
func (s *BucketSet) Subtract(other BucketSet) BucketSet {
	for i := range s {
		other[i] = s[i] &^ other[i]
	}
	return other
}
