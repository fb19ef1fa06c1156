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
	successCount, compactionFailureCount := 0, 0
	for hasFailed := true; hasFailed; successCount++ {
		require.Less(t, compactionFailureCount, 100, "the checkpoint ignores the failure of sync %d", successCount)
		hasFailed = false
		t.Run(fmt.Sprint(successCount), func(t *testing.T) {
			fs, random := filesynctest.NewPageCacheFS(), rand.New(rand.NewPCG(1, 1))
			store := openReplaceable(t, fs)
			first, previous := model{}.generateCheckpoint(random)
			second, next := previous.generateCheckpoint(random)
			require.NoError(t, store.WriteCheckpoint(first))
			fs.ScheduleFailure(successCount)
			err := store.WriteCheckpoint(second)
			hasFailed = fs.CancelFailure()
			if !hasFailed {
				require.NoError(t, err)
				return
			}
			_ = store.Close()

			restarted := openTestStore(t, fs)
			if err == nil {
				require.EqualValues(t, 2, restarted.checkpointNumber, "the sync that failed was a compaction's")
				successCount, compactionFailureCount = successCount-1, compactionFailureCount+1
			} else {
				require.ErrorIs(t, err, syscall.EIO)
			}
			expected := map[uint64]model{1: previous, 2: next}[restarted.checkpointNumber]
			require.NoError(t, restarted.Close())
			require.NoError(t, fs.DropCache())
			expected.requireNoOrphanValue(t, fs)
			expected.requireEqualStore(t, openTestStore(t, fs))
		})
	}
	require.Greater(t, successCount, 6)
}
