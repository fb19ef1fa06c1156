package storage

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func openReplaceable(t *testing.T, fs vfs.FS) *ReplaceableStore {
	store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// createCheckpoint returns a file system with a closed store, and the store's content.
func createCheckpoint(t *testing.T) (*vfs.MemFS, model) {
	fs := vfs.NewCrashableMem()
	store := openTestStore(t, fs)
	checkpoint, expected := model{}.generateCheckpoint(rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	require.NoError(t, store.Close())
	return fs, expected
}

func invertMiddleBytes(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	for i := len(data) / 4; i < len(data)/2; i++ {
		data[i] ^= 0xFF
	}
	if file, err = fs.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// Whichever file is corrupt or missing, the store opens, and either reads correctly or asks for a snapshot.
func TestCorruptOrMissingFileIsDetectedAndReset(t *testing.T) {
	original, expected := createCheckpoint(t)
	paths := []string{testDirectory + "/rows", testDirectory + "/personal"}
	for _, directory := range paths {
		names, err := original.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			paths = append(paths, directory+"/"+name)
		}
	}
	detectedCount := 0
	for _, path := range paths {
		for _, corrupt := range []func(vfs.FS, string) error{vfs.FS.RemoveAll, invertMiddleBytes} {
			fs := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
			if err := corrupt(fs, path); err != nil {
				require.False(t, strings.HasSuffix(path, ".sst"), "only a directory cannot be rewritten: %v", err)
				continue
			}
			store := openReplaceable(t, fs)
			scanError := store.Scan(txn.Span{Start: txn.Key{0}, End: txn.Key{0xFF}}, false, true, func(KeyVersion) bool { return true })
			state, _, err := store.LoadState()
			require.NoError(t, err, path)
			if string(state) != IncompleteState {
				require.NoError(t, scanError, path)
				expected.requireEqualStore(t, store.store.Load())
				continue
			}
			detectedCount++
			require.ErrorIs(t, store.WriteCheckpoint(Checkpoint{}), ErrCorrupt, path)
			require.NoError(t, store.Reset(), path)
			model{}.requireEqualStore(t, store.store.Load())
			require.NoError(t, store.WriteCheckpoint(Checkpoint{}), path)
		}
	}
	require.Greater(t, detectedCount, 8)
}

func TestSystemErrorIsNotCorruption(t *testing.T) {
	memory, _ := createCheckpoint(t)
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock {
			return syscall.EAGAIN
		}
		return nil
	}))
	_, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory})
	require.ErrorIs(t, err, syscall.EAGAIN)
}

func TestCrashDuringResetLeavesTheStoreUnchangedOrEmpty(t *testing.T) {
	memory, expected := createCheckpoint(t)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(2, 2))
	store := openReplaceable(t, errorfs.Wrap(lockedLinkFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpRemoveAll {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	require.NoError(t, store.Reset())
	require.NoError(t, store.Close())
	countsByNumber := map[uint64]int{}
	for _, fs := range crashes {
		recovered := openReplaceable(t, fs).store.Load()
		require.NotNil(t, recovered)
		countsByNumber[recovered.checkpointNumber]++
		[]model{{}, expected}[recovered.checkpointNumber].requireEqualStore(t, recovered)
	}
	require.Len(t, countsByNumber, 2)
}
