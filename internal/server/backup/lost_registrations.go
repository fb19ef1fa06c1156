package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
)

// 'domicile recover' can lose the commit that registered a backup. The nodes find such a backup in the directory, by the
// cluster's ID in its header, and register it again. Until then they acknowledge and purge no erasure.

// lostRegistrationTimeout is how long an erasure waits for that before it gets 40003.
const lostRegistrationTimeout = 5 * time.Second

var errRegistrationLost = errors.New("the backup directory may have a backup of this cluster that is not registered again yet")

// storedBackup is a backup in the directory that has a catalog file.
type storedBackup struct {
	archive.Header
	seal txn.Seal
}

// storedBackups holds the result of the last scan of the directory.
type storedBackups struct {
	mutex sync.Mutex
	// unverified holds the backups that no completed check of the registry has seen.
	unverified []storedBackup
}

func (s *storedBackups) setUnverified(backups []storedBackup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unverified = backups
}

// newRegistrationCheck returns a function that reports whether global may lack a backup that has yet to be checked. Call
// it before loading global: a check of the registry that completes afterwards has verified only a later era.
func (a *Agent) newRegistrationCheck() func(global *globallog.Snapshot) bool {
	a.stored.mutex.Lock()
	defer a.stored.mutex.Unlock()
	unverified, isDirectoryUnscanned := a.stored.unverified, a.recovery.isDirectoryUnscanned.Load()
	return func(global *globallog.Snapshot) bool {
		return isDirectoryUnscanned || slices.ContainsFunc(unverified, func(b storedBackup) bool { return a.isRegistrationLost(global, b) })
	}
}

func (a *Agent) isRegistrationLost(global *globallog.Snapshot, b storedBackup) bool {
	return b.WriterID == a.GetClusterID() && listRegistrations(global)[b.Name].id != b.ID && readID(global, buildForgottenKey(b.ID)) == ""
}

// repairRegistry runs until ctx ends.
func (a *Agent) repairRegistry(ctx context.Context) {
	var verified []storedBackup
	for pause := time.Duration(0); a.Path != "" && clock.SleepUnlessDone(ctx, pause); {
		stored, err := callUnlessObsolete(ctx, nil, a.listStoredBackups)
		if pause = time.Duration(a.Deadline) / passesPerDeadline; err != nil {
			// The purge and runRecoveryChecks report an unreachable directory.
			continue
		}
		a.stored.setUnverified(slices.DeleteFunc(slices.Clone(stored), func(b storedBackup) bool { return containsBackup(verified, b) }))
		if pause = summaryRetryInterval; len(stored) == 0 || a.Runner.IsCaughtUp() && a.registerLostBackups(ctx, stored) == nil {
			a.stored.setUnverified(nil)
			verified, pause = stored, time.Duration(a.Deadline)/passesPerDeadline
		}
	}
}

func containsBackup(backups []storedBackup, b storedBackup) bool {
	return slices.ContainsFunc(backups, func(other storedBackup) bool { return other.ID == b.ID })
}

func (a *Agent) listStoredBackups() (backups []storedBackup, err error) {
	names, err := a.directory.ListNames()
	for _, name := range names {
		// A backup that cannot be read now is found by a later scan.
		_ = a.useBackup(&Request{Name: name}, func(b *archive.Backup) error {
			seal, err := b.ReadCatalogSeal()
			if err == nil {
				backups = append(backups, storedBackup{b.Header, seal})
			}
			return err
		})
	}
	return backups, err
}

// registerLostBackups relies on the order of its reads. A backup has its catalog file only while it is registered, so
// one that has the file before and after the read of the registry must be in that.
func (a *Agent) registerLostBackups(ctx context.Context, stored []storedBackup) error {
	// The local era spares an idle cluster the read index.
	global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	if err != nil || !slices.ContainsFunc(stored, func(b storedBackup) bool { return a.isRegistrationLost(global, b) }) {
		return err
	}
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	// listOwnBackups reads the home era, so that must have a registration which another node has written.
	if err := a.awaitEra(index[a.region].Era); err != nil {
		return err
	}
	global, _, err = a.Gateway.LoadEra(index[a.region].Era)
	for i := 0; i < len(stored) && err == nil; i++ {
		if !a.isRegistrationLost(global, stored[i]) {
			continue
		}
		if current, _ := callUnlessObsolete(ctx, nil, a.listStoredBackups); containsBackup(current, stored[i]) {
			err = a.registerAgain(stored[i])
		}
	}
	return err
}

func (a *Agent) registerAgain(b storedBackup) error {
	if _, err := a.loadOrInsertID(lineageKey, b.Lineage); err != nil {
		return err
	}
	if _, _, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewDivergence(b.seal.Time), nil); err != nil {
		return err
	}
	// The eras of the cluster may now be below that of the backup, so its erasures count as those of a successor.
	entry := registration{name: b.Name, id: b.ID, restoredAt: txn.Seal{Time: b.seal.Time}}
	position, err := a.updateRegistration(b.Name, func(stored row.Row) row.Row {
		if decodeRegistration(stored).id == b.ID {
			return stored
		}
		return a.encodeInherited(entry)
	})
	if err != nil {
		return err
	}
	a.Logger.Warn("registered a backup again, because the cluster had lost its registration", "backup", b.Name)
	return a.awaitEra(position.Era)
}
