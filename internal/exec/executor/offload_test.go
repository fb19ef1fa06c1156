package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestOffloadLevelFollowsTheUtilizationOfTheConsumer(t *testing.T) {
	var controller offloadController
	now, busyTime := time.Unix(1, 0), time.Duration(0)
	runFor := func(duration time.Duration, busyPercent int) (level int) {
		for end := now.Add(duration); now.Before(end); {
			now, busyTime = now.Add(time.Millisecond), busyTime+time.Duration(busyPercent)*time.Millisecond/100
			level = controller.updateLevel(now, busyTime)
		}
		return level
	}
	require.Zero(t, runFor(time.Second, 35))
	require.Equal(t, shard.MaxOffloadLevel, runFor(time.Second, 60))
	require.Equal(t, shard.MaxOffloadLevel, runFor(time.Second, 30))
	require.Zero(t, runFor(time.Second, 10))
}
