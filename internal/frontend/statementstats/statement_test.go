package statementstats

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

func recordText(table *Table, text string, duration time.Duration) {
	table.Record(table.Resolve("app", text), 0, Execution{Duration: duration})
}

func TestUniqueStatementsDoNotEvictASlowOne(t *testing.T) {
	var table Table
	recordText(&table, "slow", time.Second)
	for i := range 3 * maxStatementCount {
		recordText(&table, strings.Repeat("é", maxTextLength)+fmt.Sprint(i), time.Millisecond)
	}
	statements := mergeStatements(table.ListStatements())
	require.InDelta(t, maxStatementCount-evictionCount/2, len(statements), evictionCount/2)
	require.Equal(t, "slow", statements[0].Text)
	require.Equal(t, strings.Repeat("é", maxTextLength/2-2)+ellipsis, statements[1].Text)
}

func TestRatesCoverTheLastTwoSamples(t *testing.T) {
	var s Statistics
	recordText(&s.Table, "earlier", time.Minute)
	s.TakeSample(5 * time.Second)
	for i := range 100 {
		s.Table.Record(s.Table.Resolve(fmt.Sprint(i/50), fmt.Sprint(i%50)), uint32(i), Execution{Duration: time.Duration(i%50) * time.Second, RetryCount: 2, HasFailed: true})
	}
	s.TakeSample(10 * time.Second)
	top := s.ListTop(nil, 13*time.Second)
	statements := MergeTops(top, top).Statements
	require.Len(t, statements, busiestCount+slowestCount)
	require.Equal(t, Load{Calls: 0.5, Seconds: 24.5, Retries: 1, Errors: 0.5}, statements[0].Rate)
	require.Equal(t, "earlier", statements[busiestCount].Text)
	require.Zero(t, statements[busiestCount].Rate)
}

func newFootprint(ids ...int64) *txn.Footprint {
	var footprint txn.Footprint
	for i, id := range ids {
		footprint.Keys = append(footprint.Keys, txn.KeyAccess{Key: txn.NewKey(0, catalog.FirstRelationID+txn.RelationID(i)).AppendInt(id), Mode: txn.Write})
	}
	return &footprint
}

func TestOnlyOverlappingWritesOfOneKeyConflict(t *testing.T) {
	var contention Contention
	first, second := Observer{Contention: &contention, RequestStart: time.Second}, Observer{Contention: &contention, RequestStart: 1500 * time.Millisecond}
	first.recordAttemptAt(Attempt{Footprint: newFootprint(1, 1), HasConflict: true, NeedsRetry: true}, 1100*time.Millisecond)
	first.recordAttemptAt(Attempt{Footprint: newFootprint(1, 1), HasConflict: true}, 1200*time.Millisecond)
	require.EqualValues(t, 1, first.RetryCount)
	first.RequestStart = 1300 * time.Millisecond
	first.recordAttemptAt(Attempt{Footprint: newFootprint(1, 1)}, 1600*time.Millisecond)
	require.Empty(t, contention.relations)
	second.recordAttemptAt(Attempt{Footprint: newFootprint(2, 1)}, 1700*time.Millisecond)
	require.Equal(t, map[txn.RelationID]*relationCounter{catalog.FirstRelationID + 1: {conflictCount: 1}}, contention.relations)
}

func TestResentSignalIsAppliedOnce(t *testing.T) {
	var region *Region
	var replyCount, signalCount atomic.Int32
	region = NewRegion(1, placement.NewUniformTopology([]string{"eu"}, 1, 1), func(m message.Message) {
		if m.From = 1; m.Kind == message.StatisticsRequest || replyCount.Add(1) > 1 {
			_ = region.Receive(m)
		}
	})
	go func() {
		_ = region.Run(t.Context(), func(pgcatalog.StatisticsRequest) (reply pgcatalog.StatisticsReply) {
			signalCount.Add(1)
			return reply
		})
	}()
	reply, askError := region.Ask(pgcatalog.StatisticsRequest{Action: pgcatalog.CancelSession, ProcessID: 7}, func() error { return nil })
	require.NoError(t, askError)
	require.Zero(t, reply.SilentNodeCount)
	require.EqualValues(t, 1, signalCount.Load())
}

// newRequestRecorder returns a function that does what a session does for one prepared statement.
func newRequestRecorder(table *Table, stripeIndex uint32) func() {
	var activity Activity
	statement := table.Record(table.Resolve("app", "SELECT $1"), 0, Execution{})
	return func() {
		activity.StartStatement(statement, 1)
		table.Record(statement, stripeIndex, Execution{Duration: time.Millisecond, RowCount: 1})
		activity.AwaitClient(Idle, "", 2)
	}
}

func TestRecordingAllocatesNothing(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(100, newRequestRecorder(&Table{}, 0)))
	observer, attempt := Observer{Contention: &Contention{}}, Attempt{Footprint: newFootprint(1, 2, 3)}
	require.Zero(t, testing.AllocsPerRun(100, func() { observer.RecordAttempt(attempt) }))
}

func BenchmarkRequest(b *testing.B) {
	var table Table
	var sessionCount atomic.Uint32
	b.RunParallel(func(iterations *testing.PB) {
		for recordRequest := newRequestRecorder(&table, sessionCount.Add(1)); iterations.Next(); {
			recordRequest()
		}
	})
}

func TestAskStopsAtTheDeadline(t *testing.T) {
	requestCount := 0
	region := NewRegion(1, placement.NewUniformTopology([]string{"eu"}, 1, 1), func(message.Message) { requestCount++ })
	_, err := region.Ask(pgcatalog.StatisticsRequest{Action: pgcatalog.CancelSession, ProcessID: 7}, func() error { return os.ErrDeadlineExceeded })
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, requestCount, sendCount)
}
