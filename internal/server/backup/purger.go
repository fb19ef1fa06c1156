package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// passesPerDeadline sets the pause between two passes while the cluster has backups.
	passesPerDeadline = 50
	// abandonedSegmentAge is when the unfinished segment of a node that is down is deleted by another.
	abandonedSegmentAge = time.Minute
	// stalledBackupTimeout is how long the purge waits for a further segment that it needs, before it abandons the backup.
	stalledBackupTimeout = 2 * jobLease
)

var errBackupRunning = errors.New("the backup has yet to write rows that the purge needs")

// purger removes from the registered backups the values of this node's buckets whose subject a ledger lists. It
// tests every row of a segment when it first sees it, and later only those of newly erased subjects. It stores
// nothing on the node, and the replicas of a bucket do the same work, so none is essential.
type purger struct {
	agent   *Agent
	backups map[registration]*backupState

	mutex sync.Mutex
	// listedPoint covers only erasures whose values can be in no backup but those of points.
	listedPoint purge.Point
	points      map[string]purge.Point
	// recordedThrough covers erasures that are in the ledgers of all backups of this cluster.
	recordedThrough txn.Position
}

// backupState is what a purger knows of one backup. Discarding it only causes a full test.
type backupState struct {
	// subjects is nil until the backup has its catalog.
	subjects *erasedSubjects
	indexes  map[string]archive.SegmentIndex
	// segments is nil until the backup is complete.
	segments []archive.Segment
	// segmentSeenAt is when this node last found a new segment.
	segmentSeenAt time.Time
	// isAbandoned means that the backup can never be restored, so that all its values are removed.
	isAbandoned bool
	// ownerMark is the last mark of a read-only backup, and ownerSeenAt when this node saw it change.
	ownerMark   time.Time
	ownerSeenAt txn.Time
	// loggedError is the last that was logged.
	loggedError string
}

// pendingErasures holds the erasures up to frontier that have no purged_at. frontier is zero if rows may lack one.
type pendingErasures struct {
	rows     []storage.KeyVersion
	frontier txn.Position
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
	p.backups = map[registration]*backupState{}
	for pause := time.Duration(0); clock.SleepUnlessDone(ctx, pause); {
		p.runPass(ctx)
		if pause = time.Duration(p.agent.Deadline) / passesPerDeadline; len(p.backups) == 0 {
			pause = min(pause, purge.TickInterval)
		}
	}
}

func (p *purger) runPass(ctx context.Context) {
	a := p.agent
	hasLostRegistration := a.newRegistrationCheck()
	// A backup that is registered in a later era than this has a position above every erasure that point covers.
	var point purge.Point
	var frontier txn.Seal
	var global *globallog.Snapshot
	var registrations map[string]registration
	a.Runner.View(func(x *executor.Executor) {
		frontier = x.GetFrontier(a.region)
		if global = x.GetGlobalSnapshot(frontier.Era); global != nil && x.IsCaughtUp() {
			point, registrations = x.GetPurgePoint().Intersect(x.GetDroppedPurgePoint()), listRegistrations(global)
		}
	})
	if registrations == nil || hasLostRegistration(global) {
		return
	}
	p.publishRegistrations(registrations, point)
	a.ledgers.dropUnregistered(registrations)
	maps.DeleteFunc(p.backups, func(entry registration, _ *backupState) bool { return registrations[entry.name] != entry })
	if len(registrations) == 0 {
		return
	}
	// Without these rows, the erasures that the ledgers have already are purged all the same.
	rows, skipped, readErr := a.readPendingErasures(sql.NewPendingErasureSpan(a.region), frontier.GetLastPosition())
	pending := pendingErasures{rows: rows}
	point = point.Intersect(purge.NewPoint(point.Through, skipped))
	if readErr == nil && len(skipped) == 0 {
		pending.frontier = frontier.GetLastPosition()
	}
	isRecorded := true
	for name, entry := range registrations {
		if p.backups[entry] == nil {
			p.backups[entry] = &backupState{}
		}
		state := p.backups[entry]
		_, err := callUnlessObsolete(ctx, func() bool { return !a.isRegistered(entry) }, func() (struct{}, error) {
			return struct{}{}, p.visitBackup(ctx, entry, state, pending)
		})
		if errors.Is(err, errVolumeStalled) {
			// The call still uses state.
			delete(p.backups, entry)
			return
		}
		err = errors.Join(readErr, err)
		isRecorded = isRecorded && (entry.isReadOnly || err == nil && (entry.isDeleted || state.isAbandoned || state.subjects != nil))
		if err == nil {
			p.mutex.Lock()
			p.points[name], state.loggedError = point, ""
			p.mutex.Unlock()
		} else if err.Error() != state.loggedError && ctx.Err() == nil && !errors.Is(err, errBackupRunning) {
			state.loggedError = err.Error()
			a.Logger.Warn("cannot purge a backup, so no later erasure is reported as purged", "backup", name, "error", err)
		}
	}
	if isRecorded {
		p.advanceRecordedPosition(pending.frontier)
	}
}

func (p *purger) visitBackup(ctx context.Context, entry registration, state *backupState, pending pendingErasures) error {
	if entry.isDeleted {
		return p.agent.directory.DeleteByID(entry.name, entry.id)
	}
	return p.agent.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
		if entry.isReadOnly {
			return p.checkOwnerRuns(b, state, pending)
		}
		return p.purgeBackup(ctx, b, entry, state, pending)
	})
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

// checkOwnerRuns fails if one of pending may have to leave b, which is read-only. It need not if the cluster that
// owns b has run since, because this cluster is then a drill and not its successor.
func (p *purger) checkOwnerRuns(b *archive.Backup, state *backupState, pending pendingErasures) error {
	mark, err := b.ReadOwnerMark()
	if err != nil {
		return err
	}
	if !state.ownerMark.IsZero() && !mark.Equal(state.ownerMark) {
		state.ownerSeenAt = executor.ReadClock()
	}
	state.ownerMark = mark
	if slices.ContainsFunc(pending.rows, func(erasure storage.KeyVersion) bool { return erasure.Position.Time >= state.ownerSeenAt }) {
		return errors.New("its cluster does not run; if this cluster replaces that one, run 'domicile backup take-over'")
	}
	return nil
}

func (p *purger) purgeBackup(ctx context.Context, b *archive.Backup, entry registration, state *backupState, pending pendingErasures) error {
	_ = b.MarkOwned() // without it, only a drill's purged_at waits
	var failure error
	if state.segments == nil {
		manifest, err := b.ReadManifest()
		state.segments = manifest.Segments
		if !errors.Is(err, archive.ErrIncomplete) {
			failure = err
		}
	}
	names, isFlushed, err := p.listSegmentNames(b)
	if err != nil {
		return err
	} else if !isFlushed {
		failure = errBackupRunning
	}
	if len(names) == 0 && state.segments == nil {
		// The catalog file may be missing until the first segment exists.
		return failure
	}
	if state.segments == nil && !state.isAbandoned && b.IsAbandoned() {
		*state = backupState{isAbandoned: true}
	}
	// A segment keeps its index only if the added subjects are applied to it.
	indexes := state.indexes
	state.indexes = map[string]archive.SegmentIndex{}
	filter, added, err := p.updateFilter(b, entry, state, pending)
	if err != nil {
		state.subjects = nil
		return err
	}
	if s := state.subjects; s != nil {
		wasIncomplete := s.isIncomplete
		s.isIncomplete = state.segments == nil
		if s.hasNewLink || s.lacksOwnerRow && (len(names) > len(s.segmentNames) || wasIncomplete != s.isIncomplete) {
			s.hasNewLink, s.lacksOwnerRow, indexes = false, false, nil
		}
		if len(names) > len(s.segmentNames) {
			state.segmentSeenAt = time.Now()
		}
		if s.segmentNames, s.missingOwnerKeys = names, nil; p.agent.isExportingNestedOwners(b.ID) {
			s.missingOwnerKeys = map[string]bool{}
		}
	}
	isStalled := time.Since(state.segmentSeenAt) > stalledBackupTimeout
	for _, name := range names {
		index, isKnown := indexes[name]
		if ctx.Err() != nil {
			return ctx.Err()
		} else if isKnown {
			err = b.PurgeSubjects(name, index, added, filter)
		} else {
			index, err = b.PurgeSegment(name, filter)
		}
		if err == nil {
			state.indexes[name] = index
		} else {
			failure = err
		}
	}
	if s := state.subjects; s != nil && state.segments != nil {
		failure = cmp.Or(failure, s.postponementErr)
	} else if s != nil && (s.lacksOwnerRow || s.postponed != nil) {
		p.agent.writeMissingOwnerRows(b.ID, s.missingOwnerKeys)
		if failure = errBackupRunning; isStalled {
			failure = cmp.Or(b.Abandon(), failure)
		}
	}
	for _, segment := range state.segments {
		if _, isPurged := state.indexes[segment.Name]; !isPurged && failure == nil {
			failure = fmt.Errorf("the file %s is missing", segment.Name)
		}
	}
	return failure
}

// updateFilter brings the ledger of b up to date with pending. It returns the filter of this node's buckets, and the
// subjects that were erased since the previous call.
func (p *purger) updateFilter(b *archive.Backup, entry registration, state *backupState, pending pendingErasures) (filter archive.Filter, added []txn.Key, err error) {
	a := p.agent
	if state.subjects == nil && !state.isAbandoned {
		state.subjects, err = newErasedSubjects(b)
	}
	if state.isAbandoned || errors.Is(err, archive.ErrIncomplete) && !b.HasCatalogFile {
		// The subjects of its rows are unknown, and it can never be completed or restored.
		return archive.Filter{
			ListSubjects: func(found *archive.Row) ([]txn.Key, error) { return []txn.Key{found.Key}, nil },
			IsErased:     func(txn.Key) bool { return true },
		}, nil, nil
	} else if err != nil {
		return filter, nil, err
	}
	s := state.subjects
	added, err = s.readLedger(b, &entry)
	if err == nil {
		err = p.completeLedger(b, entry, s, pending)
	}
	if err != nil {
		return filter, nil, err
	}
	appended, err := s.readLedger(b, &entry)
	all := s.newFilter(b)
	return archive.Filter{IsErased: all.IsErased, ListSubjects: func(found *archive.Row) ([]txn.Key, error) {
		if a.Topology.GetBucketOwner(a.Self, found.Key.GetBucket()) == a.Self {
			return all.ListSubjects(found)
		} else if s.missingOwnerKeys == nil {
			return nil, nil
		}
		// This node may have a row that names the owner of found.
		_, err := all.ListSubjects(found)
		return nil, err
	}}, append(added, appended...), err
}

// completeLedger records those of pending that their gateway has failed to. The ledger then has every erasure up to
// pending.frontier, which settles the tentative entries that cannot commit later.
func (p *purger) completeLedger(b *archive.Backup, entry registration, s *erasedSubjects, pending pendingErasures) error {
	a := p.agent
	entries := slices.DeleteFunc(buildLedgerEntries(entry, pending.rows), func(erasure archive.Erasure) bool {
		if s.precedesBackup(erasure) || slices.ContainsFunc(s.postponed, func(other archive.Erasure) bool {
			return other.Kind == erasure.Kind && bytes.Equal(other.Row, erasure.Row)
		}) {
			return true
		}
		keys, links, err := s.listUnrecorded(b, erasure)
		return err == nil && len(keys)+len(links) == 0
	})
	if slices.ContainsFunc(s.unsettled, func(tentative archive.Erasure) bool { return tentative.Position.Time <= pending.frontier.Time }) {
		entries = append(entries, archive.Erasure{Kind: archive.Settlement, Position: pending.frontier, WriterRestoredAt: entry.restoredAt.Time})
	}
	return a.ledgers.appendEntries(b, entry, entries)
}

// listSegmentNames also reports whether those segments have every value that this node's checkpoint has lost.
func (p *purger) listSegmentNames(b *archive.Backup) (names []string, isFlushed bool, err error) {
	a := p.agent
	a.segmentMutex.Lock()
	defer a.segmentMutex.Unlock()
	isFlushed = a.flushExportLocked()
	names, err = b.ListSegmentNames(func(writer txn.NodeID, modifiedAt time.Time) bool {
		return writer == a.Self || !slices.Contains(a.Topology.ListRegionNodes(a.region), writer) || time.Since(modifiedAt) > abandonedSegmentAge
	})
	return names, isFlushed, err
}
