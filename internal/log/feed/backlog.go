package feed

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// An executor takes the batches of all its streams from one queue. While it is far behind another home's
// log, that stream gets a small window, so that the batches of its own home wait behind little of it.
const (
	// A subscriber is far behind if the source has more than backlogBatchCount unacknowledged batches, and those cover more than backlogDuration.
	backlogBatchCount = 256
	backlogDuration   = backlogBatchCount * txn.BusyAppendInterval
	// backlogWindowBytes and backlogReadBytes then replace windowBytes and readBytes.
	backlogWindowBytes = 128 << 10
	backlogReadBytes   = 64 << 10
	// The window also admits minWindowDuration of the log, up to windowBytes. With less, a round trip between loaded nodes
	// would carry less than the log appends meanwhile.
	minWindowDuration = 80 * time.Millisecond
)

// A mirror that is far behind gets a multiple of the log's own rate, which falls while the mirror reports that
// its region is busy and rises otherwise. At full speed the replay would take that region's processors from
// local transactions (journal/catch-up-pace.md).
const (
	// These bound the multiple. At the lower bound a backlog takes half as long to replay as it took to build up.
	minCatchUpSpeedup, maxCatchUpSpeedup = 3.0, 32.0
	// The multiple changes by one of these factors, at most once in speedupInterval.
	speedupIncrease, speedupDecrease = 1.2, 0.6
	speedupInterval                  = acknowledgeInterval * 3 / 4
	// maxPauseCredit is how much lateness of a message the following pauses make up for.
	maxPauseCredit = 20 * time.Millisecond
	// minCatchUpBytesPerSecond lets a log with few records catch up faster.
	minCatchUpBytesPerSecond = 256 << 10
	// catchUpReadBytes then replaces readBytes.
	catchUpReadBytes = 32 << 10
	// laggingDuration is the span of unsent batches from which an executor does not keep up with its mirror.
	laggingDuration = 4 * backlogDuration
)

// TimedSource is a Source that knows when its batches were sealed.
type TimedSource interface {
	// FindSealTime returns the seal time of batch sequence, or a lower time.
	FindSealTime(sequence uint64) txn.Time
}

// measureSpan returns the time in which the log appended the batches from startSequence up to endSequence, without its pauses.
func (s *subscription) measureSpan(startSequence, endSequence uint64) time.Duration {
	batchCount := endSequence - startSequence
	source, isTimed := s.source.(TimedSource)
	if !isTimed || batchCount == 0 {
		return time.Duration(batchCount) * txn.BusyAppendInterval
	}
	return min(source.FindSealTime(endSequence-1).Sub(source.FindSealTime(startSequence-1)), time.Duration(batchCount)*txn.LoadedAppendInterval)
}

// isBehind reports whether the batches from sequence on are many, and cover more than duration.
func (s *subscription) isBehind(state SourceState, sequence uint64, duration time.Duration) bool {
	return hasManyBatches(state, sequence) && s.measureSpan(sequence, state.LastSequence) > duration
}

// catchUpPace spaces the messages to a mirror that is far behind. The zero value delays nothing.
type catchUpPace struct {
	// speedup counts as minCatchUpSpeedup if it is below that.
	speedup    float64
	adjustedAt txn.Time
	// pausedUntil is the end of the pause after the last message.
	pausedUntil txn.Time
}

// adjustSpeedup takes the report of one request.
func (p *catchUpPace) adjustSpeedup(now txn.Time, isBusy bool) {
	if p.pausedUntil == 0 || !now.HasElapsed(p.adjustedAt, speedupInterval) {
		return
	}
	factor := speedupIncrease
	if isBusy {
		factor = speedupDecrease
	}
	p.speedup, p.adjustedAt = min(max(p.speedup, minCatchUpSpeedup)*factor, maxCatchUpSpeedup), now
}

// startPause follows a message with batches to s.
func (s *subscription) startPause(now txn.Time, state SourceState, batchCount, byteCount int) {
	p := &s.pace
	if !s.isPaced(state) {
		*p = catchUpPace{}
		return
	}
	logDuration := s.measureSpan(s.nextSequence-uint64(batchCount), s.nextSequence)
	pause := min(time.Duration(float64(logDuration)/max(p.speedup, minCatchUpSpeedup)), time.Duration(byteCount)*time.Second/minCatchUpBytesPerSecond)
	p.pausedUntil = max(min(p.pausedUntil, now), now.Add(-maxPauseCredit)).Add(pause)
}

// HasLaggingMajority reports whether most executors, and at least two, replay the stream more slowly than the source gets it.
func (p *Publisher) HasLaggingMajority() bool {
	state := p.source.GetSourceState()
	executorCount, laggingCount := 0, 0
	for _, s := range p.subscriptions {
		if !s.isSliced {
			continue
		}
		if executorCount++; s.isBehind(state, s.nextSequence, laggingDuration) {
			laggingCount++
		}
	}
	return laggingCount > max(executorCount/2, 1)
}

// isPaced reports whether s is a mirror that is far behind. The global log, which settles the transactions in
// doubt, is small and never paced.
func (s *subscription) isPaced(state SourceState) bool {
	return !s.isSliced && !s.isGlobal && s.isBehind(state, s.nextSequence, backlogDuration)
}

func hasManyBatches(state SourceState, nextSequence uint64) bool {
	return state.LastSequence > nextSequence+backlogBatchCount
}

// selectLimits returns the window of s, and how much one Tick reads for it.
func (s *subscription) selectLimits(state SourceState) (maxInFlightCost, maxReadBytes int) {
	unacknowledged := s.nextSequence
	if len(s.window.messages) > 0 {
		unacknowledged = s.window.messages[0].lastSequence
	}
	if s.isForeignSlice && s.isBehind(state, unacknowledged, backlogDuration) {
		if s.measureSpan(unacknowledged, s.nextSequence) < minWindowDuration {
			return windowBytes, backlogReadBytes
		}
		return backlogWindowBytes, backlogReadBytes
	}
	if s.isSliced {
		return windowBytes, readBytes
	}
	if s.isPaced(state) {
		return mirrorWindowBytes, catchUpReadBytes
	}
	return mirrorWindowBytes, readBytes
}
