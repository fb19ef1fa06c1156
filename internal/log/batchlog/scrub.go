package batchlog

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// ScrubEntry returns the personal section of entry, with scrub applied to the section of each record at or below through.
// The Position of header has the seal of the record's final position.
func ScrubEntry(entry raftlog.Entry, through txn.Seal, scrub func(header *txn.Header, section []byte) []byte) ([]byte, error) {
	batches, err := decodeEntry(entry)
	if err != nil || raftlog.IsPurged(entry.Personal) {
		return entry.Personal, err
	}
	batch, err := txn.DecodeBatch(batches[0].Public)
	if err != nil || through.Less(batch.Seal) {
		return entry.Personal, err
	}
	r, sections := codec.NewReader(entry.Personal), make([][]byte, len(batch.Entries))
	for i := range sections {
		header, err := txn.DecodeHeader(batch.Entries[i].Record)
		if err != nil {
			return nil, err
		}
		if sections[i] = r.GetBytes(); !header.IsCrossBorder() {
			header.Position = batch.Seal.GetLastPosition()
		}
		if through.Covers(header.Position) {
			sections[i] = scrub(&header, sections[i])
		}
	}
	return feed.EncodePersonal(sections), r.Finish()
}
