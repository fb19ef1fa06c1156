package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/filesync"
)

// After 'domicile recover' the registry may lack a backup, so each node that takes part must scan the directory. Only a backup
// initializes that. So until the cluster has one, each node keeps a marker there, which tells an unused directory from an unmounted one.

// recoveryFileName exists in Config.DataDirectory from NoteRecovery until the node has completed its checks.
const recoveryFileName = "backup-recovery-pending"

// recoveryChecks is the work that NoteRecovery has started.
type recoveryChecks struct {
	// mutex is held while the file or an atomic field changes.
	mutex      sync.Mutex
	generation atomic.Int64

	isAdvancingSequences, isDirectoryUnscanned atomic.Bool

	// These belong to runRecoveryChecks. The purge of a registered backup waits for the directory until the operator deletes it by force.
	hadRegistration, hasWarned bool
}

func (a *Agent) getRecoveryPath() string { return filepath.Join(a.DataDirectory, recoveryFileName) }

// resumeRecoveryChecks repeats the NoteRecovery of an earlier process that has not completed its checks.
func (a *Agent) resumeRecoveryChecks() {
	if _, err := os.Stat(a.getRecoveryPath()); !errors.Is(err, fs.ErrNotExist) {
		a.NoteRecovery()
	}
}

// NoteRecovery must precede the resumption of the region's logs after a loss of commits.
func (a *Agent) NoteRecovery() {
	if a.Path == "" {
		return
	}
	r := &a.recovery
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAdvancingSequences.Store(true)
	r.isDirectoryUnscanned.Store(true)
	r.generation.Add(1)
	if err := filesync.ReplaceFile(a.getRecoveryPath(), nil, 0o600); err != nil {
		a.Logger.Warn("cannot store the pending checks of the backups, so a restart would skip them", "error", err)
	}
}

// markDirectory writes this node's marker once the cluster is known to have no backup.
func (a *Agent) markDirectory(ctx context.Context) {
	for a.Path != "" && clock.WaitForTick(ctx, pollInterval) {
		if !a.Runner.IsCaughtUp() || a.recovery.isDirectoryUnscanned.Load() {
			continue
		}
		if global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra()); err == nil {
			if len(listRegistrations(global)) == 0 {
				// The first backup reports a directory that cannot be written.
				_, _ = callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.directory.WriteNodeMarker(a.Self) })
			}
			return
		}
	}
}

// runRecoveryChecks runs until ctx ends.
func (a *Agent) runRecoveryChecks(ctx context.Context) {
	r := &a.recovery
	for completedGeneration := int64(0); clock.WaitForTick(ctx, summaryRetryInterval); {
		generation := r.generation.Load()
		if generation == completedGeneration || !a.Runner.IsCaughtUp() {
			continue
		}
		if r.isDirectoryUnscanned.Load() {
			a.checkDirectory(ctx, generation)
		}
		if r.isDirectoryUnscanned.Load() {
			continue
		}
		if _, err := callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.markRecoveredKeys(ctx) }); err == nil {
			r.updateIfCurrent(generation, func() {
				completedGeneration = generation
				_ = os.Remove(a.getRecoveryPath()) // otherwise a restart repeats the checks
			})
		}
	}
}

func (r *recoveryChecks) updateIfCurrent(generation int64, update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if generation == r.generation.Load() {
		update()
	}
}

// checkDirectory makes one attempt to advance the sequences and to scan the directory.
func (a *Agent) checkDirectory(ctx context.Context, generation int64) {
	r := &a.recovery
	listing, err := callUnlessObsolete(ctx, nil, a.listBackups)
	if r.hadRegistration = r.hadRegistration || len(listing.Registered) > 0; err != nil {
		return
	}
	isScanned, err := callUnlessObsolete(ctx, nil, func() (bool, error) { return a.scanDirectory(listing), a.skipBackedUpValues(ctx, listing) })
	if err != nil {
		return
	}
	r.updateIfCurrent(generation, func() {
		if r.isAdvancingSequences.Store(false); isScanned || r.hadRegistration {
			r.isDirectoryUnscanned.Store(false)
			r.hadRegistration, r.hasWarned = false, false
		} else if !r.hasWarned {
			r.hasWarned = true
			a.Logger.Warn("erasures wait for the backup directory after a recovery; mount it, or take a backup if it is lost", "error", listing.DirectoryError)
		}
	})
}

// scanDirectory reports whether newRegistrationCheck now covers every backup in the directory of listing.
func (a *Agent) scanDirectory(listing Response) bool {
	if listing.DirectoryError != "" {
		return a.directory.IsUnused(a.Self)
	}
	stored, err := a.listStoredBackups()
	if err == nil {
		a.stored.setUnverified(stored)
	}
	return err == nil
}
