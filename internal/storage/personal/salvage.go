package personal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// Without the rows, nothing says which slots are used, or by which key and generation. But an entry names its references, and its
// seed verifies it. Without a seed, a new copy of the rows supplies the key. The checksum then gives the generation, which must be one
// that the store has had.

const (
	// salvageFileFormat takes a bound on the file's generations, a random text, and the part of its name that ParseEncryption reads.
	salvageFileFormat = "%d-%s%s" + salvageFileSuffix
	salvageFileSuffix = ".salvage"
	salvageIndexName  = "salvage-index"
	// minGenerationBound allows for a damaged stamp.
	minGenerationBound = 1 << 20
	// slotAlignment divides every result of computeSlotBytes.
	slotAlignment = minSlotBytes / 4
)

// HasValueFiles reports whether directory has files from which a Salvage could take values. Unless includesSlotFiles is set, only those
// of SetFilesAside count.
func HasValueFiles(fs vfs.FS, directory string, includesSlotFiles bool) (bool, error) {
	names, err := fs.List(directory)
	return slices.ContainsFunc(names, func(name string) bool { return isValueFile(name) && (includesSlotFiles || !isSlotFile(name)) }), err
}

func isValueFile(name string) bool {
	return isSlotFile(name) || strings.HasSuffix(name, salvageFileSuffix)
}

func isSlotFile(name string) bool { return strings.HasSuffix(name, ".values") }

// SetFilesAside leaves the closed Store in directory empty, and keeps its files for OpenSalvage. It may be repeated after a crash.
func SetFilesAside(fs vfs.FS, directory string) (err error) {
	s := &Store{fs: fs, directory: directory}
	defer func() { err = errors.Join(err, s.Close()) }()
	stamp, err := s.readStamp()
	if err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if isSlotFile(name) {
			newName := fmt.Sprintf(salvageFileFormat, computeGenerationBound(stamp), rand.Text(), encryptionInfixPattern.FindString(name))
			err = errors.Join(err, fs.Rename(fs.PathJoin(directory, name), fs.PathJoin(directory, newName)))
		}
	}
	if err = errors.Join(err, filesync.SyncDirectory(fs, directory)); err != nil {
		return err
	}
	return s.writeStamp(0)
}

func computeGenerationBound(stamp [stampBytes]byte) uint64 {
	return max(2*uint64(binary.BigEndian.Uint32(stamp[stampBytes-4:])), minGenerationBound)
}

// Salvage finds values in the files of SetFilesAside. It needs one goroutine.
type Salvage struct {
	fs            vfs.FS
	directory     string
	files         []salvageFile
	seedFileNames []string
	// index maps a reference and a serial number to a slotExtent, or to a saved seed. It holds no value.
	index      *lsm.Store
	entryCount uint64
	lastSlot   salvagedSlot
	// stamp bounds the generations of the files that are not set aside.
	stamp [stampBytes]byte
}

type salvageFile struct {
	name          string
	handle        vfs.File
	maxGeneration uint64
	// cipher is nil for a plain file.
	cipher *filecipher.Cipher
}

// slotExtent locates the header, the contents and the seed of an entry, or its whole slot if that is encrypted.
type slotExtent struct{ fileIndex, offset, length uint64 }

// OpenSalvage reads the files that are set aside in options.Directory, and indexes them in a subdirectory. cipher must pass CheckKey.
func OpenSalvage(options lsm.Options, cipher *filecipher.Cipher) (*Salvage, error) {
	s := &Salvage{fs: options.FS, directory: options.Directory}
	options.Directory = s.getPath(salvageIndexName)
	return s.indexFiles(options, cipher, func(name string) bool { return strings.HasSuffix(name, salvageFileSuffix) })
}

// OpenSurvivingValues is OpenSalvage for all value files in directory, which it does not change. The index is in options.Directory.
// It skips the files that need another key than cipher, which may be nil.
func OpenSurvivingValues(directory string, options lsm.Options, cipher *filecipher.Cipher) (*Salvage, error) {
	s := &Salvage{fs: options.FS, directory: directory, stamp: peekStamp(options.FS, directory)}
	return s.indexFiles(options, cipher, func(name string) bool {
		encryption, isEncrypted := ParseEncryption(name)
		return isValueFile(name) && (!isEncrypted || filecipher.CheckKey(cipher, name, encryption.KeyID) == nil)
	})
}

func (s *Salvage) indexFiles(options lsm.Options, cipher *filecipher.Cipher, isSelected func(name string) bool) (*Salvage, error) {
	names, err := s.fs.List(s.directory)
	if err = errors.Join(err, s.fs.RemoveAll(options.Directory)); err != nil {
		return nil, err
	}
	if s.index, err = lsm.Open(options, storeFormatVersion); err != nil {
		return nil, err
	}
	for _, name := range names {
		if isSelected(name) {
			err = s.addFile(name, cipher)
		} else if strings.HasSuffix(name, seedFileSuffix) {
			err = s.addSeedFile(name)
		}
		if err != nil {
			return nil, fmt.Errorf("index %s: %w", name, errors.Join(err, s.Close()))
		}
	}
	return s, nil
}

func (s *Salvage) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

func newIndexPrefix(reference txn.Reference) codec.Writer {
	w := codec.Writer{0}
	reference.Encode(&w)
	return w
}

func (s *Salvage) addFile(name string, cipher *filecipher.Cipher) (err error) {
	f := salvageFile{name: name}
	encryption, isEncrypted := ParseEncryption(name)
	if isEncrypted {
		f.cipher = cipher
	}
	if isSlotFile(name) {
		f.maxGeneration = computeGenerationBound(s.stamp)
	} else if _, err = fmt.Sscanf(name, "%d-", &f.maxGeneration); err != nil {
		return err
	}
	if f.handle, err = s.fs.Open(s.getPath(name)); err != nil {
		return err
	}
	s.files = append(s.files, f)
	data, err := io.ReadAll(f.handle)
	if err != nil {
		return err
	}
	var batch lsm.Batch
	tryAddEntry := func(offset int, stored []byte) bool {
		encoded, _ := f.decryptEntry(stored)
		if encoded == nil {
			return false
		}
		rowValues, stateValues := f.listValues(encoded)
		values := slices.Concat(rowValues, stateValues)
		if len(values) == 0 {
			return false
		}
		var extent codec.Writer
		for _, field := range []int{len(s.files) - 1, offset, len(stored)} {
			extent.PutUint(uint64(field))
		}
		for reference := range values.All() {
			s.entryCount++
			batch.Set(binary.BigEndian.AppendUint64(newIndexPrefix(reference), s.entryCount), extent)
		}
		return true
	}
	if isEncrypted {
		encryption.VisitCiphertexts(data, func(offset int, stored []byte) { tryAddEntry(offset, stored) })
	} else {
		visitPlainEntries(data, tryAddEntry)
	}
	return s.index.Commit(&batch)
}

// visitPlainEntries calls tryAddEntry for what may be an entry of the plain file data, whose slot size is unknown.
func visitPlainEntries(data []byte, tryAddEntry func(offset int, encoded []byte) bool) {
	for offset := 0; offset+slotHeaderBytes < len(data); offset += slotAlignment {
		contentBytes := int(binary.BigEndian.Uint32(data[offset+4:]))
		length := slotHeaderBytes + contentBytes
		if contentBytes == 0 || offset+length > len(data) {
			continue
		}
		isAligned := offset%computeSlotBytes(contentBytes+seedBytes) == 0 || offset%computeSlotBytes(contentBytes) == 0
		if isAligned && tryAddEntry(offset, data[offset:min(offset+length+seedBytes, len(data))]) {
			offset += computeSlotBytes(contentBytes) - slotAlignment
		}
	}
}

// decryptEntry returns the header and the contents of the entry in stored, the bytes of a slotExtent, or nil if it is damaged.
// padding holds the bytes that follow.
func (f *salvageFile) decryptEntry(stored []byte) (encoded, padding []byte) {
	slot := decryptSlot(f.cipher, stored)
	if len(slot) < slotHeaderBytes {
		return nil, nil
	}
	if length := slotHeaderBytes + int(binary.BigEndian.Uint32(slot[4:])); length <= len(slot) {
		return slot[:length], slot[length:]
	}
	return nil, nil
}

// isWellFormed reports whether All reads the whole of v.
func (v Values) isWellFormed() bool {
	r := codec.NewReader(v)
	for len(r.GetRemaining()) > 0 {
		txn.DecodeReference(&r)
		r.GetBytes()
	}
	return r.Err() == nil
}

// listValues returns the values of an encoded slot, which holds a row's entry or the state. That is a list of Values. A few
// entries also have the form and the checksum of a state, so both results may be set.
func (f *salvageFile) listValues(encoded []byte) (rowValues, stateValues Values) {
	if contents := Values(encoded[slotHeaderBytes:]); contents.isWellFormed() {
		rowValues = contents
	}
	r := codec.NewReader(encoded[slotHeaderBytes:])
	for len(r.GetRemaining()) > 0 {
		if list := Values(r.GetBytes()); list.isWellFormed() {
			stateValues = append(stateValues, list...)
		}
	}
	if r.Err() != nil || !f.isEntryOf(nil, encoded) {
		return rowValues, nil
	}
	return rowValues, stateValues
}

// checksumTableIndexes maps the high byte of each element of checksumTable, which is unique, to its index.
var checksumTableIndexes = func() (indexes [256]byte) {
	for index, element := range checksumTable {
		indexes[element>>24] = byte(index)
	}
	return indexes
}()

// isEntryOf computes the generation from the checksum of encoded and from key.
func (f *salvageFile) isEntryOf(key, encoded []byte) bool {
	state := ^binary.BigEndian.Uint32(encoded)
	for _, data := range [...][]byte{encoded[4:], key} {
		for _, next := range slices.Backward(data) {
			index := checksumTableIndexes[state>>24]
			state = (state^checksumTable[index])<<8 | uint32(index^next)
		}
	}
	return uint64(^state) <= f.maxGeneration
}

// FindValue returns the value of reference, which the row at key holds, or nil. It needs an entry that is valid for a seed or for key,
// one that was encrypted when it was written, a valid state, or two entries that agree. If it has found only other entries, unverified is the
// value in one of them: that entry is damaged, or has no seed and is of a row from which the reference has been copied or moved.
func (s *Salvage) FindValue(key txn.Key, reference txn.Reference) (found, unverified []byte, _ error) {
	savedSeeds, err := s.listSavedSeeds(reference)
	if err != nil {
		return nil, nil, err
	}
	prefix := txn.Key(newIndexPrefix(reference))
	err = s.index.Scan(prefix, prefix.GetPrefixEnd(), false, func(_, encodedExtent []byte) (bool, error) {
		r := codec.NewReader(encodedExtent)
		slot, err := s.readSlot(slotExtent{fileIndex: r.GetUint(), offset: r.GetUint(), length: r.GetUint()})
		if err != nil {
			return false, err
		}
		value, isVerified := slot.stateValues.Find(reference)
		if !isVerified {
			value, _ = slot.rowValues.Find(reference)
		}
		isVerified = isVerified || slot.isVerified || slices.ContainsFunc(savedSeeds, func(seed uint32) bool { return hasValidChecksum(slot.encoded, seed) })
		switch f := &s.files[slot.extent.fileIndex]; {
		case IsLost(value):
		case isVerified || f.cipher != nil && savedSeeds == nil || bytes.Equal(value, unverified) || f.isEntryOf(key, slot.encoded):
			found, unverified = value, nil
		default:
			unverified = value
		}
		return found == nil, nil
	})
	return found, unverified, err
}

// salvagedSlot is the decoded slot at extent.
type salvagedSlot struct {
	extent                 slotExtent
	encoded                []byte
	rowValues, stateValues Index
	// isVerified is set for an entry that is valid for the seed in its slot.
	isVerified bool
}

// readSlot caches its last result, because the state may hold the values of many rows.
func (s *Salvage) readSlot(extent slotExtent) (*salvagedSlot, error) {
	if s.lastSlot.extent != extent {
		f, encoded := &s.files[extent.fileIndex], make([]byte, extent.length)
		if _, err := f.handle.ReadAt(encoded, int64(extent.offset)); err != nil {
			return nil, err
		}
		encoded, padding := f.decryptEntry(encoded)
		if encoded == nil {
			return nil, fmt.Errorf("offset %d of %s: %w", extent.offset, f.name, ErrInvalidSlot)
		}
		rowValues, stateValues := f.listValues(encoded)
		isVerified := len(padding) >= seedBytes && hasValidChecksum(encoded, binary.BigEndian.Uint32(padding))
		s.lastSlot = salvagedSlot{
			extent: extent, encoded: encoded, rowValues: NewIndex([]Values{rowValues}), stateValues: NewIndex([]Values{stateValues}), isVerified: isVerified,
		}
	}
	return &s.lastSlot, nil
}

// Close keeps the files.
func (s *Salvage) Close() error {
	err := s.index.Close()
	for _, f := range s.files {
		err = errors.Join(err, f.handle.Close())
	}
	return err
}

// RemoveFiles closes s, and durably deletes its files.
func (s *Salvage) RemoveFiles() error {
	err := errors.Join(s.Close(), s.fs.RemoveAll(s.getPath(salvageIndexName)))
	for _, f := range s.files {
		err = errors.Join(err, s.fs.Remove(s.getPath(f.name)))
	}
	for _, name := range s.seedFileNames {
		err = errors.Join(err, s.fs.Remove(s.getPath(name)))
	}
	return errors.Join(err, filesync.SyncDirectory(s.fs, s.directory))
}
