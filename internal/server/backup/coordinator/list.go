package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
)

// Backup describes a backup in all regions. Its Error says why it cannot be restored, or is "".
type Backup struct {
	backup.Summary
	// IsRegistered means that the cluster purges it.
	IsRegistered bool
	// NewestTime is the last to which it can be restored. ListBackups and Restore set it.
	NewestTime txn.Time
	// MissingValues is set by Restore, and is by region.
	MissingValues map[string][]backup.MissingValues
}

// listing is the response of each region to backup.List.
type listing []backup.Response

func listBackups(ctx context.Context, regions clientSet) (listing, error) {
	responses, err := regions.runCommand(ctx, backup.List, backup.Request{})
	for err == nil && slices.ContainsFunc(responses, func(response backup.Response) bool { return response.IsReadingLedger }) {
		responses, err = regions.runCommand(ctx, backup.List, backup.Request{})
	}
	if err != nil {
		return nil, err
	}
	var reached []string
	for _, response := range responses {
		reached = append(reached, response.Region)
	}
	if expected := responses[0].Regions; !slices.Equal(slices.Sorted(slices.Values(reached)), slices.Sorted(slices.Values(expected))) {
		return nil, fmt.Errorf("reached nodes of the regions %v, expected %v", reached, expected)
	}
	return responses, nil
}

// useRegions calls use with a connection to one node of each region.
func (c *Cluster) useRegions(ctx context.Context, use func(clientSet, listing) error) error {
	groups, err := c.connectToRegions(ctx, connectToNode)
	if err != nil {
		return err
	}
	regions := slices.Concat(groups...)
	defer regions.close()
	existing, err := listBackups(ctx, regions)
	if err != nil {
		return err
	}
	return use(regions, existing)
}

// getRegistry returns the response with the newest registrations. Those of a region that is cut off are outdated.
func (l listing) getRegistry() backup.Response {
	return slices.MaxFunc(l, func(a, b backup.Response) int { return cmp.Compare(a.Era, b.Era) })
}

func (l listing) isSuperseded() bool {
	return slices.ContainsFunc(l, func(region backup.Response) bool { return region.IsSuperseded })
}

// findBackup fails if no region has files of name, and it is not registered or is deleted.
func (l listing) findBackup(name string) (Backup, error) {
	var found Backup
	var rowCount, byteCount int64
	var firstError string
	registry := l.getRegistry()
	registeredID, isDeleted := registry.Registered[name], slices.Contains(registry.Deleted, name)
	exists := registeredID != "" && !isDeleted
	for _, region := range l {
		exists = exists || isDeleted && region.DirectoryError != ""
		index := slices.IndexFunc(region.Backups, func(summary backup.Summary) bool { return summary.Name == name })
		problem := cmp.Or(region.DirectoryError, "the backup directory has no part of it")
		if index >= 0 {
			part := region.Backups[index]
			if problem, exists = part.Error, true; found.ID == "" {
				found.Summary, found.End = part, nil
			} else if problem == "" && (part.ID != found.ID || firstError == "" && part.Seal != found.Seal) {
				problem = "the files belong to another backup of that name"
			}
			if part.End != nil {
				found.End = found.End.Merge(*part.End)
			}
			rowCount, byteCount = rowCount+part.RowCount, byteCount+part.ByteCount
		}
		if problem != "" {
			firstError = cmp.Or(firstError, fmt.Sprintf("region %s: %s", region.Region, problem))
		}
	}
	if !exists {
		return Backup{}, fmt.Errorf("no region has a backup %q (%s)", name, firstError)
	}
	found.Name, found.RowCount, found.ByteCount, found.Error = name, rowCount, byteCount, firstError
	found.IsRegistered = registeredID != "" && (found.ID == "" || found.ID == registeredID) && !slices.Contains(registry.ReadOnly, name) && !l.isSuperseded()
	if found.IsRegistered && isDeleted {
		found.Error = "being deleted"
	}
	return found, nil
}

// listAll returns the backups, oldest first.
func (l listing) listAll() (backups []Backup) {
	names := slices.Collect(maps.Keys(l.getRegistry().Registered))
	for _, region := range l {
		for _, summary := range region.Backups {
			names = append(names, summary.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if found, err := l.findBackup(name); err == nil {
			backups = append(backups, found)
		}
	}
	slices.SortStableFunc(backups, func(a, b Backup) int { return a.CreatedAt.Compare(b.CreatedAt) })
	return backups
}

// ListBackups returns the backups that are in the backup directories or registered, oldest first.
func (c *Cluster) ListBackups(ctx context.Context) (backups []Backup, err error) {
	err = c.useRegions(ctx, func(regions clientSet, existing listing) error {
		backups = existing.listAll()
		for i := range backups {
			if err := regions.setNewestTime(ctx, &backups[i]); err != nil {
				backups[i].Error = err.Error()
			}
		}
		return nil
	})
	return backups, err
}
