package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// findSequenceBounds reads as much of each backup in Request.Newer as it can, and reports those that it cannot read whole.
func (a *Agent) findSequenceBounds(ctx context.Context, j *job) (err error) {
	var target *sequenceState
	restoredTime := j.request.Until
	if j.request.Name == "" {
		target, err = a.readClusterSequences()
	} else {
		err = a.useBackup(j.request, func(b *archive.Backup) error {
			p, err := a.loadRestorePoint(ctx, b, j.request, nil)
			if err == nil {
				restoredTime = p.time
				target, err = a.readSequences(ctx, p, isGlobal)
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	return a.readNewerBackups(ctx, j, boundReader{target: target, restoredTime: restoredTime})
}

// readNewerBackups reads each backup with a copy of template.
func (a *Agent) readNewerBackups(ctx context.Context, j *job, template boundReader) error {
	template.targetEntries, template.homes = template.target.catalog.ListSequenceEntries(), a.listOwnHomes()
	for _, name := range slices.Sorted(maps.Keys(j.request.Newer)) {
		r := template
		if name == j.request.Name {
			r.restoredSeal = j.request.Seal
		}
		err := a.useBackup(&Request{Name: name, ID: j.request.Newer[name]}, func(b *archive.Backup) error { return r.readBackup(ctx, b) })
		j.sequenceBounds = append(j.sequenceBounds, r.listBounds()...)
		// Neither of these has a key that a restore can return.
		if errors.Is(err, archive.ErrNoBackup) || errors.Is(err, archive.ErrIncomplete) || errors.Is(err, archive.ErrEmpty) {
			continue
		}
		if failure := cmp.Or(err, r.damage); failure != nil {
			// No later release writes a backup of a cluster that runs this one.
			isDamaged := err == nil || archive.IsDamage(err) && (r.isRecovery || !errors.Is(err, archive.ErrUnknownVersion))
			j.unreadableBackups = append(j.unreadableBackups, UnreadableBackup{Name: name, Error: failure.Error(), IsDamaged: isDamaged})
		}
	}
	j.exhaustedSequences = template.target.listExhaustedSequences(j.sequenceBounds)
	return context.Cause(ctx)
}

// boundReader collects what the sequences of target must skip because of one backup. A setval or DDL hides the values that were
// drawn before it, so each state of a continuous backup counts that has followed the restored one.
type boundReader struct {
	target        *sequenceState
	targetEntries []catalog.SequenceEntry
	restoredTime  txn.Time
	// homes are those with a chain in the region.
	homes txn.HomeSet
	// isRecovery means that target is the cluster that wrote the backup. Then it may have any prefix of the backup's history.
	isRecovery bool
	// restoredSeal is zero unless target is a position of this backup.
	restoredSeal txn.Seal

	// bounds is keyed by a SequenceBound without Last.
	bounds map[SequenceBound]int64
	// damage is the first error of a file that the reader has passed over.
	damage error

	// current and sequences are the backup after the changes so far. current has no catalog.
	current   sequenceState
	sequences *catalog.SequenceTracker
	// isLater means that current follows the restored state.
	isLater bool
	// keyColumns is keyed by a table of the backup.
	keyColumns map[txn.RelationID][]keyColumn
}

// skipDamage returns err unless it proves damage.
func (r *boundReader) skipDamage(err error) error {
	if !archive.IsDamage(err) {
		return err
	}
	r.damage = cmp.Or(r.damage, err)
	return nil
}

func (r *boundReader) readBackup(ctx context.Context, b *archive.Backup) error {
	manifest, err := b.ReadManifest()
	if err != nil {
		return err
	}
	// The chain of the region has its counters and home Global, however early another has ended.
	chain := b.OpenChain(r.target.region, manifest.Seal)
	r.isLater = !b.IsContinuous || r.restoredSeal == txn.Seal{} && manifest.Seal.Time > r.restoredTime
	isBaseLater := r.isLater
	if b.IsContinuous {
		end, err := readChainEnd(chain, 0)
		if err != nil {
			return err
		} else if !r.isLater && end.Damage == "" && !r.followsRestore(end.Seal, end.Time) {
			return nil
		}
	}
	if err := r.readSegments(ctx, b, manifest); err != nil {
		return err
	}
	if b.IsContinuous {
		err = r.visitIncrements(ctx, chain, r.applyIncrement)
	}
	r.addCounterBounds(func(int64) bool { return true })
	if err != nil || len(r.keyColumns) == 0 {
		return err
	}
	return r.addKeyBounds(ctx, b, manifest, isBaseLater)
}

// followsRestore reports whether the restored state lacks something through seal, which has time.
func (r *boundReader) followsRestore(seal txn.Seal, time txn.Time) bool {
	if r.restoredSeal != (txn.Seal{}) {
		return r.restoredSeal.Less(seal)
	}
	return time > r.restoredTime
}

// isLaterChange reports whether the restored state lacks change.
func (r *boundReader) isLaterChange(change *archive.Row) bool {
	seal := newBoundary(change).Seal
	return seal == r.restoredSeal || r.followsRestore(seal, change.Position.Time)
}

func (r *boundReader) readSegments(ctx context.Context, b *archive.Backup, manifest archive.Manifest) error {
	rows, _, err := b.ReadCatalog(catalog.RelationID)
	if err != nil {
		return err
	}
	if r.sequences, err = catalog.NewSequenceTracker(newCatalogStore(rows)); err != nil {
		return fmt.Errorf("cannot load its catalog: %w", errors.Join(archive.ErrCorrupt, err))
	}
	r.current = sequenceState{region: r.target.region, regionCount: r.target.regionCount, counters: map[string]row.Row{}}
	for _, segment := range manifest.Segments {
		if segment.Home != r.target.region && !isGlobal(segment.Home) || !mayHaveCounters(segment) {
			continue
		}
		rows, err := b.ReadSegment(segment)
		if err = cmp.Or(r.skipDamage(err), context.Cause(ctx)); err != nil {
			return err
		}
		for _, found := range rows {
			if sql.IsCounterRow(found.Key) {
				r.current.counters[string(found.Key)] = slices.Clone(found.Row)
			}
		}
	}
	return nil
}

func mayHaveCounters(segment archive.Segment) bool {
	return segment.LastRelation == 0 || slices.ContainsFunc([]txn.Key{sql.BuildCounterKey(0, 0), sql.BuildCounterBacklogKey(0, 0)}, func(key txn.Key) bool {
		return segment.FirstRelation <= key.GetRelation() && key.GetRelation() <= segment.LastRelation
	})
}

// visitIncrements continues after a damaged increment, since each change has its whole row.
func (r *boundReader) visitIncrements(ctx context.Context, chain archive.Chain, visit func(changes []archive.Row)) error {
	lastNumber, err := chain.FindLastNumber()
	for number := uint64(1); number <= lastNumber && err == nil; number++ {
		var changes []archive.Row
		increment, readErr := chain.ReadIncrement(number)
		if readErr == nil {
			changes, readErr = chain.ReadChanges(increment)
		}
		visit(changes)
		err = cmp.Or(r.skipDamage(readErr), context.Cause(ctx))
	}
	return err
}

func (r *boundReader) applyIncrement(changes []archive.Row) {
	// An increment has the changes of home Global last.
	changes = slices.DeleteFunc(changes, func(change archive.Row) bool { return !sql.IsCounterRow(change.Key) && !isCatalogRow(change.Key) })
	slices.SortStableFunc(changes, func(a, b archive.Row) int {
		return cmp.Or(newBoundary(&a).Seal.Compare(newBoundary(&b).Seal), cmp.Compare(rankCatalogLast(a.Key), rankCatalogLast(b.Key)))
	})
	r.applyChanges(changes)
}

func isCatalogRow(key txn.Key) bool {
	return isGlobal(key.GetHome()) && key.GetRelation() == catalog.RelationID
}

// rankCatalogLast keeps the rows of one version of the catalog together.
func rankCatalogLast(key txn.Key) int {
	if isCatalogRow(key) {
		return 1
	}
	return 0
}

func (r *boundReader) applyChanges(changes []archive.Row) {
	for len(changes) > 0 {
		count, key := 1, changes[0].Key
		if isCatalogRow(key) {
			for count < len(changes) && isCatalogRow(changes[count].Key) && changes[count].Position.Era == changes[0].Position.Era {
				count++
			}
			r.applyCatalogChanges(changes[:count])
		} else {
			// A draw only raises the region's counter.
			if isGlobal(key.GetHome()) || key.GetRelation() != sql.BuildCounterKey(0, 0).GetRelation() {
				changedID, _ := txn.DecodeIntElement(key.PartitionValue())
				r.addCounterBounds(func(counterID int64) bool { return counterID == changedID })
			}
			r.current.counters[string(key)] = append(row.Row(nil), changes[0].Row...)
		}
		for i := range count {
			r.isLater = r.isLater || r.isLaterChange(&changes[i])
		}
		changes = changes[count:]
	}
}

// applyCatalogChanges adds the bounds of only the sequences that changes affect, since a later state has those of the others.
func (r *boundReader) applyCatalogChanges(changes []archive.Row) {
	writes := make([]workspace.Write, len(changes))
	for i, change := range changes {
		writes[i] = workspace.Write{Key: slices.Clone(change.Key), Row: append(row.Row(nil), change.Row...)}
	}
	version, baseVersion := r.sequences.Version, r.sequences.BaseVersion
	replaced, err := r.sequences.ApplyWrites(writes)
	if err != nil {
		r.damage = cmp.Or(r.damage, fmt.Errorf("cannot load its catalog: %w", err))
	}
	r.addBounds(replaced, version, baseVersion, func(counterID int64) bool {
		return slices.ContainsFunc(replaced, func(entry catalog.SequenceEntry) bool { return entry.CounterID == counterID })
	})
}

// addCounterBounds is addBounds for the current sequences that satisfy isSelected.
func (r *boundReader) addCounterBounds(isSelected func(counterID int64) bool) {
	if r.isLater {
		r.addBounds(r.sequences.ListEntries(isSelected), r.sequences.Version, r.sequences.BaseVersion, isSelected)
	}
}

// addBounds adds those of the current counters, if they are later than the restored ones: of each sequence of target that satisfies
// isSelected, and of the resets of newer, which are sequences of the backup's catalog with version.
func (r *boundReader) addBounds(newer []catalog.SequenceEntry, version, baseVersion catalog.Version, isSelected func(counterID int64) bool) {
	if !r.isLater {
		return
	}
	s := r.target
	for i := range r.targetEntries {
		entry := &r.targetEntries[i]
		if sequence := &entry.Sequence; isSelected(sequence.CounterID) {
			if last, exists := s.findLastValue(sequence, s.getReset(sequence).CountReservedValues(s.region, r.current.getCounter(s.region, sequence))); exists {
				r.addBound(sequence, last, s.region)
			}
		}
		for j := range newer {
			if isSameSequence(entry, &newer[j]) {
				r.addResetBounds(&entry.Sequence, &newer[j], version, baseVersion)
			}
		}
	}
}

// addResetBounds advances sequence past the current reset of entry, which is of the backup's catalog with version and baseVersion.
func (r *boundReader) addResetBounds(sequence *catalog.Sequence, entry *catalog.SequenceEntry, version, baseVersion catalog.Version) {
	reset, newer, other := r.target.getReset(sequence), r.current, &entry.Sequence
	// The region draws from the published setval until the queued ones are published too.
	for _, newer.ignoresQueue = range []bool{false, true} {
		// A reset that a recovered cluster has itself replaced is not among its lost commits.
		isKnown := r.isRecovery && version < r.target.versions[sequence.CounterID]
		if other.ID == sequence.ID && sequence.RestartVersion != 0 && !entry.IsStaged {
			// DDL after the recovery reuses the versions of the lost commits. The version of a staged catalog is not ordered
			// with those of its statements, but its published sequences are those of baseVersion.
			isKnown = r.isRecovery && baseVersion < sequence.RestartVersion
		}
		if other.CounterID == sequence.CounterID {
			otherReset := newer.getReset(other)
			isKnown = otherReset == reset || r.isRecovery && otherReset.Generation < reset.Generation
		}
		if isKnown {
			continue
		} else if last, exists := newer.findResetBound(other); exists {
			r.addBound(sequence, last, txn.Global)
		}
		if !newer.leavesValues(other, newer.getReset(other)) {
			r.addKeyColumns(sequence, other)
		} else if r.isRecovery {
			r.addForeignDrawBounds(sequence, other, &newer)
		}
	}
}

// addForeignDrawBounds advances sequence past the values that other regions may have drawn from the lost reset of other, a sequence of
// newer, if the surviving counter gives any of those to this region. Only their own chains have the numbers, so it estimates them.
func (r *boundReader) addForeignDrawBounds(sequence, other *catalog.Sequence, newer *sequenceState) {
	reset := newer.getReset(other)
	for region := range txn.Home(newer.regionCount) {
		firstIndex := reset.FindFloorIndex(other, region, newer.regionCount)
		remainingCount := reset.CountValues(other, region, newer.regionCount, func(int64) bool { return true }) - firstIndex
		drawCount := sql.EstimateLostDraws(0, remainingCount)
		if region == newer.region || drawCount <= 0 {
			continue
		}
		first, _ := other.FindValue(region, newer.regionCount, reset.Base, reset.SkippedCount, firstIndex)
		last, _ := other.FindValue(region, newer.regionCount, reset.Base, reset.SkippedCount, firstIndex+drawCount-1)
		precedingCount := r.target.countValues(sequence, func(drawn int64) bool { return drawn != first && (drawn < first) == (sequence.Increment > 0) })
		if r.target.countSkippedValues(sequence, []SequenceBound{{CounterID: sequence.CounterID, Home: txn.Global, Last: last}}) > precedingCount {
			r.addBound(sequence, last, txn.Global)
		}
	}
}

func (r *boundReader) addBound(sequence *catalog.Sequence, last int64, home txn.Home) {
	if r.bounds == nil {
		r.bounds = map[SequenceBound]int64{}
	}
	key := SequenceBound{CounterID: sequence.CounterID, Home: home}
	if known, exists := r.bounds[key]; !exists || (known < last) == (sequence.Increment > 0) {
		r.bounds[key] = last
	}
}

func (r *boundReader) listBounds() (bounds []SequenceBound) {
	for bound, last := range r.bounds {
		bound.Last = last
		bounds = append(bounds, bound)
	}
	return bounds
}
