// Package resolver tells the leader of a home's log whether the rows that a gateway has read are still current at the
// next position, and which newer rows a repair could use instead. It remembers recent writes in bounded memory. Whatever
// it has forgotten or merged counts as a conflict, which only makes the record a replayed one. Its state ends with the leadership.
package resolver

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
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
	// A record with minBulkKeyCount keys belongs to a bulk write. Its rows would displace those that repairs need, and one dropped mark
	// among its many reads makes it a replayed one, so such a loss enlarges the table of marks.
	minBulkKeyCount = 128
	// maxNewerRowCount bounds the stale reads of a record that can be repaired.
	maxNewerRowCount = 64
)

// batchNumber counts the batches of one Resolver. The tail at its start has number 0.
type batchNumber uint32

// relationMarks holds the last batch with each kind of write to one relation.
type relationMarks struct {
	anyWrite batchNumber
	// partitionSpan is for spans within one partition value, and wideSpan for all others.
	partitionSpan, wideSpan batchNumber
}

// NewerRow is the current row of a key that a gateway has read. Row is nil if the key is absent.
type NewerRow struct {
	Key txn.Key
	Row row.Row
}

// Resolver is the recent writes of one home.
type Resolver struct {
	// GetGlobalChanges returns the changes through an era, or nil if they are unknown. If it is nil, reads are valid only in their own era.
	GetGlobalChanges func(txn.Era) *txn.GlobalChanges

	// floor is a seal above which every write has been or will be recorded.
	floor txn.Seal
	// seals holds the last batches. The last element is that of batch current.
	seals   []txn.Seal
	era     txn.Era
	current batchNumber
	// fragments is the accepted cross-border records above the last seal.
	fragments     fragmentHeap
	fragmentBytes int
	// verdicts is those of batch current.
	verdicts []txn.Verdict

	marks     markTable
	adds      addHistory
	rows      rowCache
	relations map[txn.RelationID]*relationMarks

	decoder txn.RecordDecoder
}

// New returns the Resolver of a leader whose log ends at tail, and holds no fragment above highestFragment. A truncated
// fragment need not count: its time has passed, so it lies below every seal of its era that follows tail.
func New(tail, highestFragment txn.Seal, historyBytes int) *Resolver {
	return &Resolver{
		floor: txn.MaxSeal(tail, highestFragment), seals: []txn.Seal{tail}, era: tail.Era,
		marks: newMarkTable(historyBytes), rows: rowCache{historyBytes: historyBytes}, relations: map[txn.RelationID]*relationMarks{},
	}
}

// StartBatch begins the next batch, and handles the fragments that precede its single-home records.
func (r *Resolver) StartBatch(seal txn.Seal) {
	if r.current == math.MaxUint32 {
		r.marks.clearMarks()
		clear(r.rows.sets)
		clear(r.relations)
		r.current, r.adds, r.seals = 0, addHistory{}, nil
	}
	r.current++
	r.seals = append(r.seals[max(len(r.seals)-maxSealCount, 0):], seal)
	r.adds.startBatch(r.current)
	r.passFragments(txn.Position{Era: seal.Era, Time: seal.Time})
	r.enterEra(seal.Era)
}

// enterEra precedes each position in era. It removes the marks that no valid read can precede, such as those of dropped relations.
func (r *Resolver) enterEra(era txn.Era) {
	if era != r.era {
		oldest := r.current - batchNumber(len(r.seals)-1)
		maps.DeleteFunc(r.relations, func(_ txn.RelationID, relation *relationMarks) bool { return relation.anyWrite <= oldest })
		r.era = era
	}
}

// isGlobalUnchanged reports whether the system relations and the global rows of reads are now as they were in era. Below
// cluster version 6, a gateway expects its write set in the era of its dry run.
func (r *Resolver) isGlobalUnchanged(era txn.Era, reads txn.GlobalBits) bool {
	return era == r.era || era < r.era && clusterversion.GetActive() >= 6 && r.GetGlobalChanges != nil && r.GetGlobalChanges(r.era).IsUnchangedSince(era, reads)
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
	assignments := codec.NewReader(record.Program)
	for i := range record.Footprint.Keys {
		switch access := &record.Footprint.Keys[i]; {
		case access.Mode == txn.Read:
		case len(record.Footprint.Keys) > maxExactKeyCount:
			relation := r.openRelation(access.Key)
			relation.anyWrite, relation.wideSpan = r.current, r.current
		case record.IsResolved && access.Mode == txn.Write && len(record.Footprint.Keys) < minBulkKeyCount:
			r.rows.putRow(r.recordKey(access), access.Key, txn.DecodeAssignment(&assignments).Row, r.current)
		default:
			r.rows.removeRow(r.recordKey(access))
		}
	}
	for _, access := range record.Footprint.Spans {
		if access.Mode != txn.Read {
			r.recordSpan(access.Span)
		}
	}
}

// recordKey returns the hash of the key.
func (r *Resolver) recordKey(access *txn.KeyAccess) uint64 {
	r.openRelation(access.Key).anyWrite = r.current
	hash, kind := xxhash.Sum64(access.Key), keyAssigned
	if access.Mode == txn.Add && r.adds.tryRecord(hash, access.Bounds) {
		kind = keyAdded
	}
	r.marks.setMark(hash, kind, r.current)
	r.marks.setMark(hashPartition(access.Key), partitionWritten, r.current)
	return hash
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

// FindNewerRows checks an encoded txn.ReadSet against the writes recorded so far. It returns the current row of each stale
// key, or fails if it lacks one. So the read set holds if it succeeds with no row.
func (r *Resolver) FindNewerRows(encoded []byte) (newerRows []NewerRow, areKnown bool) {
	result := r.checkReadSet(encoded)
	return result.newerRows, result.areKnown
}

// FindUnknownRow returns the key whose missing row makes FindNewerRows fail, or nil, and the number of batches that the reads are behind.
func (r *Resolver) FindUnknownRow(encoded []byte) (_ txn.Key, staleBatchCount int) {
	result := r.checkReadSet(encoded)
	return result.unknownKey, result.staleBatchCount
}

// RecordCurrentRow takes the row of key at the next position, from a record whose read of it FindNewerRows has just accepted.
func (r *Resolver) RecordCurrentRow(key txn.Key, value row.Row) {
	r.rows.putRow(xxhash.Sum64(key), key, value, r.current)
}

// validationResult holds the results of FindNewerRows and FindUnknownRow.
type validationResult struct {
	newerRows       []NewerRow
	areKnown        bool
	unknownKey      txn.Key
	staleBatchCount int
}

func (r *Resolver) checkReadSet(encoded []byte) (result validationResult) {
	defer r.releaseLargeFootprint(encoded)
	readSet, err := r.decoder.DecodeReadSet(encoded)
	if err != nil || !r.isGlobalUnchanged(readSet.Era, ^readSet.UnreadGlobalBits) {
		return validationResult{}
	}
	reads := &readSet.Reads
	seen, isKnown := r.findLastBatch(readSet.Frontier)
	// A change of the catalog, such as a truncation, can change homed rows without any write in the log.
	if !isKnown || !r.isGlobalUnchanged(readSet.Frontier.Era, 0) {
		return validationResult{areKnown: len(reads.Keys)+len(reads.Spans) == 0}
	}
	for i := range reads.Keys {
		if i%prefetchedKeyCount == 0 {
			r.marks.prefetchKeys(reads.Keys[i:])
		}
		access := &reads.Keys[i]
		relation := r.relations[access.Key.GetRelation()]
		if relation == nil || relation.anyWrite <= seen {
			continue
		}
		if len(reads.Keys) > maxExactKeyCount || r.hasSpanWrite(relation, access.Key, seen) || len(result.newerRows) > maxNewerRowCount {
			return validationResult{}
		}
		if hash := xxhash.Sum64(access.Key); !r.isKeyCurrent(access, hash, seen) {
			newer, isFound := r.rows.findRow(hash, access.Key, seen)
			if !isFound {
				if len(reads.Keys) >= minBulkKeyCount {
					r.marks.growIfEvicted(hash, seen, r.current)
				}
				return validationResult{unknownKey: access.Key, staleBatchCount: int(r.current - seen)}
			}
			result.newerRows = append(result.newerRows, NewerRow{access.Key, newer})
		}
	}
	result.areKnown = len(result.newerRows) <= maxNewerRowCount &&
		!slices.ContainsFunc(reads.Spans, func(access txn.SpanAccess) bool { return !r.isSpanCurrent(access.Span, seen) })
	return result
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

// hasSpanWrite reports whether a span that may contain key has been written after batch seen.
func (r *Resolver) hasSpanWrite(relation *relationMarks, key txn.Key, seen batchNumber) bool {
	return relation.wideSpan > seen || relation.partitionSpan > seen && r.marks.getMark(hashPartition(key), partitionSpanWritten) > seen
}

func (r *Resolver) isKeyCurrent(access *txn.KeyAccess, hash uint64, seen batchNumber) bool {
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
