package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// ErrCorrupt marks the errors of a ReplaceableStore whose files are corrupt or missing.
var ErrCorrupt = errors.New("the stored checkpoint is corrupt")

// IncompleteState is the State of a store whose rows do not form a checkpoint, because they are corrupt
// or are part of a snapshot. No executor writes it.
const IncompleteState = "\x00"

// resetMarkerName is the file that exists while Reset removes the subdirectories.
const resetMarkerName = "resetting"

// ReplaceableStore is a Store that can be emptied to take a replica's snapshot, even if it is corrupt.
// Get and Scan may run concurrently with any method; the others need one goroutine.
type ReplaceableStore struct {
	options Options
	// store is nil if it could not be opened, and then corruption is set.
	store atomic.Pointer[Store]
	// corruption is the first such error. It fails every checkpoint until Reset, so corruption that
	// only a client's read has met is repaired too.
	corruption           atomic.Pointer[error]
	hasAcceptedValueLoss atomic.Bool

	// fileNamesMutex guards isEncrypted, which is set once no plain personal file is left, and renames of such files.
	fileNamesMutex sync.Mutex
	isEncrypted    bool
}

// OpenReplaceable opens or creates the store in options.Directory. Corrupt files are not an error, and
// are left as they are until Reset: LoadState then returns IncompleteState.
func OpenReplaceable(options Options) (*ReplaceableStore, error) {
	options.FS, options.Logger = cmp.Or(options.FS, vfs.Default), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &ReplaceableStore{options: options}
	if err := options.validate(); err != nil {
		return nil, err
	}
	if _, err := options.FS.Stat(s.getPath(resetMarkerName)); err == nil {
		if err := s.removeSubdirectories(); err != nil {
			return nil, fmt.Errorf("storage: finish an interrupted reset: %w", err)
		}
	}
	if _, err := options.FS.Stat(s.getPath(salvageMarkerName)); err == nil && !options.OmitsPersonal {
		if err := s.removeRows(); err != nil {
			return nil, fmt.Errorf("storage: finish an interrupted removal of the rows: %w", err)
		}
	}
	if err := s.claimSubdirectories(); err != nil {
		return nil, err
	}
	store, err := Open(options)
	for errors.Is(err, personal.ErrTruncated) {
		// An open store can repair the missing values, and supply its others.
		_ = s.recordCorruption(err)
		store, err = Open(options)
	}
	if err == nil {
		s.store.Store(store)
		return s, nil
	}
	if _, isWrongKey := errors.AsType[*filecipher.WrongKeyError](err); isWrongKey {
		return nil, err
	}
	// Pebble does not mark every parse error as corruption, so the other causes are excluded instead.
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !isCorruption(err) || errors.Is(err, lsm.ErrFormatVersion) {
		return nil, err
	}
	_ = s.recordCorruption(err)
	return s, nil
}

func (s *ReplaceableStore) claimSubdirectories() error {
	if s.options.ClaimSubdirectory != nil {
		for _, name := range [...]string{RowsDirectory, personalDirectory} {
			if err := s.options.ClaimSubdirectory(s.getPath(name)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *ReplaceableStore) getPath(name string) string {
	return s.options.FS.PathJoin(s.options.Directory, name)
}

func isCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

func (s *ReplaceableStore) recordCorruption(cause error) error {
	err := fmt.Errorf("%w: %w", ErrCorrupt, cause)
	if isFirst := s.corruption.CompareAndSwap(nil, &err); isFirst && errors.Is(cause, personal.ErrDiscarded) {
		s.options.Logger.Warn("the stored checkpoint is incomplete", "directory", s.options.Directory, "reason", personal.ErrDiscarded)
	} else if isFirst {
		s.options.Logger.Error("the stored checkpoint is corrupt", "directory", s.options.Directory, "error", cause)
	}
	return err
}

// classifyError returns err, marked with ErrCorrupt if it reports corruption.
func (s *ReplaceableStore) classifyError(err error) error {
	if err != nil && isCorruption(err) {
		return s.recordCorruption(err)
	}
	return err
}

// Get implements Reader.
func (s *ReplaceableStore) Get(key txn.Key) (Version, error) { return s.getVersion(key, (*Store).Get) }

// GetShared implements Reader.
func (s *ReplaceableStore) GetShared(key txn.Key) (Version, error) {
	return s.getVersion(key, (*Store).GetShared)
}

func (s *ReplaceableStore) getVersion(key txn.Key, read func(*Store, txn.Key) (Version, error)) (Version, error) {
	store := s.store.Load()
	if store == nil {
		return Version{}, ErrCorrupt
	}
	version, err := read(store, key)
	return version, s.classifyError(err)
}

// Scan implements Reader.
func (s *ReplaceableStore) Scan(span txn.Span, reverse, withPersonal bool, visit func(KeyVersion) bool) error {
	store := s.store.Load()
	if store == nil {
		return ErrCorrupt
	}
	return s.classifyError(store.Scan(span, reverse, withPersonal, visit))
}

// WriteCheckpoint is Store.WriteCheckpoint.
func (s *ReplaceableStore) WriteCheckpoint(checkpoint Checkpoint) error {
	if err := s.corruption.Load(); err != nil {
		return *err
	}
	return s.classifyError(s.store.Load().WriteCheckpoint(checkpoint))
}

// LoadState is Store.LoadState, except that it returns IncompleteState if the store is corrupt.
func (s *ReplaceableStore) LoadState() (state, personalState []byte, err error) {
	if s.corruption.Load() == nil {
		state, personalState, err = s.store.Load().LoadState()
		if err = s.classifyError(err); !errors.Is(err, ErrCorrupt) {
			return state, personalState, err
		}
	}
	return []byte(IncompleteState), nil, nil
}

// Reset deletes all files and leaves an empty store. After a crash the store is unchanged or empty.
// After an error only Close may be called.
func (s *ReplaceableStore) Reset() error {
	err := s.closeAndMark(resetMarkerName)
	if err == nil {
		err = s.removeSubdirectories()
	}
	if err == nil {
		err = s.claimSubdirectories()
	}
	if err != nil {
		return fmt.Errorf("storage: reset: %w", err)
	}
	return s.openEmptiedStore()
}

// closeAndMark closes the store, and durably creates the file markerName.
func (s *ReplaceableStore) closeAndMark(markerName string) error {
	if err := s.Close(); err != nil {
		s.options.Logger.Warn("failed to close the store that is being deleted", "error", err)
	}
	return filesync.CreateMarker(s.options.FS, s.getPath(markerName))
}

func (s *ReplaceableStore) openEmptiedStore() error {
	store, err := Open(s.options)
	if err == nil {
		s.store.Store(store)
		s.corruption.Store(nil)
	}
	return err
}

// removeSubdirectories removes the store's files, and then the reset marker.
func (s *ReplaceableStore) removeSubdirectories() error {
	for _, name := range [...]string{RowsDirectory, personalDirectory, resetMarkerName} {
		if err := errors.Join(filesync.RemoveDirectory(s.options.FS, s.getPath(name)), s.syncDirectory()); err != nil {
			return err
		}
	}
	return nil
}

func (s *ReplaceableStore) syncDirectory() error {
	return filesync.SyncDirectory(s.options.FS, s.options.Directory)
}

// Close is Store.Close.
func (s *ReplaceableStore) Close() error {
	if store := s.store.Load(); store != nil {
		return store.Close()
	}
	return nil
}
