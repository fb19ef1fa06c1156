package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Go has no priorities, so the replay of another home's backlog would take the cores from the region's own clients. It therefore proceeds
// evenly, at a multiple of its log's rate that falls while work queues on this node (journal/own-home-first.md).

const (
	// A log is paced from when its next batch is older than startPacingAge, until one is newer than stopPacingAge.
	startPacingAge, stopPacingAge = 3 * time.Second, 500 * time.Millisecond
	// These bound the multiple. At the lower bound, a backlog takes two thirds as long to replay as it took to build up.
	minReplaySpeedup, maxReplaySpeedup = 2.5, 256.0
	// The multiple changes by one of these factors after each speedupTickCount ticks. It falls if their mean delay exceeds maxTickDelay.
	speedupIncrease, speedupDecrease = 1.1, 0.7
	speedupTickCount                 = 10
	maxTickDelay                     = 1500 * time.Microsecond
	// maxRecordSpan bounds the time of the log that one record stands for, so that a log with few records is replayed faster.
	maxRecordSpan = time.Millisecond
	// maxReplayCredit is how much lateness of a batch the following ones make up for.
	maxReplayCredit = 2 * TickInterval
)

// replayPace spaces the batches of the logs that are far behind.
type replayPace struct {
	// speedup counts as minReplaySpeedup if it is below that.
	speedup   float64
	tickCount int
	delaySum  time.Duration
	// isUsed is set if a log has been delayed since the last change of speedup.
	isUsed bool
	// pausedUntil has an element for each paced log.
	pausedUntil map[txn.Stream]txn.Time
}

// observeTickDelay takes the time for which a tick has waited for a core and for the Executor.
func (p *replayPace) observeTickDelay(delay time.Duration) {
	p.delaySum += delay
	if p.tickCount++; p.tickCount < speedupTickCount {
		return
	}
	switch {
	case len(p.pausedUntil) == 0 || p.delaySum > speedupTickCount*maxTickDelay:
		p.speedup *= speedupDecrease
	case p.isUsed:
		p.speedup = min(max(p.speedup, minReplaySpeedup)*speedupIncrease, maxReplaySpeedup)
	}
	p.tickCount, p.delaySum, p.isUsed = 0, 0, false
}

func (p *replayPace) isPaused(now txn.Time, stream txn.Stream) bool {
	// A pause is far shorter than startPacingAge, unless the clock has stepped back.
	remaining := p.pausedUntil[stream].Sub(now)
	isPaused := remaining > 0 && remaining < startPacingAge
	p.isUsed = p.isUsed || isPaused
	return isPaused
}

// chargeBatch starts the pause that follows batch, which continues stream after previousSeal.
func (p *replayPace) chargeBatch(now txn.Time, stream txn.Stream, previousSeal txn.Seal, batch *txn.Batch) {
	pausedUntil, isPaced := p.pausedUntil[stream]
	if age := now.Sub(batch.Seal.Time); age < stopPacingAge || !isPaced && age < startPacingAge {
		delete(p.pausedUntil, stream)
		return
	}
	if p.pausedUntil == nil {
		p.pausedUntil = map[txn.Stream]txn.Time{}
	}
	span := min(batch.Seal.Time.Sub(previousSeal.Time), time.Duration(len(batch.Entries))*maxRecordSpan, txn.DormantAppendInterval)
	p.pausedUntil[stream] = max(min(pausedUntil, now), now.Add(-maxReplayCredit)).Add(time.Duration(float64(span) / max(p.speedup, minReplaySpeedup)))
}

// yieldsToOwnHome reports whether f must append no batch now, so that the region's own home keeps its share of the node.
func (s *logSubscriber) yieldsToOwnHome(now txn.Time, f *follower) bool {
	return s.pace.isPaused(now, f.stream) || s.shards.HasExhaustedShare(f.stream.Home, s.checkpoints.getEarlyRowCount()+maxEarlyRowCount/2)
}

// chargeForeignBatch precedes the append of batch. A node that is starting has no clients, and replays at full speed.
func (s *logSubscriber) chargeForeignBatch(now txn.Time, f *follower, batch *txn.Batch) {
	if f.stream.Home != s.location.Region && s.IsCaughtUp() {
		s.pace.chargeBatch(now, f.stream, f.seal, batch)
	}
}
