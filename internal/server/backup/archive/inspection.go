package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// HasMagic reports whether start can be that of a file of a backup.
func HasMagic(start []byte) bool { return bytes.HasPrefix(start, []byte(fileMagic)) }

// FindBackupPath returns the directory of the backup whose segment at segmentPath has found.
func FindBackupPath(segmentPath string, found Row) string {
	if found.Position != (txn.Position{}) {
		return filepath.Join(filepath.Dir(segmentPath), "..", "..")
	}
	return filepath.Dir(segmentPath)
}

// VisitEncryptedRows calls visit with each of Row.ListParts that has a ciphertext in the file at path, if that is a segment of any backup,
// whatever its name. It returns ErrCorrupt if the segment is damaged, unless it has the name of an unfinished one.
func VisitEncryptedRows(path string, visit func(lineage, backupID string, found Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // it is only read
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r := &fileReader{file: file, size: info.Size()}
	var description segmentDescription
	// A header has no BackupID, and a manifest no Name.
	if err = r.readDescription(&description); r.isPlaintext {
		return nil
	} else if err == nil && description.BackupID != "" && description.Name != "" {
		r.hasChanges = isChainFile(description.Name)
		err = r.visitBlocks(func(_ int64, next *block) (err error) {
			for i := 0; i < len(next.rows) && err == nil; i++ {
				for _, part := range next.rows[i].ListParts() {
					if len(part.Encrypted.Ciphertext) > 0 && err == nil {
						err = visit(description.Lineage, description.BackupID, part)
					}
				}
			}
			return err
		})
	}
	if errors.Is(err, ErrCorrupt) && temporaryPattern.MatchString(info.Name()) {
		return nil
	}
	return err
}
