package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

const (
	// rewritePollInterval is the pause between two checks for backups that need a conversion or lack a link.
	rewritePollInterval = 200 * time.Millisecond
	// rewriteLease is how long a node's rewrite keeps the others from starting. It renews the lease three times as often.
	rewriteLease = 3 * time.Second
	// rewriteStagger separates the times at which the zones of a region start a rewrite that none runs.
	rewriteStagger = time.Second
	// A failed rewrite is repeated after rewriteBackoffFactor times its duration, and at least after rewriteLease.
	rewriteBackoffFactor = 10
)

var errRewritePostponed = errors.New("another node may be rewriting the backup")

// rewriteInputs is what decides whether a backup needs a rewrite.
type rewriteInputs struct {
	catalogVersion   catalog.Version
	clusterVersion   clusterversion.Version
	isInCurrentEpoch bool
}

// rewriteState is what a node knows of the rewrites of one backup. Discarding it only repeats a check.
type rewriteState struct {
	// isCurrent means that the backup needs no rewrite for inputs.
	isCurrent bool
	inputs    rewriteInputs
	// era has the catalog of inputs.
	era txn.Era
	// neededSince is when this node first found the backup to need its next rewrite.
	neededSince, retryAt time.Time
	loggedError          string
}

// runRewrites converts the cluster's own backups to the current format, and gives them later subject keys, until ctx ends.
// The first node of each zone takes part.
func (a *Agent) runRewrites(ctx context.Context) {
	if a.Path == "" || a.Topology.GetLocation(a.Self).Index > 0 {
		return
	}
	states, capturer := map[registration]*rewriteState{}, &declarationCapturer{Agent: a}
	a.lateLinks.capturer = capturer
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { background.Supervise(ctx, a.Logger, "backup declaration capture", capturer.run) })
	for clock.WaitForTick(ctx, rewritePollInterval) {
		if !a.Runner.IsCaughtUp() || a.recovery.isRepositoryUnchecked.Load() {
			continue
		}
		era, isCurrent := a.Runner.GetHomeEra(), true
		view, err := a.loadRepositoryView(era)
		if err != nil || !view.recordsErasures() {
			continue
		}
		maps.DeleteFunc(states, func(entry registration, _ *rewriteState) bool { return !slices.Contains(view.own, entry) })
		a.lateLinks.retainBackups(view.own)
		for _, entry := range view.own {
			state, inputs := states[entry], rewriteInputs{view.catalog.Version, clusterversion.GetActive(), view.IsInCurrentEpoch(view.FindBackup(entry.id))}
			if state == nil || state.inputs != inputs {
				state = &rewriteState{inputs: inputs, era: a.Runner.GetHomeEra(), neededSince: time.Now()}
			}
			if states[entry] = state; !entry.isDeleted && !state.isCurrent && time.Now().After(state.retryAt) {
				a.attemptRewrite(ctx, view, entry, state)
			}
			isCurrent = isCurrent && (entry.isDeleted || state.isCurrent)
		}
		if isCurrent {
			capturer.dropCaptures(era, view.catalog, a.lateLinks.lacksDeclaration)
		}
	}
}

func (a *Agent) attemptRewrite(ctx context.Context, view repositoryView, entry registration, state *rewriteState) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isUnregistered := func() bool {
		current, err := a.loadRepositoryView(0)
		return err == nil && !slices.Contains(current.own, entry)
	}
	startedAt, era, neededSince := time.Now(), state.era, state.neededSince
	_, err := callUnlessObsolete(ctx, isUnregistered, func() (struct{}, error) {
		return struct{}{}, a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
			return a.rewriteBackup(ctx, view, entry, b, era, neededSince)
		})
	})
	// fs.ErrExist means that another node has committed first.
	if state.isCurrent = err == nil; err == nil || errors.Is(err, errRewritePostponed) || errors.Is(err, fs.ErrExist) || ctx.Err() != nil {
		return
	}
	state.retryAt = time.Now().Add(max(rewriteLease, rewriteBackoffFactor*time.Since(startedAt)))
	if err.Error() != state.loggedError {
		state.loggedError = err.Error()
		a.Logger.Warn("cannot rewrite a backup, so the erasures that concern it stay pending", "backup", entry.name, "error", err)
	}
}

func (a *Agent) rewriteBackup(ctx context.Context, view repositoryView, entry registration, b *archive.Backup, era txn.Era, neededSince time.Time) error {
	if err := refreshUnlessAbsent(view.Repository); err != nil {
		return err
	}
	if isConversionPending(b, view.Repository) {
		v := conversion{b, view.Repository, a.region, func(ctx context.Context, c *catalog.Catalog, seal txn.Seal) (history legacyHistory, err error) {
			err = a.useLiveSnapshot(func(live liveSnapshot) (err error) {
				history, err = a.loadLegacyHistory(ctx, live, entry, c, seal)
				return err
			})
			return history, err
		}}
		if err := a.runWithRewriteLease(ctx, b, neededSince, v.run); err != nil {
			return fmt.Errorf("convert it to the current format: %w", err)
		}
		a.Logger.Info("converted a backup to the current format", "backup", b.Name)
	}
	if phase := view.FindBackup(b.ID).Phase; phase > repository.Complete {
		return nil
	} else if phase < repository.Complete {
		return errRewritePostponed
	}
	runRewrite := func(rewrite func(context.Context) error) error {
		return a.runWithRewriteLease(ctx, b, neededSince, rewrite)
	}
	err := a.addLateLinks(view, b, runRewrite)
	if !b.IsContinuous || clusterversion.GetActive() < 5 {
		return err
	}
	return cmp.Or(err, a.bindLateChanges(view, entry, b, era, runRewrite))
}

// runWithRewriteLease calls rewrite, unless another node runs one on b or is due to start before this one.
func (a *Agent) runWithRewriteLease(ctx context.Context, b *archive.Backup, neededSince time.Time, rewrite func(context.Context) error) error {
	renewedAt, err := b.ReadRewriteLease()
	if err != nil {
		return err
	}
	delay := rewriteStagger * time.Duration(a.Topology.GetLocation(a.Self).Zone)
	if time.Since(neededSince) < delay || time.Since(renewedAt).Abs() < rewriteLease+delay {
		return errRewritePostponed
	}
	if err := b.RenewRewriteLease(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for clock.SleepUnlessDone(ctx, rewriteLease/3) {
			_ = b.RenewRewriteLease() // rewrite meets the same error
		}
	})
	err = background.Call(func() error { return rewrite(ctx) })
	cancel()
	renewer.Wait()
	return errors.Join(err, b.ReleaseRewriteLease())
}

func (a *Agent) loadLegacyHistory(ctx context.Context, live liveSnapshot, entry registration, backupCatalog *catalog.Catalog, seal txn.Seal) (legacyHistory, error) {
	history := legacyHistory{restoredAt: entry.restoredAt.Time}
	rows, skipped, err := a.Gateway.ReadPendingErasures(erasure.NewPendingSpan(a.region), live.seal.GetLastPosition())
	if err != nil {
		return history, err
	} else if len(skipped) > 0 {
		return history, errors.New("an erasure waits for a region that is cut off")
	}
	for _, e := range decodePendingErasures(rows) {
		if e.isLegacy {
			history.pendingErasures = append(history.pendingErasures, archive.Erasure{
				Position: e.Position, Row: legacy.AddVersion1Reach(live.catalog, e.Row), IsFromSuccessor: entry.isInherited(), WriterRestoredAt: history.restoredAt,
			})
		}
	}
	stored, _ := live.global.Get(buildRegistrationKey(entry.name), 0) // a snapshot is in memory
	scan := func(span txn.Span, visit func(txn.Key, row.Row)) error { return live.scanSpan(ctx, span, visit) }
	history.isUncertain, err = legacy.FindUncertainKeys(live.catalog, scan, a.region, catalog.DecodeBackupSummary(stored), backupCatalog, seal.Time)
	return history, err
}
