package lsm

import "time"

const (
	// maxSublevelCount bounds the overlapping batches that a read must search. Compactions that keep up leave at most 10.
	maxSublevelCount       = 40
	compactionPollInterval = 10 * time.Millisecond
)

// waitForCompactions returns once L0 has room for a batch. Pebble's own write stall does not apply to ingestions.
// It waits only for running compactions: after a failed one, it takes an ingestion to start the next.
func (s *Store) waitForCompactions() {
	for m := s.database.Metrics(); m.Levels[0].Sublevels >= maxSublevelCount && m.Compact.NumInProgress > 0; m = s.database.Metrics() {
		time.Sleep(compactionPollInterval)
	}
}
