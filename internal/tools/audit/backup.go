package audit

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
)

// backupDecrypter decrypts the segments of backups with the key stores beside them, and with those in the scanned directories.
type backupDecrypter struct {
	// copyPaths holds the scanned copies of repositories.
	copyPaths []string
	// inspectors is keyed by backup directory and lineage.
	inspectors map[[2]string]*repository.Inspector
}

func (d *backupDecrypter) loadInspector(directory, lineage string) *repository.Inspector {
	key := [2]string{directory, lineage}
	if d.inspectors[key] == nil {
		paths := slices.Clone(d.copyPaths)
		entries, _ := os.ReadDir(directory) // after an error, the segment's key counts as missing
		for _, entry := range entries {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
		var stores []repository.Store
		for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
			if found, isCopy := repository.ParseCopyName(filepath.Base(path)); isCopy && found == lineage {
				stores = append(stores, repository.Directory(path))
			}
		}
		d.inspectors[key] = repository.NewInspector(stores)
	}
	return d.inspectors[key]
}

// searchSegment searches the values in the segment at path whose secrets exist in any file.
func (s *scanner) searchSegment(d *backupDecrypter, path string) error {
	var hasPlaintext, hasDestroyedKey, hasMissingKey, isBackupRemoved bool
	err := archive.VisitEncryptedRows(path, func(lineage, backupID string, found archive.Row) error {
		inspector := d.loadInspector(filepath.Join(archive.FindBackupPath(path, found), ".."), lineage)
		candidates, isDestroyed, err := rowcipher.InspectSecrets(inspector, backupID, found)
		if err != nil {
			return err
		}
		switch plaintext, isDecrypted := tryDecryption(found, nil, candidates); {
		case isDecrypted:
			hasPlaintext = true
			s.searchData(path, plaintext)
		case isDestroyed || isBackupRemoved:
			hasDestroyedKey = true
		case !hasMissingKey:
			isBackupRemoved = inspector.IsBackupRemoved(backupID)
			hasDestroyedKey, hasMissingKey = hasDestroyedKey || isBackupRemoved, !isBackupRemoved
		}
		return nil
	})
	switch {
	case hasMissingKey:
		s.MissingKeyPaths = append(s.MissingKeyPaths, path)
	case hasPlaintext:
		s.DecryptedFileCount++
	case hasDestroyedKey:
		s.DestroyedKeyFileCount++
	}
	return err
}

// tryDecryption extends secrets by each combination of one secret from each element of candidates.
func tryDecryption(found archive.Row, secrets []repository.Secret, candidates [][]repository.Secret) (plaintext []byte, isDecrypted bool) {
	if len(candidates) == 0 {
		plaintext, err := rowcipher.DeriveCipher(secrets).AppendPlaintext(nil, found.Encrypted.Ciphertext, found.Key)
		return plaintext, err == nil
	}
	for i := 0; i < len(candidates[0]) && !isDecrypted; i++ {
		plaintext, isDecrypted = tryDecryption(found, append(secrets, candidates[0][i]), candidates[1:])
	}
	return plaintext, isDecrypted
}
