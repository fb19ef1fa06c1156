package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// passesPerDeadline sets the pause between two passes while the cluster has backups.
	passesPerDeadline = 50
	// abandonedSegmentAge is when the unfinished segment of a node that is down is deleted by another.
	abandonedSegmentAge = time.Minute
	checkpointTimeout   = time.Minute
)

// purger removes from the registered backups the values of this node's buckets that its checkpoint no longer
// has. It tests every value of a segment when it first sees it, and later only the rows that checkpoints
// report. It stores nothing, and the replicas of a bucket do the same work, so none is essential.
type purger struct {
	agent *Agent
	// watcher is nil while no backup is registered.
	watcher *storage.Watcher
	backups map[registration]*backupState

	mutex sync.Mutex
	// listedPoint covers only erasures whose values can be in no backup but those of points.
	listedPoint purge.Point
	points      map[string]purge.Point
}

// backupState is what a purger knows of one backup. Discarding it only causes a full test.
type backupState struct {
	// isStored is set once the checkpoint is at least as new as the backup, so that what it lacks is dead.
	isStored bool
	indexes  map[string]archive.SegmentIndex
	// segments is nil until the backup is complete.
	segments []archive.Segment
	// loggedError is the last that was logged.
	loggedError string
}

// GetPurgePoint returns the erasures whose values this node has removed from every backup.
func (a *Agent) GetPurgePoint() purge.Point {
	p := &a.purger
	p.mutex.Lock()
	defer p.mutex.Unlock()
	point := p.listedPoint
	for _, other := range p.points {
		point = point.Intersect(other)
	}
	return point
}

// ListPendingBackups returns "backup:NAME" for each backup that this node has not purged through startedAt.
func (a *Agent) ListPendingBackups(startedAt txn.Time) (names []string) {
	p := &a.purger
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(p.points)) {
		if p.points[name].Through.Time <= startedAt {
			names = append(names, "backup:"+name)
		}
	}
	return names
}

func (p *purger) run(ctx context.Context) {
	defer p.closeWatcher()
	for pause := time.Duration(0); sleep(ctx, pause) == nil; {
		if err := p.runPass(ctx); err != nil && ctx.Err() == nil {
			p.agent.Logger.Warn("failed to purge the backups", "error", err)
		}
		if pause = time.Duration(p.agent.Deadline) / passesPerDeadline; len(p.backups) == 0 {
			pause = min(pause, purge.TickInterval)
		}
	}
}

func (p *purger) closeWatcher() {
	if p.watcher != nil {
		p.watcher.Close()
	}
	p.watcher, p.backups = nil, nil
}

func (p *purger) runPass(ctx context.Context) error {
	a := p.agent
	// A backup that is registered in a later era than this has a position above every erasure that point covers.
	var point purge.Point
	var registrations map[string]registration
	a.Runner.View(func(x *executor.Executor) {
		if global := x.GetGlobalSnapshot(x.GetFrontier(a.region).Era); global != nil && x.IsCaughtUp() {
			point, registrations = x.GetPurgePoint().Intersect(x.GetDroppedPurgePoint()), listRegistrations(global)
		}
	})
	if registrations == nil {
		return nil
	}
	p.publishRegistrations(registrations, point)
	if len(registrations) == 0 {
		p.closeWatcher()
		return nil
	}
	keys, err := p.takeDeadKeys()
	if err != nil {
		return err
	}
	maps.DeleteFunc(p.backups, func(entry registration, _ *backupState) bool { return registrations[entry.name] != entry })
	for name, entry := range registrations {
		if p.backups[entry] == nil {
			p.backups[entry] = &backupState{}
		}
		state := p.backups[entry]
		if err := p.purgeBackup(ctx, entry, state, keys); err == nil {
			p.mutex.Lock()
			p.points[name], state.loggedError = point, ""
			p.mutex.Unlock()
		} else if err.Error() != state.loggedError && ctx.Err() == nil {
			state.loggedError = err.Error()
			a.Logger.Warn("cannot purge a backup, so no later erasure is reported as purged", "backup", name, "error", err)
		}
	}
	return nil
}

// publishRegistrations starts each new backup at the previous listedPoint.
func (p *purger) publishRegistrations(registrations map[string]registration, point purge.Point) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	points := map[string]purge.Point{}
	for name := range registrations {
		var isKnown bool
		if points[name], isKnown = p.points[name]; !isKnown {
			points[name] = p.listedPoint
		}
	}
	p.listedPoint, p.points = point, points
}

// takeDeadKeys returns the rows that have lost a value since the previous call. If those are unknown, it
// forgets all backups instead.
func (p *purger) takeDeadKeys() (keys []txn.Key, err error) {
	a := p.agent
	if p.watcher != nil && p.watcher.IsCurrent(a.Store) {
		if keys, err = p.watcher.TakeKeys(); err == nil {
			return keys, nil
		}
	}
	p.closeWatcher()
	p.watcher, err = a.Store.Watch(storage.WatchOptions{Homes: txn.NewHomeSet(a.region), IsDeadValuesOnly: true})
	p.backups = map[registration]*backupState{}
	return nil, err
}

func (p *purger) purgeBackup(ctx context.Context, entry registration, state *backupState, keys []txn.Key) error {
	// A segment keeps its index only if keys are applied to it.
	indexes := state.indexes
	state.indexes = map[string]archive.SegmentIndex{}
	b, err := p.agent.directory.Open(entry.name, entry.id)
	if err != nil {
		return err
	}
	defer b.Close()
	var failure error
	if state.segments == nil {
		manifest, err := b.ReadManifest()
		if state.segments = manifest.Segments; !errors.Is(err, archive.ErrIncomplete) {
			failure = err
		}
	}
	names, err := p.listSegmentNames(b)
	if err != nil {
		return err
	}
	for _, name := range names {
		index, isKnown := indexes[name]
		if isKnown {
			err = b.PurgeKeys(name, index, keys, p.isDead)
		} else if err = p.awaitStored(ctx, b, name, entry, state); err == nil {
			index, err = b.PurgeSegment(name, p.isDead)
		}
		if err == nil {
			state.indexes[name] = index
		} else if failure = err; ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	for _, segment := range state.segments {
		if _, isPurged := state.indexes[segment.Name]; !isPurged && failure == nil {
			failure = fmt.Errorf("the file %s is missing", segment.Name)
		}
	}
	return failure
}

func (p *purger) listSegmentNames(b *archive.Backup) ([]string, error) {
	a := p.agent
	a.segmentMutex.Lock()
	defer a.segmentMutex.Unlock()
	return b.ListSegmentNames(func(writer txn.NodeID, modifiedAt time.Time) bool {
		return writer == a.Self || !slices.Contains(a.Topology.ListRegionNodes(a.region), writer) || time.Since(modifiedAt) > abandonedSegmentAge
	})
}

// awaitStored sets state.isStored.
func (p *purger) awaitStored(ctx context.Context, b *archive.Backup, name string, entry registration, state *backupState) (err error) {
	if state.isStored {
		return ctx.Err()
	}
	seal := entry.restoredAt
	if seal == (txn.Seal{}) {
		if seal, err = b.ReadSeal(name); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	err = p.agent.awaitCheckpoint(ctx, p.watcher, txn.NewHomeSet(p.agent.region), seal)
	state.isStored = err == nil
	return err
}

// isDead is an archive.DeathTest. It leaves the buckets of other nodes to those.
func (p *purger) isDead(key txn.Key, reference txn.Reference) (bool, error) {
	a := p.agent
	if a.Topology.GetBucketOwner(a.Self, key.GetBucket()) != a.Self {
		return false, nil
	}
	stored, err := p.watcher.GetRow(key)
	return err == nil && !stored.RefersTo(reference), err
}
