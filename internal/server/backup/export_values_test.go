package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// An erasure just below the backup's position hands the export values that the row at that position no longer refers
// to. No purge would find them, since a row without a reference does not count as erased.
func TestExportDropsTheValuesOfARowWithoutReferences(t *testing.T) {
	added := archive.Row{
		Key: txn.NewKey(0, 100).AppendInt(1), Row: row.Row{}.AppendNull(),
		Values: personal.Values{}.Append(txn.Reference{Slot: 1}, []byte("canary")),
	}
	require.NoError(t, (&export{Agent: &Agent{}}).addValuesLocked(nil, &added, nil))
	require.Empty(t, added.Values)
}

// A node deletes the rows of the buckets that have moved away. Its snapshot may have older versions of them than their owner writes.
func TestExportWritesNoReplacedRowOfAnotherOwner(t *testing.T) {
	store, err := storage.OpenReplaceable(storage.Options{FS: vfs.NewMem(), Directory: "data"})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	e := &export{
		Agent: &Agent{Config: Config{Self: 1}}, writtenKeys: map[string]bool{},
		catalog: newTestDatabase(t, "CREATE TABLE people (home region, id int, name personal.text, PRIMARY KEY (home, id))").loadCatalog(),
		zone:    placement.NewBucketMaps(placement.NewUniformTopology(testRegions, 1, 2)).GetZoneMap(1, 0),
	}
	var stored, deleted []storage.KeyVersion
	var expected []archive.Row
	for id := range int64(8) {
		key, reference := txn.NewKey(0, e.catalog.ListTables()[0].ID).AppendInt(id), txn.Reference{Slot: 1}
		version := storage.Version{Row: row.Row{}.AppendReference(reference), Personal: personal.Values{}.Append(reference, []byte("name"))}
		stored, deleted = append(stored, storage.KeyVersion{Key: key, Version: version}), append(deleted, storage.KeyVersion{Key: key})
		if e.ownsKey(key) {
			expected = append(expected, archive.Row{Key: key, Row: version.Row})
		}
	}
	require.True(t, 0 < len(expected) && len(expected) < len(stored))
	require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: stored}))
	e.replaced, err = store.Watch(storage.WatchOptions{KeepsReplacedValues: true})
	require.NoError(t, err)
	e.watcher, err = store.Watch(storage.WatchOptions{KeepsSnapshot: true})
	require.NoError(t, err)
	defer e.watcher.Close()
	require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: deleted}))

	rows, err := e.takeReplacedRowsLocked()
	require.NoError(t, err)
	require.Equal(t, expected, rows)
	keys, err := e.replaced.ListReplacedKeys()
	require.NoError(t, err)
	require.Len(t, keys, len(expected), "the values of the other rows must leave the memory")
}

func TestExportKeepsTheMarkerOfALostValueThatIsOverwritten(t *testing.T) {
	store, err := storage.OpenReplaceable(storage.Options{FS: vfs.NewMem(), Directory: "data"})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	key, lost, dropped := txn.NewKey(0, 100).AppendInt(1), txn.Reference{Slot: 1}, txn.Reference{Slot: 2}
	version := storage.Version{Row: row.Row{}.AppendReference(lost), Personal: personal.Values{}.Append(lost, []byte(txn.LostValue))}
	require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{{Key: key, Version: version}}}))
	e := &export{Agent: &Agent{}}
	e.replaced, err = store.Watch(storage.WatchOptions{KeepsReplacedValues: true})
	require.NoError(t, err)
	defer e.replaced.Close()
	require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{{Key: key}}}))

	reader := e.replaced.OpenVersionReader()
	defer reader.Close()
	added, lostReferences := archive.Row{Key: key, Row: version.Row.AppendReference(dropped)}, map[txn.Reference]bool{}
	require.NoError(t, e.addValuesLocked(reader, &added, lostReferences))
	addSuperseded := func(reference txn.Reference) error {
		return e.addRecoveredValue(&added, valuesearch.Recovery{Key: key, Reference: reference, Status: valuesearch.ValueSuperseded}, lostReferences[reference])
	}
	require.NoError(t, addSuperseded(lost))
	require.Equal(t, version.Personal, added.Values)
	require.ErrorIs(t, addSuperseded(dropped), errValueLost)
}

// The command starts a backup again only after storage.ErrTooManyChanges.
func TestExportBlamesAMissingValueOnTheOverflowOfItsWatcher(t *testing.T) {
	store, err := storage.OpenReplaceable(storage.Options{FS: vfs.NewMem(), Directory: "data"})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	e := &export{Agent: &Agent{}}
	e.replaced, err = store.Watch(storage.WatchOptions{KeepsReplacedValues: true})
	require.NoError(t, err)
	defer e.replaced.Close()
	reference := txn.Reference{Slot: 1}
	version := storage.Version{Row: row.Row{}.AppendReference(reference), Personal: personal.Values{}.Append(reference, make([]byte, 1<<20))}
	added := archive.Row{Row: version.Row}
	for id := int64(0); err == nil; id++ {
		added.Key = txn.NewKey(0, 100).AppendInt(id)
		require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{{Key: added.Key, Version: version}}}))
		require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{{Key: added.Key}}}))
		_, err = e.replaced.ListReplacedKeys()
		require.Less(t, id, int64(1000), "the watcher must overflow")
	}
	recovery := valuesearch.Recovery{Key: added.Key, Reference: reference, Status: valuesearch.ValueSuperseded}
	require.ErrorIs(t, e.addRecoveredValue(&added, recovery, false), storage.ErrTooManyChanges)
}
