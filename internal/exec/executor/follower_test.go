package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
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
