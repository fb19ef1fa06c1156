package storage

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// sampledRowCount is the number of rows from which EstimateBytes extrapolates the size of their personal values.
const sampledRowCount = 1024

// EstimateBytes implements Reader.
func (s *Store) EstimateBytes(span txn.Span) (int, error) {
	var sampleCount, slotBytes int
	err := s.rows.Scan(span.Start, span.End, false, func(key, value []byte) (bool, error) {
		_, locator, err := decodeStoredVersion(key, value)
		sampleCount, slotBytes = sampleCount+1, slotBytes+s.personal.GetSlotBytes(locator)
		return sampleCount < sampledRowCount, err
	})
	if err != nil || sampleCount == 0 {
		return 0, err
	}
	tableBytes, entryCount, err := s.rows.EstimateSpan(span.Start, span.End)
	if err != nil {
		return 0, fmt.Errorf("storage: estimate the size of relation %d: %w", span.Start.GetRelation(), err)
	}
	if sampleCount == sampledRowCount {
		slotBytes = slotBytes * max(entryCount, sampleCount) / sampleCount
	}
	return tableBytes + slotBytes, nil
}

// EstimateBytes implements Reader.
func (s *ReplaceableStore) EstimateBytes(span txn.Span) (int, error) {
	store := s.store.Load()
	if store == nil {
		return 0, ErrCorrupt
	}
	byteCount, err := store.EstimateBytes(span)
	return byteCount, s.classifyError(err)
}
