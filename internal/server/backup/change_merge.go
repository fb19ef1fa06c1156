package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
)

const filterWordCount = 1 << 22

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
	*temporaryStore
	keyring *repository.ChangeKeyring
	// filter has a bit set for each changed key, which spares most other rows a lookup.
	filter []uint64
	// queue holds the rows that await their decryption.
	queue       []mergedRow
	queuedBytes int
}

func (a *Agent) openChangeMerge() (*changeMerge, error) {
	store, err := a.openTemporaryStore()
	return &changeMerge{temporaryStore: store, filter: make([]uint64, filterWordCount)}, err
}

// close does nothing if m is nil.
func (m *changeMerge) close() {
	if m != nil {
		m.temporaryStore.close()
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
	return m.addEntry(buildEntryKey(key, suffix), entry)
}

func (m *changeMerge) locateFilterBit(key txn.Key) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &m.filter[hash/64%filterWordCount], 1 << (hash % 64)
}

// addChange takes the changes of each row in order. commitEntries must follow the last.
func (m *changeMerge) addChange(change *archive.Row) error {
	word, mask := m.locateFilterBit(change.Key)
	*word |= mask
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
	isVisited, isErased bool
	// isPartlyErased means that an erasure has destroyed only some parts of the row in the backup's own segments.
	isPartlyErased bool
	err            error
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

// decryptValues adds the values of valueChanges to Values, and updates isErased.
func (r *mergedRow) decryptValues(keyring *repository.ChangeKeyring) {
	for _, entry := range r.valueChanges {
		decoder := codec.NewReader(entry)
		change := archive.Row{Key: r.Key, Position: txn.DecodePosition(&decoder), Encrypted: archive.EncryptedValues{Binding: decoder.GetBytes(), Ciphertext: decoder.GetBytes()}}
		isErased, err := rowcipher.DecryptChange(keyring, &change)
		r.Values, r.isErased, r.err = append(r.Values, change.Values...), r.isErased || isErased, cmp.Or(r.err, err)
	}
	if r.Values = r.Values.SelectReferenced(r.Row.Row); !r.isErased {
		r.Values = r.Values.MarkMissing(r.Row.Row)
	}
	r.isErased = r.isErased && (len(r.Values) == 0 || r.isPartlyErased)
}

// queueRow passes merged to visit with a later call, unless it is deleted.
func (m *changeMerge) queueRow(merged *mergedRow, visit rowVisitor) error {
	if len(merged.Row.Row) > 0 {
		m.queue, m.queuedBytes = append(m.queue, *merged), m.queuedBytes+len(merged.Key)+len(merged.Row.Row)+len(merged.Values)
		for _, entry := range merged.valueChanges {
			m.queuedBytes += len(entry)
		}
	}
	if m.queuedBytes < targetSegmentBytes {
		return nil
	}
	return m.flushQueue(visit)
}

func (m *changeMerge) flushQueue(visit rowVisitor) error {
	err := visitConcurrently(m.queue, func(merged *mergedRow) { merged.decryptValues(m.keyring) })
	for i := 0; i < len(m.queue) && err == nil; i++ {
		if err = m.queue[i].err; err == nil {
			err = visit(&m.queue[i].Row, m.queue[i].isErased)
		}
	}
	m.queue, m.queuedBytes = m.queue[:0], 0
	return err
}

// mergeRow passes the last version of found, a row of the backup's own segments, to visit, possibly with a later call.
func (m *changeMerge) mergeRow(found *archive.Row, isErased bool, visit rowVisitor) error {
	if word, mask := m.locateFilterBit(found.Key); *word&mask == 0 {
		return visit(found, isErased)
	}
	var merged *mergedRow
	if err := m.scanRows(buildEntryKey(found.Key, rowSuffix), buildEntryKey(found.Key, math.MaxUint32), func(r *mergedRow) error {
		merged = r
		return nil
	}); err != nil {
		return err
	} else if merged == nil {
		return visit(found, isErased)
	} else if err := m.putEntry(found.Key, visitedSuffix, []byte{0}); err != nil {
		return err
	}
	merged.Values, merged.isErased = slices.Clip(found.Values), isErased && found.Row.HasReference()
	merged.isPartlyErased = isErased && len(found.Values) > 0
	return m.queueRow(merged, visit)
}

// visitRemainingRows follows all calls of mergeRow. It passes their queued rows to visit, and the others whose key satisfies isSelected.
func (m *changeMerge) visitRemainingRows(isSelected func(txn.Key) bool, visit rowVisitor) error {
	if err := m.commitEntries(); err != nil {
		return err
	}
	if err := m.scanRows([]byte{0}, []byte{byte(txn.Global)}, func(merged *mergedRow) error {
		if merged.isVisited || !isSelected(merged.Key) {
			return nil
		}
		return m.queueRow(merged, visit)
	}); err != nil {
		return err
	}
	return m.flushQueue(visit)
}
