package batchlog

import (
	"sort"

	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// LocateBatches implements feed.StoredSource.
func (l *Log) LocateBatches(sequence uint64, maxBytes int) (stored feed.StoredBatches, isFound bool) {
	if _, hasGap := l.findNextGap(sequence); hasGap || sequence <= l.truncatedSequence {
		return stored, false
	}
	first := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].lastSequence >= sequence })
	var entries []raftlog.StoredEntry
	for _, position := range l.positions[first:] {
		entry, isOnlyOnDisk := l.group.LocateEntry(position.index)
		if !isOnlyOnDisk {
			break
		}
		entries = append(entries, entry)
		stored.BatchCount, stored.ByteCount = int(position.lastSequence+1-sequence), stored.ByteCount+entry.GetPublicLength()
		if stored.ByteCount+readOverheadBytes*stored.BatchCount >= maxBytes {
			break
		}
	}
	stored.ReadPublic = func() ([]feed.EncodedBatch, error) {
		batches, err := readStoredEntries(entries)
		if err != nil {
			return nil, err
		}
		return batches[len(batches)-stored.BatchCount:], nil
	}
	return stored, len(entries) > 0
}

func readStoredEntries(entries []raftlog.StoredEntry) (result []feed.EncodedBatch, _ error) {
	for _, stored := range entries {
		entry, err := stored.ReadPublic()
		if err != nil {
			return nil, err
		}
		batches, err := decodeEntry(entry)
		if err != nil {
			return nil, err
		}
		result = append(result, batches...)
	}
	return result, nil
}
