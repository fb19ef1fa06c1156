package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// A deletion marks the registration, removes the files, and then removes the registration. An erasure needs the files
// of every backup that is not marked, and the nodes remove those of a marked one by themselves.

var errDeletionUnfinished = errors.New("the backup is marked as deleted, and each region removes its files once it can")

// DeleteBackup removes the files of one of the cluster's backups in every region, and its registration. If isForced is
// set, it does the latter even if files remain, as those of another cluster always do.
func (c *Cluster) DeleteBackup(ctx context.Context, name string, isForced bool) (areFilesDeleted bool, err error) {
	if err := archive.ValidateName(name); err != nil {
		return false, err
	}
	err = c.useRegions(ctx, func(regions clientSet, existing listing) error {
		found, err := existing.findBackup(name)
		if err != nil {
			return err
		}
		if emptyRegions := existing.selectRegionsWithEmptyDirectory(regions, name); isForced && len(emptyRegions) > 0 {
			if _, err := emptyRegions.runCommand(ctx, backup.DeleteEmpty, backup.Request{Name: name}); err != nil {
				return err
			} else if existing, err = listBackups(ctx, regions); err != nil {
				return err
			} else if found, err = existing.findBackup(name); err != nil {
				areFilesDeleted = true
				return nil //nolint:nilerr // nothing of the backup remains
			}
		}
		registry := existing.getRegistry()
		request := backup.Request{Name: name, ID: cmp.Or(registry.Registered[name], found.ID)}
		switch isReadOnly := slices.Contains(registry.ReadOnly, name) || existing.isSuperseded(); {
		case existing.isSuperseded() && !isForced:
			return fmt.Errorf("another cluster has taken over backup %q; --force only makes this cluster forget it", name)
		case isReadOnly && !isForced:
			return fmt.Errorf("backup %q belongs to the cluster from which this one was restored; --force only makes this cluster forget it", name)
		case registry.Registered[name] == "" && found.IsEmpty:
			return fmt.Errorf("backup %q: %s", name, found.Error)
		case registry.Registered[name] == "" && (found.WriterID == "" || found.WriterID != registry.WriterID):
			return fmt.Errorf("backup %q does not belong to this cluster; delete it in its own cluster, or remove its directory in each region", name)
		case !isReadOnly:
			for _, region := range existing {
				if region.DirectoryError != "" && !isForced {
					return fmt.Errorf("region %s: %s\nif you have destroyed these files yourself, repeat with --force", region.Region, region.DirectoryError)
				}
				for _, part := range region.Backups {
					if part.Name == name && part.ForeignFile != "" && !isForced {
						return fmt.Errorf("region %s: the directory of backup %q holds %q, which is not part of a backup; move it away", region.Region, name, part.ForeignFile)
					}
				}
			}
			err := existing.deleteFiles(ctx, regions, request)
			if areFilesDeleted = err == nil; err != nil && !isForced {
				return err
			}
		}
		command := backup.Forget
		if areFilesDeleted {
			command = backup.Unregister
		}
		_, err = existing.writeRegistry(ctx, regions, command, request)
		return err
	})
	return areFilesDeleted, err
}

// selectRegionsWithEmptyDirectory takes the regions whose responses l is.
func (l listing) selectRegionsWithEmptyDirectory(regions clientSet, name string) (selected clientSet) {
	for i, region := range l {
		if slices.ContainsFunc(region.Backups, func(part backup.Summary) bool { return part.Name == name && part.IsEmpty }) {
			selected = append(selected, regions[i])
		}
	}
	return selected
}

// deleteOwnBackup deletes only what has the ID of request. It connects again, since a node may have failed.
func (c *Cluster) deleteOwnBackup(ctx context.Context, request backup.Request, mayBeRegistered bool) error {
	ctx = context.WithoutCancel(ctx)
	err := c.useRegions(ctx, func(regions clientSet, existing listing) (err error) {
		if !mayBeRegistered {
			_, err = regions.runCommand(ctx, backup.Delete, request)
		} else if err = existing.deleteFiles(ctx, regions, request); err == nil {
			_, err = existing.writeRegistry(ctx, regions, backup.Unregister, request)
		}
		return err
	})
	if err != nil && !errors.Is(err, errDeletionUnfinished) {
		return fmt.Errorf("the incomplete backup may remain; remove it with 'domicile backup delete %s': %w", request.Name, err)
	}
	return err
}

func (l listing) deleteFiles(ctx context.Context, regions clientSet, request backup.Request) (err error) {
	if request.Token, err = l.writeRegistry(ctx, regions, backup.MarkDeleted, request); err != nil {
		return err
	}
	if _, err := regions.runCommand(ctx, backup.Delete, request); err != nil {
		return fmt.Errorf("%w: %w", errDeletionUnfinished, err)
	}
	return nil
}

// unregisterDeleted frees the names of the deleted backups that have left every region.
func (l listing) unregisterDeleted(ctx context.Context, regions clientSet) error {
	registry := l.getRegistry()
	for _, name := range registry.Deleted {
		if _, err := l.findBackup(name); err == nil {
			continue
		}
		if _, err := l.writeRegistry(ctx, regions, backup.Unregister, backup.Request{Name: name, ID: registry.Registered[name]}); err != nil {
			return err
		}
	}
	return nil
}

// writeRegistry runs command, which must be idempotent, in the first region that reaches the global log, and returns
// its position. It starts with a region in the newest era.
func (l listing) writeRegistry(ctx context.Context, regions clientSet, command backup.Command, request backup.Request) (_ txn.Position, failure error) {
	first := slices.IndexFunc(l, func(region backup.Response) bool { return region.Era == l.getRegistry().Era })
	for _, c := range slices.Concat(regions[first:], regions[:first]) {
		response, err := c.runCommand(ctx, command, request)
		if err == nil {
			return response.Token, nil
		}
		failure = cmp.Or(failure, err)
	}
	return txn.Position{}, failure
}
