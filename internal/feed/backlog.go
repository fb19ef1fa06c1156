package feed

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
	return windowBytes, readBytes
}
