package membership

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// anyBucket is the bucket of a rowAccess whose span covers several.
const anyBucket txn.Bucket = txn.BucketCount

// rowAccess is a key or a span of a footprint.
type rowAccess struct {
	span   txn.Span
	bucket txn.Bucket
	mode   txn.Mode
	bounds []txn.AddBound
}

func listRowAccesses(f *txn.Footprint) (accesses []rowAccess) {
	for _, k := range f.Keys {
		accesses = append(accesses, rowAccess{span: txn.Span{Start: k.Key, End: k.Key.GetSuccessor()}, bucket: k.Key.GetBucket(), mode: k.Mode, bounds: k.Bounds})
	}
	for _, s := range f.Spans {
		bucket, isSingle := s.GetBucket()
		if !isSingle {
			bucket = anyBucket
		}
		accesses = append(accesses, rowAccess{span: s.Span, bucket: bucket, mode: s.Mode})
	}
	return accesses
}

// dependsOnWrite reports whether a may be invalid without the earlier write. An add copies nothing from an earlier add,
// but can exceed a limit without one in the opposite direction.
func (a rowAccess) dependsOnWrite(write rowAccess) bool {
	if !a.span.Overlaps(write.span) {
		return false
	}
	return a.mode != txn.Add || write.mode != txn.Add || slices.ContainsFunc(a.bounds, func(own txn.AddBound) bool {
		return slices.ContainsFunc(write.bounds, func(other txn.AddBound) bool {
			return own.Field == other.Field && (own.Min < 0 && other.Max > 0 || own.Max > 0 && other.Min < 0)
		})
	})
}

// changedRows holds the writes that the replay of the recovered logs may omit or change.
type changedRows map[txn.Bucket][]rowAccess

func (c changedRows) addWrites(f *txn.Footprint) {
	for _, access := range listRowAccesses(f) {
		if access.mode != txn.Read {
			c[access.bucket] = append(c[access.bucket], access)
		}
	}
}

func (c changedRows) affectsFootprint(f *txn.Footprint) bool {
	return len(c) > 0 && slices.ContainsFunc(listRowAccesses(f), c.affectsAccess)
}

func (c changedRows) affectsAccess(access rowAccess) bool {
	if access.bucket != anyBucket {
		return slices.ContainsFunc(c[access.bucket], access.dependsOnWrite) || slices.ContainsFunc(c[anyBucket], access.dependsOnWrite)
	}
	for _, writes := range c {
		if slices.ContainsFunc(writes, access.dependsOnWrite) {
			return true
		}
	}
	return false
}
