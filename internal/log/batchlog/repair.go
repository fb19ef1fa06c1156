package batchlog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// maxBatchIDCount exceeds the entries that a leader leaves uncommitted, which are the only ones that a later leader can
// have replaced.
const maxBatchIDCount = 128

// BatchID identifies a batch, and through the hash chain all before it.
type BatchID struct {
	Sequence uint64 `json:"sequence"`
	Hash     uint64 `json:"hash"`
	// entryIndex is 0 for an applied batch.
	entryIndex uint64
}

// ListLastBatches identifies the last batch of each of the newest entries in the local log, committed or not, in log order.
// It goes back at most to the last applied batch, which in an empty log has Sequence 0.
func (l *Log) ListLastBatches() ([]BatchID, error) {
	var ids []BatchID
	status := l.group.GetStatus()
	for index := status.LastIndex; len(ids) < maxBatchIDCount; index-- {
		if index <= status.AppliedIndex {
			ids = append(ids, BatchID{Sequence: l.tail.Sequence, Hash: l.tail.Hash})
			break
		}
		entry, err := l.group.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		var last Tail
		if err := visitBatches(entry, func(batch *txn.Batch, encoded []byte) { last = NewTail(batch, encoded) }); err != nil {
			return nil, err
		}
		if last.Sequence != 0 {
			ids = append(ids, BatchID{Sequence: last.Sequence, Hash: last.Hash, entryIndex: index})
		}
	}
	slices.Reverse(ids)
	return ids, nil
}

// Repair returns committed batches to a replica of a home's log after every replica that had them is lost.
type Repair struct {
	log *Log
	// lastBatches has consecutive sequences. It is valid while the replica has term and lastIndex.
	lastBatches     []BatchID
	term, lastIndex uint64
	holdsPersonal   bool
}

// StartRepair must be called only on the replica with the longest log, after an operator has given up the lost ones.
// holdsPersonal is set for the log of a region's home.
func (l *Log) StartRepair(holdsPersonal bool) (*Repair, error) {
	lastBatches, err := l.ListLastBatches()
	status := l.group.GetStatus()
	return &Repair{log: l, lastBatches: lastBatches, term: status.Term, lastIndex: status.LastIndex, holdsPersonal: holdsPersonal}, err
}

// GetFirstSequence returns the first batch that the log may lack, or hold in a version that never committed.
func (r *Repair) GetFirstSequence() uint64 { return r.lastBatches[0].Sequence + 1 }

// IsObsolete reports whether Raft has changed the replica since StartRepair. AddBatches must then not be called.
func (r *Repair) IsObsolete() bool {
	status := r.log.group.GetStatus()
	return status.Leader != 0 || status.Term != r.term || status.LastIndex != r.lastIndex
}

// AddBatches takes the next batches of a mirror. It appends those that the log lacks, in place of any that a later
// leader had replaced. It returns ErrFork, and changes nothing, if they do not continue the log.
func (r *Repair) AddBatches(deliveries []feed.Delivery) error {
	ids, firstIndex := slices.Clone(r.lastBatches), r.lastIndex+1
	var publicSections, personalSections [][]byte
	for i := range deliveries {
		batch, encoded := &deliveries[i].Batch, deliveries[i].Encoded
		offset, hash := batch.Sequence-ids[0].Sequence, NewTail(batch, encoded).Hash
		if offset == 0 || offset > uint64(len(ids)) || ids[offset-1].Hash != batch.PreviousHash {
			return fmt.Errorf("the log lacks the batch before mirrored batch %d: %w", batch.Sequence, ErrFork)
		}
		if offset < uint64(len(ids)) {
			if ids[offset].Hash == hash {
				continue
			}
			firstIndex = ids[offset].entryIndex
		}
		var sections []byte
		if r.holdsPersonal {
			sections = feed.EncodePersonal(slices.Repeat([][]byte{[]byte(txn.LostSection)}, len(batch.Entries)))
		}
		public, personal, err := encodeEntry([]feed.EncodedBatch{{Public: encoded, Personal: sections}}, 0)
		if err != nil {
			return err
		}
		public[0] = repairedEntry
		ids = append(ids[:offset], BatchID{Sequence: batch.Sequence, Hash: hash, entryIndex: firstIndex + uint64(len(publicSections))})
		publicSections, personalSections = append(publicSections, public), append(personalSections, personal)
	}
	if publicSections == nil {
		return nil
	}
	if err := r.log.group.ReplaceSuffix(firstIndex, publicSections, personalSections); err != nil {
		return err
	}
	status := r.log.group.GetStatus()
	r.lastBatches, r.term, r.lastIndex = ids[len(ids)-1:], status.Term, status.LastIndex
	return nil
}

// maxPaddedBatchCount bounds one call of Pad.
const maxPaddedBatchCount = 1 << 14

// FindPaddableTail returns the last batch of the local log, and false if an uncommitted batch has a record. An
// executor that has taken no record may have had another batch in its place.
func (l *Log) FindPaddableTail() (last Tail, canPad bool, _ error) {
	last, canPad = l.tail, true
	status := l.group.GetStatus()
	for index := status.AppliedIndex + 1; index <= status.LastIndex && canPad; index++ {
		entry, err := l.group.ReadEntry(index)
		if err == nil {
			err = visitBatches(entry, func(batch *txn.Batch, encoded []byte) {
				last, canPad = NewTail(batch, encoded), canPad && len(batch.Entries) == 0
			})
		}
		if err != nil {
			return Tail{}, false, err
		}
	}
	return last, canPad, nil
}

// Pad appends empty batches with seals above minSeal, in place of lost ones. The caller repeats it until the log has
// lastSequence. It has the preconditions of StartRepair.
func (l *Log) Pad(lastSequence uint64, minSeal txn.Seal) error {
	tail, canPad, err := l.FindPaddableTail()
	if err != nil || !canPad {
		return err
	}
	var deliveries []feed.Delivery
	for tail.Sequence < lastSequence && len(deliveries) < maxPaddedBatchCount {
		batch := tail.Batch
		batch.Sequence, batch.PreviousHash, batch.StartsTerm = tail.Sequence+1, tail.Hash, false
		batch.Seal = txn.Seal{Era: max(tail.Seal.Era, minSeal.Era), Time: max(tail.Seal.Time, minSeal.Time) + 1}
		encoded := feed.EncodeBatch(&batch, nil).Public
		deliveries, tail = append(deliveries, feed.Delivery{Batch: batch, Encoded: encoded}), NewTail(&batch, encoded)
	}
	repair, err := l.StartRepair(false)
	if err != nil || repair.IsObsolete() {
		return err
	}
	return repair.AddBatches(deliveries)
}

// IsBacklogged is raftlog.Group.IsBacklogged.
func (r *Repair) IsBacklogged() bool { return r.log.group.IsBacklogged() }

// IsSynced is raftlog.Group.IsSynced.
func (l *Log) IsSynced() bool { return l.group.IsSynced() }

// FindFirstPersonalSequence returns the batch from which the log holds all personal sections.
func (l *Log) FindFirstPersonalSequence() uint64 {
	if count := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].index > l.group.GetPurgedIndex() }); count > 0 {
		return l.positions[count-1].lastSequence + 1
	}
	return l.truncatedSequence + 1
}

// FindLastPurgedSequence returns the last retained batch that had a personal section which is now purged, or 0.
func (l *Log) FindLastPurgedSequence() uint64 {
	index := l.group.FindLastPurgedSection()
	if count := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].index > index }); count > 0 {
		return l.positions[count-1].lastSequence
	}
	return 0
}
