package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// A continuous backup has an archive.Chain for each home. Every node of the region follows its end, and starts to append
// (increment_writer.go) once nobody else does. Two writers collide at the next number, and the loser follows again. So the
// timeouts below affect only the lag.

const (
	followInterval = 500 * time.Millisecond
	// A follower starts to write after writerTimeout without an increment, and a random part of maxWriterJitter.
	writerTimeout, maxWriterJitter = incrementInterval + 1500*time.Millisecond, 1500 * time.Millisecond
)

// ListArchivedHomes returns the homes whose changes the nodes of region must record, given the home Global of an era.
func ListArchivedHomes(global *globallog.Snapshot, region, world txn.Home) txn.HomeSet {
	for _, entry := range listRegistrations(global) {
		if entry.isContinuous {
			return listBackupHomes(region, world)
		}
	}
	return 0
}

// listBackupHomes returns the homes whose rows are in the backup directory of region, apart from Global.
func listBackupHomes(region, world txn.Home) txn.HomeSet {
	if region == 0 {
		return txn.NewHomeSet(region).With(world)
	}
	return txn.NewHomeSet(region)
}

func (a *Agent) listOwnHomes() txn.HomeSet { return listBackupHomes(a.region, a.Topology.GetWorld()) }

// chainID identifies an archive.Chain.
type chainID struct {
	backupID string
	home     txn.Home
}

// archiver is this node's work on one chain.
type archiver struct {
	*Agent
	chainID
	name      string
	cancel    context.CancelFunc
	startedAt txn.Time
	// last is the newest increment that this node knows, or nil.
	last atomic.Pointer[archive.Increment]
	// writeAt is when this node starts to write unless the chain grows. It belongs to run.
	writeAt time.Time
}

// listArchivers returns false until the node has read the registry.
func (a *Agent) listArchivers() (_ map[chainID]*archiver, isKnown bool) {
	if archivers := a.archivers.Load(); archivers != nil {
		return *archivers, true
	}
	return nil, false
}

// runArchivers keeps an archiver running for each chain of the registered continuous backups, until ctx ends.
func (a *Agent) runArchivers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var previous map[chainID]*archiver
	for clock.WaitForTick(ctx, followInterval) {
		global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
		if err != nil {
			continue
		}
		current := map[chainID]*archiver{}
		for _, entry := range listRegistrations(global) {
			for home := range a.listOwnHomes().All() {
				if id := (chainID{entry.id, home}); previous[id] != nil && entry.isContinuous {
					current[id] = previous[id]
				} else if entry.isContinuous {
					current[id] = a.startArchiver(ctx, &group, id, entry.name)
				}
			}
		}
		a.archivers.Store(&current)
		for id, stopped := range previous {
			if current[id] == nil {
				stopped.cancel()
			}
		}
		previous = current
	}
}

func (a *Agent) startArchiver(ctx context.Context, group *sync.WaitGroup, id chainID, name string) *archiver {
	ctx, cancel := context.WithCancel(ctx)
	c := &archiver{Agent: a, chainID: id, name: name, cancel: cancel, startedAt: executor.ReadClock()}
	group.Go(func() { background.Supervise(ctx, a.Logger, "backup archiver", c.run) })
	return c
}

// FindArchivedSeal is a changelog.Consumer.
func (a *Agent) FindArchivedSeal(home txn.Home) (archived txn.Seal, isNeeded bool) {
	archivers, isKnown := a.listArchivers()
	var seals []txn.Seal
	for _, c := range archivers {
		if last := c.last.Load(); last == nil {
			return txn.Seal{}, true
		} else if last.EndReason == "" && (c.home == home || isGlobal(home)) {
			seals = append(seals, last.Through.GetCompleteSeal())
		}
	}
	if seals == nil {
		return txn.Seal{}, !isKnown
	}
	return slices.MinFunc(seals, txn.Seal.Compare), true
}

// MeasureArchiveLag returns the age of the oldest end of the region's chains, as far as this node knows those, or 0.
func (a *Agent) MeasureArchiveLag() (lag time.Duration) {
	archivers, _ := a.listArchivers()
	for _, c := range archivers {
		archivedAt := c.startedAt
		if last := c.last.Load(); last != nil {
			archivedAt = last.Time
		}
		lag = max(lag, executor.ReadClock().Sub(archivedAt))
	}
	return lag
}

func (c *archiver) run(ctx context.Context) {
	for loggedError := ""; clock.SleepUnlessDone(ctx, followInterval); {
		_, err := callUnlessObsolete(ctx, nil, func() (struct{}, error) {
			return struct{}{}, c.useBackup(&Request{Name: c.name, ID: c.backupID}, func(b *archive.Backup) error { return c.advanceChain(ctx, b) })
		})
		if last := c.last.Load(); last != nil && last.EndReason != "" {
			c.Logger.Warn("a continuous backup has ended; take a new one, and delete it", "backup", c.name, "reason", last.EndReason)
			return
		} else if err == nil || ctx.Err() != nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			c.Logger.Warn("cannot add changes to a continuous backup", "backup", c.name, "error", err)
		}
	}
}

// advanceChain reads the new increments, and appends further ones if it is this node's turn.
func (c *archiver) advanceChain(ctx context.Context, b *archive.Backup) error {
	r := c.openRepository(b.Lineage)
	if r.FindBackup(b.ID).Phase < repository.Started {
		if err := r.Refresh(); err != nil || r.FindBackup(b.ID).Phase < repository.Started {
			return err
		}
	}
	chain := b.OpenChain(c.home, r.FindBackup(b.ID).Stamp.Position.GetSeal())
	if err := c.followChain(chain); err != nil {
		return err
	} else if last := *c.last.Load(); last.EndReason == "" && findLedgerEndReason(r, b.ID) != "" {
		last.EndReason = findLedgerEndReason(r, b.ID)
		c.noteIncrement(last)
	}
	if time.Now().Before(c.writeAt) || !c.Runner.IsCaughtUp() {
		return nil
	}
	err := (&incrementWriter{archiver: c, backup: b, chain: chain, repository: r}).run(ctx)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if r.FindBackup(b.ID).IsRemoved() || c.directory.HasDeletionMarker(b.ID) {
		return cmp.Or(chain.DeleteIfOrphaned(), err)
	}
	return err
}

func (c *archiver) followChain(chain archive.Chain) error {
	if c.last.Load() == nil {
		last, err := chain.ReadLast()
		if err != nil {
			return err
		} else if c.noteIncrement(last); last.Number == 0 {
			c.writeAt = c.writeAt.Add(-writerTimeout)
		}
	}
	for {
		next, err := chain.ReadSuccessor(*c.last.Load())
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		c.noteIncrement(next)
	}
}

func (c *archiver) noteIncrement(last archive.Increment) {
	c.last.Store(&last)
	c.writeAt = time.Now().Add(writerTimeout + rand.N(maxWriterJitter))
}
