package personal

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

func TestSubjectStaysInFewFilesAndFewHolesAreNotRefilled(t *testing.T) {
	const subjectCount, checkpointCount = 200, 200
	fs := vfs.NewMem()
	rows, err := lsm.Open(lsm.Options{FS: fs, Directory: "rows", Logger: slog.New(slog.DiscardHandler)}, 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, rows.Close()) }()
	store, err := OpenStore(fs, "personal", nil, rows, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	store.fileBytes = 8 << 10
	contents := Values{}.Append(txn.Reference{Slot: 1}, []byte("a value"))
	number, locators := uint64(0), map[int][]Locator{}
	writeCheckpoint := func(released []Locator) {
		number++
		update := store.NewUpdate(number)
		for _, locator := range released {
			_, err := update.ApplyChange(txn.NewKey(0, 1), Change{Previous: locator})
			require.NoError(t, err)
		}
		for subject := range subjectCount {
			locator, err := update.ApplyChange(txn.NewKey(0, 1).AppendInt(int64(subject)).AppendInt(int64(number)), Change{Contents: contents})
			require.NoError(t, err)
			locators[subject] = append(locators[subject], locator)
		}
		require.NoError(t, update.Prepare(nil, &lsm.Batch{}))
		require.NoError(t, update.Finish())
	}
	for range checkpointCount {
		writeCheckpoint(nil)
	}
	subjectFiles := map[uint32]bool{}
	for _, locator := range locators[0] {
		subjectFiles[locator.file] = true
	}
	require.Greater(t, len(store.files), 150)
	require.Less(t, len(subjectFiles), len(store.files)/5)

	first := locators[0][0]
	writeCheckpoint([]Locator{first})
	writeCheckpoint(nil)
	require.Equal(t, []uint32{first.slot}, store.files[first.file].freeSlots)
}
