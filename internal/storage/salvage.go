package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// salvageMarkerName is the file that exists while ResetKeepingValues empties the store.
	salvageMarkerName = "resetting-rows"
	salvageCacheBytes = 16 << 20
)

// HasValueFiles is personal.HasValueFiles. It may run concurrently with any method.
func (s *ReplaceableStore) HasValueFiles() (bool, error) {
	store := s.store.Load()
	mayHaveRowValues := store == nil || s.IsCorrupt() || store.personal.MayHaveRowValues()
	return personal.HasValueFiles(s.options.FS, s.getPath(personalDirectory), mayHaveRowValues)
}

// HasAllValues returns Checkpoint.HasAllValues of the newest checkpoint.
func (s *ReplaceableStore) HasAllValues() bool {
	store := s.store.Load()
	return store != nil && store.hasAllValues
}

// ResetKeepingValues leaves a store without rows whose state is IncompleteState, and returns the personal values that it had
// at this call and at earlier ones. The caller must remove their files before it writes another state. Reset removes them too.
func (s *ReplaceableStore) ResetKeepingValues() (*personal.Salvage, error) {
	err := s.closeAndMark(salvageMarkerName)
	if err == nil {
		err = s.removeRows()
	}
	if err == nil {
		err = s.openEmptiedStore()
	}
	if err != nil {
		return nil, fmt.Errorf("storage: remove the rows: %w", err)
	}
	blockCache := pebble.NewCache(salvageCacheBytes)
	defer blockCache.Unref()
	return personal.OpenSalvage(lsm.Options{FS: s.options.FS, Directory: s.getPath(personalDirectory), BlockCache: blockCache, Logger: s.options.Logger}, s.options.Cipher)
}

// removeRows ends with the removal of the marker.
func (s *ReplaceableStore) removeRows() error {
	fileSystem := s.options.FS
	if err := s.setValueFilesAside(); err != nil {
		return err
	}
	if err := errors.Join(filesync.RemoveDirectory(fileSystem, s.getPath(RowsDirectory)), s.syncDirectory(), s.claimSubdirectories()); err != nil {
		return err
	}
	store, err := Open(s.options)
	if err != nil {
		return err
	}
	if err := errors.Join(store.WriteCheckpoint(Checkpoint{State: []byte(IncompleteState)}), store.Close()); err != nil {
		return err
	}
	return errors.Join(fileSystem.Remove(s.getPath(salvageMarkerName)), s.syncDirectory())
}
