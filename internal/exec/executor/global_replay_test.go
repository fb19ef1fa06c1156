package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const queuedEraCount, queuedRowBytes = 200, 1 << 20

// newExecutorBehindGlobalLog queues queuedEraCount global writes of queuedRowBytes each. In runTicks, the homes stay in era 0, and
// advance at speed times the rate of the clock.
func newExecutorBehindGlobalLog(t *testing.T) (_ *Executor, runTicks func(duration time.Duration, speed int)) {
	const tickInterval = 100 * time.Millisecond
	config := newTestConfig(func(message.Message) {})
	config.CacheBytes = 1 << 20
	config.Evaluate = func(_ *globallog.Snapshot, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
		return nil, true, store.Put(txn.NewKey(txn.Global, 100), make(row.Row, queuedRowBytes))
	}
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	record, replay := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: 1}, Homes: txn.NewHomeSet(txn.Global)}}, &x.followers.globalReplay
	for era := txn.Era(1); era <= queuedEraCount; era++ {
		batch := txn.Batch{Sequence: uint64(era), Seal: txn.Seal{Era: era, Time: testStartTime + txn.Time(era)}, Entries: []txn.Entry{{Record: record.Encode()}}}
		replay.queue = append(replay.queue, feed.Delivery{Batch: batch})
	}
	now, seal := testStartTime, txn.Seal{Time: testStartTime.Add(-time.Hour)}
	return x, func(duration time.Duration, speed int) {
		for range duration / tickInterval {
			now, seal.Time = now.Add(tickInterval), seal.Time.Add(time.Duration(speed)*tickInterval)+1
			for home := range config.Topology.GetHomes().All() {
				require.NoError(t, x.shards.Append(txn.Stream{Home: home}, &txn.Batch{Seal: seal}, nil))
			}
			require.NoError(t, x.Tick(now))
			require.NoError(t, x.Run(now))
		}
	}
}

// The homes stay in era 0, either because they are stalled, or while they replay a long backlog.
func TestGlobalReplayExceedsItsBoundOnlyInStepsAndForStalledHomes(t *testing.T) {
	for name, replaySpeed := range map[string]int{"stalled": 0, "catching up": 10} {
		t.Run(name, func(t *testing.T) {
			x, runTicks := newExecutorBehindGlobalLog(t)
			runTicks(2*globalReplayTimeout+time.Second, replaySpeed)
			maxBytes := getMaxEraBytes(x.shards) + 2*queuedRowBytes
			if replaySpeed == 0 {
				maxBytes += maxBytes / 3
			}
			require.Less(t, x.history.MeasureSupersededBytes(), maxBytes)
			runTicks(time.Minute, 1)
			require.EqualValues(t, queuedEraCount, x.history.GetNewestEra(), "a region that is cut off from the global log never leaves its era")
		})
	}
}

func TestGlobalReplayWaitsForALongTransactionOfTheOldestEra(t *testing.T) {
	x, runTicks := newExecutorBehindGlobalLog(t)
	x.shards.EstimateStepCount = func([]byte) int { return 1 << 30 }
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: 2}, Homes: txn.NewHomeSet(0)}}
	record.Footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(0, 1).AppendInt(1)}}
	batch := txn.Batch{Seal: txn.Seal{Time: testStartTime.Add(-time.Hour)}, Entries: []txn.Entry{{Record: record.Encode()}}}
	require.NoError(t, x.shards.Append(txn.Stream{}, &batch, nil))
	runTicks(12*globalReplayTimeout, 0)
	require.Less(t, x.history.MeasureSupersededBytes(), getMaxEraBytes(x.shards)+2*queuedRowBytes)

	jobs := x.TakeWork().Jobs
	require.Len(t, jobs, 1)
	jobs[0].Run()
	x.FinishJob(jobs[0])
	runTicks(time.Minute, 1)
	require.EqualValues(t, queuedEraCount, x.history.GetNewestEra())
}
