package batchlog

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// recordPageBytes is the volume of entries after which ReadRecords returns.
const recordPageBytes = 1 << 20

// ReadRecords returns the records of the entries from firstIndex up to but excluding nextIndex, committed or not, each with its
// assigned Position. It may skip the batches sealed before since.
func (l *Log) ReadRecords(stream txn.Stream, since txn.Time, firstIndex uint64) (records []txn.Record, nextIndex uint64, _ error) {
	status := l.group.GetStatus()
	nextIndex = max(firstIndex, status.FirstIndex)
	if count := l.countEntries(math.MaxUint64, since); count > 0 {
		nextIndex = max(nextIndex, l.positions[count-1].index+1)
	}
	var batches []txn.Batch
	for byteCount := 0; nextIndex <= status.LastIndex && byteCount < recordPageBytes; nextIndex++ {
		entry, err := l.group.ReadEntry(nextIndex)
		if err == nil {
			err = visitBatches(entry, func(batch *txn.Batch, _ []byte) { batches = append(batches, *batch) })
		}
		if err != nil {
			return nil, 0, err
		}
		byteCount += readOverheadBytes + len(entry.Public) + len(entry.Personal)
	}
	for i := range batches {
		for _, entry := range batches[i].Entries {
			record, err := txn.DecodeRecord(entry.Record)
			if err != nil {
				return nil, 0, err
			}
			if !record.IsCrossBorder() {
				record.Position = txn.NewLocalPosition(batches[i].Seal, stream, entry.Index)
			}
			records = append(records, record)
		}
	}
	return records, nextIndex, nil
}
