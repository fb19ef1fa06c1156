package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// pebbleLockName is the file that an open store locks in RowsDirectory.
const pebbleLockName = "LOCK"

// DiscardPersonalFiles durably deletes all personal values of the closed store in directory, and needs no key. It may be repeated after
// a crash. The rows stay until a snapshot arrives, but a ReplaceableStore serves none of them, and its state is IncompleteState.
func DiscardPersonalFiles(fileSystem vfs.FS, directory string) error {
	lockPath := fileSystem.PathJoin(directory, RowsDirectory, pebbleLockName)
	if _, err := fileSystem.Stat(lockPath); !errors.Is(err, fs.ErrNotExist) {
		lock, err := fileSystem.Lock(lockPath)
		if err != nil {
			return fmt.Errorf("storage: lock %s: %w", lockPath, err)
		}
		defer func() { _ = lock.Close() }()
	}
	if err := personal.DiscardFiles(fileSystem, fileSystem.PathJoin(directory, personalDirectory)); err != nil {
		return fmt.Errorf("storage: discard the personal values in %s: %w", directory, err)
	}
	return nil
}

// CanAcceptValueLoss reports whether the store has rows from before DiscardPersonalFiles, and has had no call of AcceptValueLoss since
// OpenReplaceable. It may run concurrently with any method.
func (s *ReplaceableStore) CanAcceptValueLoss() bool {
	if s.hasAcceptedValueLoss.Load() {
		return false
	}
	if corruption := s.corruption.Load(); corruption != nil {
		return errors.Is(*corruption, personal.ErrDiscarded)
	}
	store := s.store.Load()
	return store != nil && store.personal.HasAbandonedValues()
}

// HasAcceptedValueLoss reports whether AcceptValueLoss has been called. It may run concurrently with any method.
func (s *ReplaceableStore) HasAcceptedValueLoss() bool { return s.hasAcceptedValueLoss.Load() }

// AcceptValueLoss makes those rows a checkpoint again, which lacks their personal values. CanAcceptValueLoss must hold.
func (s *ReplaceableStore) AcceptValueLoss() error {
	if s.hasAcceptedValueLoss.Store(true); !s.IsCorrupt() {
		return nil
	}
	options := lsm.Options{FS: s.options.FS, Directory: s.getPath(RowsDirectory), DisableCompression: s.options.DisableCompression, Logger: s.options.Logger}
	rows, checkpointNumber, err := openRows(options, s.getPath(personalDirectory))
	if err != nil {
		return s.classifyError(err)
	}
	var batch lsm.Batch
	batch.SetRecord(allValuesRecord, nil)
	err = personal.AbandonValues(options.FS, s.getPath(personalDirectory), rows, checkpointNumber, &batch)
	if err = errors.Join(err, rows.Close()); err != nil {
		return s.classifyError(err)
	}
	return s.Reopen()
}

// HasPlainFiles reports whether a file may hold a personal value that is not encrypted. With Options.Cipher, that lasts only
// while a corrupt store keeps its files. It may run concurrently with any method, and stays false once it is.
func (s *ReplaceableStore) HasPlainFiles() bool {
	s.fileNamesMutex.Lock()
	defer s.fileNamesMutex.Unlock()
	s.isEncrypted = s.isEncrypted || s.options.Cipher != nil && !personal.HasPlainFiles(s.options.FS, s.getPath(personalDirectory))
	return !s.isEncrypted
}

// setValueFilesAside excludes HasPlainFiles, whose listing could miss a file that is being renamed.
func (s *ReplaceableStore) setValueFilesAside() error {
	s.fileNamesMutex.Lock()
	defer s.fileNamesMutex.Unlock()
	return personal.SetFilesAside(s.options.FS, s.getPath(personalDirectory))
}
