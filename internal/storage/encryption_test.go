package storage

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

var (
	fileKey, otherFileKey = filecipher.Key{1}, filecipher.Key{2}
	allRowsSpan           = txn.Span{Start: txn.Key{0}, End: txn.Key{0xFF}}
)

func openEncrypted(t *testing.T, fs vfs.FS, key filecipher.Key) *ReplaceableStore {
	store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20, Cipher: filecipher.New(key)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// requireOnlyEncryptedValues checks that no personal file has a plain value, and that key yields exactly the model's.
func (m model) requireOnlyEncryptedValues(t *testing.T, fs vfs.FS, key filecipher.Key) {
	model{}.requireNoOrphanValue(t, fs)
	const directory = testDirectory + "/personal/"
	decrypted := vfs.NewMem()
	require.NoError(t, decrypted.MkdirAll(directory, 0o700))
	output, err := decrypted.Create(directory+"plaintext", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if encryption, isEncrypted := personal.ParseEncryption(name); isEncrypted {
			file, err := fs.Open(directory + name)
			require.NoError(t, err)
			data, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			encryption.VisitCiphertexts(data, func(_ int, ciphertext []byte) { _, _ = output.Write(key.DecryptUnverified(ciphertext)) })
		}
	}
	require.NoError(t, output.Close())
	m.requireNoOrphanValue(t, decrypted)
}

// collectCrashes returns clones of memory from before each operation of run in the personal directory, and after the last.
func collectCrashes(memory *vfs.MemFS, run func(vfs.FS)) (crashes []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	run(errorfs.Wrap(lockedLinkFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, personalDirectory) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	return append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}))
}

func TestEncryptedStoreMatchesModel(t *testing.T) {
	fs, expected := createCheckpoint(t)
	random := rand.New(rand.NewPCG(2, 2))
	for range 4 {
		store := openEncrypted(t, fs, fileKey)
		for range 10 {
			var checkpoint Checkpoint
			checkpoint, expected = expected.generateCheckpoint(random)
			require.NoError(t, store.WriteCheckpoint(checkpoint))
			expected.requireEqualStore(t, store.store.Load())
			expected.requireOnlyEncryptedValues(t, fs, fileKey)
		}
		require.NoError(t, store.Close())
	}
}

func TestConversionAndNextCheckpointSurviveACrashAtEveryStep(t *testing.T) {
	memory, first := createCheckpoint(t)
	checkpoint, second := first.generateCheckpoint(rand.New(rand.NewPCG(2, 2)))
	crashes := collectCrashes(memory, func(fs vfs.FS) {
		store := openEncrypted(t, fs, fileKey)
		require.False(t, store.HasPlainFiles())
		first.requireOnlyEncryptedValues(t, memory.CrashClone(vfs.CrashCloneCfg{}), fileKey)
		require.NoError(t, errors.Join(store.WriteCheckpoint(checkpoint), store.Close()))
	})
	for _, fs := range crashes {
		store := openEncrypted(t, fs, fileKey)
		require.False(t, store.IsCorrupt())
		require.False(t, store.HasPlainFiles())
		expected := []model{1: first, 2: second}[store.store.Load().checkpointNumber]
		expected.requireEqualStore(t, store.store.Load())
		require.NoError(t, store.Close())
		expected.requireOnlyEncryptedValues(t, fs, fileKey)
	}
}

func TestWrongKeyIsRefusedAndChangesNoValue(t *testing.T) {
	fs, expected := createCheckpoint(t)
	require.NoError(t, openEncrypted(t, fs, fileKey).Close())
	for _, cipher := range []*filecipher.Cipher{nil, filecipher.New(otherFileKey)} {
		_, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, Cipher: cipher})
		wrongKey, isWrongKey := errors.AsType[*filecipher.WrongKeyError](err)
		require.True(t, isWrongKey, err)
		require.Equal(t, fileKey.GetID(), wrongKey.KeyID)
	}
	store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, OmitsPersonal: true})
	require.NoError(t, err)
	state, _, err := store.LoadState()
	require.NoError(t, err)
	require.Equal(t, "state 1", string(state))
	require.Len(t, collectScan(t, store.store.Load(), allRowsSpan, false, false, 100), len(expected.versions))
	require.NoError(t, store.Close())
	expected.requireEqualStore(t, openEncrypted(t, fs, fileKey).store.Load())
}

func TestDamagedCiphertextIsCorruptionAndIsRepaired(t *testing.T) {
	fs := vfs.NewMem()
	checkpoint, expected := model{}.generateCheckpoint(rand.New(rand.NewPCG(1, 1)))
	checkpoint.PersonalState, expected.number = nil, 0
	store := openEncrypted(t, fs, fileKey)
	require.NoError(t, errors.Join(store.WriteCheckpoint(checkpoint), store.Close()))
	corruptFiles(t, fs, personalDirectory, ".values", 0)

	store = openEncrypted(t, fs, fileKey)
	scanAll := func() error { return store.Scan(allRowsSpan, false, true, func(KeyVersion) bool { return true }) }
	require.ErrorIs(t, scanAll(), ErrCorrupt)
	keys, _, err := store.FindDamagedValues(allRowsSpan, 1<<30, 100)
	require.NoError(t, err)
	for _, key := range keys {
		isWritten, err := store.TryRepairValues(key, expected.versions[string(key)].Personal)
		require.NoError(t, err)
		require.True(t, isWritten)
	}
	require.NoError(t, errors.Join(store.Reopen(), scanAll()))
	expected.requireOnlyEncryptedValues(t, fs, fileKey)
}

func TestSalvageWithACipherReadsPlainAndEncryptedFiles(t *testing.T) {
	for _, isConverted := range []bool{false, true} {
		fs, expected := createCheckpoint(t)
		if isConverted {
			require.NoError(t, openEncrypted(t, fs, fileKey).Close())
		}
		require.NoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, RowsDirectory)))
		store := openEncrypted(t, fs, fileKey)
		require.Equal(t, !isConverted, store.HasPlainFiles())
		salvage, err := store.ResetKeepingValues()
		require.NoError(t, err)
		for key, version := range expected.versions {
			for reference, expectedValue := range version.Personal.All() {
				value, _, err := salvage.FindValue(txn.Key(key), reference)
				require.NoError(t, err)
				require.Equal(t, expectedValue, value)
			}
		}
		require.Equal(t, !isConverted, store.HasPlainFiles())
		require.NoError(t, errors.Join(salvage.Close(), store.Close(), DiscardPersonalFiles(fs, testDirectory)))
		names, err := fs.List(fs.PathJoin(testDirectory, personalDirectory))
		require.NoError(t, err)
		require.Equal(t, []string{"CHECKPOINT"}, names)
	}
}

func TestDiscardedStoreServesNothingAfterACrashAtEveryStep(t *testing.T) {
	require.NoError(t, DiscardPersonalFiles(vfs.NewMem(), testDirectory))
	memory, _ := createCheckpoint(t)
	store := openEncrypted(t, memory, fileKey)
	require.Error(t, DiscardPersonalFiles(memory, testDirectory), "the store is open")
	require.NoError(t, store.Close())
	crashes := collectCrashes(memory, func(fs vfs.FS) { require.NoError(t, DiscardPersonalFiles(fs, testDirectory)) })
	checkpoint, expected := model{}.generateCheckpoint(rand.New(rand.NewPCG(2, 2)))
	for index, fs := range crashes {
		if index < len(crashes)-1 {
			require.NoError(t, DiscardPersonalFiles(fs, testDirectory))
		}
		model{}.requireOnlyEncryptedValues(t, fs, fileKey)
		require.NoError(t, openEncrypted(t, fs, otherFileKey).Close())
		store := openEncrypted(t, fs, otherFileKey)
		state, _, err := store.LoadState()
		require.NoError(t, err)
		require.Equal(t, IncompleteState, string(state))
		require.ErrorIs(t, store.Scan(allRowsSpan, false, false, func(KeyVersion) bool { return true }), ErrCorrupt)
		hasValues, err := store.HasValueFiles()
		require.NoError(t, err)
		require.False(t, hasValues)
		require.False(t, store.HasPlainFiles())
		require.NoError(t, errors.Join(store.Reset(), store.WriteCheckpoint(checkpoint)))
		expected.requireEqualStore(t, store.store.Load())
		require.NoError(t, store.Close())
	}
}

func TestAcceptedValueLossKeepsTheRowsAfterACrashAtEveryStep(t *testing.T) {
	memory, expected := createCheckpoint(t)
	store := openEncrypted(t, memory, fileKey)
	require.False(t, store.CanAcceptValueLoss())
	require.NoError(t, store.WriteCheckpoint(Checkpoint{State: []byte("state"), PersonalState: []byte("personal"), HasAllValues: true}))
	require.NoError(t, errors.Join(store.Close(), DiscardPersonalFiles(memory, testDirectory)))
	crashes := collectCrashes(memory, func(fs vfs.FS) {
		store := openEncrypted(t, fs, otherFileKey)
		require.NoError(t, errors.Join(store.AcceptValueLoss(), store.Close()))
	})
	for _, fs := range crashes {
		store := openEncrypted(t, fs, otherFileKey)
		require.True(t, store.CanAcceptValueLoss())
		require.NoError(t, store.AcceptValueLoss())
		require.False(t, store.HasAllValues())
		state, personalState, err := store.LoadState()
		require.NoError(t, err)
		require.Equal(t, []string{"state", txn.LostValue}, []string{string(state), string(personalState)})

		rewrite := Checkpoint{Rows: collectScan(t, store.store.Load(), allRowsSpan, false, true, 100)}
		rewrite.State, rewrite.PersonalState = expected.getStates()
		for index, stored := range rewrite.Rows {
			require.Empty(t, stored.Personal)
			rewrite.Rows[index].Personal = expected.versions[string(stored.Key)].Personal
		}
		require.NoError(t, store.WriteCheckpoint(rewrite))
		expected.requireEqualStore(t, store.store.Load())
		require.NoError(t, store.Close())
		expected.requireOnlyEncryptedValues(t, fs, otherFileKey)
	}
}
