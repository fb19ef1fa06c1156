package storage

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// The lengths of the values cover every amount of padding in the small slot sizes.
const movedValueCount, damagedValueIndex = 64, 7

func formatMovedValue(index int) string {
	return fmt.Sprintf("moved-%d.%s", index, strings.Repeat("x", index))
}

func buildMovedValueCheckpoint() Checkpoint {
	checkpoint := Checkpoint{State: []byte("state")}
	for index := range movedValueCount {
		reference := txn.Reference{Slot: uint32(index)}
		checkpoint.Rows = append(checkpoint.Rows, KeyVersion{Key: txn.NewKey(0, 1).AppendInt(int64(index)), Version: Version{
			Row: row.Row{}.AppendReference(reference), Personal: personal.Values(nil).Append(reference, []byte(formatMovedValue(index))),
		}})
	}
	return checkpoint
}

func damageMovedValue(t *testing.T, fs vfs.FS) {
	names, err := fs.List(testDirectory + "/personal")
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range names {
		file, err := fs.OpenReadWrite(testDirectory+"/personal/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(formatMovedValue(damagedValueIndex))); offset >= 0 {
			_, err = file.WriteAt([]byte("X"), int64(offset))
			require.NoError(t, err)
			damagedCount++
		}
		require.NoError(t, file.Close())
	}
	require.Equal(t, 1, damagedCount)
}

// requireMovedValues looks up all values under a key that the store has never had.
func requireMovedValues(t *testing.T, fs vfs.FS, cipher *filecipher.Cipher) {
	store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20, Cipher: cipher})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	salvage, err := store.ResetKeepingValues()
	require.NoError(t, err)
	for index := range movedValueCount {
		value, _, err := salvage.FindValue(txn.NewKey(0, 2).AppendInt(-1), txn.Reference{Slot: uint32(index)})
		if require.NoError(t, err); index == damagedValueIndex {
			require.Empty(t, string(value))
		} else {
			require.Equal(t, formatMovedValue(index), string(value))
		}
	}
	require.NoError(t, salvage.RemoveFiles())
	names, err := fs.List(testDirectory + "/personal")
	require.NoError(t, err)
	require.Equal(t, []string{"CHECKPOINT"}, names)
}

func TestSalvageVerifiesAPlainEntryWithoutItsKey(t *testing.T) {
	fs := vfs.NewMem()
	store := openTestStore(t, fs)
	require.NoError(t, store.WriteCheckpoint(buildMovedValueCheckpoint()))
	require.NoError(t, store.Close())
	damageMovedValue(t, fs)
	require.NoError(t, fs.RemoveAll(testDirectory+"/rows"))
	requireMovedValues(t, fs, nil)
}

// The test data is the result of buildMovedValueCheckpoint, written with version 2 of the personal store.
func TestSalvageVerifiesTheEntriesOfAnEarlierVersionWithoutTheirKeys(t *testing.T) {
	loadStore := func(t *testing.T) vfs.FS {
		fs := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, fs, "testdata/personal-version-2", testDirectory)
		require.NoError(t, err)
		damageMovedValue(t, fs)
		return fs
	}
	t.Run("the rows are lost after the upgrade", func(t *testing.T) {
		fs := loadStore(t)
		require.NoError(t, openTestStore(t, fs).Close())
		require.NoError(t, fs.RemoveAll(testDirectory+"/rows"))
		requireMovedValues(t, fs, nil)
	})
	t.Run("only the tables of the rows are left at the upgrade", func(t *testing.T) {
		fs := loadStore(t)
		names, err := fs.List(testDirectory + "/rows")
		require.NoError(t, err)
		for _, name := range names {
			if !strings.HasSuffix(name, ".sst") {
				require.NoError(t, fs.RemoveAll(testDirectory+"/rows/"+name))
			}
		}
		requireMovedValues(t, fs, nil)
	})
	t.Run("the upgrade encrypts a damaged entry", func(t *testing.T) {
		requireMovedValues(t, loadStore(t), filecipher.New(otherFileKey))
	})
}
