package lsm

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/recordkey"
)

// maxPartBytes is the size of the parts of a record. Pebble holds each value whole, in every table that a compaction
// reads, so one large value would take many times its size.
const maxPartBytes = 256 << 10

// SetRecord writes a named record.
func (b *Batch) SetRecord(name string, value []byte) {
	var partCount uint32
	for ; partCount == 0 || len(value) > 0; partCount++ {
		length := min(len(value), maxPartBytes)
		b.records, value = append(b.records, b.appendData(recordkey.BuildPartKey(name, partCount), value[:length])), value[length:]
	}
	if b.partCounts == nil {
		b.partCounts = map[string]uint32{}
	}
	b.partCounts[name] = partCount
}

// deleteStaleParts adds to batch the deletions of the stored parts beyond the new ends of its records.
func (s *Store) deleteStaleParts(batch *Batch) error {
	for name, partCount := range batch.partCounts {
		err := s.scanParts(name, partCount, func(key, _ []byte) { batch.records = append(batch.records, batch.appendData(key, nil)) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) scanParts(name string, firstIndex uint32, visit func(key, part []byte)) error {
	return s.Scan(recordkey.BuildPartKey(name, firstIndex), recordkey.BuildPartKey(name, math.MaxUint32), false, func(key, part []byte) (bool, error) {
		visit(key, part)
		return true, nil
	})
}

// GetRecord returns the value of a named record, or nil if there is none. It must not run concurrently with Commit.
func (s *Store) GetRecord(name string) ([]byte, error) {
	value, err := s.Get(recordkey.BuildPartKey(name, 0))
	if err == nil && len(value) == maxPartBytes {
		err = s.scanParts(name, 1, func(_, part []byte) { value = append(value, part...) })
	}
	return value, err
}
