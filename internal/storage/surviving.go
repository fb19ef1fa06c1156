package storage

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/recordkey"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// SurvivingRows reads the shared part of rows whose files may be damaged. It changes no file of a data directory.
// The zero value has no rows.
type SurvivingRows struct {
	rows *lsm.Store
	// Damaged lists the keys that Scan cannot read, in ascending order. A bound may be shorter than any key.
	Damaged []txn.Span
	// NewestPositions has the highest position of each home's rows. Only MergeSurvivingTables sets it.
	NewestPositions map[txn.Home]txn.Position
}

// OpenSurvivingRows opens the checkpoint in directory, and returns its State.
func OpenSurvivingRows(fs vfs.FS, directory string) (_ *SurvivingRows, state []byte, _ error) {
	rows, err := lsm.OpenSurviving(fs, fs.PathJoin(directory, RowsDirectory), rowsFormatVersion)
	if err != nil {
		return nil, nil, err
	}
	if state, err = rows.GetRecord(stateRecord); err == nil && (state == nil || string(state) == IncompleteState) {
		err = errors.New("the files hold no complete checkpoint")
	}
	if err != nil {
		return nil, nil, errors.Join(err, rows.Close())
	}
	s := &SurvivingRows{rows: rows}
	for _, damaged := range rows.FindDamagedRanges(lsm.Range{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}) {
		s.Damaged = append(s.Damaged, txn.Span{Start: damaged.Start, End: damaged.End})
	}
	return s, state, nil
}

// Scan calls visit for the rows in span that are outside s.Damaged, in key order, until visit returns false.
func (s *SurvivingRows) Scan(span txn.Span, visit func(KeyVersion) bool) (err error) {
	proceed := s.rows != nil
	for _, damaged := range append(slices.Clip(s.Damaged), txn.Span{Start: span.End, End: span.End}) {
		if readable := span.Intersect(txn.Span{Start: span.Start, End: damaged.Start}); !readable.IsEmpty() && proceed && err == nil {
			err = s.rows.Scan(readable.Start, readable.End, false, func(key, value []byte) (bool, error) {
				version, _, err := decodeStoredVersion(key, bytes.Clone(value))
				proceed = err == nil && visit(KeyVersion{Key: bytes.Clone(key), Version: version})
				return proceed, err
			})
		}
		span = span.Intersect(txn.Span{Start: damaged.End, End: span.End})
	}
	return err
}

// Get returns the version at key, or the zero Version. It often succeeds within s.Damaged, because a Bloom filter excludes the damaged table.
func (s *SurvivingRows) Get(key txn.Key) (Version, error) {
	if s.rows == nil {
		return Version{}, nil
	}
	value, err := s.rows.Get(key)
	if value == nil || err != nil {
		return Version{}, err
	}
	version, _, err := decodeStoredVersion(key, value)
	return version, err
}

// Close releases the files.
func (s *SurvivingRows) Close() error { return s.rows.Close() }

// MergeSurvivingTables reads each table of the checkpoints in directories by itself, and stores the newest version that it finds of
// each row in scratchDirectory. A block that it cannot read may have replaced or deleted any of them. It also returns the newest
// State that it finds in each directory, or nil.
func MergeSurvivingTables(fs vfs.FS, directories []string, scratchDirectory string) (_ *SurvivingRows, states [][]byte, _ error) {
	merged, err := lsm.Open(lsm.Options{FS: fs, Directory: scratchDirectory, Logger: slog.New(slog.DiscardHandler)}, rowsFormatVersion)
	if err != nil {
		return nil, nil, err
	}
	surviving := &SurvivingRows{rows: merged, NewestPositions: map[txn.Home]txn.Position{}}
	for _, directory := range directories {
		var newest survivingTable
		for _, path := range listTables(fs, fs.PathJoin(directory, RowsDirectory)) {
			var table survivingTable
			if lsm.ScanSurvivingTable(fs, path, table.addEntry) != nil {
				continue
			}
			if err := table.mergeInto(merged); err != nil {
				return nil, nil, errors.Join(err, merged.Close())
			}
			for _, entry := range table.entries {
				home := txn.Key(entry.key).GetHome()
				surviving.NewestPositions[home] = txn.MaxPosition(surviving.NewestPositions[home], entry.position)
			}
			if table.state != nil && bytes.Compare(table.checkpointNumber, newest.checkpointNumber) >= 0 {
				newest = survivingTable{state: table.state, checkpointNumber: table.checkpointNumber}
			}
		}
		states = append(states, newest.state)
	}
	return surviving, states, nil
}

// listTables returns the paths of the tables in directory in the order of their creation, or none if it cannot be listed.
func listTables(fs vfs.FS, directory string) (paths []string) {
	names, _ := fs.List(directory)
	namesByNumber := map[int]string{}
	for _, name := range names {
		if number, err := strconv.Atoi(strings.TrimSuffix(name, ".sst")); err == nil {
			namesByNumber[number] = name
		}
	}
	for _, number := range slices.Sorted(maps.Keys(namesByNumber)) {
		paths = append(paths, fs.PathJoin(directory, namesByNumber[number]))
	}
	return paths
}

type survivingTable struct {
	entries                 []survivingEntry
	newestPosition          txn.Position
	state, checkpointNumber []byte
}

// survivingEntry is a deletion if value is nil.
type survivingEntry struct {
	key, value []byte
	position   txn.Position
}

func (t *survivingTable) addEntry(key, value []byte) {
	switch {
	case bytes.HasPrefix(key, recordkey.BuildPartKey(stateRecord, 0)):
		t.state = append(t.state, value...)
	case bytes.Equal(key, recordkey.BuildPartKey(numberRecord, 0)):
		t.checkpointNumber = value
	case txn.Key(key).GetHome() < txn.Global:
		version, _, _ := decodeStoredVersion(key, value)
		t.entries, t.newestPosition = append(t.entries, survivingEntry{key, value, version.Position}), txn.MaxPosition(t.newestPosition, version.Position)
	}
}

// mergeInto applies a deletion, which has no position, unless the stored row is newer than all rows of t.
func (t *survivingTable) mergeInto(merged *lsm.Store) error {
	var batch lsm.Batch
	for _, entry := range t.entries {
		value, err := merged.Get(entry.key)
		if err != nil {
			return err
		}
		if stored, _, _ := decodeStoredVersion(entry.key, value); !cmp.Or(entry.position, t.newestPosition, stored.Position).Less(stored.Position) {
			batch.Set(entry.key, entry.value)
		}
	}
	return merged.Commit(&batch)
}

// GetPersonalPath returns the subdirectory of directory that holds the personal values.
func GetPersonalPath(directory string) string {
	return vfs.Default.PathJoin(directory, personalDirectory)
}
