// Package resolver tells the leader of a home's log whether the rows that a gateway has read are still current at the
// next position. It remembers recent writes in bounded memory. Whatever it has forgotten or merged counts as a
// conflict, which only makes the record a replayed one. Its state ends with the leadership.
package resolver

import (
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// DefaultHistoryBytes holds the marks of about 400,000 writes.
	DefaultHistoryBytes = 8 << 20
	// maxSealCount is how many batches a read's frontier may lie behind: at least 20 s.
	maxSealCount = 4096
	// maxExactKeyCount bounds the time that one record takes from the leader. The keys of a larger one stand for their
	// whole relations.
	maxExactKeyCount = 1 << 15
	// maxFragmentBytes bounds the fragments that wait for their positions.
	maxFragmentBytes = 32 << 20
)

// batchNumber counts the batches of one Resolver. The tail at its start has number 0.
type batchNumber uint32

// relationMarks holds the last batch with each kind of write to one relation.
type relationMarks struct {
	anyWrite batchNumber
	// partitionSpan is for spans within one partition value, and wideSpan for all others.
	partitionSpan, wideSpan batchNumber
}

type fragment struct {
	position txn.Seal
	record   []byte
}

// Resolver is the recent writes of one home.
type Resolver struct {
	// floor is a seal above which every write has been or will be recorded.
	floor txn.Seal
	// seals holds the last batches of the current era. The last element is that of batch current.
	seals   []txn.Seal
	current batchNumber
	// fragments is the accepted cross-border records above the last seal, in order of position.
	fragments     []fragment
	fragmentBytes int

	marks     markTable
	adds      addHistory
	relations map[txn.RelationID]*relationMarks

	decoder txn.RecordDecoder
}

// New returns the Resolver of a leader whose log ends at tail, and holds no fragment above highestFragment. A truncated
// fragment need not count: its time has passed, so it lies below every seal of its era that follows tail.
func New(tail, highestFragment txn.Seal, historyBytes int) *Resolver {
	return &Resolver{
		floor: txn.MaxSeal(tail, highestFragment), seals: []txn.Seal{tail},
		marks: newMarkTable(historyBytes), relations: map[txn.RelationID]*relationMarks{},
	}
}

// AddFragment takes an encoded cross-border record before the StartBatch of the batch that accepts it.
func (r *Resolver) AddFragment(position txn.Seal, record []byte) {
	if r.fragmentBytes+len(record) > maxFragmentBytes {
		r.floor = txn.MaxSeal(r.floor, position)
		return
	}
	index := sort.Search(len(r.fragments), func(i int) bool { return position.Less(r.fragments[i].position) })
	r.fragments, r.fragmentBytes = slices.Insert(r.fragments, index, fragment{position, record}), r.fragmentBytes+len(record)
}

// StartBatch begins the next batch, and records the writes of the fragments that seal covers.
func (r *Resolver) StartBatch(seal txn.Seal) {
	if r.current == math.MaxUint32 {
		clear(r.marks.sets)
		r.current, r.adds, r.seals = 0, addHistory{}, nil
	}
	if len(r.seals) == 0 || r.getSeal().Era != seal.Era {
		// No earlier read resolves from here on, so the marks of dropped relations can go.
		clear(r.relations)
		r.seals = nil
	}
	r.current++
	r.seals = append(r.seals[max(len(r.seals)-maxSealCount, 0):], seal)
	r.adds.startBatch(r.current)
	for len(r.fragments) > 0 && !seal.Less(r.fragments[0].position) {
		r.RecordWrites(r.fragments[0].record)
		r.fragmentBytes -= len(r.fragments[0].record)
		r.fragments[0], r.fragments = fragment{}, r.fragments[1:]
	}
}

func (r *Resolver) getSeal() txn.Seal { return r.seals[len(r.seals)-1] }

func (r *Resolver) openRelation(key txn.Key) *relationMarks {
	relation := r.relations[key.GetRelation()]
	if relation == nil {
		relation = &relationMarks{}
		r.relations[key.GetRelation()] = relation
	}
	return relation
}

// releaseLargeFootprint keeps the decoder from retaining a large record and its lists.
func (r *Resolver) releaseLargeFootprint(encoded []byte) {
	const maxRetainedBytes = 256 << 10
	if len(encoded) > maxRetainedBytes {
		r.decoder = txn.RecordDecoder{}
	}
}

// RecordWrites takes the next encoded record of the batch. All that a program declares counts as written.
func (r *Resolver) RecordWrites(encoded []byte) {
	defer r.releaseLargeFootprint(encoded)
	var record txn.Record
	if r.decoder.Decode(encoded, &record) != nil {
		r.floor = txn.MaxSeal(r.floor, r.getSeal())
		return
	}
	for i := range record.Footprint.Keys {
		if access := &record.Footprint.Keys[i]; access.Mode != txn.Read {
			r.recordKey(access, len(record.Footprint.Keys) <= maxExactKeyCount)
		}
	}
	for _, access := range record.Footprint.Spans {
		if access.Mode != txn.Read {
			r.recordSpan(access.Span)
		}
	}
}

func (r *Resolver) recordKey(access *txn.KeyAccess, isExact bool) {
	relation := r.openRelation(access.Key)
	relation.anyWrite = r.current
	if !isExact {
		relation.wideSpan = r.current
		return
	}
	hash, kind := xxhash.Sum64(access.Key), keyAssigned
	if access.Mode == txn.Add && r.adds.tryRecord(hash, access.Bounds) {
		kind = keyAdded
	}
	r.marks.setMark(hash, kind, r.current)
	r.marks.setMark(hashPartition(access.Key), partitionWritten, r.current)
}

func (r *Resolver) recordSpan(span txn.Span) {
	relation := r.openRelation(span.Start)
	relation.anyWrite = r.current
	if _, isOnePartition := span.GetBucket(); !isOnePartition {
		relation.wideSpan = r.current
		return
	}
	relation.partitionSpan = r.current
	r.marks.setMark(hashPartition(span.Start), partitionWritten, r.current)
	r.marks.setMark(hashPartition(span.Start), partitionSpanWritten, r.current)
}

func hashPartition(key txn.Key) uint64 { return xxhash.Sum64(key.PartitionPrefix()) }

// ValidateReads reports whether an encoded txn.ReadSet holds after the writes recorded so far.
func (r *Resolver) ValidateReads(encoded []byte) bool {
	defer r.releaseLargeFootprint(encoded)
	readSet, err := r.decoder.DecodeReadSet(encoded)
	if err != nil || readSet.Era != r.getSeal().Era {
		return false
	}
	reads := &readSet.Reads
	seen, isKnown := r.findLastBatch(readSet.Frontier)
	if !isKnown {
		return len(reads.Keys)+len(reads.Spans) == 0
	}
	r.marks.prefetchKeys(reads.Keys)
	for i := range reads.Keys {
		if !r.isKeyCurrent(&reads.Keys[i], seen, len(reads.Keys) <= maxExactKeyCount) {
			return false
		}
	}
	return !slices.ContainsFunc(reads.Spans, func(access txn.SpanAccess) bool { return !r.isSpanCurrent(access.Span, seen) })
}

// findLastBatch returns the last batch that frontier covers. It fails if the writes after that are not all known, or if
// frontier is not below the current batch, as that of a newer leader's log may be.
func (r *Resolver) findLastBatch(frontier txn.Seal) (_ batchNumber, isKnown bool) {
	coveredCount := sort.Search(len(r.seals), func(i int) bool { return frontier.Less(r.seals[i]) })
	if frontier.Less(r.floor) || coveredCount == 0 || coveredCount == len(r.seals) {
		return 0, false
	}
	return r.current - batchNumber(len(r.seals)-coveredCount), true
}

func (r *Resolver) isKeyCurrent(access *txn.KeyAccess, seen batchNumber, isExact bool) bool {
	switch relation := r.relations[access.Key.GetRelation()]; {
	case relation == nil || relation.anyWrite <= seen:
		return true
	case !isExact || relation.wideSpan > seen:
		return false
	case relation.partitionSpan > seen && r.marks.getMark(hashPartition(access.Key), partitionSpanWritten) > seen:
		return false
	}
	hash := xxhash.Sum64(access.Key)
	if r.marks.getMark(hash, keyAssigned) > seen {
		return false
	}
	return r.marks.getMark(hash, keyAdded) <= seen || access.Mode == txn.Add && r.adds.isWithinSlack(hash, seen, access.Bounds)
}

func (r *Resolver) isSpanCurrent(span txn.Span, seen batchNumber) bool {
	relation := r.relations[span.Start.GetRelation()]
	if relation == nil || relation.anyWrite <= seen {
		return true
	}
	_, isOnePartition := span.GetBucket()
	return isOnePartition && relation.wideSpan <= seen && r.marks.getMark(hashPartition(span.Start), partitionWritten) <= seen
}
