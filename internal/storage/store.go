package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
	"github.com/domicile-db/domicile/internal/storage/rangecache"
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 256 << 20

const (
	rowsFormatVersion = 2
	// numberRecord counts the committed checkpoints, and stateRecord is the newest one's State.
	numberRecord = "number"
	stateRecord  = "state"
	// allValuesRecord exists if the newest checkpoint has HasAllValues.
	allValuesRecord = "all-values"

	// RowsDirectory is the subdirectory of Options.Directory that holds the rows.
	RowsDirectory     = "rows"
	personalDirectory = "personal"
)

// Options holds the parameters of a Store.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Directory gets the subdirectories rows and personal.
	Directory string
	// DisableCompression keeps values searchable in the files.
	DisableCompression bool
	// CacheBytes is shared by the block cache, the range cache and the locatorCache. The last two are in the Go heap.
	CacheBytes int64
	// Logger defaults to discarding.
	Logger *slog.Logger
	// ClaimSubdirectory, unless nil, must accept the path of each subdirectory before a ReplaceableStore reads or creates it.
	ClaimSubdirectory func(path string) error
	// Cipher, unless nil, encrypts the personal files, the existing ones too. A file of another key gives a *filecipher.WrongKeyError.
	Cipher *filecipher.Cipher
	// OmitsPersonal opens only the rows and the State, for reading, and so needs no key.
	OmitsPersonal bool
}

func (o *Options) validate() error {
	if o.Directory == "" || o.CacheBytes < 0 {
		return fmt.Errorf("storage: invalid Directory %q or CacheBytes %d", o.Directory, o.CacheBytes)
	}
	return nil
}

// Store is a node's durable checkpoint. Its methods are goroutine-safe.
type Store struct {
	rows     *lsm.Store
	personal *personal.Store
	// cachedRows holds no personal value, only their locations.
	cachedRows  *rangecache.Cache
	locators    *locatorCache
	cacheShares cacheShares
	reads       *readMonitor
	// damage is what the last ReplaceableStore.VerifyFiles has found, or nil.
	damage atomic.Pointer[error]

	checkpointMutex  sync.Mutex
	checkpointNumber uint64
	watchers         []*Watcher
	hasAllValues     bool
	// checkpointError is sticky: after a failed write only Open can tell which checkpoint is durable.
	checkpointError error
}

var _ Reader = (*Store)(nil)

// Open opens or creates the store in options.Directory, at its newest complete checkpoint.
func Open(options Options) (*Store, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	blockCache := pebble.NewCache(cmp.Or(options.CacheBytes, DefaultCacheBytes))
	defer blockCache.Unref()
	fs := &readMonitor{FS: cmp.Or(options.FS, vfs.Default), origin: time.Now()}
	personalPath := fs.PathJoin(options.Directory, personalDirectory)
	if err := personal.CheckKey(fs, personalPath, options.Cipher); err != nil && !options.OmitsPersonal {
		return nil, fmt.Errorf("storage: %w", err)
	}
	if !options.OmitsPersonal {
		if err := personal.SaveSeeds(fs, personalPath, options.Cipher, iterateReadableRows(fs, fs.PathJoin(options.Directory, RowsDirectory))); err != nil {
			return nil, fmt.Errorf("storage: %w", err)
		}
	}
	s := &Store{personal: new(personal.Store), reads: fs, cacheShares: cacheShares{blockCache: blockCache, releaseReservation: func() {}}}
	rowsOptions := lsm.Options{
		FS: fs, Directory: fs.PathJoin(options.Directory, RowsDirectory), BlockCache: blockCache, IsReadOnly: options.OmitsPersonal,
		DisableCompression: options.DisableCompression, Logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
	}
	var err error
	if s.rows, s.checkpointNumber, err = openRows(rowsOptions, personalPath); err != nil {
		return nil, fmt.Errorf("storage: %w", err)
	}
	s.cachedRows, s.locators = rangecache.New(s.rows, 0), newLocatorCache(blockCache.MaxSize()/locatorShareDivisor)
	blockCache.Reserve(int(blockCache.MaxSize() / locatorShareDivisor))
	s.balanceCaches()
	allValues, err := s.rows.GetRecord(allValuesRecord)
	s.hasAllValues = allValues != nil
	if err == nil && !options.OmitsPersonal {
		s.personal, err = personal.OpenStore(fs, personalPath, options.Cipher, s.rows, s.checkpointNumber)
	}
	if err != nil {
		return nil, fmt.Errorf("storage: recover %s: %w", options.Directory, errors.Join(err, s.rows.Close()))
	}
	return s, nil
}

// Get implements Reader. A deleted row gives the zero Version, without the deletion's position.
func (s *Store) Get(key txn.Key) (Version, error) {
	version, err := s.readVersion(key)
	if err != nil {
		return Version{}, fmt.Errorf("storage: get: %w", err)
	}
	return version, nil
}

// GetShared implements Reader.
func (s *Store) GetShared(key txn.Key) (Version, error) {
	version, _, err := s.readRow(key)
	if err != nil {
		return Version{}, fmt.Errorf("storage: get: %w", err)
	}
	return version, nil
}

// readRow returns the stored version at key without its personal values, and their location.
func (s *Store) readRow(key txn.Key) (Version, personal.Locator, error) {
	value, err := s.cachedRows.Get(key)
	if value == nil || err != nil {
		return Version{}, personal.Locator{}, err
	}
	return decodeStoredVersion(key, value)
}

func (s *Store) readVersion(key txn.Key) (Version, error) {
	return s.readVersionWith(s.personal.Get, key)
}

// readVersionWith reads again if a checkpoint replaced the row between the reads of the row and of its values.
func (s *Store) readVersionWith(readValues func(txn.Key, personal.Locator) (personal.Values, error), key txn.Key) (Version, error) {
	for {
		finishCount, generation := s.personal.GetFinishCount(), s.locators.generation.Load()
		version, locator, err := s.readRow(key)
		if err == nil && locator != (personal.Locator{}) {
			if version.Personal, err = readValues(key, locator); err == nil {
				s.locators.putLocator(s.locators.digestKey(key), locator, s.locators.hashValues(version.Personal), generation)
			}
		}
		if !errors.Is(err, personal.ErrInvalidSlot) || finishCount == s.personal.GetFinishCount() {
			return version, err
		}
	}
}

// Scan implements Reader. visit may call Get and Scan.
func (s *Store) Scan(span txn.Span, reverse, withPersonal bool, visit func(KeyVersion) bool) error {
	if span.IsEmpty() {
		return nil
	}
	var values *personal.Scanner
	if withPersonal {
		values = s.personal.OpenScanner(reverse)
		defer values.Close()
	}
	// Small rows share an allocation.
	const minAllocationBytes = 512
	var data []byte
	err := s.cachedRows.Scan(span.Start, span.End, reverse, func(key, value []byte) (bool, error) {
		if size := len(key) + len(value); size > cap(data)-len(data) {
			data = make([]byte, 0, max(size, minAllocationBytes))
		}
		data = append(append(data[len(data):], key...), value...)
		version, locator, err := decodeStoredVersion(key, slices.Clip(data[len(key):]))
		if withPersonal && locator != (personal.Locator{}) {
			if version.Personal, err = values.Get(key, locator); errors.Is(err, personal.ErrInvalidSlot) {
				// A checkpoint may have replaced the row since the scan began.
				if version, err = s.readVersion(key); version.Row == nil && err == nil {
					return true, nil
				}
			}
		}
		return err == nil && visit(KeyVersion{Key: data[:len(key):len(key)], Version: version}), err
	})
	if err != nil {
		return fmt.Errorf("storage: scan: %w", err)
	}
	return nil
}

// appendStoredVersion appends the value of a present row: its position, the location of its personal
// values, and its fields.
func appendStoredVersion(w codec.Writer, version Version, locator personal.Locator) codec.Writer {
	version.Position.Encode(&w)
	locator.Encode(&w)
	return append(w, version.Row...)
}

// decodeStoredVersion returns a Version without personal values, which aliases value.
func decodeStoredVersion(key txn.Key, value []byte) (version Version, locator personal.Locator, err error) {
	reader := codec.NewReader(value)
	version.Position, locator = txn.DecodePosition(&reader), personal.DecodeLocator(&reader)
	if version.Row = reader.GetRaw(len(reader.GetRemaining())); version.Row == nil {
		return Version{}, personal.Locator{}, fmt.Errorf("row of relation %d: %w", key.GetRelation(), codec.ErrCorrupt)
	}
	return version, locator, nil
}

// LoadState returns the State and PersonalState of the newest checkpoint. Each is nil if it was
// empty or if there has been no checkpoint.
func (s *Store) LoadState() (state, personalState []byte, err error) {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if s.checkpointError != nil {
		return nil, nil, s.checkpointError
	}
	state, stateError := s.rows.GetRecord(stateRecord)
	personalState, personalError := s.personal.LoadState()
	if err = errors.Join(stateError, personalError); err != nil {
		return nil, nil, fmt.Errorf("storage: load state: %w", err)
	}
	return state, personalState, nil
}

// GetDiskUsage returns the size of the store's files in bytes.
func (s *Store) GetDiskUsage() uint64 { return s.rows.GetDiskUsage() + s.personal.GetDiskUsage() }

// Close waits for the operations in progress and releases the store. Later reads and checkpoints
// fail with lsm.ErrClosed.
func (s *Store) Close() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	defer s.cachedRows.Clear()
	return errors.Join(s.rows.Close(), s.personal.Close())
}
