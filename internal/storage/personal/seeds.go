package personal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// An entry's seed is the part of its checksum that depends on the key and the generation. With the seed, a Salvage verifies an entry
// whose row has moved. A slot stores it since firstSeededVersion. For the earlier entries, a seed file lists the seeds of the rows' references.
// That file is derived from shared data alone, so no erasure changes it, and an obsolete or damaged record verifies nothing.

const (
	firstSeededVersion = 3
	seedFileSuffix     = ".seeds"
	// A record of a seed file is the hash of a reference, and a seed.
	referenceHashBytes = 8
	seedRecordBytes    = referenceHashBytes + seedBytes
	// seedIndexPrefix separates the seeds in Salvage.index from the results of newIndexPrefix.
	seedIndexPrefix     = 1
	seedRecordsPerBatch = 1 << 18
)

// StoredRow is a version of a row, with the location of its values.
type StoredRow struct {
	Key     txn.Key
	Row     row.Row
	Locator Locator
}

// SaveSeeds writes a seed file from rows if the closed Store in directory has plain files that precede firstSeededVersion, or that cipher
// is about to authenticate with any damage that they have. It must precede OpenStore, and may be repeated after a crash.
func SaveSeeds(fs vfs.FS, directory string, cipher *filecipher.Cipher, rows iter.Seq[StoredRow]) error {
	names, err := listValueFiles(fs, directory)
	if !slices.ContainsFunc(names, func(name string) bool { return isSlotFile(name) && !encryptionInfixPattern.MatchString(name) }) {
		return err
	}
	path := fs.PathJoin(directory, "encryption"+seedFileSuffix)
	if cipher == nil {
		stamp := peekStamp(fs, directory)
		if version := binary.BigEndian.Uint32(stamp[4:]); version == 0 || version >= firstSeededVersion {
			return nil
		}
		path = fs.PathJoin(directory, "upgrade"+seedFileSuffix)
	}
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	temporaryPath := path + conversionSuffix
	if err := writeSeedFile(fs, temporaryPath, rows); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, errors.Join(err, fs.RemoveAll(temporaryPath)))
	}
	return errors.Join(fs.Rename(temporaryPath, path), filesync.SyncDirectory(fs, directory))
}

func writeSeedFile(fs vfs.FS, path string, rows iter.Seq[StoredRow]) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, clearChunkBytes)
	for stored := range rows {
		if stored.Locator == (Locator{}) {
			continue
		}
		seed := computeSeed(stored.Locator.generation, stored.Key)
		for reference := range stored.Row.IterateReferences() {
			_, _ = writer.Write(binary.BigEndian.AppendUint32(appendReferenceHash(writer.AvailableBuffer(), reference), seed)) // Flush returns the error
		}
	}
	return errors.Join(writer.Flush(), file.Sync(), file.Close())
}

func appendReferenceHash(buffer []byte, reference txn.Reference) []byte {
	return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(newIndexPrefix(reference)))
}

func (s *Salvage) addSeedFile(name string) (err error) {
	file, err := s.fs.Open(s.getPath(name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	s.seedFileNames = append(s.seedFileNames, name)
	for {
		records, err := io.ReadAll(io.LimitReader(file, seedRecordsPerBatch*seedRecordBytes))
		if len(records) < seedRecordBytes || err != nil {
			return err
		}
		var batch lsm.Batch
		for ; len(records) >= seedRecordBytes; records = records[seedRecordBytes:] {
			s.entryCount++
			key := append([]byte{seedIndexPrefix}, records[:referenceHashBytes]...)
			batch.Set(binary.BigEndian.AppendUint64(key, s.entryCount), records[referenceHashBytes:seedRecordBytes])
		}
		if err := s.index.Commit(&batch); err != nil {
			return err
		}
	}
}

// listSavedSeeds returns what the seed files have for reference.
func (s *Salvage) listSavedSeeds(reference txn.Reference) (seeds []uint32, err error) {
	if len(s.seedFileNames) > 0 {
		prefix := txn.Key(appendReferenceHash([]byte{seedIndexPrefix}, reference))
		err = s.index.Scan(prefix, prefix.GetPrefixEnd(), false, func(_, seed []byte) (bool, error) {
			seeds = append(seeds, binary.BigEndian.Uint32(seed))
			return true, nil
		})
	}
	return seeds, err
}
