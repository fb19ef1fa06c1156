package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// A checkpoint handles chunkRowCount rows at a time. If it must read some of their stored versions, it uses up to
	// maxReaderCount goroutines, with at least minReaderRowCount rows each.
	chunkRowCount, maxReaderCount, minReaderRowCount = 4096, 32, 8
)

// WriteCheckpoint stores checkpoint atomically, and durably before it returns. Reads continue
// meanwhile. It neither modifies nor retains checkpoint. When it returns, no file holds a personal value
// that the checkpoint does not refer to.
//
// A row keeps a personal value that is already stored under its key for as long as it refers to it,
// even if Version.Personal omits it. After an error every later call fails, and reopening the store
// gives either this checkpoint or the previous one.
func (s *Store) WriteCheckpoint(checkpoint Checkpoint) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if s.checkpointError == nil {
		if err := s.commitCheckpoint(checkpoint, s.checkpointNumber+1); err != nil {
			s.checkpointError = fmt.Errorf("storage: write checkpoint: %w", err)
		}
	}
	return s.checkpointError
}

// checkpointWriter turns the rows of one checkpoint into a batch and an update of the personal store.
type checkpointWriter struct {
	*Store
	update *personal.Update
	batch  lsm.Batch
	// newLocators is what the locatorCache gets after the commit.
	newLocators         []newLocator
	keepsReplacedValues bool
	value               codec.Writer
}

type newLocator struct {
	digest     keyDigest
	valuesHash uint64
	locator    personal.Locator
}

// rowChange is a changed row, with the change of its personal values.
type rowChange struct {
	*KeyVersion
	personal.Change
	// digest is zero if the row has no values before or after the change, nor has any other of its relation.
	digest keyDigest
}

func (s *Store) commitCheckpoint(checkpoint Checkpoint, number uint64) error {
	const estimatedHeaderSize = 20
	// The margin covers the other records and the keys of their parts, so that the batch is allocated once.
	const marginBytes = 64 << 10
	byteCount := len(checkpoint.State) + marginBytes
	for i := range checkpoint.Rows {
		byteCount += len(checkpoint.Rows[i].Key) + estimatedHeaderSize + len(checkpoint.Rows[i].Row)
	}
	w := checkpointWriter{
		Store: s, update: s.personal.NewUpdate(number), batch: lsm.NewBatch(len(checkpoint.Rows), byteCount),
		keepsReplacedValues: slices.ContainsFunc(s.watchers, func(watcher *Watcher) bool { return watcher.options.KeepsReplacedValues }),
	}
	if err := w.addRows(&checkpoint); err != nil {
		return err
	}
	batch := &w.batch
	batch.SetRecord(numberRecord, binary.BigEndian.AppendUint64(nil, number))
	batch.SetRecord(stateRecord, checkpoint.State)
	if s.hasAllValues != checkpoint.HasAllValues {
		var allValues []byte
		if s.hasAllValues = checkpoint.HasAllValues; s.hasAllValues {
			allValues = []byte{1}
		}
		batch.SetRecord(allValuesRecord, allValues)
	}

	if err := w.update.Prepare(checkpoint.PersonalState, batch); err != nil {
		return err
	}
	if err := s.rows.Commit(batch); err != nil {
		s.cachedRows.Clear()
		return err
	}
	s.cachedRows.Apply(batch)
	// From here on no reader puts a locator that it has read before the commit.
	generation := s.locators.generation.Add(1)
	for _, added := range w.newLocators {
		s.locators.putLocator(added.digest, added.locator, added.valuesHash, generation)
	}
	s.balanceCaches()
	s.checkpointNumber = number
	for _, watcher := range s.watchers {
		watcher.recordCheckpoint(checkpoint.Rows)
	}
	if err := w.update.Finish(); err != nil {
		return err
	}
	return s.cachedRows.CoverDeletions(batch)
}

// addRows proceeds in key order, so that the reads of stored rows share blocks, and a subject's values get adjacent slots.
func (w *checkpointWriter) addRows(checkpoint *Checkpoint) error {
	changes := make([]rowChange, 0, min(len(checkpoint.Rows), chunkRowCount))
	var unknown []*rowChange
	addedCount := 0
	for index := range iterateInKeyOrder(checkpoint.Rows) {
		changes = append(changes, rowChange{KeyVersion: &checkpoint.Rows[index]})
		if change := &changes[len(changes)-1]; !w.tryPlanChange(change, index < len(checkpoint.IsInserted) && checkpoint.IsInserted[index]) {
			unknown = append(unknown, change)
		}
		// Without a read to wait for, the row is added while it is in the processor's cache.
		if addedCount++; len(unknown) > 0 && len(changes) < cap(changes) && addedCount < len(checkpoint.Rows) {
			continue
		}
		if err := w.readChanges(unknown); err != nil {
			return err
		}
		for i := range changes {
			if err := w.addRow(&changes[i]); err != nil {
				return err
			}
		}
		changes, unknown = changes[:0], unknown[:0]
	}
	return nil
}

// tryPlanChange sets change.Change, or returns false if that needs a read.
func (w *checkpointWriter) tryPlanChange(change *rowChange, isInserted bool) bool {
	mayHaveEntry := w.update.MayHaveEntry(change.Key)
	if !mayHaveEntry && len(change.Personal) == 0 {
		return true
	}
	change.digest = w.locators.digestKey(change.Key)
	cached, isCached := w.locators.findLocator(change.digest)
	if mayHaveEntry && !isCached && !isInserted {
		return false
	}
	change.Previous, change.Contents = cached.locator, change.Personal.SelectReferenced(change.Row)
	if change.Previous == (personal.Locator{}) {
		return true
	}
	change.IsUnchanged = len(change.Contents) > 0 && w.locators.hashValues(change.Contents) == cached.valuesHash
	// The stored entry may have a value that the row's version lacks.
	return change.Contents.ListMissing(change.Row) == nil && (change.IsUnchanged || !w.keepsReplacedValues)
}

// readChanges sets the Change of each of changes from its stored row.
func (w *checkpointWriter) readChanges(changes []*rowChange) error {
	if len(changes) == 0 {
		return nil
	}
	var readers errgroup.Group
	for chunk := range slices.Chunk(changes, max(minReaderRowCount, 1+len(changes)/maxReaderCount)) {
		readers.Go(func() error {
			for _, change := range chunk {
				previous, locator, err := w.readRow(change.Key)
				if err == nil && locator != (personal.Locator{}) {
					err = w.keepReplacedValues(change.KeyVersion)
				}
				if err == nil {
					change.Change, err = w.personal.PlanChange(change.Key, change.Row, change.Personal, previous.Row, locator)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return readers.Wait()
}

func (w *checkpointWriter) addRow(change *rowChange) error {
	locator, err := w.update.ApplyChange(change.Key, change.Change)
	if err != nil {
		return err
	}
	if change.digest != (keyDigest{}) {
		w.newLocators = append(w.newLocators, newLocator{change.digest, w.locators.hashValues(change.Contents), locator})
	}
	if w.value = w.value[:0]; len(change.Row) > 0 {
		w.value = appendStoredVersion(w.value, change.Version, locator)
	}
	w.batch.Set(change.Key, w.value)
	return nil
}
