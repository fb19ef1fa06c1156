package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const (
	// passesPerDeadline sets the pause between two passes while the cluster has a repository.
	passesPerDeadline = 50
	// stalledBackupTimeout is how long an export waits for its volume.
	stalledBackupTimeout = 2 * jobLease
	// takeOverName stands in pending_nodes for the question of a take-over, which concerns no backup.
	takeOverName = "take-over"
)

// purger records the pending erasures that their gateways have failed to, and destroys their secrets in this node's share
// of the key store. It stores nothing on the node, and each zone does the same work, so no node is essential.
type purger struct {
	agent *Agent

	mutex sync.Mutex
	// point is below the start of the last complete pass, which has purged this node's share of all that the ledger then had.
	point purge.Point
	// laggingBackups names the backups that point may wait for.
	laggingBackups []string
	// awaitedNames holds pending_nodes of the erasures that are not acknowledgeable, by their start times.
	awaitedNames map[txn.Time][]string
	// confirmedBy holds, by the key of its row, a seal by which each acknowledgeable erasure was complete in the ledger. It is
	// nil while no erasure needs the ledger.
	confirmedBy map[string]txn.Seal
	// marks is keyed by backup ID.
	marks map[string]observedMark

	// loggedError is the last that was logged. It belongs to run.
	loggedError string
}

// observedMark is a result of archive.Backup.ReadOwnerMark, and when this node first saw it.
type observedMark struct {
	mark   time.Time
	seenAt txn.Time
	// hasChanged means that this node has seen another mark before.
	hasChanged bool
}

// passResult is what one pass has found.
type passResult struct {
	// skipped holds the positions of the erasures that have not executed.
	skipped []txn.Position
	// confirmedKeys holds the keys of the acknowledgeable erasures, or is nil if none needs the ledger.
	confirmedKeys map[string]bool
	awaitedNames  map[txn.Time][]string
	// failedBackups names the backups that have caused the pass's error, unless the repository has.
	failedBackups []string
}

// GetPurgePoint returns the erasures that this node has purged, if they also satisfy IsPurgedFromBackups.
func (a *Agent) GetPurgePoint() purge.Point {
	a.purger.mutex.Lock()
	defer a.purger.mutex.Unlock()
	return a.purger.point
}

// ListPendingBackups returns "backup:NAME" for each backup that may hold values of the erasure that started at startedAt.
func (a *Agent) ListPendingBackups(startedAt txn.Time) []string {
	p := &a.purger
	p.mutex.Lock()
	defer p.mutex.Unlock()
	names := slices.Clone(p.awaitedNames[startedAt])
	if p.point.Through.Time <= startedAt {
		names = appendBackupNames(names, p.laggingBackups)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsPurgedFromBackups implements maintenance.Worker.IsPurgedFromBackups. A node whose point is above confirmedBy has started a
// pass after the ledger had the whole erasure.
func (a *Agent) IsPurgedFromBackups(key txn.Key, confirmedThrough txn.Seal) bool {
	a.purger.mutex.Lock()
	defer a.purger.mutex.Unlock()
	seal, isConfirmed := a.purger.confirmedBy[string(key)]
	return a.purger.confirmedBy == nil || isConfirmed && seal.Less(confirmedThrough)
}

// buildConfirmedSeals returns the next value of confirmedBy.
func (p *purger) buildConfirmedSeals(keys map[string]bool) (map[string]txn.Seal, error) {
	if keys == nil {
		return nil, nil
	}
	fetchSeal := sync.OnceValues(func() (txn.Seal, error) {
		index, err := p.agent.Gateway.FetchReadIndex(txn.NewHomeSet(p.agent.region))
		if err != nil {
			return txn.Seal{}, err
		}
		return index[p.agent.region], nil
	})
	seals := make(map[string]txn.Seal, len(keys))
	for key := range keys {
		// Only this goroutine replaces confirmedBy.
		seal, exists := p.confirmedBy[key]
		if !exists {
			var err error
			if seal, err = fetchSeal(); err != nil {
				return nil, err
			}
		}
		seals[key] = seal
	}
	return seals, nil
}

func appendBackupNames(names, backups []string) []string {
	for _, name := range backups {
		names = append(names, "backup:"+name)
	}
	return names
}

func (p *purger) run(ctx context.Context) {
	for pause := time.Duration(0); clock.SleepUnlessDone(ctx, pause); {
		if pause = time.Duration(p.agent.Deadline) / passesPerDeadline; !p.runPass(ctx) {
			pause = min(pause, purge.TickInterval)
		}
	}
}

// runPass reports whether the cluster has backups.
func (p *purger) runPass(ctx context.Context) bool {
	a := p.agent
	// A backup that is registered in a later era than frontier has a position above every erasure that point covers.
	var point purge.Point
	var frontier txn.Seal
	isReady := !a.recovery.isRepositoryUnchecked.Load()
	a.Runner.View(func(x *executor.Executor) {
		if frontier = x.GetFrontier(a.region); x.GetGlobalSnapshot(frontier.Era) == nil || !x.IsCaughtUp() {
			isReady = false
		} else {
			point = x.GetPurgePoint().Intersect(x.GetDroppedPurgePoint())
		}
	})
	if !isReady {
		return false
	}
	view, err := a.loadRepositoryView(frontier.Era)
	if err != nil {
		return false
	}
	var names []string
	for _, entry := range slices.Concat(view.own, view.readOnly) {
		names = append(names, entry.name)
	}
	if p.loggedError == "" {
		p.update(func() { p.laggingBackups = names })
	}
	result, err := p.visitRepository(ctx, view, frontier)
	if errors.Is(err, errVolumeStalled) {
		// The registry has changed, so the next pass visits other backups.
		return true
	}
	var confirmedBy map[string]txn.Seal
	if err == nil {
		confirmedBy, err = p.buildConfirmedSeals(result.confirmedKeys)
	}
	p.update(func() {
		if p.awaitedNames, p.laggingBackups = result.awaitedNames, names; err == nil {
			p.point, p.confirmedBy = point.Intersect(purge.NewPoint(point.Through, result.skipped)), confirmedBy
		} else if result.failedBackups != nil {
			p.laggingBackups = result.failedBackups
		}
	})
	if err == nil {
		p.loggedError = ""
	} else if err.Error() != p.loggedError && ctx.Err() == nil && !errors.Is(err, errBackupRunning) {
		p.loggedError = err.Error()
		a.Logger.Warn("cannot purge a backup, so no later erasure is reported as purged", "error", err)
	}
	return len(names) > 0
}

func (p *purger) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

var errBackupRunning = errors.New("a running backup has yet to write the values that it holds in memory")

// visitRepository purges the erasures that frontier covers.
func (p *purger) visitRepository(ctx context.Context, view repositoryView, frontier txn.Seal) (passResult, error) {
	a := p.agent
	if view.Repository == nil {
		return passResult{}, nil
	}
	// Without these rows, the erasures that the ledger has already are purged all the same.
	rows, skipped, readErr := a.Gateway.ReadPendingErasures(erasure.NewPendingSpan(a.region), frontier.GetLastPosition())
	var settledThrough txn.Time
	if readErr == nil && len(skipped) == 0 {
		a.acknowledged.dropPurged(rows, frontier)
		settledThrough = frontier.Time
	}
	hasOtherBackups := func() bool {
		current, err := a.loadRepositoryView(0)
		return err == nil && !slices.Equal(slices.Concat(current.own, current.readOnly), slices.Concat(view.own, view.readOnly))
	}
	result, err := callUnlessObsolete(ctx, hasOtherBackups, func() (passResult, error) {
		if !view.recordsErasures() {
			return visitBackups(view.readOnly, func(entry registration) error { return p.checkOwnerRuns(view, entry, decodePendingErasures(rows)) })
		}
		return writeRepository(a, view, func() (passResult, error) {
			return p.purgeRepository(view, decodePendingErasures(rows), settledThrough)
		})
	})
	result.skipped = skipped
	return result, cmp.Or(err, readErr)
}

func visitBackups(entries []registration, visit func(registration) error) (result passResult, failure error) {
	for _, entry := range entries {
		if err := visit(entry); err != nil {
			result.failedBackups, failure = append(result.failedBackups, entry.name), errors.Join(failure, fmt.Errorf("backup %q: %w", entry.name, err))
		}
	}
	return result, failure
}

// purgeRepository settles the tentative erasures through settledThrough, if erasures holds all that are pending until then.
func (p *purger) purgeRepository(view repositoryView, erasures []pendingErasure, settledThrough txn.Time) (passResult, error) {
	a := p.agent
	isFlushed := a.flushExport()
	recordErr := a.recordPendingErasures(view, erasures)
	if recordErr == nil && checkRecorded(erasures) == nil {
		recordErr = view.SettleAttempts(settledThrough)
	}
	result, backupErr := visitBackups(view.own, func(entry registration) error { return p.visitOwnBackup(view, entry) })
	result.awaitedNames, result.confirmedKeys = map[txn.Time][]string{}, map[string]bool{}
	for _, e := range erasures {
		if a.noteProgress(view, e) {
			result.confirmedKeys[string(e.Key)] = true
			continue
		}
		startedAt := erasure.DecodeRow(e.Row).AcknowledgedAt
		result.awaitedNames[startedAt] = appendBackupNames(result.awaitedNames[startedAt], e.awaitedBackups)
		if e.question != nil && len(e.awaitedBackups) == 0 {
			result.awaitedNames[startedAt] = append(result.awaitedNames[startedAt], takeOverName)
		}
	}
	if err := cmp.Or(recordErr, p.endInterruptedBackups(view), view.Purge(a.getShare())); err != nil {
		result.failedBackups = nil
		return result, errors.Join(err, backupErr)
	} else if backupErr == nil && !isFlushed {
		return result, errBackupRunning
	}
	return result, backupErr
}

// getShare returns an empty share for a node of an added replica set. So all nodes agree on the shares while the region changes its size.
func (a *Agent) getShare() repository.Share {
	location := a.Topology.GetLocation(a.Self)
	return repository.Share{Index: location.Index, Count: len(a.Topology.ListInitialZoneNodes(a.region, location.Zone))}
}

// visitOwnBackup fails if the files of a backup may have values that no secret protects.
func (p *purger) visitOwnBackup(view repositoryView, entry registration) error {
	a := p.agent
	if entry.isDeleted {
		return removeBackup(view.Repository, entry.id, func() error { return a.directory.DeleteByID(entry.name, entry.id) })
	}
	b := view.FindBackup(entry.id)
	if b.Phase == repository.Complete && view.GetOwnership().IsOwner {
		_ = a.useBackup(&Request{Name: entry.name, ID: entry.id}, (*archive.Backup).MarkOwned) // without it, only a drill's purged_at waits
	}
	if b.Phase == repository.Unknown {
		return cmp.Or(a.checkConverted(entry), errors.New("the repository's ledger does not list it"))
	} else if b.IsConverted() && b.Phase != repository.Deleted {
		return a.checkConverted(entry)
	}
	return nil
}

// endInterruptedBackups abandons each incomplete backup that no node has written for jobLease. One that has its manifest
// lacks only its last batch of the ledger, and is completed instead.
func (p *purger) endInterruptedBackups(view repositoryView) (err error) {
	for _, b := range view.ListBackups() {
		if b.Phase == repository.Complete || b.IsConverted() {
			continue
		}
		var mark time.Time
		manifestErr := p.agent.useBackup(&Request{Name: b.Name, ID: b.ID}, func(opened *archive.Backup) (err error) {
			if mark, err = opened.ReadOwnerMark(); err == nil {
				_, err = opened.ReadManifest()
			}
			return err
		})
		switch {
		case executor.ReadClock() < p.observeMark(b.ID, mark).seenAt.Add(jobLease):
		case manifestErr == nil && b.Phase == repository.Registered:
			err = errors.Join(err, view.CompleteBackup(b.ID))
		case errors.Is(manifestErr, archive.ErrIncomplete) || b.Phase < repository.Registered:
			err = errors.Join(err, view.AbandonBackup(b.ID))
		}
	}
	return err
}

func (p *purger) observeMark(backupID string, mark time.Time) (observed observedMark) {
	p.update(func() {
		if previous, exists := p.marks[backupID]; !exists || !previous.mark.Equal(mark) {
			p.marks[backupID] = observedMark{mark, executor.ReadClock(), exists}
		}
		observed = p.marks[backupID]
	})
	return observed
}

// checkOwnerRuns fails if one of erasures may have to leave the read-only backup of entry. It need not if the cluster that
// owns it has run since, because this cluster is then a drill and not its successor.
func (p *purger) checkOwnerRuns(view repositoryView, entry registration, erasures []pendingErasure) error {
	if view.Refresh() == nil && view.FindBackup(entry.id).IsRemoved() {
		return nil
	}
	return p.agent.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
		mark, err := b.ReadOwnerMark()
		if err != nil {
			return err
		}
		observed := p.observeMark(b.ID, mark)
		if slices.ContainsFunc(erasures, func(e pendingErasure) bool { return !observed.hasChanged || e.Position.Time >= observed.seenAt }) {
			return errors.New("its cluster does not run; if this cluster replaces that one, run 'domicile backup take-over'")
		}
		return nil
	})
}
