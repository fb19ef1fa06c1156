package personal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// ErrDiscarded is the result of OpenStore after DiscardFiles.
var ErrDiscarded = errors.New("the personal values were deleted, because their key had been destroyed")

// DiscardFiles durably deletes every value of the closed Store in directory, and needs no key. It may be repeated after a crash.
func DiscardFiles(fs vfs.FS, directory string) (err error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s := &Store{fs: fs, directory: directory}
	defer func() { err = errors.Join(err, s.Close()) }()
	// Without a stamp, OpenStore refuses every checkpoint already.
	if slices.Contains(names, stampFileName) {
		stamp, err := s.readStamp()
		if err == nil {
			err = s.writeStamp(getFinishedNumber(stamp) | discardedFlag)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", stampFileName, err)
		}
	}
	for _, name := range names {
		if isValueFile(name) || strings.HasSuffix(name, conversionSuffix) || strings.HasSuffix(name, seedFileSuffix) || name == salvageIndexName {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	return errors.Join(err, filesync.SyncDirectory(fs, directory))
}

// AbandonValues commits batch to rows, whose newest checkpoint has checkpointNumber, and makes OpenStore accept them after
// DiscardFiles. It may be repeated after a crash.
func AbandonValues(fs vfs.FS, directory string, rows *lsm.Store, checkpointNumber uint64, batch *lsm.Batch) (err error) {
	s := &Store{fs: fs, directory: directory, relations: map[relationPrefix]struct{}{}}
	defer func() { err = errors.Join(err, s.Close()) }()
	numbers, err := s.loadRoot(rows)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		batch.SetRecord(formatAllocationRecord(uint32(number)), nil)
	}
	s.lastLostFileNumber = s.lastFileNumber
	batch.SetRecord(rootRecord, s.encodeRoot())
	if err := rows.Commit(batch); err != nil {
		return err
	}
	if _, err := s.readStamp(); err != nil {
		return err
	}
	return s.writeStamp(checkpointNumber)
}

// HasAbandonedValues reports whether AbandonValues has ever given up a file of the Store.
func (s *Store) HasAbandonedValues() bool { return s.lastLostFileNumber > 0 }

func (s *Store) hasEntry(locator Locator) bool { return locator.file > s.lastLostFileNumber }
