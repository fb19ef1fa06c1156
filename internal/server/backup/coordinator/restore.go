package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// Restore loads the backup name into the cluster, which must be new. It changes nothing until every file has
// passed its checksums. If takesOver is set, the cluster then purges every backup of the same lineage. Otherwise
// it never changes them.
func (c *Cluster) Restore(ctx context.Context, name string, takesOver bool) (restored Backup, err error) {
	if err := archive.ValidateName(name); err != nil {
		return Backup{}, err
	}
	err = c.useRegions(ctx, func(regions clientSet, existing listing) error {
		if restored, err = existing.findBackup(name); err != nil {
			return err
		}
		request := backup.Request{Name: name, ID: restored.ID, JobID: rand.Text(), TakesOver: takesOver}
		if request.Inherited, err = existing.planRestore(restored); err != nil {
			return err
		}
		verified, err := c.runJobs(ctx, regions, backup.Verify, &request, "verifying")
		if err != nil {
			return fmt.Errorf("backup %q cannot be restored: %w", name, err)
		}
		restored.MissingValues = map[string][]backup.MissingValues{}
		for i, response := range verified {
			restored.MissingValues[regions[i].Region] = response.MissingValues
		}
		request.Newer = existing.selectBackups(func(other Backup) bool {
			return other.Lineage == restored.Lineage && other.CreatedAt.After(restored.CreatedAt)
		})
		if err := c.findSequenceBounds(ctx, regions, &request); err != nil {
			return err
		}
		// The earlier cluster may yet complete these backups, so the take-over reads them. A later command adopts them.
		incomplete := existing.extractIncomplete(request.Newer)
		if !takesOver {
			maps.DeleteFunc(request.Inherited, func(name, _ string) bool { return incomplete[name] != "" })
		}
		begun, err := regions[0].runCommand(ctx, backup.BeginRestore, request)
		if err != nil {
			return err
		}
		request.Token = begun.Token
		_, err = c.runJobs(ctx, regions, backup.Import, &request, "restoring")
		if err == nil {
			_, err = c.runJobs(ctx, regions[:1], backup.EndRestore, &request, "restoring global tables")
		}
		if err != nil {
			return fmt.Errorf("%w\nthe backup is unchanged; delete the data directories of all nodes, and restore again", err)
		}
		if err := regions.awaitPosition(ctx, request.Token); err != nil {
			return err
		} else if !takesOver {
			return c.applyLateErasures(ctx, regions, request)
		}
		// The earlier cluster may have changed its backups meanwhile. A new connection would need the backup's password.
		if existing, err = listBackups(ctx, regions); err == nil {
			err = c.takeOverBackups(ctx, regions, existing, slices.Collect(maps.Keys(request.Inherited)), incomplete)
		}
		if err != nil {
			return fmt.Errorf("the restore is complete, but its take-over is not; run 'domicile backup take-over': %w", err)
		}
		return nil
	})
	return restored, err
}

// TakeOver makes a restored cluster purge the backups of the cluster that it replaces, also those that followed the restore.
func (c *Cluster) TakeOver(ctx context.Context) error {
	return c.useRegions(ctx, func(regions clientSet, existing listing) error {
		return c.takeOverBackups(ctx, regions, existing, existing.getRegistry().ReadOnly, nil)
	})
}

// takeOverBackups unregisters those of inheritedNames that the earlier cluster has deleted. unread has the IDs, by name, of
// the newer backups that the restore has registered without reading their keys.
func (c *Cluster) takeOverBackups(ctx context.Context, regions clientSet, existing listing, inheritedNames []string, unread map[string]string) (err error) {
	adopted, err := existing.planTakeOver()
	if err != nil {
		return err
	}
	absentNames := slices.DeleteFunc(slices.Clone(inheritedNames), existing.mayHaveFiles)
	for _, name := range absentNames {
		if slices.ContainsFunc(existing, func(region backup.Response) bool { return !slices.Contains(region.DeletedByOwner, name) }) {
			return fmt.Errorf("backup %q is absent, and not known to be deleted: mount it, or else run 'domicile backup delete %[1]s --force' and, if it is the restored one, repeat the erasures that the earlier cluster has made since", name)
		}
	}
	restoredName := existing.getRegistry().RestoredName
	isRestoredDeleted := slices.Contains(absentNames, restoredName) || slices.Contains(inheritedNames, restoredName) && adopted[restoredName] != ""
	if isRestoredDeleted {
		// A retry no longer finds the registration, so every result from here on reports the deletion.
		defer func() {
			err = fmt.Errorf("%w, but the restored backup %q is deleted: repeat the erasures that the earlier cluster has made since the restore", err, restoredName)
		}()
	}
	for _, name := range absentNames {
		if _, err := existing.writeRegistry(ctx, regions, backup.Unregister, backup.Request{Name: name, ID: existing.getRegistry().Registered[name]}); err != nil {
			return err
		}
	}
	request := backup.Request{JobID: rand.Text(), Inherited: adopted, Newer: existing.selectBackups(func(other Backup) bool {
		return other.ID != "" && (other.ID == adopted[other.Name] || other.ID == unread[other.Name])
	})}
	if err := c.findSequenceBounds(ctx, regions, &request); err != nil {
		return err
	}
	if _, err := regions.runCommand(ctx, backup.AdvanceSequences, request); err != nil {
		return err
	}
	existing.extractIncomplete(request.Newer)
	if len(request.Newer) > 0 {
		if _, err := c.runJobs(ctx, regions, backup.MarkLostKeys, &request, "listing the keys of newer backups"); err != nil {
			return err
		}
	}
	if request.Token, err = existing.writeRegistry(ctx, regions, backup.TakeOver, request); err != nil {
		return err
	}
	if _, err := regions.runCommand(ctx, backup.AwaitToken, request); err != nil {
		return err
	}
	if isRestoredDeleted {
		return errors.New("the take-over is complete")
	}
	return c.applyLateErasures(ctx, regions, request)
}

// extractIncomplete removes from ids, which maps names to IDs, the backups that lack the manifest of a region, and returns those.
func (l listing) extractIncomplete(ids map[string]string) map[string]string {
	incomplete := map[string]string{}
	for _, region := range l {
		for _, part := range region.Backups {
			if id, exists := ids[part.Name]; exists && part.ID == id && part.Error == archive.ErrIncomplete.Error() {
				incomplete[part.Name] = id
				delete(ids, part.Name)
			}
		}
	}
	return incomplete
}

func (l listing) mayHaveFiles(name string) bool {
	return slices.ContainsFunc(l, func(region backup.Response) bool {
		return region.DirectoryError != "" || slices.ContainsFunc(region.Backups, func(part backup.Summary) bool { return part.Name == name })
	})
}

func (c *Cluster) applyLateErasures(ctx context.Context, regions clientSet, request backup.Request) error {
	if _, err := c.runJobs(ctx, regions, backup.ApplyLateErasures, &request, "applying later erasures"); err != nil {
		return fmt.Errorf("the cluster may have values that the earlier cluster has erased, until 'domicile backup take-over' succeeds: %w", err)
	}
	return nil
}

// planTakeOver returns the IDs, by name, of the backups of the cluster's lineage that it does not know.
func (l listing) planTakeOver() (map[string]string, error) {
	registry := l.getRegistry()
	for _, region := range l {
		if region.DirectoryError != "" && registry.Lineage != "" {
			return nil, fmt.Errorf("region %s cannot list the backups: %s", region.Region, region.DirectoryError)
		}
	}
	adopted := l.selectBackups(func(other Backup) bool {
		isOwn := other.WriterID != "" && other.WriterID == registry.WriterID
		return other.ID != "" && other.Lineage == registry.Lineage && other.ID != registry.Registered[other.Name] && !isOwn
	})
	if len(adopted) > 0 && !registry.IsRestored {
		return nil, fmt.Errorf("cannot take over the backups %q: this cluster has no record of a restore", slices.Sorted(maps.Keys(adopted)))
	}
	return adopted, nil
}

// selectBackups returns the IDs, by name, of the backups that satisfy isSelected.
func (l listing) selectBackups(isSelected func(Backup) bool) map[string]string {
	ids := map[string]string{}
	for _, found := range l.listAll() {
		if isSelected(found) {
			ids[found.Name] = found.ID
		}
	}
	return ids
}

// findSequenceBounds sets request.SequenceBounds from request.Newer.
func (c *Cluster) findSequenceBounds(ctx context.Context, regions clientSet, request *backup.Request) error {
	if len(request.Newer) == 0 {
		return nil
	}
	responses, err := c.runJobs(ctx, regions, backup.FindSequenceBounds, request, "reading newer backups")
	for _, response := range responses {
		request.SequenceBounds = append(request.SequenceBounds, response.SequenceBounds...)
	}
	return err
}

// planRestore returns backup.Request.Inherited, or the reason why restored cannot be restored.
func (l listing) planRestore(restored Backup) (map[string]string, error) {
	switch {
	case restored.ID != "" && !slices.Equal(restored.Regions, l[0].Regions):
		return nil, fmt.Errorf("backup %q has the regions %v, and the cluster has %v: they must be the same, in the same order",
			restored.Name, restored.Regions, l[0].Regions)
	case restored.Error != "":
		return nil, fmt.Errorf("backup %q cannot be restored: %s", restored.Name, restored.Error)
	case l[0].CatalogError != "":
		return nil, errors.New(l[0].CatalogError)
	}
	return l.selectBackups(func(other Backup) bool { return other.Lineage == restored.Lineage }), nil
}

// runJobs runs command to its end on all of s, and advances request.Token past their writes.
func (c *Cluster) runJobs(ctx context.Context, s clientSet, command backup.Command, request *backup.Request, activity string) ([]backup.Response, error) {
	if _, err := s.runCommand(ctx, command, *request); err != nil {
		s.cancelJobs(ctx, *request)
		return nil, err
	}
	responses, err := c.awaitJobs(ctx, s, *request, activity)
	for _, response := range responses {
		request.Token = txn.MaxPosition(request.Token, response.Token)
	}
	return responses, err
}

// awaitPosition returns once every region serves the catalog at position, to new sessions too.
func (s clientSet) awaitPosition(ctx context.Context, position txn.Position) error {
	for _, c := range s {
		if _, err := c.runCommand(ctx, backup.AwaitToken, backup.Request{Token: position}); err != nil {
			return fmt.Errorf("the restore is complete, but a region does not serve it yet: %w", err)
		}
	}
	return nil
}
