package storage

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync/filesynctest"
)

// Each sync of a checkpoint fails in turn. The restarted node reports the checkpoint that it opens as durable
// and purged, so a reboot must leave that checkpoint, and no other personal value.
func TestCheckpointOpenedAfterAFailedSyncIsDurable(t *testing.T) {
	successCount := 0
	for hasFailed := true; hasFailed; successCount++ {
		hasFailed = false
		t.Run(fmt.Sprint(successCount), func(t *testing.T) {
			fs, random := filesynctest.NewPageCacheFS(), rand.New(rand.NewPCG(1, 1))
			store := openReplaceable(t, fs)
			first, previous := model{}.generateCheckpoint(random)
			second, next := previous.generateCheckpoint(random)
			require.NoError(t, store.WriteCheckpoint(first))
			fs.ScheduleFailure(successCount)
			err := store.WriteCheckpoint(second)
			fs.ScheduleFailure(-1)
			if err == nil {
				return
			}
			require.ErrorIs(t, err, syscall.EIO)
			hasFailed, _ = true, store.Close()

			restarted := openTestStore(t, fs)
			expected := map[uint64]model{1: previous, 2: next}[restarted.checkpointNumber]
			require.NoError(t, restarted.Close())
			require.NoError(t, fs.DropCache())
			expected.requireNoOrphanValue(t, fs)
			expected.requireEqualStore(t, openTestStore(t, fs))
		})
	}
	require.Greater(t, successCount, 6)
}
