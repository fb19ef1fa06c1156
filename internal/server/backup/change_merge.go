package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

const (
	// mergeDirectoryName is in Config.DataDirectory while a restore merges changes.
	mergeDirectoryName = "restore-merge"
	mergeFormatVersion = 1
	maxMergeBatchBytes = 64 << 20
)

// An entry of a changeMerge has the key of a row, followed by one of these, or by firstFieldSuffix plus the number of a field.
const (
	// rowSuffix holds the last version of the row.
	rowSuffix uint32 = iota
	// visitedSuffix marks a row that mergeRow has returned.
	visitedSuffix
	// firstFieldSuffix and the later ones hold the last change that has given their field a value.
	firstFieldSuffix
	suffixLength = 4
)

// changeMerge reduces the changes of a restore to the last version of each row, in a temporary store. That holds only ciphertexts.
type changeMerge struct {
	directory string
	store     *lsm.Store
	keyring   *repository.ChangeKeyring
	// batch holds the entries that the store lacks.
	batch      map[string][]byte
	batchBytes int
}

func (a *Agent) deleteMergeDirectory() error {
	return os.RemoveAll(filepath.Join(a.DataDirectory, mergeDirectoryName))
}

func (a *Agent) openChangeMerge() (_ *changeMerge, err error) {
	m, parent := &changeMerge{batch: map[string][]byte{}}, filepath.Join(a.DataDirectory, mergeDirectoryName)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	} else if m.directory, err = os.MkdirTemp(parent, ""); err != nil {
		return nil, err
	}
	m.store, err = lsm.Open(lsm.Options{FS: vfs.Default, Directory: m.directory, Logger: a.Logger}, mergeFormatVersion)
	return m, err
}

// close does nothing if m is nil.
func (m *changeMerge) close() {
	if m != nil {
		_ = errors.Join(m.store.Close(), os.RemoveAll(m.directory)) // the next start deletes the rest
	}
}

// buildEntryKey keeps the entries of one row together, although its key may be a prefix of another.
func buildEntryKey(key txn.Key, suffix uint32) []byte {
	entryKey := binary.BigEndian.AppendUint32(append(make([]byte, 0, len(key)+1+2*suffixLength), byte(key.GetHome())), uint32(len(key)))
	return binary.BigEndian.AppendUint32(append(entryKey, key...), suffix)
}

func parseEntryKey(entryKey []byte) (_ txn.Key, suffix uint32) {
	end := len(entryKey) - suffixLength
	return entryKey[1+suffixLength : end], binary.BigEndian.Uint32(entryKey[end:])
}

func (m *changeMerge) putEntry(key txn.Key, suffix uint32, entry []byte) error {
	const overheadBytes = 64
	m.batch[string(buildEntryKey(key, suffix))] = entry
	if m.batchBytes += overheadBytes + len(key) + len(entry); m.batchBytes < maxMergeBatchBytes {
		return nil
	}
	return m.flushBatch()
}

func (m *changeMerge) flushBatch() error {
	batch := lsm.NewBatch(len(m.batch), m.batchBytes)
	for key, entry := range m.batch {
		batch.Set([]byte(key), entry)
	}
	clear(m.batch)
	m.batchBytes = 0
	return m.store.Commit(&batch)
}

// addChange takes the changes of each row in order. flushBatch must follow the last.
func (m *changeMerge) addChange(change *archive.Row) error {
	if len(change.Encrypted.Binding) > 0 {
		binding, err := rowcipher.DecodeChangeBinding(change.Encrypted.Binding)
		var w codec.Writer
		change.Position.Encode(&w)
		w.PutBytes(change.Encrypted.Binding)
		w.PutBytes(change.Encrypted.Ciphertext)
		for i := 0; i < len(binding.Fields) && err == nil; i++ {
			err = m.putEntry(change.Key, firstFieldSuffix+uint32(binding.Fields[i]), w)
		}
		if err != nil {
			return err
		}
	}
	// An empty entry would be absent.
	return m.putEntry(change.Key, rowSuffix, append([]byte{0}, change.Row...))
}

// mergedRow is the entries of one row.
type mergedRow struct {
	archive.Row
	isVisited bool
	// valueChanges holds the distinct entries of its fields.
	valueChanges [][]byte
}

// scanRows calls visit with each row that has entries from start up to but excluding end.
func (m *changeMerge) scanRows(start, end []byte, visit func(*mergedRow) error) error {
	var current *mergedRow
	err := m.store.Scan(start, end, false, func(entryKey, entry []byte) (_ bool, err error) {
		switch key, suffix := parseEntryKey(entryKey); {
		case suffix == rowSuffix:
			if current != nil {
				err = visit(current)
			}
			current = &mergedRow{Row: archive.Row{Key: bytes.Clone(key), Row: bytes.Clone(entry[1:])}}
		case suffix == visitedSuffix:
			current.isVisited = true
		case !slices.ContainsFunc(current.valueChanges, func(other []byte) bool { return bytes.Equal(other, entry) }):
			current.valueChanges = append(current.valueChanges, bytes.Clone(entry))
		}
		return true, err
	})
	if current == nil || err != nil {
		return err
	}
	return visit(current)
}

// finishRow adds the values of the changes of merged to its Values, and passes it to visit unless it is deleted.
func (m *changeMerge) finishRow(merged *mergedRow, isErased bool, visit rowVisitor) error {
	if len(merged.Row.Row) == 0 {
		return nil
	}
	for _, entry := range merged.valueChanges {
		r := codec.NewReader(entry)
		change := archive.Row{Key: merged.Key, Position: txn.DecodePosition(&r), Encrypted: archive.EncryptedValues{Binding: r.GetBytes(), Ciphertext: r.GetBytes()}}
		isChangeErased, err := rowcipher.DecryptChange(m.keyring, &change)
		if err != nil {
			return err
		}
		merged.Values, isErased = append(merged.Values, change.Values...), isErased || isChangeErased
	}
	if merged.Values = merged.Values.SelectReferenced(merged.Row.Row); !isErased {
		merged.Values = merged.Values.MarkMissing(merged.Row.Row)
	}
	return visit(&merged.Row, isErased && len(merged.Values) == 0)
}

// mergeRow passes the last version of found, a row of the backup's own segments, to visit.
func (m *changeMerge) mergeRow(found *archive.Row, isErased bool, visit rowVisitor) error {
	var merged *mergedRow
	if err := m.scanRows(buildEntryKey(found.Key, rowSuffix), buildEntryKey(found.Key, 1<<32-1), func(r *mergedRow) error {
		merged = r
		return nil
	}); err != nil {
		return err
	} else if merged == nil {
		return visit(found, isErased)
	} else if err := m.putEntry(found.Key, visitedSuffix, []byte{0}); err != nil {
		return err
	}
	merged.Values = slices.Clone(found.Values)
	return m.finishRow(merged, isErased && found.Row.HasReference(), visit)
}

// visitInsertedRows follows all calls of mergeRow, and passes the other rows whose key satisfies isSelected to visit.
func (m *changeMerge) visitInsertedRows(isSelected func(txn.Key) bool, visit rowVisitor) error {
	if err := m.flushBatch(); err != nil {
		return err
	}
	return m.scanRows([]byte{0}, []byte{byte(txn.Global)}, func(merged *mergedRow) error {
		if merged.isVisited || !isSelected(merged.Key) {
			return nil
		}
		return m.finishRow(merged, false, visit)
	})
}
