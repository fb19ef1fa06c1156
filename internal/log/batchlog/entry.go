package batchlog

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// batchesEntry is the first byte of an entry that continues with the seal of its last batch, the
// log's freeze and a list of batches. Other formats, and entries that are not part of the stream, take other values.
const batchesEntry = 1

// gapEntry replaces batchesEntry if the first batch follows a gap.
const gapEntry = 3

// repairedEntry replaces batchesEntry in the entries of a Repair.
const repairedEntry = 4

// encodeEntry copies no batch. The public section is the concatenation of publicParts.
func encodeEntry(batches []feed.EncodedBatch, frozenBelow txn.ViewNumber) (publicParts [][]byte, personal []byte, err error) {
	for _, batch := range batches {
		if len(batch.Personal) > 0 && len(batches) > 1 {
			return nil, nil, fmt.Errorf("an entry with a personal section has %d batches, expected 1", len(batches))
		}
	}
	last := batches[len(batches)-1]
	lastBatch, err := txn.DecodeBatchHeader(last.Public)
	if err != nil {
		return nil, nil, err
	}
	w := make(codec.Writer, 0, 32+4*len(batches))
	if w.PutByte(batchesEntry); batches[0].SkippedCount > 0 {
		w[0] = gapEntry
	}
	lastBatch.Seal.Encode(&w)
	w.PutUint(uint64(frozenBelow))
	w.PutCount(len(batches))
	publicParts = make([][]byte, 0, 2*len(batches))
	for _, batch := range batches {
		w.PutCount(len(batch.Public))
		publicParts, w = append(publicParts, w, batch.Public), w[len(w):]
	}
	return publicParts, last.Personal, nil
}

func decodeEntryPrefix(r *codec.Reader) (lastSeal txn.Seal) {
	if kind := r.GetByte(); kind != batchesEntry && kind != gapEntry && kind != repairedEntry {
		r.Fail()
	}
	return txn.DecodeSeal(r)
}

func peekLastSeal(entry raftlog.Entry) (txn.Seal, error) {
	r := codec.NewReader(entry.Public)
	seal := decodeEntryPrefix(&r)
	return seal, r.Err()
}

// decodeEntry returns at least one batch.
func decodeEntry(entry raftlog.Entry) ([]feed.EncodedBatch, error) {
	r := codec.NewReader(entry.Public)
	decodeEntryPrefix(&r)
	frozenBelow := txn.ViewNumber(r.GetUint())
	batches := codec.GetList(&r, func(r *codec.Reader) feed.EncodedBatch {
		return feed.EncodedBatch{Public: r.GetBytes(), FrozenBelow: frozenBelow}
	})
	if r.Finish() != nil || len(batches) == 0 {
		return nil, fmt.Errorf("entry %d: %w", entry.Index, codec.ErrCorrupt)
	}
	batches[0].Personal = entry.Personal
	return batches, nil
}
