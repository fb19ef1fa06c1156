package personal

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// Update is the personal part of one checkpoint. Prepare writes the new entries to unused slots, the
// caller commits the rows, and Finish zeroes the slots that they no longer use. After a crash at any
// step, OpenStore zeroes whichever slots the committed checkpoint does not use.
type Update struct {
	store  *Store
	number uint64
	// available lists the files of each pool that are not full, lowest number first.
	available  map[pool][]*slotFile
	hasNewFile bool
}

// NewUpdate starts the checkpoint that follows checkpoint number-1.
func (s *Store) NewUpdate(number uint64) *Update {
	u := &Update{store: s, number: number, available: map[pool][]*slotFile{}}
	for _, f := range s.listFiles() {
		if !f.isFull() {
			u.available[f.pool] = append(u.available[f.pool], f)
		}
	}
	return u
}

// MayHaveEntry returns false if the stored row at key is known to have the zero Locator.
func (u *Update) MayHaveEntry(key txn.Key) bool {
	_, isListed := u.store.relations[relationPrefix(key)]
	return isListed
}

// AddRow records that the row at key, which is stored as previousRow with previous, becomes r, which is nil for a
// deletion. It returns the Locator of the values of r's references that are in values or already stored for key.
func (u *Update) AddRow(key txn.Key, r row.Row, values Values, previousRow row.Row, previous Locator) (Locator, error) {
	if len(values) == 0 && previous == (Locator{}) {
		return Locator{}, nil
	}
	var stored Values
	if len(r) > 0 && previous != (Locator{}) && mayKeepStoredValue(r, values, previousRow) && !values.HasDiscarded() {
		var err error
		stored, err = u.store.Get(key, previous)
		if err != nil {
			return Locator{}, err
		}
	}
	referenced := selectReferenced(r, stored, values)
	if intact := stored.RemoveLost(); len(intact) < len(stored) {
		referenced = selectReferenced(r, intact, slices.Concat(values, stored))
	}
	if len(referenced) > 0 && bytes.Equal(referenced, stored) {
		return previous, nil
	}
	u.store.addRelation(relationPrefix(key))
	return u.replaceEntry(key, referenced, previous)
}

// mayKeepStoredValue is false if r needs a new entry, because previousRow lacks one of its references, and values has all of them.
func mayKeepStoredValue(r row.Row, values Values, previousRow row.Row) bool {
	hasNewReference := false
	for reference := range r.IterateReferences() {
		if _, isFound := values.Find(reference); !isFound {
			return true
		}
		hasNewReference = hasNewReference || !previousRow.RefersTo(reference)
	}
	return !hasNewReference
}

// replaceEntry releases the slot at previous, if any, and stores contents unless it is empty.
func (u *Update) replaceEntry(key, contents []byte, previous Locator) (Locator, error) {
	if u.store.files == nil {
		return Locator{}, lsm.ErrClosed
	}
	if u.store.hasEntry(previous) {
		f := u.store.files[previous.file]
		if f == nil || previous.slot >= f.slotCount {
			return Locator{}, ErrInvalidSlot
		}
		f.releasedSlots = append(f.releasedSlots, previous.slot)
	}
	if len(contents) == 0 {
		return Locator{}, nil
	}
	target := pool{slotBytes: computeSlotBytes(len(contents) + seedBytes), isVolatile: previous != (Locator{})}
	files := u.available[target]
	if len(files) == 0 {
		u.store.lastFileNumber++
		files = []*slotFile{{pool: target, number: u.store.lastFileNumber}}
		if err := u.store.openFile(files[0]); err != nil {
			return Locator{}, err
		}
		u.available[target], u.hasNewFile = files, true
	}
	locator := Locator{file: files[0].number, slot: files[0].addEntry(key, contents, uint32(u.number)), generation: uint32(u.number)}
	if files[0].isFull() {
		u.available[target] = files[1:]
	}
	return locator, nil
}

// Prepare makes the new entries and state durable beside those of the previous checkpoint, and adds the
// Store's records to batch, which holds the rows.
func (u *Update) Prepare(state []byte, batch *lsm.Batch) (err error) {
	s := u.store
	if s.stateLocator, err = u.replaceEntry(nil, state, s.stateLocator); err != nil {
		return err
	}
	for _, f := range s.listFiles() {
		if len(f.writes)+len(f.releasedSlots) == 0 {
			continue
		}
		if err := f.flushWrites(); err != nil {
			return err
		}
		var allocation []byte
		if f.mergeReleasedSlots(); !f.isEmpty() {
			allocation = f.encodeAllocation()
		}
		batch.SetRecord(formatAllocationRecord(f.number), allocation)
	}
	batch.SetRecord(rootRecord, s.encodeRoot())
	if u.hasNewFile {
		return filesync.SyncDirectory(s.fs, s.directory)
	}
	return nil
}

// Finish durably removes the bytes that only the previous checkpoint needs. The batch must be durable.
func (u *Update) Finish() (err error) {
	s, hasRemovedFile := u.store, false
	if err := s.writeStamp(u.number); err != nil {
		return err
	}
	s.finishCount.Add(1)
	for _, f := range s.listFiles() {
		switch {
		case f.isEmpty():
			err, hasRemovedFile = s.removeFile(f), true
		case len(f.releasedSlots) > 0:
			err = f.clearReleasedSlots()
		}
		if err != nil {
			return err
		}
	}
	if s.measureFiles(); hasRemovedFile {
		return filesync.SyncDirectory(s.fs, s.directory)
	}
	return nil
}

// selectReferenced returns the value of each reference of r, in field order, from stored or
// else from supplied.
func selectReferenced(r row.Row, stored, supplied Values) Values {
	if len(stored) == 0 && isSelection(r, supplied) {
		return supplied
	}
	var selected Values
	for reference := range r.IterateReferences() {
		if _, isSelected := selected.Find(reference); isSelected {
			continue
		}
		for _, source := range [...]Values{stored, supplied} {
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

// isSelection reports whether values has exactly the references of r, in field order. It may repeat one that r repeats.
func isSelection(r row.Row, values Values) bool {
	reader := codec.NewReader(values)
	for reference := range r.IterateReferences() {
		if txn.DecodeReference(&reader) != reference {
			return false
		}
		reader.GetBytes()
	}
	return reader.Finish() == nil
}
