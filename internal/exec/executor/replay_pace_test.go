package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// pacedLog is a log with a batch in every TickInterval, all of which the node has at hand.
type pacedLog struct {
	pace    replayPace
	now     txn.Time
	seal    txn.Seal
	entries []txn.Entry
}

func newPacedLog(backlog time.Duration, entryCount int) *pacedLog {
	return &pacedLog{now: testStartTime.Add(backlog), seal: txn.Seal{Time: testStartTime}, entries: make([]txn.Entry, entryCount)}
}

// measureSpeedup runs ticks with tickDelay for duration, and returns the multiple of the log's rate at which it was replayed.
func (l *pacedLog) measureSpeedup(duration, tickDelay time.Duration) float64 {
	startTime := l.seal.Time
	for range duration / TickInterval {
		l.now = l.now.Add(TickInterval)
		l.pace.observeTickDelay(tickDelay)
		for l.seal.Time < l.now && !l.pace.isPaused(l.now, txn.Stream{}) {
			batch := txn.Batch{Seal: txn.Seal{Time: l.seal.Time.Add(TickInterval)}, Entries: l.entries}
			l.pace.chargeBatch(l.now, txn.Stream{}, l.seal, &batch)
			l.seal = batch.Seal
		}
	}
	return float64(l.seal.Time.Sub(startTime)) / float64(duration)
}

func TestBacklogIsReplayedAsFastAsTheNodeAllows(t *testing.T) {
	const busyDelay = 2 * maxTickDelay
	l := newPacedLog(time.Hour, 100)
	require.InEpsilon(t, minReplaySpeedup, l.measureSpeedup(5*time.Second, busyDelay), 0.02)
	l.measureSpeedup(5*time.Second, 0)
	require.InEpsilon(t, maxReplaySpeedup, l.measureSpeedup(time.Second, 0), 0.02)
	l.measureSpeedup(1500*time.Millisecond, busyDelay)
	require.InEpsilon(t, minReplaySpeedup, l.measureSpeedup(time.Second, busyDelay), 0.02)

	require.InEpsilon(t, 10*minReplaySpeedup, newPacedLog(time.Hour, 1).measureSpeedup(5*time.Second, busyDelay), 0.02, "a log with few records")
}

func TestPacingEndsWithTheBacklog(t *testing.T) {
	l := newPacedLog(time.Minute, 100)
	l.measureSpeedup(41*time.Second, time.Second)
	require.Equal(t, l.now, l.seal.Time)
	require.Empty(t, l.pace.pausedUntil)

	l = newPacedLog(startPacingAge/2, 100)
	l.measureSpeedup(TickInterval, time.Second)
	require.Equal(t, l.now, l.seal.Time, "a slow link is no backlog")
}

func TestClockThatStepsBackEndsAPause(t *testing.T) {
	l := newPacedLog(time.Hour, 100)
	l.measureSpeedup(time.Second, time.Second)
	require.True(t, l.pace.isPaused(l.now, txn.Stream{}))
	require.False(t, l.pace.isPaused(l.now.Add(-time.Minute), txn.Stream{}))
}
