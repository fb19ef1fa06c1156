package personal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/row"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/txn"
)

const storeFormatVersion = 1

// Names of the store's records.
const (
	// numberRecord is the number of the newest checkpoint that was prepared and not abandoned.
	numberRecord = "number"
	// finishedRecord is the number of the newest checkpoint whose removals were committed.
	finishedRecord = "finished"
	// pendingRecord lists the rows whose entries were changed by a Prepare without a Finish.
	pendingRecord = "pending"
	// relationsRecord lists the key prefixes of the relations that have ever had an entry.
	relationsRecord = "relations"
)

func formatStateRecord(number uint64) string { return fmt.Sprintf("state/%d", number) }

type relationPrefix = [txn.KeyPrefixLength]byte

// Store keeps on disk the values that checkpointed rows refer to, one entry per row, ordered by data
// subject. No key holds a value.
//
// The rows are in another store, so a checkpoint has three steps: Prepare adds the new values and
// removes none, the caller commits the rows, and Finish removes the values that they no longer refer
// to. After a crash, Recover finishes or undoes Prepare. Get may run concurrently with any method;
// the others need one goroutine, and after an error the Store must be reopened.
type Store struct {
	entries *lsm.Store
	// relations spares a lookup for the checkpointed rows of all other relations and homes.
	relations map[relationPrefix]struct{}
}

// OpenStore opens or creates a Store. The caller must then call Recover.
func OpenStore(options lsm.Options) (*Store, error) {
	entries, err := lsm.Open(options, storeFormatVersion)
	if err != nil {
		return nil, err
	}
	s := &Store{entries: entries, relations: map[relationPrefix]struct{}{}}
	prefixes, err := entries.GetRecord(relationsRecord)
	if err == nil && len(prefixes)%txn.KeyPrefixLength != 0 {
		err = fmt.Errorf("record %q: %w", relationsRecord, codec.ErrCorrupt)
	}
	if err != nil {
		return nil, errors.Join(err, entries.Close())
	}
	for prefix := range slices.Chunk(prefixes, txn.KeyPrefixLength) {
		s.relations[relationPrefix(prefix)] = struct{}{}
	}
	return s, nil
}

// encodeSubjectKey reorders key as home, partition value, relation and the other elements, which
// makes the entries of one data subject adjacent.
func encodeSubjectKey(key txn.Key) []byte { return appendSubjectKey(nil, key) }

func appendSubjectKey(w codec.Writer, key txn.Key) []byte {
	partitionValue := key.PartitionValue()
	w = slices.Grow(w, len(key)+2)
	w.PutByte(byte(key.Home()))
	w.PutBytes(partitionValue)
	w = binary.BigEndian.AppendUint32(w, uint32(key.Relation()))
	return append(w, key[txn.KeyPrefixLength+len(partitionValue):]...)
}

// selectReferenced returns one value for each distinct reference of r, in field order, from the first
// of sources that has it.
func selectReferenced(r row.Row, sources ...Values) Values {
	var selected Values
	for reference := range r.References() {
		if _, isSelected := selected.Find(reference); isSelected {
			continue
		}
		for _, source := range sources {
			if value, isFound := source.Find(reference); isFound {
				if selected == nil {
					// A row normally refers to all values of one source.
					selected = make(Values, 0, len(source))
				}
				selected = selected.Append(reference, value)
				break
			}
		}
	}
	return selected
}

// computeUnion returns stored followed by the values of added that it lacks.
func computeUnion(stored, added Values) Values {
	union := slices.Clip(stored)
	for reference, value := range added.All() {
		if _, isStored := stored.Find(reference); !isStored {
			union = union.Append(reference, value)
		}
	}
	return union
}

// Get returns the values stored for the row at key that r refers to.
func (s *Store) Get(key txn.Key, r row.Row) (Values, error) {
	reader := s.NewReader()
	values, err := reader.Get(key, r)
	return values, errors.Join(err, reader.Close())
}

// Reader reads the values of several rows, as of the instant of its first Get. That must follow the
// instant at which the rows were read, or their values may not have been added yet.
type Reader struct {
	cursor     lsm.Cursor
	subjectKey []byte
}

// NewReader returns a Reader, which the caller must close.
func (s *Store) NewReader() Reader { return Reader{cursor: s.entries.NewCursor()} }

// Get is like Store.Get.
func (r *Reader) Get(key txn.Key, referrer row.Row) (Values, error) {
	r.subjectKey = appendSubjectKey(r.subjectKey[:0], key)
	stored, err := r.cursor.Get(r.subjectKey)
	return selectReferenced(referrer, stored), err
}

// Close releases r.
func (r *Reader) Close() error { return r.cursor.Close() }

// Update is the personal part of one checkpoint.
type Update struct {
	store               *Store
	number              uint64
	additions, removals lsm.Batch
	pendingKeys         codec.Writer
}

// NewUpdate starts the checkpoint that follows checkpoint number-1.
func (s *Store) NewUpdate(number uint64) *Update { return &Update{store: s, number: number} }

// AddRow records that the row at key becomes r, which is nil for a deletion. It returns the values
// that Get will then return: those of r's references that are in values or already stored for key.
func (u *Update) AddRow(key txn.Key, r row.Row, values Values) (Values, error) {
	relation := relationPrefix(key)
	if _, mayHaveEntry := u.store.relations[relation]; !mayHaveEntry && len(values) == 0 {
		return nil, nil
	}
	u.store.relations[relation] = struct{}{}
	subjectKey := encodeSubjectKey(key)
	stored, err := u.store.entries.Get(subjectKey)
	if err != nil {
		return nil, err
	}
	referenced := selectReferenced(r, stored, values)
	if bytes.Equal(referenced, stored) {
		return referenced, nil
	}
	u.pendingKeys.PutBytes(key)
	union := computeUnion(stored, referenced)
	if len(union) > len(stored) {
		u.additions.Set(subjectKey, union)
	}
	if !bytes.Equal(referenced, union) {
		u.removals.Set(subjectKey, referenced)
	}
	return referenced, nil
}

// Prepare makes the new values and state durable beside those of the previous checkpoint.
func (u *Update) Prepare(state []byte) error {
	var prefixes []byte
	for _, prefix := range slices.SortedFunc(maps.Keys(u.store.relations), comparePrefixes) {
		prefixes = append(prefixes, prefix[:]...)
	}
	u.additions.SetRecord(relationsRecord, prefixes)
	u.additions.SetRecord(numberRecord, binary.BigEndian.AppendUint64(nil, u.number))
	u.additions.SetRecord(pendingRecord, u.pendingKeys)
	u.additions.SetRecord(formatStateRecord(u.number), state)
	return u.store.entries.Commit(&u.additions)
}

func comparePrefixes(a, b relationPrefix) int { return bytes.Compare(a[:], b[:]) }

// Finish removes what only the previous checkpoint needs. The rows must be durable.
func (u *Update) Finish() error { return u.store.commitRemovals(&u.removals, u.number) }

// commitRemovals commits removals together with the records that make number the only checkpoint.
func (s *Store) commitRemovals(removals *lsm.Batch, number uint64) error {
	removals.SetRecord(numberRecord, binary.BigEndian.AppendUint64(nil, number))
	removals.SetRecord(finishedRecord, binary.BigEndian.AppendUint64(nil, number))
	removals.SetRecord(pendingRecord, nil)
	removals.SetRecord(formatStateRecord(number-1), nil)
	removals.SetRecord(formatStateRecord(number+1), nil)
	return s.entries.Commit(removals)
}

// Recover makes the Store match the committed rows, which are those of checkpoint number (0 if there
// has been none) and which getRow reads. It fails if the Store does not belong with them.
func (s *Store) Recover(number uint64, getRow func(txn.Key) (row.Row, error)) error {
	prepared, preparedError := s.readNumber(numberRecord)
	finished, finishedError := s.readNumber(finishedRecord)
	if err := errors.Join(preparedError, finishedError); err != nil {
		return err
	}
	if number != prepared && number != finished {
		return fmt.Errorf("personal store is at checkpoint %d, but the rows are at checkpoint %d", prepared, number)
	}
	pendingKeys, err := s.entries.GetRecord(pendingRecord)
	if err != nil {
		return err
	}
	var removals lsm.Batch
	for reader := codec.NewReader(pendingKeys); len(reader.Remaining()) > 0; {
		key := txn.DecodeKey(&reader)
		if err := reader.Err(); err != nil {
			return fmt.Errorf("record %q: %w", pendingRecord, err)
		}
		committed, err := getRow(key)
		if err != nil {
			return err
		}
		referenced, err := s.Get(key, committed)
		if err != nil {
			return err
		}
		removals.Set(encodeSubjectKey(key), referenced)
	}
	return s.commitRemovals(&removals, number)
}

// readNumber returns the checkpoint number in a record, or 0 if there is none.
func (s *Store) readNumber(name string) (uint64, error) {
	encoded, err := s.entries.GetRecord(name)
	reader := codec.NewReader(encoded)
	return reader.GetFixed64(), err
}

// LoadState returns the state that was prepared with checkpoint number, or nil if it was empty.
func (s *Store) LoadState(number uint64) ([]byte, error) {
	return s.entries.GetRecord(formatStateRecord(number))
}

// GetDiskUsage returns the size of the Store's files in bytes.
func (s *Store) GetDiskUsage() uint64 { return s.entries.GetDiskUsage() }

// Close waits for the operations in progress and releases the Store.
func (s *Store) Close() error { return s.entries.Close() }
