package personal

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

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
	allocator
	number uint64
}

// NewUpdate starts the checkpoint that follows checkpoint number-1.
func (s *Store) NewUpdate(number uint64) *Update {
	return &Update{allocator: newAllocator(s), number: number}
}

// MayHaveEntry returns false if the stored row at key is known to have the zero Locator.
func (u *Update) MayHaveEntry(key txn.Key) bool {
	_, isListed := u.store.relations[relationPrefix(key)]
	return isListed
}

// Change is what a checkpoint does to the entry of one row.
type Change struct {
	Previous Locator
	// Contents is the values of the row afterwards. IsUnchanged means that the entry at Previous has them.
	Contents    Values
	IsUnchanged bool
}

// PlanChange returns the Change by which the row at key, which is stored as previousRow with previous, becomes r, which is nil for
// a deletion. r gets the values of its references that are in values or already stored for key. It is goroutine-safe.
func (s *Store) PlanChange(key txn.Key, r row.Row, values Values, previousRow row.Row, previous Locator) (Change, error) {
	var stored Values
	if len(r) > 0 && previous != (Locator{}) && mayKeepStoredValue(r, values, previousRow) && !values.HasDiscarded() {
		var err error
		stored, err = s.Get(key, previous)
		if err != nil {
			return Change{}, err
		}
	}
	referenced := selectReferenced(r, stored, values)
	if intact := stored.RemoveLost(); len(intact) < len(stored) {
		referenced = selectReferenced(r, intact, slices.Concat(values, stored))
	}
	return Change{Previous: previous, Contents: referenced, IsUnchanged: len(referenced) > 0 && bytes.Equal(referenced, stored)}, nil
}

// ApplyChange returns the new Locator of the row at key.
func (u *Update) ApplyChange(key txn.Key, change Change) (Locator, error) {
	if change.IsUnchanged || len(change.Contents) == 0 && change.Previous == (Locator{}) {
		return change.Previous, nil
	}
	u.store.addRelation(relationPrefix(key))
	return u.replaceEntry(key, change.Contents, change.Previous)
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
	f, err := u.selectFile(pool{slotBytes: computeSlotBytes(len(contents) + seedBytes), isVolatile: previous != (Locator{})}, key)
	if err != nil {
		return Locator{}, err
	}
	return Locator{file: f.number, slot: f.addEntry(key, contents, uint32(u.number)), generation: uint32(u.number)}, nil
}

// maxConcurrentFileCount bounds the files that are written and synced at once.
const maxConcurrentFileCount = 32

// visitConcurrently calls visit for each of files.
func visitConcurrently(files []*slotFile, visit func(*slotFile) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentFileCount)
	for _, f := range files {
		group.Go(func() error { return visit(f) })
	}
	return group.Wait()
}

// Prepare makes the new entries and state durable beside those of the previous checkpoint, and adds the
// Store's records to batch, which holds the rows.
func (u *Update) Prepare(state []byte, batch *lsm.Batch) (err error) {
	s := u.store
	if s.stateLocator, err = u.replaceEntry(nil, state, s.stateLocator); err != nil {
		return err
	}
	changed := slices.DeleteFunc(s.listFiles(), func(f *slotFile) bool { return len(f.writes)+len(f.releasedSlots) == 0 })
	if err := visitConcurrently(changed, (*slotFile).flushWrites); err != nil {
		return err
	}
	for _, f := range changed {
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
	var released []*slotFile
	for _, f := range s.listFiles() {
		if f.isEmpty() {
			err, hasRemovedFile = errors.Join(err, s.removeFile(f)), true
		} else if len(f.releasedSlots) > 0 {
			released = append(released, f)
		}
	}
	if err := errors.Join(err, visitConcurrently(released, (*slotFile).clearReleasedSlots)); err != nil {
		return err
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
