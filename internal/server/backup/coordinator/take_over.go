package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
)

// TakeOver makes a restored cluster the owner of the backups of the cluster that it replaces, also those that followed the restore.
// ignoresUnreadable is RestoreOptions.IgnoresUnreadableBackups.
func (c *Cluster) TakeOver(ctx context.Context, ignoresUnreadable bool) error {
	return c.useRegions(ctx, func(regions clientSet, existing listing) error {
		// No region may fence the earlier cluster unless all can.
		for _, region := range existing {
			if region.DirectoryError != "" && region.Lineage != "" {
				return fmt.Errorf("region %s cannot list the backups: %s", region.Region, region.DirectoryError)
			}
		}
		// Before format version 4, a drill could take backups, which only that drill purges.
		registry := existing.getRegistry()
		foreign := existing.selectBackups(func(other Backup) bool {
			return other.IsUnconverted && other.Lineage == registry.Lineage && other.ID != registry.Registered[other.Name] && other.WriterID != registry.WriterID
		})
		if len(foreign) > 0 && !registry.IsRestored {
			return fmt.Errorf("cannot take over the backups %q: this cluster has no record of a restore", slices.Sorted(maps.Keys(foreign)))
		}
		if !ignoresUnreadable {
			// takeOverBackups reads the backups again after the fence, and prints the warnings.
			silent, request := *c, existing.newTakeOverRequest()
			silent.Progress = nil
			if err := silent.findSequenceBounds(ctx, regions, &request, false); err != nil {
				return err
			}
		}
		return c.takeOverBackups(ctx, regions, ignoresUnreadable)
	})
}

// finishRestore applies the erasures that the earlier cluster has made during a restore.
func (c *Cluster) finishRestore(ctx context.Context, regions clientSet, options RestoreOptions) error {
	if !options.TakesOver {
		return c.repeatErasures(ctx, regions, backup.Request{})
	} else if err := c.takeOverBackups(ctx, regions, options.IgnoresUnreadableBackups); err != nil {
		return fmt.Errorf("the restore is complete, but its take-over is not; run 'domicile backup take-over': %w", err)
	}
	return nil
}

func (c *Cluster) repeatErasures(ctx context.Context, regions clientSet, request backup.Request) error {
	request.JobID = rand.Text()
	if _, err := c.runJobs(ctx, regions, backup.RepeatErasures, &request, "applying later erasures"); err != nil {
		return fmt.Errorf("the cluster may have values that the earlier cluster has erased, until 'domicile backup take-over' succeeds: %w", err)
	}
	return nil
}

func (c *Cluster) takeOverBackups(ctx context.Context, regions clientSet, ignoresUnreadable bool) error {
	if err := c.repeatErasures(ctx, regions, backup.Request{TakesOver: true, IgnoresUnreadableBackups: ignoresUnreadable}); err != nil {
		return err
	}
	// The earlier cluster can no longer change the backups.
	existing, err := listBackups(ctx, regions)
	if err != nil {
		return err
	}
	registry := existing.getRegistry()
	for _, name := range registry.ReadOnly {
		if slices.ContainsFunc(existing, func(region backup.Response) bool { return !slices.Contains(region.DeletedByOwner, name) }) {
			continue
		}
		if _, err := existing.writeRegistry(ctx, regions, backup.Unregister, backup.Request{Name: name, ID: registry.Registered[name]}); err != nil {
			return err
		}
	}
	request := existing.newTakeOverRequest()
	if err := c.findSequenceBounds(ctx, regions, &request, ignoresUnreadable); err != nil {
		return fmt.Errorf("the take-over has begun, so no cluster can take backups and erasures get 40003 until it is repeated: %w", err)
	}
	if _, err := regions.runCommand(ctx, backup.AdvanceSequences, request); err != nil {
		return err
	}
	if request.Token, err = existing.writeRegistry(ctx, regions, backup.TakeOver, request); err != nil {
		return err
	}
	if _, err := regions.runCommand(ctx, backup.AwaitToken, request); err != nil {
		return err
	}
	responses, err := c.runJobs(ctx, regions, backup.CompleteTakeOver, &request, "recording this cluster's erasures")
	for _, response := range responses {
		for _, description := range slices.Compact(slices.Sorted(slices.Values(response.UndecidedErasures))) {
			if c.Progress != nil {
				fmt.Fprintf(c.Progress, "an erasure stays pending until you call domicile.erase_reused_key for it: %s\n", description)
			}
		}
	}
	return err
}

// newTakeOverRequest selects the backups that the cluster inherits, and those whose keys its sequences must skip.
func (l listing) newTakeOverRequest() backup.Request {
	registry := l.getRegistry()
	request := backup.Request{JobID: rand.Text(), Until: registry.RestoredTime, Inherited: l.selectBackups(func(other Backup) bool {
		return other.ID != "" && other.Lineage == registry.Lineage && other.ID != registry.Registered[other.Name] && !other.IsDeleted
	})}
	// A backup that was running during the restore may have drawn further values.
	request.Newer = l.selectBackups(func(other Backup) bool {
		if !slices.Contains(registry.ReadOnly, other.Name) {
			return request.Inherited[other.Name] != "" || other.ID == "" && registry.Registered[other.Name] == ""
		}
		// The position is zero if the manifest is unreadable.
		return request.Inherited[other.Name] != "" || other.mayHaveLaterKeys(registry.Lineage) ||
			registry.RestoredTime < cmp.Or(other.Seal.Time, txn.ConvertTime(other.CreatedAt))
	})
	return request
}

// listLedgerNumbers returns backup.Request.LedgerNumbers for a restore of the backup name that follows l.
func (l listing) listLedgerNumbers(name string) map[string]uint64 {
	numbers := map[string]uint64{}
	for _, region := range l {
		for _, part := range region.Backups {
			if part.Name == name {
				numbers[region.Region] = part.LedgerNumber
			}
		}
	}
	return numbers
}
