package storage

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testRowsDirectory = testDirectory + "/" + RowsDirectory

// createCheckpoints is createCheckpoint with several records in the manifest.
func createCheckpoints(t *testing.T) (*vfs.MemFS, model) {
	fs, random, expected := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), model{}
	store := openTestStore(t, fs)
	for range 4 {
		var checkpoint Checkpoint
		checkpoint, expected = expected.generateCheckpoint(random)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
	}
	require.NoError(t, store.Close())
	return fs, expected
}

func listRowFiles(t *testing.T, fs vfs.FS, prefix string) []string {
	names, err := fs.List(testRowsDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// flipManifestBit changes the byte at the given percentage of the manifest's length.
func flipManifestBit(t *testing.T, fs vfs.FS, percentage int64) {
	file, err := fs.OpenReadWrite(fs.PathJoin(testRowsDirectory, slices.Max(listRowFiles(t, fs, "MANIFEST"))), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	data, offset := make([]byte, 1), info.Size()*percentage/100
	_, readError := file.ReadAt(data, offset)
	data[0] ^= 1
	_, writeError := file.WriteAt(data, offset)
	require.NoError(t, errors.Join(readError, writeError, file.Close()))
}

func requireOpeningKeepsRowFiles(t *testing.T, fs vfs.FS) {
	expected := listRowFiles(t, fs, "")
	for _, omitsPersonal := range []bool{true, false} {
		store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, OmitsPersonal: omitsPersonal})
		require.NoError(t, err)
		require.True(t, omitsPersonal || store.IsCorrupt())
		require.NoError(t, store.Close())
		require.Equal(t, expected, listRowFiles(t, fs, ""))
	}
}

func TestOpeningWithoutAMarkerKeepsTheRows(t *testing.T) {
	for _, prefix := range []string{"marker.manifest", "marker.format-version", "marker."} {
		fs, expected := createCheckpoints(t)
		names := listRowFiles(t, fs, prefix)
		for _, name := range names {
			require.NoError(t, fs.Rename(fs.PathJoin(testRowsDirectory, name), name))
		}
		requireOpeningKeepsRowFiles(t, fs)
		for _, name := range names {
			require.NoError(t, fs.Rename(name, fs.PathJoin(testRowsDirectory, name)))
		}
		expected.requireEqualStore(t, openReplaceable(t, fs).store.Load())
	}
}

func TestOpeningWithADamagedManifestKeepsTheRows(t *testing.T) {
	fs, expected := createCheckpoints(t)
	for percentage := range int64(100) {
		flipManifestBit(t, fs, percentage)
		requireOpeningKeepsRowFiles(t, fs)
		flipManifestBit(t, fs, percentage)
	}
	expected.requireEqualStore(t, openReplaceable(t, fs).store.Load())
}

func TestOpeningWithoutManifestAndStampKeepsTheRows(t *testing.T) {
	fs, _ := createCheckpoints(t)
	for percentage := range int64(100) {
		require.NoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, personalDirectory)))
		flipManifestBit(t, fs, percentage)
		requireOpeningKeepsRowFiles(t, fs)
		flipManifestBit(t, fs, percentage)
	}
}

func TestAcceptingValueLossKeepsTheRowsOfADamagedManifest(t *testing.T) {
	fs, _ := createCheckpoints(t)
	require.NoError(t, errors.Join(DiscardPersonalFiles(fs, testDirectory), DiscardPersonalFiles(fs, testDirectory)))
	flipManifestBit(t, fs, 90)
	expected := listRowFiles(t, fs, "")
	store := openReplaceable(t, fs)
	require.False(t, store.CanAcceptValueLoss())
	require.Error(t, store.AcceptValueLoss())
	require.Equal(t, expected, listRowFiles(t, fs, ""))
}
