package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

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
