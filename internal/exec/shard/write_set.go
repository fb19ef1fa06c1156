package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// maxSliceBytes ends a slice of writes early.
const maxSliceBytes = 1 << 20

// writeSet is the writes of a committed execution. Its indexes count effects first, and then spanWrites.
type writeSet struct {
	// effects is parallel to the footprint's keys, and spanWrites holds the other writes to this node's buckets, in key order.
	effects     []workspace.Effect
	spanWrites  []workspace.Write
	erasedSpans []txn.Span
	// blindSpanIndexes is workspace.Replay.BlindSpanIndexes.
	blindSpanIndexes []int
	values           personal.Index
	// nextIndex is the first write that is not installed.
	nextIndex int
	// supersededValueBytes is the size of the personal values that the installed writes have left in the version log.
	supersededValueBytes int
}

// buildWriteSet returns the writes in replay, whose effects it refers to. A Job may call it.
func (e *scheduler) buildWriteSet(t *transaction, replay *workspace.Replay) (writeSet, error) {
	writes := writeSet{effects: replay.GetEffects(), erasedSpans: replay.ErasedSpans, blindSpanIndexes: replay.BlindSpanIndexes}
	// Growing a long list would be a copy that cannot be preempted, which holds up the garbage collector.
	writeCount := 0
	replay.VisitWrites(func(write workspace.Write) {
		if e.ownsKey(t.position.Era, write.Key) {
			writeCount++
		}
	})
	writes.spanWrites = make([]workspace.Write, 0, writeCount)
	replay.VisitWrites(func(write workspace.Write) {
		if e.ownsKey(t.position.Era, write.Key) {
			writes.spanWrites = append(writes.spanWrites, write)
		}
	})
	// A transaction stores its own new values, or copies within one subject, whose rows share a bucket.
	lists := t.values
	if len(t.section) > 0 {
		lists = append(lists, t.section)
	}
	if t.hasOmittedValues {
		loaded, err := e.loadWrittenValues(t, replay)
		if err != nil {
			return writes, err
		}
		lists = append(lists, loaded)
	}
	t.values, writes.values = lists[:len(t.values)], personal.NewIndex(lists)
	return writes, nil
}

func (w *writeSet) getLength() int { return len(w.effects) + len(w.spanWrites) }

// findSliceEnd returns the index after the next slice.
func (w *writeSet) findSliceEnd(maxCount int) int {
	index, limit := w.nextIndex, min(w.nextIndex+maxCount, w.getLength())
	for byteCount := 0; index < limit && byteCount < maxSliceBytes; index++ {
		if index < len(w.effects) {
			byteCount += len(w.effects[index].Row)
		} else {
			byteCount += len(w.spanWrites[index-len(w.effects)].Row)
		}
	}
	return index
}

// keepHome removes the span writes of other homes.
func (w *writeSet) keepHome(home txn.Home) {
	compareHome := func(write workspace.Write, home txn.Home) int { return cmp.Compare(write.Key.GetHome(), home) }
	firstIndex, _ := slices.BinarySearchFunc(w.spanWrites, home, compareHome)
	endIndex, _ := slices.BinarySearchFunc(w.spanWrites, home+1, compareHome)
	w.spanWrites = w.spanWrites[firstIndex:endIndex]
}

func (e *nodeState) needsSlices(writes *writeSet) bool {
	return writes.findSliceEnd(e.SliceKeyCount) < writes.getLength()
}

// installAtOnce installs the writes of t, and completes it.
func (e *homeEngine) installAtOnce(t *transaction, result *evaluation) error {
	if err := e.applyWrites(t, &result.writes, result.writes.getLength()); err != nil {
		return err
	}
	e.complete(t, result)
	return nil
}

// installInSlices installs the writes of t over several turns, and completes it. Its placeholders and spans hide
// the rows that are still missing. A checkpoint cannot hold part of a transaction: see TakeSnapshot.
func (e *homeEngine) installInSlices(t *transaction, result evaluation) {
	writes, sliceEnd := &result.writes, 0
	var installSlice func() error
	installSlice = func() error {
		t.nextStep = installSlice
		if !t.isInstalling() && !e.beginInstallation(t, phaseWriting) {
			return nil
		}
		before := e.measureUnsaved()
		if err := e.applyWrites(t, writes, sliceEnd); err != nil {
			return err
		}
		e.countSlicedGrowth(before)
		e.installedSliceAt = e.now
		if sliceEnd == writes.getLength() {
			e.complete(t, &result)
			return nil
		}
		sliceEnd = writes.findSliceEnd(e.SliceKeyCount)
		if e.omitsSupersededValues(writes) {
			e.awaitSlice(t, nil)
		} else {
			e.awaitSlice(t, e.listMissingBases(t, writes, sliceEnd))
		}
		return nil
	}
	t.nextStep = installSlice
	e.awaitSlice(t, nil)
}

// bulkWriteSortDelay covers the checkpoint and the ScanDeletions that follow the last slice of a bulk write.
const bulkWriteSortDelay = time.Second

// mayHaveLongTurns reports whether the turns of e must stay off the goroutine that serves all homes. The first scan after
// a slice sorts the written keys under the latch, for which even an empty turn would wait.
func (e *homeEngine) mayHaveLongTurns() bool {
	return e.largeCount > 0 || e.installedSliceAt != 0 && !e.now.HasElapsed(e.installedSliceAt, bulkWriteSortDelay)
}

// beginInstallation reports whether t may install its first slice, and has entered installing. Otherwise it postpones t until after a checkpoint.
func (e *scheduler) beginInstallation(t *transaction, installing phase) bool {
	if e.isSnapshotAwaited || e.owner.measureNodeUnsaved().total.byteCount >= e.UnsavedBytes {
		e.postpone(t)
		return false
	}
	e.markInstalling(t, installing)
	return true
}

func (e *scheduler) markInstalling(t *transaction, installing phase) {
	t.setPhase(installing)
	e.installingCount++
}

// listMissingBases returns the written keys before the index end that the log does not have.
func (e *homeEngine) listMissingBases(t *transaction, writes *writeSet, end int) (missing []storage.KeyVersion) {
	for index := writes.nextIndex; index < end; index++ {
		var key txn.Key
		switch {
		case index >= len(writes.effects):
			key = writes.spanWrites[index-len(writes.effects)].Key
		case e.isLocalEffect(t, writes, index):
			key = t.record.Footprint.Keys[index].Key
		default:
			continue
		}
		if e.rows.log.Use(key, e.rows.log.ComputeHash(key)) == nil {
			missing = append(missing, storage.KeyVersion{Key: key})
		}
	}
	return missing
}

func (e *homeEngine) isLocalEffect(t *transaction, writes *writeSet, index int) bool {
	return t.keys[index].owner == e.Self && (writes.effects[index].IsWritten || writes.effects[index].Deltas != nil)
}

// applyWrites turns the writes before the index end into versions.
func (e *homeEngine) applyWrites(t *transaction, writes *writeSet, end int) (err error) {
	if e.home == e.region && writes.getLength() > 1 && writes.nextIndex == 0 && end > 0 {
		e.addPartlyInstalled(t)
	}
	loader := supersededLoader{home: e, writer: t, writes: writes, sliceEnd: end}
	for ; writes.nextIndex < end && err == nil; writes.nextIndex++ {
		if index := writes.nextIndex; index >= len(writes.effects) {
			write := &writes.spanWrites[index-len(writes.effects)]
			err = e.replaceRow(&loader, write.Key, e.rows.log.ComputeHash(write.Key), write.Row)
			*write = workspace.Write{}
		} else if e.isLocalEffect(t, writes, index) {
			err = e.applyEffect(t, t.record.Footprint.Keys[index].Key, &t.keys[index], &writes.effects[index], &loader)
		}
	}
	if err != nil || end < writes.getLength() {
		return err
	}
	for _, span := range writes.erasedSpans {
		if span.Start.GetHome() == e.home && e.Topology.MayHoldPersonal(e.Self, e.home) {
			e.rows.erasePersonal(span, t.position)
			e.writeReporter.hasErasure = true
		}
	}
	return nil
}

// applyEffect replaces t's placeholder at key, if it has one, by effect.
func (e *homeEngine) applyEffect(t *transaction, key txn.Key, state *keyState, effect *workspace.Effect, loader *supersededLoader) (err error) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	c := state.chain
	if c != nil {
		c.remove(t.position)
		state.chain = nil
		t.placeholderCount--
	}
	if effect.IsWritten {
		err = e.replaceRow(loader, key, state.hash, effect.Row)
	} else {
		err = e.addToRow(t.position, key, state.hash, effect.Deltas)
	}
	if err != nil {
		return err
	}
	if c != nil {
		e.rows.resolveChain(c)
	}
	return nil
}

func (e *homeEngine) addToRow(position txn.Position, key txn.Key, hash versionlog.Hash, deltas []row.Delta) error {
	e.digest.addWrite(position, key, nil, deltas)
	return e.rows.add(key, hash, position, deltas)
}

// replaceRow is writeRow for a write of the slice of loader.
func (e *homeEngine) replaceRow(loader *supersededLoader, key txn.Key, hash versionlog.Hash, value row.Row) error {
	if e.omitsSupersededValues(loader.writes) {
		e.rows.latch.beginWrite()
		defer e.rows.latch.endWrite()
	}
	if err := loader.load(key, hash); err != nil {
		return err
	}
	return e.writeRow(loader.writer.position, key, hash, value, &loader.writes.values)
}

// writeRow stores a row at position, with the values that it refers to if this is its home.
func (e *homeEngine) writeRow(position txn.Position, key txn.Key, hash versionlog.Hash, value row.Row, values *personal.Index) error {
	if key.IsOrderedChange() {
		e.digest.addWrite(position, key, value, nil)
		e.rows.recorder.RecordChange(&changelog.Change{Position: position, Key: key, Row: value})
		return nil
	}
	// The version that it supersedes must be in memory, because the next checkpoint overwrites it.
	superseded, err := e.rows.load(key, hash)
	if err != nil {
		return err
	}
	if e.isReportingWrites() && (value.HasReference() || superseded.GetVersion().Row.HasReference()) {
		e.writeReporter.next.AddWrite(key, position, value)
	}
	version := storage.Version{Position: position, Row: value, Personal: e.valueBuffer}
	if e.Topology.MayHoldPersonal(e.Self, key.GetHome()) {
		for reference := range value.IterateReferences() {
			if data, isFound := values.Find(reference); isFound {
				version.Personal = version.Personal.Append(reference, data)
			} else if marker, _ := values.Find(txn.Reference{}); string(marker) == txn.LostValue { // a copy floor has that reference too
				version.Personal = version.Personal.Append(reference, []byte(txn.LostValue))
			} else {
				e.statistics.MissingValueCount++
			}
		}
	}
	e.digest.addWrite(position, key, value, nil)
	e.rows.recordChange(superseded, &version)
	if e.rows.write(key, hash, &version); cap(version.Personal) <= maxBufferBytes {
		clear(version.Personal)
		e.valueBuffer = version.Personal[:0]
	}
	return nil
}
