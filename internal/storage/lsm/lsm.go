// Package lsm is a sorted key-value store on Pebble whose only write operation is an atomic, durable
// batch. A batch is written as sorted tables and ingested, so the store has no write-ahead log, and
// its memtables stay empty.
//
// Besides entries, whose keys must not start with the byte 0xFF, a store holds named records.
package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrClosed is returned by operations that start after Close.
var ErrClosed = errors.New("store is closed")

// ErrFormatVersion is returned by Open for a store that a later release has written.
var ErrFormatVersion = errors.New("unsupported format version")

const (
	formatRecord = "format"
	// maxOpenTableCount is a sixteenth of LimitNOFILE in the systemd unit, because a process may run several virtual nodes.
	maxOpenTableCount = 8192
)

// Options holds the parameters of a Store. FS, Directory and Logger are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// DisableCompression keeps values searchable in the files.
	DisableCompression bool
	BlockCache         *pebble.Cache
	Logger             *slog.Logger
	// IsReadOnly makes Open change no file but the lock, and fail if there is no store.
	IsReadOnly bool
}

// Store is goroutine-safe, except that only one Commit may run at a time.
type Store struct {
	database *pebble.DB
	options  *pebble.Options
	logger   *pebbleLogger
	// stagingDirectory holds the tables of the Commit in progress.
	stagingDirectory string

	cacheBytes int64
	// filteredLevelCount is the result of countFilteredLevels as of the last Commit.
	filteredLevelCount atomic.Int32

	cursors        cursorPool
	snapshots      sync.Map // of the open *Snapshot
	isClosed       atomic.Bool
	operationCount atomic.Int64
}

// Open opens or creates a store. formatVersion numbers the caller's encoding of keys and values. Open refuses a store of a
// later version, and marks one of an earlier version with formatVersion, so the caller must still read the earlier encodings.
//
// Unless IsReadOnly is set, Pebble deletes the tables that its manifest does not list, although it takes a missing manifest for an
// empty one, and a damaged record for the end. A caller that cannot lose the contents must first check them with IsReadOnly.
func Open(options Options, formatVersion int) (*Store, error) {
	s := &Store{logger: newPebbleLogger(options.Logger), stagingDirectory: options.FS.PathJoin(options.Directory, "staging")}
	s.options, s.cacheBytes = newPebbleOptions(options, s.logger), options.getCacheBytes()
	err := s.logger.runUnlessFailed(func() (err error) {
		s.database, err = pebble.Open(options.Directory, s.options)
		return err
	})
	if err != nil {
		close(s.logger.released)
		return nil, fmt.Errorf("open %s: %w", options.Directory, err)
	}
	if err = s.selectFilters(); err == nil && !options.IsReadOnly {
		err = s.resetStagingDirectory()
	}
	if err == nil {
		err = s.upgradeFormatVersion(formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", options.Directory, errors.Join(err, s.Close()))
	}
	return s, nil
}

// CountTables returns the number of tables in options.Directory, whether or not a manifest lists them.
func CountTables(options Options) (int, error) {
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })), err
}

func newPebbleOptions(options Options, logger *pebbleLogger) *pebble.Options {
	result := &pebble.Options{
		FS: markerOrderingFS{options.FS}, Cache: options.BlockCache, Logger: logger,
		ReadOnly:   options.IsReadOnly,
		DisableWAL: true,
		// Without columnar blocks the tables have format v4 all the same: their footers have no checksum, and MinLZ is unavailable.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       256 << 10,
		// Each batch spans the key space, so an L0 compaction rewrites all of the base level. This
		// threshold starts one after 6 to 10 batches. All nodes get their batches at the same rate, so with
		// one threshold they would compact together.
		L0CompactionThreshold: 2 * (6 + rand.IntN(5)),
		// Ingestions ignore this threshold: see waitForCompactions.
		L0StopWritesThreshold: 1000,
		// Pebble exceeds the lower bound only while compactions are behind.
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, max(2, runtime.GOMAXPROCS(0)/4) },
		MaxOpenFiles:               maxOpenTableCount,
		// Pebble's default handler of DataCorruption ends the process.
		EventListener: &pebble.EventListener{DataCorruption: logger.recordCorruption, BackgroundError: logger.recordError},
	}
	for level := range result.TargetFileSizes {
		result.TargetFileSizes[level] = min(minTableBytes<<level, computeTableBytes(options.getCacheBytes()))
	}
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	// A lookup in a store that far exceeds the block cache reads an index block too.
	result.Levels[0].IndexBlockSize = 4 << 10
	// Row-oriented blocks make short scans and reads of absent keys cheaper: journal/checkpoint-storage.md.
	result.Experimental.EnableColumnarBlocks = func() bool { return false }
	// Compactions triggered by reads would make the cost of a read-heavy load unpredictable.
	result.Experimental.ReadSamplingMultiplier = -1
	compression := pebble.DBCompressionFastest
	if options.DisableCompression {
		compression = pebble.DBCompressionNone
	}
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	// A batch that overlaps stored entries is read the most and soon compacted, so compressing it is not worth the time.
	result.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	result.EnsureDefaults()
	return result
}

func (s *Store) resetStagingDirectory() error {
	if err := s.options.FS.RemoveAll(s.stagingDirectory); err != nil {
		return err
	}
	return s.options.FS.MkdirAll(s.stagingDirectory, 0o700)
}

// upgradeFormatVersion stamps an empty store, or one of an earlier version, with formatVersion.
func (s *Store) upgradeFormatVersion(formatVersion int) error {
	expected := strconv.Itoa(formatVersion)
	actual, err := s.GetRecord(formatRecord)
	if err != nil || string(actual) == expected {
		return err
	}
	stored, _ := strconv.Atoi(string(actual))
	if actual != nil && (stored < 1 || stored > formatVersion) {
		return fmt.Errorf("%w: format version is %q, expected %q", ErrFormatVersion, actual, expected)
	}
	if actual == nil && s.database.Metrics().Total().TablesCount > 0 {
		return fmt.Errorf("the store has data but no format version, expected %q", expected)
	}
	if s.options.ReadOnly {
		return nil
	}
	var batch Batch
	batch.SetRecord(formatRecord, []byte(expected))
	return s.Commit(&batch)
}

// beginOperation makes Close wait for the matching endOperation. Unlike a read lock it may nest.
func (s *Store) beginOperation() error {
	if s.operationCount.Add(1); s.isClosed.Load() {
		s.endOperation()
		return ErrClosed
	}
	return nil
}

func (s *Store) endOperation() { s.operationCount.Add(-1) }

// Get returns a copy of the value at key, or nil if there is none.
func (s *Store) Get(key []byte) (value []byte, err error) {
	c, err := s.acquireCursor(key)
	if err != nil {
		return nil, err
	}
	if c.seekKey(key) {
		value, err = c.ValueAndErr()
		value = bytes.Clone(value)
	}
	return value, errors.Join(err, s.releaseCursor(c))
}

// Scan calls visit for the entries from start up to but excluding end, as of one instant, until
// visit returns false or an error. The arguments of visit are valid only during the call.
func (s *Store) Scan(start, end []byte, reverse bool, visit func(key, value []byte) (bool, error)) (err error) {
	c, err := s.acquireCursor(start)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.releaseCursor(c)) }()
	c.setBounds(start, end)
	return visitEntries(c.Iterator, reverse, visit)
}

func visitEntries(iterator *pebble.Iterator, reverse bool, visit func(key, value []byte) (bool, error)) error {
	seek, advance := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		seek, advance = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for isValid := seek(iterator); isValid; isValid = advance(iterator) {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if proceed, err := visit(iterator.Key(), value); err != nil || !proceed {
			return err
		}
	}
	return nil
}

// Close waits for the operations in progress and releases the store.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	for s.operationCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	defer close(s.logger.released)
	return s.logger.runUnlessFailed(func() error {
		s.cursors.invalidate()
		s.releaseSnapshots()
		return s.database.Close()
	})
}
