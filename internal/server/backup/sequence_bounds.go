package backup

import (
	"bytes"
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
	for _, name := range slices.Sorted(maps.Keys(j.request.Newer)) {
		r := &boundReader{target: target, restoredTime: restoredTime}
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
			isDamaged := err == nil || archive.IsDamage(err) && !errors.Is(err, archive.ErrUnknownVersion)
			j.unreadableBackups = append(j.unreadableBackups, UnreadableBackup{Name: name, Error: failure.Error(), IsDamaged: isDamaged})
		}
	}
	return context.Cause(ctx)
}

// boundReader collects what the sequences of target must skip because of one backup. A setval or DDL hides the values that were
// drawn before it, so each state of a continuous backup counts that has followed the restored one.
type boundReader struct {
	target       *sequenceState
	restoredTime txn.Time
	// restoredSeal is zero unless target is a position of this backup.
	restoredSeal txn.Seal

	// bounds is keyed by a SequenceBound without Last.
	bounds map[SequenceBound]int64
	// damage is the first error of a file that the reader has passed over.
	damage error

	// current is the backup after the changes so far. Its catalog lacks those of catalogEra if isCatalogStale is set.
	current        sequenceState
	catalogRows    *workspace.Buffer
	catalogEra     txn.Era
	isCatalogStale bool
	// isLater means that current follows the restored state.
	isLater bool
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
	if b.IsContinuous {
		end, err := readChainEnd(chain)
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
		err = r.readChain(ctx, chain)
	}
	r.addBounds(nil)
	return err
}

// followsRestore reports whether the restored state lacks something through seal, which has time.
func (r *boundReader) followsRestore(seal txn.Seal, time txn.Time) bool {
	if r.restoredSeal != (txn.Seal{}) {
		return r.restoredSeal.Less(seal)
	}
	return time > r.restoredTime
}

func (r *boundReader) readSegments(ctx context.Context, b *archive.Backup, manifest archive.Manifest) error {
	rows, _, err := b.ReadCatalog(catalog.RelationID)
	if err != nil {
		return err
	}
	r.catalogRows, r.isCatalogStale = newCatalogStore(rows), true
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

// readChain continues after a damaged increment, since each change has its whole row.
func (r *boundReader) readChain(ctx context.Context, chain archive.Chain) error {
	lastNumber, err := chain.FindLastNumber()
	for number := uint64(1); number <= lastNumber && err == nil; number++ {
		var changes []archive.Row
		increment, readErr := chain.ReadIncrement(number)
		if readErr == nil {
			changes, readErr = chain.ReadChanges(increment)
		}
		// An increment has the changes of home Global last.
		changes = slices.DeleteFunc(changes, func(change archive.Row) bool { return !sql.IsCounterRow(change.Key) && !isCatalogRow(change.Key) })
		slices.SortStableFunc(changes, func(a, b archive.Row) int {
			return cmp.Or(newBoundary(&a).Seal.Compare(newBoundary(&b).Seal), cmp.Compare(rankCatalogLast(a.Key), rankCatalogLast(b.Key)))
		})
		for i := range changes {
			r.applyChange(&changes[i])
		}
		err = cmp.Or(r.skipDamage(readErr), context.Cause(ctx))
	}
	return err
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

func (r *boundReader) applyChange(change *archive.Row) {
	key, isFirstOfCatalog := change.Key, isCatalogRow(change.Key) && change.Position.Era != r.catalogEra
	// A draw only raises the region's counter.
	if isDraw := !isGlobal(key.GetHome()) && key.GetRelation() == sql.BuildCounterKey(0, 0).GetRelation(); isFirstOfCatalog {
		r.addBounds(nil)
	} else if !isDraw && !isCatalogRow(key) {
		r.addBounds(key)
	}
	seal := newBoundary(change).Seal
	r.isLater = r.isLater || seal == r.restoredSeal || r.followsRestore(seal, change.Position.Time)
	if stored := append(row.Row(nil), change.Row...); isCatalogRow(key) {
		_ = r.catalogRows.Put(slices.Clone(key), stored) // it only stores the row
		r.catalogEra, r.isCatalogStale = change.Position.Era, true
	} else {
		r.current.counters[string(key)] = stored
	}
}

// addBounds adds those of the current state if it is later than the restored one. Unless key is nil, it considers only the sequence
// with that row.
func (r *boundReader) addBounds(key txn.Key) {
	if !r.isLater {
		return
	}
	if r.isCatalogStale {
		if loaded, err := catalog.Load(r.catalogRows); err != nil {
			r.damage = cmp.Or(r.damage, fmt.Errorf("cannot load its catalog: %w", err))
		} else {
			r.current.catalog = loaded
		}
		r.isCatalogStale = false
	}
	if r.current.catalog == nil {
		return
	}
	isSelected := func(sequence *catalog.Sequence) bool {
		return key == nil || bytes.HasPrefix(key, sql.BuildCounterKey(key.GetHome(), sequence.CounterID)) ||
			bytes.HasPrefix(key, sql.BuildCounterBacklogKey(key.GetHome(), sequence.CounterID))
	}
	catalogs := []*catalog.Catalog{r.current.catalog}
	if stage := r.current.catalog.Stage; stage != nil {
		catalogs = append(catalogs, stage.Next)
	}
	for _, c := range catalogs {
		// The region draws from the published setval until the queued ones are published too.
		for _, ignoresQueue := range []bool{false, true} {
			newer := r.current
			newer.catalog, newer.ignoresQueue = c, ignoresQueue
			r.target.visitBounds(&newer, isSelected, r.addBound)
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
