package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// ErrMissingKey means that a scan could not decrypt files whose key is not recorded as destroyed.
var ErrMissingKey = errors.New("the scan is not valid: it has no key for some encrypted files")

// keyRing holds what a scan knows about keys.
type keyRing struct {
	keys                     map[filecipher.KeyID]filecipher.Key
	isDestroyed, isRequested map[filecipher.KeyID]bool
}

func newKeyRing() keyRing {
	return keyRing{keys: map[filecipher.KeyID]filecipher.Key{}, isDestroyed: map[filecipher.KeyID]bool{}, isRequested: map[filecipher.KeyID]bool{}}
}

// addKeyFile ignores a file that is damaged, or is being replaced. It has a second copy.
func (r keyRing) addKeyFile(path string) error {
	_, keys, keyError := keycustody.ReadKeyFile(path)
	for _, key := range keys {
		r.keys[key.GetID()] = key
	}
	destroyedIDs, err := keycustody.ListDestroyedKeys(path)
	for _, id := range destroyedIDs {
		r.isDestroyed[id] = true
	}
	if err = errors.Join(keyError, err); !errors.Is(err, filesync.ErrChecksum) {
		return err
	}
	return nil
}

// findKey asks the running nodes of this machine once for a key that no key file has.
func (r keyRing) findKey(id filecipher.KeyID) (_ filecipher.Key, isFound bool) {
	if _, isFound = r.keys[id]; !isFound && !r.isRequested[id] {
		r.isRequested[id] = true
		if key, err := filecipher.FetchKey(id); err == nil {
			r.keys[id] = key
		}
	}
	key, isFound := r.keys[id]
	return key, isFound
}

type encryptedFile struct {
	path string
	// keyID is zero if isBackupFile is set.
	keyID        filecipher.KeyID
	isBackupFile bool
}

// classifyFile reads path if it is a key file, and queues it if it may be encrypted.
func (s *scanner) classifyFile(path string) error {
	name := filepath.Base(path)
	if keycustody.IsKeyFile(name) {
		return s.keyRing.addKeyFile(path)
	}
	if encryption, isEncrypted := personal.ParseEncryption(name); isEncrypted {
		s.queuedFiles = append(s.queuedFiles, encryptedFile{path: path, keyID: encryption.KeyID})
		return nil
	} else if keyID, isEncrypted := changelog.ParseValueFileName(name); isEncrypted {
		s.queuedFiles = append(s.queuedFiles, encryptedFile{path: path, keyID: keyID})
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	header, err := io.ReadAll(io.LimitReader(file, int64(raftlog.EncryptedFileHeaderBytes)))
	if archive.HasMagic(header) {
		s.queuedFiles = append(s.queuedFiles, encryptedFile{path: path, isBackupFile: true})
	} else if keyID, mayBeEncrypted := raftlog.ParseKeyID(name, header); mayBeEncrypted {
		s.queuedFiles = append(s.queuedFiles, encryptedFile{path: path, keyID: keyID})
	}
	return errors.Join(err, file.Close())
}

// searchQueuedFiles follows a pass over the directories, which has read all key files.
func (s *scanner) searchQueuedFiles() (err error) {
	decrypter := &backupDecrypter{inspectors: map[[2]string]*repository.Inspector{}, copyPaths: slices.DeleteFunc(slices.Clone(s.directories), func(path string) bool {
		_, isCopy := repository.ParseCopyName(filepath.Base(path))
		return !isCopy
	})}
	for _, file := range s.queuedFiles {
		if fileError := s.searchEncryptedFile(decrypter, file); errors.Is(fileError, fs.ErrNotExist) {
			s.hasVanishedFile = true
		} else if fileError != nil {
			err = errors.Join(err, fmt.Errorf("decrypt %s: %w", file.path, fileError))
		}
	}
	s.queuedFiles = nil
	return err
}

func (s *scanner) searchEncryptedFile(decrypter *backupDecrypter, file encryptedFile) error {
	if file.isBackupFile {
		return s.searchSegment(decrypter, file.path)
	}
	data, err := os.ReadFile(file.path)
	if err != nil {
		return err
	}
	key, hasKey := s.keyRing.findKey(file.keyID)
	hasCiphertext := false
	search := func(ciphertext []byte) {
		if hasCiphertext = true; hasKey {
			s.searchData(file.path, key.DecryptUnverified(ciphertext))
		}
	}
	if encryption, isSlotFile := personal.ParseEncryption(filepath.Base(file.path)); isSlotFile {
		encryption.VisitCiphertexts(data, func(_ int, ciphertext []byte) { search(ciphertext) })
	} else if _, isValueFile := changelog.ParseValueFileName(filepath.Base(file.path)); isValueFile {
		search(data)
	} else {
		err = raftlog.VisitCiphertexts(filepath.Base(file.path), data, search)
	}
	switch {
	case !hasCiphertext:
	case hasKey:
		s.DecryptedFileCount++
	case s.keyRing.isDestroyed[file.keyID]:
		s.DestroyedKeyFileCount++
	default:
		s.MissingKeyPaths = append(s.MissingKeyPaths, file.path)
	}
	return err
}

func (r *Result) checkMissingKeys() error {
	if len(r.MissingKeyPaths) == 0 {
		return nil
	}
	return fmt.Errorf("%w (%d, such as %s); run it on the machine of the running node, as its user or as root, or add the data directories of the other nodes",
		ErrMissingKey, len(r.MissingKeyPaths), r.MissingKeyPaths[0])
}
