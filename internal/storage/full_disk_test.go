package storage

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The disk fills at each write of Open and of a checkpoint in turn. The failure must name its cause, must
// not count as corruption, and must leave the previous checkpoint or the new one.
func TestFullDiskIsReportedAndLosesNothing(t *testing.T) {
	original, previous := createCheckpoint(t)
	checkpoint, next := previous.generateCheckpoint(rand.New(rand.NewPCG(5, 5)))
	cloneAll := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	for allowedCount := int64(0); ; allowedCount++ {
		var mutex sync.Mutex
		var writeCount atomic.Int64
		memory := original.CrashClone(cloneAll)
		fs := errorfs.Wrap(lockedLinkFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch operation.Kind {
			case errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
				if writeCount.Add(1) > allowedCount {
					return syscall.ENOSPC
				}
			}
			return nil
		}))
		store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20})
		if err == nil {
			err = store.WriteCheckpoint(checkpoint)
			_ = store.Close()
		}
		mutex.Lock()
		recovered := openTestStore(t, memory.CrashClone(cloneAll))
		mutex.Unlock()
		map[uint64]model{1: previous, 2: next}[recovered.checkpointNumber].requireEqualStore(t, recovered)
		require.NoError(t, recovered.Close())
		if err == nil {
			require.EqualValues(t, 2, recovered.checkpointNumber)
			require.Greater(t, allowedCount, int64(20))
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "after %d writes", allowedCount)
		require.NotErrorIs(t, err, ErrCorrupt, "after %d writes", allowedCount)
		require.NotZero(t, recovered.checkpointNumber)
	}
}
