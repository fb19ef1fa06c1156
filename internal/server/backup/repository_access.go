package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// heartbeatInterval is how often a node that writes a backup shows the purge that it runs.
const heartbeatInterval = 5 * time.Second

var errDrill = errors.New("a restored cluster cannot take backups until it has taken over; if it replaces the earlier cluster, run 'domicile backup take-over'")

// openRepository returns this node's access to the region's repository of lineage. It touches no file.
func (a *Agent) openRepository(lineage string) *repository.Repository {
	// A node learns the cluster's ID after its start.
	key := [2]string{lineage, a.GetClusterID()}
	opened, exists := a.repositories.Load(key)
	if !exists {
		opened, _ = a.repositories.LoadOrStore(key, repository.Open(a.Path, a.MirrorPath, key[0], key[1]))
	}
	return opened.(*repository.Repository)
}

// countBacklogBatches is repository.Repository.CountBacklogBatches for all repositories.
func (a *Agent) countBacklogBatches() (count uint64) {
	for _, opened := range a.repositories.Range {
		count += opened.(*repository.Repository).CountBacklogBatches()
	}
	return count
}

// repositoryView is the cluster's relation to its backups in one era.
type repositoryView struct {
	// Repository is nil if the cluster has had neither a backup nor a restore.
	*repository.Repository
	catalog *catalog.Catalog
	// own holds the backups that the cluster may change, and readOnly the others. Both are sorted by name.
	own, readOnly []registration
	isDrill       bool
}

func (a *Agent) newRepositoryView(global *globallog.Snapshot, c *catalog.Catalog) repositoryView {
	view := repositoryView{catalog: c, isDrill: hasDrillRow(global)}
	if lineage := a.findLineage(global); lineage != "" {
		view.Repository = a.openRepository(lineage)
	}
	registrations := listRegistrations(global)
	for _, name := range slices.Sorted(maps.Keys(registrations)) {
		if entry := registrations[name]; entry.isReadOnly {
			view.readOnly, view.isDrill = append(view.readOnly, entry), true
		} else {
			view.own = append(view.own, entry)
		}
	}
	return view
}

// recordsErasures reports whether the cluster's erasures belong in the ledger.
func (v repositoryView) recordsErasures() bool {
	return v.Repository != nil && (!v.isDrill || slices.ContainsFunc(v.own, func(entry registration) bool { return !entry.isInherited() }))
}

// loadRepositoryView returns a view with every backup that may hold values which an erasure in era removes. A backup that
// is registered in a later era has a position above the erasure.
func (a *Agent) loadRepositoryView(era txn.Era) (repositoryView, error) {
	if err := awaitRecoveryStep(&a.recovery.isRepositoryUnchecked); err != nil {
		return repositoryView{}, err
	}
	// The newest era omits the backups that have been deleted since.
	global, c, err := a.Gateway.LoadEra(max(era, a.Runner.GetHomeEra()))
	if err != nil {
		return repositoryView{}, err
	}
	return a.newRepositoryView(global, c), nil
}

// loadFreshView returns a view with every global write that this region has acknowledged.
func (a *Agent) loadFreshView() (repositoryView, error) {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return repositoryView{}, err
	}
	return a.newRepositoryView(global, c), nil
}

// refreshUnlessAbsent leaves the ledger of r empty if r does not exist.
func refreshUnlessAbsent(r *repository.Repository) error {
	if err := r.Refresh(); !errors.Is(err, repository.ErrAbsent) {
		return err
	}
	return nil
}

// loadViewForBackup is loadFreshView, and fails unless the cluster may take a backup.
func (a *Agent) loadViewForBackup() (repositoryView, error) {
	view, err := a.loadFreshView()
	if err != nil {
		return view, err
	} else if view.isDrill {
		return view, errDrill
	}
	return view, view.catalog.CheckNotRestoring()
}

func (a *Agent) createBackup(request *Request) error {
	if _, err := a.loadViewForBackup(); err != nil {
		return err
	}
	lineage, err := a.loadLineage()
	if err != nil {
		return err
	}
	// No restore can begin once the cluster has a lineage, but one may have begun just before.
	view, err := a.loadViewForBackup()
	if err != nil {
		return err
	}
	r := a.openRepository(lineage)
	if err := refreshUnlessAbsent(r); err != nil {
		return err
	}
	for _, entry := range view.own {
		// A new repository would hide that the one with the secrets of that backup is not mounted.
		if !r.GetOwnership().HasOwner && !entry.isDeleted && !a.isLegacyBackup(entry) {
			return fmt.Errorf("%s lacks the repository of backup %q: put it back, or delete that backup", a.Path, entry.name)
		}
	}
	// Creating the backup's directory checks only a.Path.
	if err := volume.CheckUnversioned(a.MirrorPath); err != nil {
		return err
	}
	// Writers collide only in the first copy of the repository.
	if err := volume.CheckExclusiveCreation(a.Path); err != nil {
		return err
	}
	header := archive.Header{Name: request.Name, ID: request.ID, Lineage: lineage, WriterID: a.GetClusterID(), CreatedAt: request.CreatedAt, Regions: a.Topology.GetRegionNames()}
	if request.IsContinuous {
		header.IsContinuous, header.HistoryID, header.HasChainMarkers = true, a.GetHistoryID(), clusterversion.GetActive() >= 5
	}
	if err := a.directory.Create(header); err != nil {
		return err
	}
	if err := r.Claim(); err != nil {
		return err
	}
	if err := awaitRecoveryStep(&a.recovery.mayLackErasures); err != nil {
		return err
	}
	if err := a.raiseAbandonedEpoch(r); err != nil {
		return err
	}
	if err := r.CreateBackup(request.Name, request.ID); err != nil || !request.IsContinuous {
		return err
	}
	return r.MakeContinuous(request.ID)
}

// isLegacyBackup reports whether the backup of entry is known to have files of a format before 4.
func (a *Agent) isLegacyBackup(entry registration) bool {
	return errors.Is(a.checkConverted(entry), errUnconverted)
}

var errUnconverted = errors.New("it is not converted to the current format yet")

func (a *Agent) checkConverted(entry registration) error {
	return a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
		if b.IsLegacy() {
			return errUnconverted
		}
		return nil
	})
}

// sendHeartbeats keeps the purge from abandoning the backup of j for as long as its coordinator polls j. That may be long after
// j is done, because the backup is completed only once all regions have written their rows.
func (a *Agent) sendHeartbeats(j *job) {
	for polledAt := time.Now(); time.Since(polledAt) < jobLease; {
		if time.Sleep(heartbeatInterval); j.wasPolled.Swap(false) {
			polledAt = time.Now()
			_ = a.useBackup(j.request, (*archive.Backup).MarkOwned) // the export meets the same error
		}
	}
}

// beginBackup records every erasure that seal covers, and then gives b that position and the tables of c.
func (a *Agent) beginBackup(ctx context.Context, b *archive.Backup, seal txn.Seal, c *catalog.Catalog) (*repository.Repository, repository.Backup, error) {
	r := a.openRepository(b.Lineage)
	started, err := callUnlessObsolete(ctx, nil, func() (repository.Backup, error) {
		// A node runs one export at a time, so an earlier backup was interrupted. Erasures would wait for it until jobLease ends.
		if err := r.AbandonPredecessors(b.ID); err != nil {
			return repository.Backup{}, err
		}
		if err := retryUntilTimeout(ctx, eraTimeout, func() error { return a.recordErasuresThrough(seal, b.ID) }); err != nil {
			return repository.Backup{}, fmt.Errorf("cannot record the erasures that precede the backup: %w", err)
		}
		return r.StartBackup(b.ID, seal, c.ListBackupTables())
	})
	return r, started, err
}

// recordErasuresThrough fails unless the ledger then has every erasure that seal, the position of the backup id, covers.
func (a *Agent) recordErasuresThrough(seal txn.Seal, id string) error {
	rows, skipped, err := a.Gateway.ReadPendingErasures(erasure.NewPendingSpan(a.region), seal.GetLastPosition())
	if err != nil {
		return err
	} else if slices.ContainsFunc(skipped, seal.Covers) {
		return errors.New("an erasure waits for a region that is cut off")
	}
	view, err := a.loadRepositoryView(seal.Era)
	if err != nil {
		return err
	}
	erasures := slices.DeleteFunc(decodePendingErasures(rows), func(e pendingErasure) bool { return !seal.Covers(e.Position) })
	for _, e := range erasures {
		for i := range e.commits {
			e.commits[i].LaterBackupID = id
		}
	}
	if err := a.recordPendingErasures(view, erasures); err != nil {
		return err
	}
	return checkRecorded(erasures)
}

// completeBackup writes the manifest first, so that a backup which the ledger calls complete has all its files.
func (a *Agent) completeBackup(request *Request) error {
	return a.useBackup(request, func(b *archive.Backup) error {
		for home := range a.listOwnHomes().All() {
			if err := b.OpenChain(home, request.Seal).CreateMarker(); err != nil {
				return err
			}
		}
		if err := b.Complete(request.Seal, request.Segments, request.PartBuckets...); err != nil {
			return err
		}
		return a.openRepository(b.Lineage).CompleteBackup(b.ID)
	})
}

// removeBackup calls deleteFiles unless another cluster has taken the backup id over, and then releases its secrets. The
// files go first, since a full volume accepts no further batch of the ledger.
func removeBackup(r *repository.Repository, id string, deleteFiles func() error) error {
	if r == nil {
		return deleteFiles()
	} else if err := refreshUnlessAbsent(r); err != nil {
		return err
	}
	b, isOwner := r.FindBackup(id), r.GetOwnership().IsOwner
	if !isOwner && b.Phase != repository.Unknown && !b.IsRemoved() {
		return fmt.Errorf("another cluster has taken over backup %q", b.Name)
	} else if err := deleteFiles(); err != nil || !isOwner {
		return err
	}
	return r.DeleteBackup(id)
}

// retryUntilTimeout returns the last result of call.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, call func() error) error {
	for startedAt := time.Now(); ; {
		if err := call(); err == nil || time.Since(startedAt) > timeout || !clock.SleepUnlessDone(ctx, retryDelay) {
			return err
		}
	}
}
