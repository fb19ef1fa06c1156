package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOwnStallIsNotTheSilenceOfAHome(t *testing.T) {
	x, err := New(testStartTime, newTestConfig(func(message.Message) {}))
	require.NoError(t, err)
	now := testStartTime.Add(time.Minute)
	require.Equal(t, maxTickGap, x.GetHomeHealth(now, 0).Silence, "before the first tick after the stall")
	require.NoError(t, x.Tick(now))
	require.Equal(t, maxTickGap, x.GetHomeHealth(now, 0).Silence)

	for range time.Second / TickInterval {
		now = now.Add(TickInterval)
		require.NoError(t, x.Tick(now))
	}
	require.Equal(t, maxTickGap+time.Second, x.GetHomeHealth(now, 0).Silence)
}

func TestEraScheduleReachesTheLogReplicasOfOtherZones(t *testing.T) {
	recipients := map[txn.NodeID]bool{}
	x, err := New(testStartTime, newTestConfig(func(m message.Message) {
		if m.Kind == message.EraSchedule {
			recipients[m.To] = true
		}
	}))
	require.NoError(t, err)
	expected := map[txn.NodeID]bool{1: true, 2: true, 3: true}
	require.NoError(t, x.appendGlobalBatch(testStartTime, &txn.Batch{Sequence: 1, Seal: txn.Seal{Era: 1, Time: testStartTime.Add(time.Second)}}))
	require.Equal(t, expected, recipients, "before the era starts")

	clear(recipients)
	require.NoError(t, x.Tick(testStartTime.Add(eraScheduleInterval)))
	require.Equal(t, expected, recipients, "after eraScheduleInterval")
}
