package personal

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

const (
	storeFormatVersion = 3
	// stampFileName holds the format version twice, in 4 bytes each, and in 8 the newest checkpoint that reached Finish.
	stampFileName = "CHECKPOINT"
	stampBytes    = 16
	// rootRecord lists the files and the relations that have ever had an entry, and locates the state.
	rootRecord = "personal"
)

// ErrInvalidSlot reports a slot that does not hold the entry of the requested row. Either a checkpoint
// has replaced the row since it was read, or the file is corrupt.
var ErrInvalidSlot = fmt.Errorf("the personal values do not match their row: %w", codec.ErrCorrupt)

func formatAllocationRecord(number uint32) string { return fmt.Sprintf("personal/%d", number) }

type relationPrefix = [txn.KeyPrefixLength]byte

// Locator is the address of an entry. The zero Locator means that there is none.
type Locator struct {
	file, slot uint32
	// generation is the low bits of the number of the checkpoint that wrote the entry.
	generation uint32
}

// Encode appends l.
func (l Locator) Encode(w *codec.Writer) {
	if w.PutUint(uint64(l.file)); l.file != 0 {
		w.PutUint(uint64(l.slot))
		w.PutUint(uint64(l.generation))
	}
}

// DecodeLocator consumes a Locator.
func DecodeLocator(r *codec.Reader) (l Locator) {
	if l.file = uint32(r.GetUint()); l.file != 0 {
		l.slot, l.generation = uint32(r.GetUint()), uint32(r.GetUint())
	}
	return l
}

// Store keeps on disk the values that checkpointed rows refer to. The values of one row are one entry,
// in one slot of a file. An entry is never copied, and its slot is overwritten with zeros by the
// checkpoint that replaces it, so the cost of a purge does not depend on the size of the Store.
//
// The row store holds each row's Locator and the records that say which slots are used, and so commits
// all of them atomically. Get may run concurrently with any method; the others need one goroutine, and
// after an error the Store must be reopened.
type Store struct {
	fs        vfs.FS
	directory string
	stamp     vfs.File
	// cipher is nil if the files are plain.
	cipher *filecipher.Cipher
	// fileBytes is the size of a full file.
	fileBytes int64
	// filesMutex guards changes of files, and is held for reading during each read of a file.
	filesMutex     sync.RWMutex
	files          map[uint32]*slotFile
	lastFileNumber uint32
	// lastLostFileNumber is the last file before AbandonValues. A Locator in such a file has no values.
	lastLostFileNumber uint32
	// relations spares a lookup for the checkpointed rows of all other relations and homes.
	relations    map[relationPrefix]struct{}
	stateLocator Locator

	finishCount, diskUsage atomic.Uint64
	// hasRelations is set unless relations is empty, for other goroutines.
	hasRelations atomic.Bool
}

// OpenStore opens or creates the Store that belongs with rows, whose newest checkpoint has the given
// number, or 0. It removes every value that this checkpoint does not refer to. Unless cipher is nil, it encrypts the plain files.
func OpenStore(fs vfs.FS, directory string, cipher *filecipher.Cipher, rows *lsm.Store, checkpointNumber uint64) (*Store, error) {
	s := &Store{fs: fs, directory: directory, cipher: cipher, fileBytes: defaultFileBytes, files: map[uint32]*slotFile{}, relations: map[relationPrefix]struct{}{}}
	err := s.openStamp(checkpointNumber)
	if err == nil {
		err = s.openFiles(rows)
	}
	if err == nil {
		err = s.encryptPlainFiles()
	}
	if err == nil {
		err = s.removeUnlistedFiles()
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, errors.Join(err, s.Close()))
	}
	s.measureFiles()
	return s, nil
}

func (s *Store) getFilePath(f *slotFile) string {
	return s.fs.PathJoin(s.directory, f.formatName())
}

// encodeRoot lists the files that have a used slot.
func (s *Store) encodeRoot() []byte {
	var w codec.Writer
	w.PutUint(uint64(s.lastFileNumber))
	s.stateLocator.Encode(&w)
	prefixes := slices.SortedFunc(maps.Keys(s.relations), func(a, b relationPrefix) int { return slices.Compare(a[:], b[:]) })
	codec.PutList(&w, prefixes, func(prefix relationPrefix, w *codec.Writer) { w.PutBytes(prefix[:]) })
	codec.PutList(&w, slices.DeleteFunc(s.listFiles(), (*slotFile).isEmpty), func(f *slotFile, w *codec.Writer) { w.PutUint(uint64(f.number)) })
	if s.lastLostFileNumber > 0 {
		w.PutUint(uint64(s.lastLostFileNumber))
	}
	return w
}

// loadRoot returns the numbers of the files.
func (s *Store) loadRoot(rows *lsm.Store) ([]uint64, error) {
	root, err := rows.GetRecord(rootRecord)
	if root == nil || err != nil {
		return nil, err
	}
	r := codec.NewReader(root)
	s.lastFileNumber, s.stateLocator = uint32(r.GetUint()), DecodeLocator(&r)
	for _, prefix := range codec.GetList(&r, txn.DecodeKey) {
		s.addRelation(relationPrefix(prefix))
	}
	numbers := codec.GetList(&r, (*codec.Reader).GetUint)
	if len(r.GetRemaining()) > 0 {
		s.lastLostFileNumber = uint32(r.GetUint())
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("record %q: %w", rootRecord, err)
	}
	return numbers, nil
}

func (s *Store) openFiles(rows *lsm.Store) error {
	numbers, err := s.loadRoot(rows)
	if err != nil {
		return err
	}
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		f := &slotFile{number: uint32(number), cipher: s.cipher}
		allocation, err := rows.GetRecord(formatAllocationRecord(f.number))
		if err == nil {
			err = f.decodeAllocation(allocation)
		}
		if !slices.Contains(names, f.formatName()) && slices.Contains(names, formatFileName(f.number)) {
			f.cipher = nil
		}
		if err == nil {
			err = s.openHandle(f)
		}
		if err != nil {
			return fmt.Errorf("file %d: %w", number, err)
		}
	}
	return visitConcurrently(s.listFiles(), (*slotFile).clearUnusedBytes)
}

// openFile opens or creates f, in the form that the Store writes.
func (s *Store) openFile(f *slotFile) error {
	f.cipher = s.cipher
	return s.openHandle(f)
}

func (s *Store) openHandle(f *slotFile) (err error) {
	if f.handle, err = s.fs.OpenReadWrite(s.getFilePath(f), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption); err != nil {
		return err
	}
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	s.files[f.number] = f
	return nil
}

func (s *Store) removeFile(f *slotFile) error {
	s.filesMutex.Lock()
	delete(s.files, f.number)
	s.filesMutex.Unlock()
	return errors.Join(f.handle.Close(), s.fs.Remove(s.getFilePath(f)))
}

func (s *Store) removeUnlistedFiles() error {
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		var number uint32
		_, parseError := fmt.Sscanf(name, "%d.", &number)
		isListed := s.files[number] != nil && s.files[number].formatName() == name
		if parseError == nil && isSlotFile(name) && !isListed || strings.HasSuffix(name, conversionSuffix) {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
		}
	}
	return errors.Join(err, filesync.SyncDirectory(s.fs, s.directory))
}

func (s *Store) listFiles() []*slotFile {
	return slices.SortedFunc(maps.Values(s.files), func(a, b *slotFile) int { return int(a.number) - int(b.number) })
}

func (s *Store) measureFiles() {
	var size int64
	for _, f := range s.files {
		size += f.getOffset(f.slotCount)
	}
	s.diskUsage.Store(uint64(size))
}

// useFile calls read with the file that has number, which stays open until read returns.
func (s *Store) useFile(number uint32, read func(*slotFile) error) error {
	s.filesMutex.RLock()
	defer s.filesMutex.RUnlock()
	if s.files == nil {
		return lsm.ErrClosed
	}
	f := s.files[number]
	if f == nil {
		return fmt.Errorf("file %d does not exist: %w", number, ErrInvalidSlot)
	}
	return read(f)
}

// Get returns the values of the row at key, which was stored with locator. ErrInvalidSlot means
// corruption only if GetFinishCount has not changed since before the row was read.
func (s *Store) Get(key txn.Key, locator Locator) (values Values, err error) {
	if !s.hasEntry(locator) {
		return nil, nil
	}
	err = s.useFile(locator.file, func(f *slotFile) (err error) {
		values, err = f.readEntry(key, locator.slot, locator.generation)
		return err
	})
	return values, err
}

// GetSlotBytes returns the size of the slot at locator, or 0 if its file does not exist. It may run concurrently with any method.
func (s *Store) GetSlotBytes(locator Locator) int {
	s.filesMutex.RLock()
	defer s.filesMutex.RUnlock()
	if f := s.files[locator.file]; f != nil {
		return f.getStoredSlotBytes()
	}
	return 0
}

// GetFinishCount returns the number of calls of Update.Finish that have started.
func (s *Store) GetFinishCount() uint64 { return s.finishCount.Load() }

// LoadState returns the state of the newest checkpoint, or nil if it was empty. It is txn.LostValue after AbandonValues.
func (s *Store) LoadState() ([]byte, error) {
	if s.stateLocator != (Locator{}) && !s.hasEntry(s.stateLocator) {
		return []byte(txn.LostValue), nil
	}
	return s.Get(nil, s.stateLocator)
}

// GetDiskUsage returns the size of the Store's files in bytes.
func (s *Store) GetDiskUsage() uint64 { return s.diskUsage.Load() }

// Close waits for the reads in progress and releases the Store.
func (s *Store) Close() (err error) {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	for _, f := range s.files {
		err = errors.Join(err, f.handle.Close())
	}
	if s.stamp != nil {
		err = errors.Join(err, s.stamp.Close())
	}
	s.files, s.stamp = nil, nil
	return err
}

func (s *Store) addRelation(prefix relationPrefix) {
	s.relations[prefix] = struct{}{}
	s.hasRelations.Store(true)
}

// MayHaveRowValues is false if no row has had an entry, so that the files hold at most the state. It may run concurrently with any method.
func (s *Store) MayHaveRowValues() bool { return s.hasRelations.Load() }
