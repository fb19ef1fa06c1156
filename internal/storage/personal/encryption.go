package personal

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
)

// An encrypted file has the same slots as a plain one, so no Locator depends on the cipher. Each used slot is one ciphertext, which
// includes its checksum and padding. The file's name has the key's ID and the slot size, so no damage makes it look plain.

// conversionSuffix follows the name of the encrypted copy of a plain file, or of a seed file, until that is durable.
const conversionSuffix = ".encrypting"

var encryptionInfixPattern = regexp.MustCompile(`\.key-([0-9a-f]{32})-([1-9][0-9]{1,11})`)

// Encryption describes an encrypted file.
type Encryption struct {
	KeyID     filecipher.KeyID
	slotBytes int
}

// ParseEncryption returns false unless fileName is the base name of an encrypted file.
func ParseEncryption(fileName string) (encryption Encryption, isEncrypted bool) {
	match := encryptionInfixPattern.FindStringSubmatch(fileName)
	if match == nil {
		return Encryption{}, false
	}
	_, _ = hex.Decode(encryption.KeyID[:], []byte(match[1]))
	encryption.slotBytes, _ = strconv.Atoi(match[2])
	return encryption, true
}

// VisitCiphertexts calls visit for each slot of data, the content of the file, that has a byte other than zero.
func (e Encryption) VisitCiphertexts(data []byte, visit func(offset int, ciphertext []byte)) {
	offset := 0
	for stored := range slices.Chunk(data, e.slotBytes+filecipher.Overhead) {
		if !isZeroed(stored) {
			visit(offset, stored)
		}
		offset += len(stored)
	}
}

func isZeroed(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

func (f *slotFile) formatName() string {
	if f.cipher == nil {
		return formatFileName(f.number)
	}
	return fmt.Sprintf("%010d.key-%v-%d.values", f.number, f.cipher.GetKeyID(), f.slotBytes)
}

// listValueFiles returns the names of the files that may hold values. directory need not exist.
func listValueFiles(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isValueFile(name) }), err
}

// CheckKey is filecipher.CheckKey for each encrypted file in directory. It must precede OpenStore, which would delete the file.
func CheckKey(fs vfs.FS, directory string, cipher *filecipher.Cipher) error {
	names, err := listValueFiles(fs, directory)
	for _, name := range names {
		if encryption, isEncrypted := ParseEncryption(name); isEncrypted && err == nil {
			err = filecipher.CheckKey(cipher, fs.PathJoin(directory, name), encryption.KeyID)
		}
	}
	return err
}

// HasPlainFiles returns false if every file with values in directory is encrypted, also after a crash. No file may be renamed meanwhile.
func HasPlainFiles(fs vfs.FS, directory string) bool {
	names, err := listValueFiles(fs, directory)
	if err != nil || slices.ContainsFunc(names, func(name string) bool { return !encryptionInfixPattern.MatchString(name) }) {
		return true
	}
	err = filesync.SyncDirectory(fs, directory)
	return err != nil && !errors.Is(err, os.ErrNotExist)
}

// encryptPlainFiles replaces one file at a time. If a crash leaves both forms of a file, OpenStore keeps the encrypted one.
func (s *Store) encryptPlainFiles() error {
	for _, f := range s.listFiles() {
		if f.cipher == s.cipher {
			continue
		}
		if err := s.encryptFile(f); err != nil {
			return fmt.Errorf("encrypt %s: %w", f.formatName(), err)
		}
	}
	return nil
}

func (s *Store) encryptFile(plain *slotFile) error {
	encrypted := &slotFile{pool: plain.pool, number: plain.number, cipher: s.cipher, slotCount: plain.slotCount, freeSlots: plain.freeSlots}
	temporaryPath := s.getFilePath(encrypted) + conversionSuffix
	output, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(plain.writeEncryptedCopy(output, s.cipher), output.Sync(), output.Close()); err != nil {
		return errors.Join(err, s.fs.Remove(temporaryPath))
	}
	if err := errors.Join(s.fs.Rename(temporaryPath, s.getFilePath(encrypted)), filesync.SyncDirectory(s.fs, s.directory)); err != nil {
		return err
	}
	return errors.Join(s.removeFile(plain), s.openFile(encrypted))
}

// writeEncryptedCopy copies a damaged slot too, whose checksum then fails as before.
func (f *slotFile) writeEncryptedCopy(output io.Writer, cipher *filecipher.Cipher) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(f.handle, 0, f.getOffset(f.slotCount)), clearChunkBytes)
	writer := bufio.NewWriterSize(output, clearChunkBytes)
	plain, stored := make([]byte, f.slotBytes), make([]byte, f.slotBytes+filecipher.Overhead)
	for range f.slotCount {
		if _, err := io.ReadFull(reader, plain); err != nil {
			return err
		}
		if clear(stored); !isZeroed(plain) {
			stored = cipher.AppendCiphertext(stored[:0], plain, nil)
		}
		if _, err := writer.Write(stored); err != nil {
			return err
		}
	}
	return writer.Flush()
}
