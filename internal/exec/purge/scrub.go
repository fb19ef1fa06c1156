package purge

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// ReferenceSet is a set of references.
type ReferenceSet map[txn.Reference]bool

// SealRange is the positions that Through covers and Above does not. The zero value is empty.
type SealRange struct {
	Above, Through txn.Seal
	// Unless pendingBuckets is nil, the range extends to settledThrough in all other buckets.
	settledThrough txn.Seal
	pendingBuckets *BucketSet
	// isFromWrites means that the evidence is the writes which the owner has executed, and not its rows.
	isFromWrites bool
}

// limitToOwnership returns the part of r that holds for all buckets which the owner has had since firstEra.
func (r SealRange) limitToOwnership(firstEra txn.Era) SealRange {
	if r.Through.Era < firstEra {
		return SealRange{}
	}
	if r.isFromWrites {
		r.Above = txn.MaxSeal(r.Above, txn.Seal{Era: firstEra})
	}
	return r
}

func (r SealRange) getBucketEnd(bucket txn.Bucket) txn.Seal {
	if r.pendingBuckets == nil || r.pendingBuckets.hasBucket(bucket) {
		return r.Through
	}
	return txn.MaxSeal(r.Through, r.settledThrough)
}

// BucketSet is a bitmap without trailing zero bytes.
type BucketSet []byte

// AddBuckets takes txn.Header.Buckets, which stands for all buckets if it is empty.
func (s *BucketSet) AddBuckets(buckets []txn.Bucket) {
	if len(buckets) == 0 {
		*s = append((*s)[:0], allBuckets...)
	}
	for _, bucket := range buckets {
		*s = append(*s, make([]byte, max(int(bucket/8)+1-len(*s), 0))...)
		(*s)[bucket/8] |= 1 << (bucket % 8)
	}
}

var allBuckets = slices.Repeat(BucketSet{0xFF}, txn.BucketCount/8)

func (s *BucketSet) hasBucket(bucket txn.Bucket) bool {
	return int(bucket/8) < len(*s) && (*s)[bucket/8]&(1<<(bucket%8)) != 0
}

// OwnerMarker deletes from dead each reference that the buckets of owner have or may still store. It returns the
// records through seal for whose values that is complete.
type OwnerMarker func(owner txn.NodeID, seal txn.Seal, dead ReferenceSet) SealRange

// LogScrubber removes dead values from personal log files that cannot be deleted. While two replicas of some rows
// are down, those files are the only copy of the rows' live values outside one zone.
type LogScrubber struct {
	// GetZoneMap returns the owners in this node's zone at its current frontier, or nil if it does not know them yet.
	GetZoneMap func() *placement.ZoneMap
	// ScrubSections is logserver.Runner.ScrubSections.
	ScrubSections func(through txn.Seal, scrub func(header *txn.Header, section []byte) []byte) error
}

// isTransaction excludes the records of origin 0. Their personal section is a command of package hometransfer, and
// holds no personal value.
func isTransaction(header *txn.Header) bool { return header.ID.Origin != 0 }

// isMarked reports whether the ranges of all owners of a record's buckets contain it. A value never leaves its bucket.
func isMarked(header *txn.Header, zone *placement.ZoneMap, ranges map[txn.NodeID]SealRange) bool {
	for owner, marked := range ranges {
		isUnmarked := func(end txn.Seal) bool { return !end.Covers(header.Position) || marked.Above.Covers(header.Position) }
		if len(header.Buckets) == 0 && isUnmarked(marked.Through) || slices.ContainsFunc(header.Buckets, func(bucket txn.Bucket) bool {
			return zone.GetOwner(bucket) == owner && isUnmarked(marked.getBucketEnd(bucket))
		}) {
			return false
		}
	}
	return true
}

// RemoveDeadValues empties each value of the records through seal that mark proves dead. No later transaction can
// store it, unless its own record has the value too. The references stay, so a replay stores the empty values, which
// read as erased, until it reaches the transactions that removed them.
//
// It returns a seal such that it has kept no value that was dead there.
func (s LogScrubber) RemoveDeadValues(seal txn.Seal, mark OwnerMarker) (scrubbedThrough txn.Seal, _ error) {
	dead := ReferenceSet{}
	err := s.ScrubSections(seal, func(header *txn.Header, section []byte) []byte {
		for reference, value := range personal.Values(section).All() {
			if isTransaction(header) && len(value) > 0 && reference != copyFloorReference {
				dead[reference] = true
			}
		}
		return section
	})
	if err != nil || len(dead) == 0 {
		return seal, err
	}
	zone, ranges, scrubbedThrough := s.GetZoneMap(), map[txn.NodeID]SealRange{}, seal
	if zone == nil || seal.Era < zone.FirstEra {
		return txn.Seal{}, nil
	}
	for _, owner := range zone.Members {
		ranges[owner] = mark(owner, seal, dead).limitToOwnership(zone.FirstEra)
		if scrubbedThrough = txn.MinSeal(scrubbedThrough, ranges[owner].Through); ranges[owner].Above != (txn.Seal{}) {
			scrubbedThrough = txn.Seal{}
		}
	}
	if s.GetZoneMap() != zone {
		// An owner may have deleted the rows that it has given away.
		return txn.Seal{}, nil
	}
	if len(dead) == 0 {
		return scrubbedThrough, nil
	}
	return scrubbedThrough, s.ScrubSections(seal, func(header *txn.Header, section []byte) []byte {
		if !isTransaction(header) || !isMarked(header, zone, ranges) {
			return section
		}
		var scrubbed personal.Values
		for reference, value := range personal.Values(section).All() {
			if dead[reference] {
				value = nil
			}
			scrubbed = scrubbed.Append(reference, value)
		}
		return scrubbed
	})
}
