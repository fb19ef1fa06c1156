package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestValuesSurviveTheRemovalOfTheRowsAndACrashDuringIt(t *testing.T) {
	memory, expected := createCheckpoint(t)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(2, 2))
	store := openReplaceable(t, memory)
	for range 10 {
		var checkpoint Checkpoint
		checkpoint, expected = expected.generateCheckpoint(random)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
	}
	require.NoError(t, store.Close())
	store = openReplaceable(t, errorfs.Wrap(lockedLinkFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpRemoveAll || operation.Kind == errorfs.OpRename {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	salvage, err := store.ResetKeepingValues()
	require.NoError(t, err)
	require.NoError(t, salvage.Close())
	require.NoError(t, store.Close())

	for _, fs := range append(crashes, memory) {
		store := openReplaceable(t, fs)
		state, _, err := store.LoadState()
		if require.NoError(t, err); string(state) != IncompleteState {
			expected.requireEqualStore(t, store.store.Load())
		}
		salvage, err := store.ResetKeepingValues()
		require.NoError(t, err)
		for key, version := range expected.versions {
			for reference := range version.Row.IterateReferences() {
				expectedValue, _ := version.Personal.Find(reference)
				value, _, err := salvage.FindValue(txn.Key(key), reference)
				require.NoError(t, err)
				require.Equal(t, expectedValue, value)
			}
		}
		require.NoError(t, salvage.RemoveFiles())
		model{}.requireNoOrphanValue(t, fs)
	}
}

func TestSalvageVerifiesEachValue(t *testing.T) {
	const shared, corrupt, pending = 0, 1, 2
	values := []string{"shared-value", "corrupt-value", "pending-value"}
	buildValues := func(slot uint32) personal.Values {
		return personal.Values(nil).Append(txn.Reference{Slot: slot}, []byte(values[slot]))
	}
	keys, fs := listTestKeys(), vfs.NewMem()
	var checkpoint Checkpoint
	(*codec.Writer)(&checkpoint.PersonalState).PutBytes(buildValues(pending))
	for i, slot := range []uint32{corrupt, shared, shared} {
		checkpoint.Rows = append(checkpoint.Rows, KeyVersion{Key: keys[i], Version: Version{Row: row.Row{}.AppendReference(txn.Reference{Slot: slot}), Personal: buildValues(slot)}})
	}
	store := openReplaceable(t, fs)
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	file, err := fs.OpenReadWrite(testDirectory+"/personal/0000000001.values", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("X"), int64(bytes.Index(data, []byte(values[corrupt]))))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	salvage, err := store.ResetKeepingValues()
	require.NoError(t, err)
	values[corrupt] = ""
	for slot, expected := range values {
		value, _, err := salvage.FindValue(keys[0], txn.Reference{Slot: uint32(slot)})
		require.NoError(t, err)
		require.Equal(t, expected, string(value))
	}
	require.NoError(t, salvage.Close())
}

// The reference makes each entry a list of two strings, like a state. One key in 4,096 then gives it a state's checksum.
func TestSalvageFindsAnEntryThatResemblesAState(t *testing.T) {
	const value, rowCount = "value", 30_000
	var checkpoint Checkpoint
	var references []txn.Reference
	for id := range uint64(rowCount) {
		reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: id << 16}, Slot: 1}
		values := personal.Values{}.Append(reference, []byte(value))
		values[2] = byte(len(values) - 3)
		for reference = range values.All() {
			references = append(references, reference)
		}
		version := Version{Row: row.Row{}.AppendReference(reference), Personal: values}
		checkpoint.Rows = append(checkpoint.Rows, KeyVersion{txn.NewKey(0, 1).AppendInt(int64(id)), version})
	}
	store := openReplaceable(t, vfs.NewMem())
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	salvage, err := store.ResetKeepingValues()
	require.NoError(t, err)
	defer func() { require.NoError(t, salvage.Close()) }()
	for i, reference := range references {
		found, _, err := salvage.FindValue(checkpoint.Rows[i].Key, reference)
		require.NoError(t, err)
		require.Equal(t, value, string(found), i)
	}
}
