package batchlog

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// Repair returns committed batches to a replica of a sequencer's log after every replica that had them is lost.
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

// AddBatches takes the public sections of the next batches of a mirror or a spool. It appends those that the log lacks, in
// place of any that a later leader had replaced. It returns ErrFork, and changes nothing, if they do not continue the log.
func (r *Repair) AddBatches(batches [][]byte) error {
	ids, firstIndex := slices.Clone(r.lastBatches), r.lastIndex+1
	var publicSections, personalSections [][]byte
	for _, encoded := range batches {
		batch, err := txn.DecodeBatch(encoded)
		if err != nil {
			return err
		}
		offset, hash := batch.Sequence-ids[0].Sequence, NewTail(&batch, encoded).Hash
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
		publicParts, personal, err := encodeEntry([]feed.EncodedBatch{{Public: encoded, Personal: sections}}, 0)
		if err != nil {
			return err
		}
		public := slices.Concat(publicParts...)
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

// Pad appends empty batches with seals above minSeal, in place of lost ones. Each opens an era if isGlobal is set. The
// caller repeats it until the log has lastSequence. It has the preconditions of StartRepair.
func (l *Log) Pad(lastSequence uint64, minSeal txn.Seal, isGlobal bool) error {
	repair, err := l.StartRepair(false)
	if err != nil || repair.IsObsolete() {
		return err
	}
	tail := l.tail
	entry, err := l.findBatchEntry(l.group.GetStatus().AppliedIndex+1, repair.lastIndex)
	if err := cmp.Or(err, visitBatches(entry, func(batch *txn.Batch, encoded []byte) { tail = NewTail(batch, encoded) })); err != nil {
		return err
	}
	var batches [][]byte
	for tail.Sequence < lastSequence && len(batches) < maxPaddedBatchCount {
		batch := tail.Batch
		batch.Sequence, batch.PreviousHash, batch.StartsTerm = tail.Sequence+1, tail.Hash, false
		batch.Seal = txn.Seal{Era: max(tail.Seal.Era, minSeal.Era), Time: max(tail.Seal.Time, minSeal.Time) + 1}
		if isGlobal {
			batch.Seal.Era = tail.Seal.Era + 1
		}
		encoded := feed.EncodeBatch(&batch, nil).Public
		batches, tail = append(batches, encoded), NewTail(&batch, encoded)
	}
	return repair.AddBatches(batches)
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
