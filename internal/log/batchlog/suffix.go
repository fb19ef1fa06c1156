package batchlog

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A replica without a quorum never learns whether its last entries have committed. This file reads them for a recovery.

// maxBatchIDCount exceeds the entries that a leader leaves uncommitted, which are the only ones that a later leader can
// have replaced.
const maxBatchIDCount = 128

// BatchID identifies a batch, and through the hash chain all before it.
type BatchID struct {
	Sequence uint64   `json:"sequence"`
	Hash     uint64   `json:"hash"`
	Seal     txn.Seal `json:"seal"`
	// HasRecords is set only if IsTentative is.
	HasRecords bool `json:"has_records"`
	// IsTentative is set unless the batch is applied or comes from a Repair.
	IsTentative bool `json:"tentative"`
	// entryIndex is 0 for an applied batch.
	entryIndex uint64
}

// GetID identifies t as a batch that has committed.
func (t *Tail) GetID() BatchID { return BatchID{Sequence: t.Sequence, Hash: t.Hash, Seal: t.Seal} }

// identifyLastBatch returns the zero BatchID if entry has no batch.
func identifyLastBatch(entry raftlog.Entry) (id BatchID, err error) {
	err = visitBatches(entry, func(batch *txn.Batch, encoded []byte) {
		id = new(NewTail(batch, encoded)).GetID()
		id.entryIndex, id.IsTentative = entry.Index, entry.Public[0] != repairedEntry
		id.HasRecords = id.IsTentative && batch.HasRecords()
	})
	return id, err
}

// ListLastBatches identifies the last batch of each of the newest entries in the local log, committed or not, in log order.
// It goes back at most to the last applied batch, which in an empty log has Sequence 0.
func (l *Log) ListLastBatches() ([]BatchID, error) {
	var ids []BatchID
	status := l.group.GetStatus()
	for index := status.LastIndex; len(ids) < maxBatchIDCount; index-- {
		if index <= status.AppliedIndex {
			ids = append(ids, l.tail.GetID())
			break
		}
		entry, err := l.group.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		if id, err := identifyLastBatch(entry); err != nil {
			return nil, err
		} else if id.Sequence != 0 {
			ids = append(ids, id)
		}
	}
	slices.Reverse(ids)
	return ids, nil
}

func (l *Log) visitUnappliedEntries(visit func(raftlog.Entry) error) error {
	status := l.group.GetStatus()
	for index := status.AppliedIndex + 1; index <= status.LastIndex; index++ {
		entry, err := l.group.ReadEntry(index)
		if err == nil {
			err = visit(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// GetFirstContiguousSequence returns the batch from which the log has no gap.
func (l *Log) GetFirstContiguousSequence() uint64 {
	if len(l.gaps) > 0 {
		return l.gaps[len(l.gaps)-1].resumeSequence
	}
	return l.truncatedSequence + 1
}

// FindSequence returns a retained batch that is not after the first one with a seal at or above sealTime, or else
// GetFirstContiguousSequence.
func (l *Log) FindSequence(sealTime txn.Time) uint64 {
	if count := l.countEntries(math.MaxUint64, sealTime); count > 0 {
		return max(l.positions[count-1].lastSequence, l.GetFirstContiguousSequence())
	}
	return l.GetFirstContiguousSequence()
}

// ReadStoredBatches is ReadBatches for the batches of the local log, committed or not. It returns nil if that lacks batch sequence.
func (l *Log) ReadStoredBatches(sequence uint64, maxBytes int) (batches []feed.EncodedBatch, err error) {
	if sequence < l.GetFirstContiguousSequence() {
		return nil, nil
	}
	if sequence <= l.tail.Sequence {
		return l.ReadBatches(sequence, maxBytes)
	}
	status := l.group.GetStatus()
	firstIndex := status.AppliedIndex + 1
	skippedCount := sort.Search(int(status.LastIndex-status.AppliedIndex), func(offset int) bool {
		entry, readErr := l.findBatchEntry(firstIndex, firstIndex+uint64(offset))
		id, decodeErr := identifyLastBatch(entry)
		err = cmp.Or(err, readErr, decodeErr)
		return id.Sequence >= sequence
	})
	for index := firstIndex + uint64(skippedCount); index <= status.LastIndex && maxBytes > 0 && err == nil; index++ {
		entry, readErr := l.group.ReadEntry(index)
		err = cmp.Or(readErr, visitBatches(entry, func(batch *txn.Batch, encoded []byte) {
			if batch.Sequence == sequence+uint64(len(batches)) {
				batches, maxBytes = append(batches, feed.EncodedBatch{Public: encoded}), maxBytes-readOverheadBytes-len(encoded)
			}
		}))
	}
	return batches, err
}
