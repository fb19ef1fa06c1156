package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestOffloadLevelFollowsTheUtilizationOfTheConsumer(t *testing.T) {
	var controller offloadController
	now, load, handoffWait := time.Unix(1, 0), offloadLoad{}, time.Millisecond
	runFor := func(duration time.Duration, busyPercent int) (level int) {
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(time.Millisecond)
			load = offloadLoad{load.busyTime + time.Duration(busyPercent)*time.Millisecond/100, load.waitTime + handoffWait, load.waitCount + 1}
			level = controller.updateLevel(now, load)
		}
		return level
	}
	require.Zero(t, runFor(time.Second, 35))
	require.Equal(t, shard.MaxOffloadLevel, runFor(time.Second, 60))
	require.Equal(t, shard.MaxOffloadLevel, runFor(time.Second, 30))
	require.Zero(t, runFor(time.Second, 10))
	require.Equal(t, shard.MaxOffloadLevel, runFor(time.Second, 60))
	handoffWait = 5 * time.Millisecond
	require.Zero(t, runFor(time.Second, 60))
}
