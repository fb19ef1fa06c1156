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
	// mutex guards generation and the file, and is held while a flag changes.
	mutex      sync.Mutex
	generation int

	isAdvancingSequences, isDirectoryUnscanned atomic.Bool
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
	r.generation++
	r.isAdvancingSequences.Store(true)
	r.isDirectoryUnscanned.Store(true)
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
	// The purge of a registered backup waits for the directory until the operator deletes that backup by force.
	var hadRegistration, hasWarned bool
	for clock.WaitForTick(ctx, summaryRetryInterval) {
		if !r.isDirectoryUnscanned.Load() || !a.Runner.IsCaughtUp() {
			continue
		}
		r.mutex.Lock()
		generation := r.generation
		r.mutex.Unlock()
		listing, err := callUnlessObsolete(ctx, nil, a.listBackups)
		if hadRegistration = hadRegistration || len(listing.Registered) > 0; err != nil {
			continue
		}
		isScanned, err := callUnlessObsolete(ctx, nil, func() (bool, error) { return a.scanDirectory(listing), a.skipBackedUpValues(ctx, listing) })
		r.mutex.Lock()
		if err == nil && generation == r.generation {
			if r.isAdvancingSequences.Store(false); isScanned || hadRegistration {
				r.isDirectoryUnscanned.Store(false)
				hadRegistration, hasWarned = false, false
				_ = os.Remove(a.getRecoveryPath()) // otherwise a restart repeats the checks
			} else if !hasWarned {
				hasWarned = true
				a.Logger.Warn("erasures wait for the backup directory after a recovery; mount it, or take a backup if it is lost", "error", listing.DirectoryError)
			}
		}
		r.mutex.Unlock()
	}
}

// scanDirectory reports whether hasLostRegistration now covers every backup in the directory of listing.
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
