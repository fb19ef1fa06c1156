package backup

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// The ledger decides which backups exist, and the registry follows it. They differ once 'domicile recover' has lost the
// commit of a registration, or DDL has run between a registration and the backup's position.

// runRegistryRepairs runs until ctx ends.
func (a *Agent) runRegistryRepairs(ctx context.Context) {
	for a.Path != "" && clock.SleepUnlessDone(ctx, time.Duration(a.Deadline)/passesPerDeadline) {
		if a.Runner.IsCaughtUp() {
			// The purge and runRecoveryChecks report an unreachable directory.
			_, _ = callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.repairRegistry() })
		}
	}
}

// findOwnRepository returns the repository that the cluster owns and its lineage, or nil.
func (a *Agent) findOwnRepository(global *globallog.Snapshot) (_ *repository.Repository, lineage string, err error) {
	lineages := []string{readID(global, lineageKey)}
	if lineages[0] == "" {
		lineages, err = repository.ListLineages(a.Path)
	}
	for _, lineage := range lineages {
		r := a.openRepository(lineage)
		if err = errors.Join(err, refreshUnlessAbsent(r)); r.GetOwnership().IsOwner {
			a.ownLineage.Store(&lineage)
			return r, lineage, nil
		}
	}
	return nil, "", err
}

func (a *Agent) repairRegistry() error {
	// The local era spares an idle cluster the read index.
	global, c, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	if err != nil {
		return err
	}
	r, lineage, err := a.findOwnRepository(global)
	if r == nil {
		if err == nil && !hasDrillRow(global) && a.newRepositoryView(global, c).isDrill {
			// A restore before protocol version 4 has not written the row.
			_, _, err = a.insertGlobalRow(erasure.DrillKey, drillRow)
		}
		return err
	}
	for _, b := range r.ListBackups() {
		switch {
		case r.GetOwnership().IsTakingOver:
		case readID(global, buildForgottenKey(b.ID)) == a.GetClusterID():
			err = errors.Join(err, r.DeleteBackup(b.ID))
		case b.Phase >= repository.Started && isRegistrationOutdated(global, b):
			err = errors.Join(err, a.repairRegistration(r, lineage, b))
		}
	}
	return err
}

func isRegistrationOutdated(global *globallog.Snapshot, b repository.Backup) bool {
	stored, _ := global.Get(buildRegistrationKey(b.Name), 0) // a snapshot is in memory
	if entry := decodeRegistration(stored); entry.id != b.ID || entry.isDeleted {
		return entry.id != b.ID
	}
	return !bytes.Equal(catalog.AppendBackupSummary(nil, 0, catalog.DecodeBackupSummary(stored).ListTables()), catalog.AppendBackupSummary(nil, 0, b.Tables))
}

// repairRegistration relies on the order of its reads. A backup is registered before it starts, and leaves the ledger before
// the registry unless it is forgotten. So one that the ledger has before and after the read of the registry must be in that.
func (a *Agent) repairRegistration(r *repository.Repository, lineage string, b repository.Backup) error {
	global, _, err := a.loadFreshEra()
	if err == nil {
		err = r.Refresh()
	}
	if err != nil || r.FindBackup(b.ID).IsRemoved() || !isRegistrationOutdated(global, b) || readID(global, buildForgottenKey(b.ID)) == a.GetClusterID() {
		return err
	}
	previous := listRegistrations(global)[b.Name]
	entry := previous
	if entry.id != b.ID {
		if _, err := a.loadOrInsertID(lineageKey, lineage); err != nil {
			return err
		}
		if _, _, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewDivergence(b.Stamp.Position.Time), nil); err != nil {
			return err
		}
		entry = registration{name: b.Name, id: b.ID, restoredAt: txn.Seal{Time: b.Stamp.Position.Time}}
		a.Logger.Warn("registering a backup again, because the cluster has lost its registration", "backup", b.Name)
	}
	position, err := a.updateRegistration(b.Name, func(stored row.Row) row.Row {
		if decodeRegistration(stored) != previous {
			return stored
		}
		if entry.isContinuous {
			// The insertions since the registration have taken their times from it.
			return catalog.AppendBackupSummary(entry.encode(), min(entry.startedAt, b.Stamp.Position.Time), b.Tables)
		}
		return catalog.AppendBackupSummary(entry.encode(), b.Stamp.Position.Time, b.Tables)
	})
	if err != nil {
		return err
	}
	return a.awaitEra(position.Era)
}
