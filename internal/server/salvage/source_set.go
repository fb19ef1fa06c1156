package salvage

import (
	"bytes"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

type bucketSet [txn.BucketCount / 64]uint64

func newBucketSet(isMember func(txn.Bucket) bool) (s bucketSet) {
	for bucket := range txn.Bucket(txn.BucketCount) {
		if isMember(bucket) {
			s[bucket/64] |= 1 << (bucket % 64)
		}
	}
	return s
}

func (s *bucketSet) contains(bucket txn.Bucket) bool { return s[bucket/64]>>(bucket%64)&1 != 0 }

func (s *bucketSet) add(other *bucketSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

func (s *bucketSet) countBuckets() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *bucketSet) isFull() bool { return s.countBuckets() == txn.BucketCount }

// coversSpan reports whether s has the bucket of each key of span.
func (s *bucketSet) coversSpan(span txn.Span) bool {
	if bucket, hasOneBucket := span.GetBucket(); hasOneBucket {
		return s.contains(bucket)
	}
	return s.isFull()
}

// sourceSet combines the sources' rows.
type sourceSet []*source

// mergedRow is the best version that any source has of a key.
type mergedRow struct {
	key   txn.Key
	row   row.Row
	doubt doubtKind
}

// scanMerged calls visit for the present rows of span, in key order. Each is from a source that is certain of it, or else from the
// one that has known it last.
func (sources sourceSet) scanMerged(span txn.Span, visit func(mergedRow) error) (err error) {
	type cursor struct {
		key     txn.Key
		version version
		advance func() (txn.Key, version, bool)
	}
	cursors, scanErrors := make([]cursor, len(sources)), make([]error, len(sources))
	for i, s := range sources {
		advance, stop := iter.Pull2(func(yield func(txn.Key, version) bool) { scanErrors[i] = s.scanVersions(span, yield) })
		defer stop()
		cursors[i].key, cursors[i].version, _ = advance()
		cursors[i].advance = advance
	}
	for err = errors.Join(scanErrors...); err == nil; err = errors.Join(err, errors.Join(scanErrors...)) {
		best, bestKnownAt := mergedRow{doubt: unreadable}, txn.Position{}
		for i := range cursors {
			if key := cursors[i].key; key != nil && (best.key == nil || bytes.Compare(key, best.key) < 0) {
				best.key = key
			}
		}
		if best.key == nil {
			break
		}
		for i, s := range sources {
			var v version
			if c := &cursors[i]; bytes.Equal(c.key, best.key) {
				v = c.version
				c.key, c.version, _ = c.advance()
			}
			if best.doubt == noDoubt || !s.ownsKey(best.key) {
				continue
			}
			kind := s.doubts.findForKey(best.key, v.assignedAt)
			if s.isDamaged(newKeySpan(best.key)) {
				v, kind = s.getVersion(best.key)
			}
			knownAt := txn.MaxPosition(v.Position, s.Frontiers[best.key.GetHome()].GetLastPosition())
			if kind == noDoubt || kind != unreadable && bestKnownAt.Less(knownAt) {
				best.row, best.doubt, bestKnownAt = v.Row, kind, knownAt
			}
		}
		if best.row != nil {
			err = visit(best)
		}
	}
	return err
}

// countUncertainBuckets returns the highest number of buckets of which no source is certain in some part of span.
func (sources sourceSet) countUncertainBuckets(span txn.Span) (count int) {
	bounds := [][]byte{span.Start, span.End}
	for _, s := range sources {
		for _, damaged := range s.rows.Damaged {
			if part := damaged.Intersect(span); !part.IsEmpty() {
				bounds = append(bounds, part.Start, part.End)
			}
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	undoubted := make([]bucketSet, len(sources))
	for i, s := range sources {
		undoubted[i] = s.findUndoubtedBuckets(span)
	}
	for i := range bounds[1:] {
		var certain bucketSet
		for sourceIndex, s := range sources {
			if !s.isDamaged(txn.Span{Start: bounds[i], End: bounds[i+1]}) {
				certain.add(&undoubted[sourceIndex])
			}
		}
		count = max(count, txn.BucketCount-certain.countBuckets())
	}
	return count
}

func (s *source) findUndoubtedBuckets(span txn.Span) bucketSet {
	buckets := s.buckets
	isEachInOneBucket := s.doubts.visitOverlapping(span, func(d *doubt) bool {
		bucket, hasOneBucket := d.span.GetBucket()
		buckets[bucket/64] &^= 1 << (bucket % 64)
		return hasOneBucket
	})
	if !isEachInOneBucket {
		return bucketSet{}
	}
	return buckets
}

// isUncertain takes a span within one bucket.
func (sources sourceSet) isUncertain(span txn.Span) bool {
	return !slices.ContainsFunc(sources, func(s *source) bool { return s.buckets.coversSpan(span) && s.isCertainOf(span) })
}
