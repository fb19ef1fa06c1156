package feed

import (
	"time"

	"github.com/domicile-db/domicile/internal/txn"
)

// An executor takes the batches of all its streams from one queue. While it is far behind another home's
// log, that stream gets a small window, so that the batches of its own home wait behind little of it.
const (
	// backlogBatchCount is the number of unacknowledged batches in the source, about a second of a busy
	// log, above which a subscriber is far behind.
	backlogBatchCount = 256
	// backlogWindowBytes and backlogReadBytes then replace windowBytes and readBytes.
	backlogWindowBytes = 128 << 10
	backlogReadBytes   = 64 << 10
)

// A mirror that is far behind gets a bounded multiple of the log's own rate. At full speed the replay would take
// its region's processors from local transactions (journal/acceptance.md).
const (
	// catchUpSpeedup is that multiple, for a log that appends a batch in every txn.BusyAppendInterval.
	catchUpSpeedup = 5
	// minCatchUpBytesPerSecond lets a log with few records catch up faster.
	minCatchUpBytesPerSecond = 256 << 10
	// catchUpReadBytes then replaces readBytes.
	catchUpReadBytes = 32 << 10
)

// isPaced reports whether s is a mirror that is far behind. The global log, which settles the transactions in
// doubt, is small and never paced.
func (s *subscription) isPaced(state SourceState) bool {
	return !s.isSliced && !s.isGlobal && hasBacklog(state, s.nextSequence)
}

// computeCatchUpPause returns the time between a paced message with batches and the next one.
func computeCatchUpPause(batches []EncodedBatch) time.Duration {
	byteCount := 0
	for _, batch := range batches {
		byteCount += len(batch.Public)
	}
	return min(time.Duration(len(batches))*txn.BusyAppendInterval/catchUpSpeedup, time.Duration(byteCount)*time.Second/minCatchUpBytesPerSecond)
}

func hasBacklog(state SourceState, nextSequence uint64) bool {
	return state.LastSequence > nextSequence+backlogBatchCount
}

// selectLimits returns the window of s, and how much one Tick reads for it.
func (s *subscription) selectLimits(state SourceState) (maxInFlightCost, maxReadBytes int) {
	unacknowledged := s.nextSequence
	if len(s.inFlight) > 0 {
		unacknowledged = s.inFlight[0].lastSequence
	}
	if s.isForeignSlice && hasBacklog(state, unacknowledged) {
		return backlogWindowBytes, backlogReadBytes
	}
	if s.isPaced(state) {
		return windowBytes, catchUpReadBytes
	}
	return windowBytes, readBytes
}
