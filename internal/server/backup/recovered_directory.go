package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
)

// 'domicile recover' can lower positions and lose registrations, so each node that takes part raises the repository's epoch
// and repairs the registry before it records an erasure. Only a backup initializes the directory. So until the cluster has
// one, each node keeps a marker there, which tells an unused directory from an unmounted one.

const (
	// recoveryFileName exists in Config.DataDirectory from NoteRecovery until the node has completed its checks.
	recoveryFileName = "backup-recovery-pending"
	// repeatingText is its content while isRepeatingErasures is set. Otherwise it is empty.
	repeatingText         = "repeating erasures\n"
	recoveryCheckInterval = time.Second
	// recoveryCheckTimeout is how long an erasure waits for those checks before it gets 40003.
	recoveryCheckTimeout = 5 * time.Second
)

// recoveryChecks is the work that NoteRecovery has started.
type recoveryChecks struct {
	// mutex is held while the file or an atomic field changes.
	mutex      sync.Mutex
	generation atomic.Int64
	// recoveredAt is the txn.Time of the last NoteRecovery.
	recoveredAt atomic.Int64

	isAdvancingSequences, isRepositoryUnchecked, mayLackErasures, isRepeatingErasures atomic.Bool

	// startHistoryID is the content of historyFileName at the start of the process, or nil once the node has checked its history.
	startHistoryID atomic.Pointer[string]

	// hasWarned belongs to runRecoveryChecks.
	hasWarned bool
}

func (a *Agent) getRecoveryPath() string { return filepath.Join(a.DataDirectory, recoveryFileName) }

// resumeRecoveryChecks repeats the NoteRecovery of an earlier process that has not completed its checks.
func (a *Agent) resumeRecoveryChecks() {
	if content, err := os.ReadFile(a.getRecoveryPath()); !errors.Is(err, fs.ErrNotExist) {
		a.startRecoveryChecks(string(content) == repeatingText)
	}
}

// NoteRecovery must precede the resumption of the region's logs after a loss of commits.
func (a *Agent) NoteRecovery() { a.startRecoveryChecks(clusterversion.GetActive() >= 5) }

func (a *Agent) startRecoveryChecks(repeatsErasures bool) {
	if a.Path == "" {
		return
	}
	r := &a.recovery
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAdvancingSequences.Store(true)
	r.isRepositoryUnchecked.Store(true)
	r.mayLackErasures.Store(true)
	r.recoveredAt.Store(int64(executor.ReadClock()))
	r.generation.Add(1)
	a.storeRecoveryChecks(repeatsErasures)
}

// storeRecoveryChecks sets isRepeatingErasures. The caller holds the mutex.
func (a *Agent) storeRecoveryChecks(repeatsErasures bool) {
	var content []byte
	if repeatsErasures {
		content = []byte(repeatingText)
	}
	if err := filesync.ReplaceFile(a.getRecoveryPath(), content, 0o600); err != nil {
		a.Logger.Warn("cannot store the pending checks of the backups, so a restart would skip them", "error", err)
	}
	a.recovery.isRepeatingErasures.Store(repeatsErasures)
}

// markDirectory writes this node's marker once the cluster is known to have no backup.
func (a *Agent) markDirectory(ctx context.Context) {
	for a.Path != "" && clock.WaitForTick(ctx, pollInterval) {
		if !a.Runner.IsCaughtUp() || a.recovery.isRepositoryUnchecked.Load() {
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

// awaitRecoveryStep waits until isPending, a field of recoveryChecks, is false.
func awaitRecoveryStep(isPending *atomic.Bool) error {
	for startedAt := time.Now(); isPending.Load(); time.Sleep(pollInterval) {
		if time.Since(startedAt) > recoveryCheckTimeout {
			return errors.New("this node has not reached the backup directory since the recovery")
		}
	}
	return nil
}

// runRecoveryChecks runs until ctx ends.
func (a *Agent) runRecoveryChecks(ctx context.Context) {
	r := &a.recovery
	for hadRegistration, loggedError := false, ""; clock.WaitForTick(ctx, recoveryCheckInterval); {
		generation := r.generation.Load()
		if !r.mayLackErasures.Load() || !a.Runner.IsCaughtUp() {
			continue
		} else if !r.isRepositoryUnchecked.Load() {
			a.completeRecovery(ctx, generation)
			continue
		}
		listing, err := callUnlessObsolete(ctx, nil, a.listBackups)
		hasRegistration := len(listing.Registered) > len(listing.ReadOnly)
		if err == nil && r.isRepeatingErasures.Load() && !a.mayHaveLostErasures(ctx, listing) {
			a.releaseValues(generation)
		}
		if hadRegistration = hadRegistration || len(listing.Registered) > 0; err == nil {
			_, err = callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.skipBackedUpValues(ctx, listing) })
			if err != nil && err.Error() != loggedError && ctx.Err() == nil {
				loggedError = err.Error()
				a.Logger.Warn("sequences wait for the backups after a recovery; make them readable, or delete them", "error", err)
			}
		}
		if err != nil {
			continue
		}
		r.updateIfCurrent(generation, func() { r.isAdvancingSequences.Store(false) })
		_, err = callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.checkRepository(ctx, listing) })
		// An operator who has deleted every backup by force has given the directory up.
		if err != nil && listing.DirectoryError != "" && hadRegistration && !hasRegistration {
			err = a.abandonLostErasures()
		}
		if err == nil {
			r.updateIfCurrent(generation, func() {
				r.isRepositoryUnchecked.Store(false)
				hadRegistration, r.hasWarned = false, false
			})
			a.completeRecovery(ctx, generation)
		} else if !r.hasWarned {
			r.hasWarned = true
			a.Logger.Warn("erasures wait for the backup directory after a recovery; mount it, or take a backup if it is lost", "error", err)
		}
	}
}

func (a *Agent) completeRecovery(ctx context.Context, generation int64) {
	// After an error, the next tick repeats the call.
	if a.repeatLostErasures(ctx, generation) == nil {
		a.releaseValues(generation)
		a.recovery.updateIfCurrent(generation, func() {
			a.recovery.mayLackErasures.Store(false)
			_ = os.Remove(a.getRecoveryPath()) // otherwise a restart repeats the checks
		})
	}
}

func (r *recoveryChecks) updateIfCurrent(generation int64, update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if generation == r.generation.Load() {
		update()
	}
}

// checkRepository raises the epoch, repairs the registry and registers the lost holders, if the cluster owns a repository in the directory of listing.
func (a *Agent) checkRepository(ctx context.Context, listing Response) error {
	if listing.DirectoryError != "" && a.directory.IsUnused(a.Self) {
		return nil
	} else if listing.DirectoryError != "" {
		return errors.New(listing.DirectoryError)
	}
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	r, _, err := a.findOwnRepository(global)
	if r == nil {
		return err
	} else if err := r.RaiseEpoch(txn.Time(a.recovery.recoveredAt.Load()), executor.ReadClock()); err != nil {
		return err
	} else if err := a.repairRegistry(); err != nil {
		return err
	}
	// The cluster may have any prefix of a backup's changes.
	return a.registerAbandonedHolders(ctx, r, c, txn.Seal{}, false)
}
