package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// RestoreOptions are the choices of a restore.
type RestoreOptions struct {
	// Until is the time to which a continuous backup is restored, or nil for the newest.
	Until *time.Time
	// TakesOver makes the cluster the owner of every backup of the same lineage. Otherwise it never changes them.
	TakesOver bool
	// IgnoresTentativeErasures is backup.Request.IgnoresTentativeErasures.
	IgnoresTentativeErasures bool
	// IgnoresUnreadableBackups lets the sequences repeat the keys of the newer backups that cannot be read.
	IgnoresUnreadableBackups bool
	// ReportTentativeErasure may be nil. It gets each deferred erasure whose outcome is unknown, before the restore changes
	// anything, unless the earlier cluster starts it later.
	ReportTentativeErasure func(description string)
	// ReportMissingValues may be nil. It gets the backup with its MissingValues, before the restore changes anything.
	ReportMissingValues func(Backup)
}

// reportTentativeErasures reports those of responses that isReported lacks, and adds them to it.
func (o RestoreOptions) reportTentativeErasures(responses []backup.Response, isReported map[string]bool) {
	for _, response := range responses {
		for _, description := range response.TentativeErasures {
			if !isReported[description] && o.ReportTentativeErasure != nil {
				isReported[description] = true
				o.ReportTentativeErasure(description)
			}
		}
	}
}

// Restore loads the backup name into the cluster, which must be new. It changes nothing until every file has
// passed its checksums, and every value has been decrypted.
func (c *Cluster) Restore(ctx context.Context, name string, options RestoreOptions) (restored Backup, err error) {
	if err := archive.ValidateName(name); err != nil {
		return Backup{}, err
	}
	err = c.useRegions(ctx, func(regions clientSet, existing listing) error {
		if restored, err = existing.findBackup(name); err != nil {
			return err
		}
		request := backup.Request{Name: name, ID: restored.ID, JobID: rand.Text(), LedgerNumbers: existing.listLedgerNumbers(name), IgnoresTentativeErasures: options.IgnoresTentativeErasures}
		if request.Inherited, err = existing.planRestore(restored); err != nil {
			return err
		}
		if request.Seal, err = regions.selectRestoreSeal(ctx, &restored, options.Until); err != nil {
			return err
		}
		if request.Until = restored.NewestTime; options.Until != nil {
			request.Until = txn.ConvertTime(*options.Until)
		}
		verified, err := c.runJobs(ctx, regions, backup.Verify, &request, "verifying")
		if err != nil {
			return fmt.Errorf("backup %q cannot be restored: %w", name, err)
		}
		isReported := map[string]bool{}
		options.reportTentativeErasures(verified, isReported)
		restored.MissingValues, restored.RowCount = map[string][]backup.MissingValues{}, 0
		for i, response := range verified {
			restored.MissingValues[regions[i].Region], restored.RowCount = response.MissingValues, restored.RowCount+response.RowCount
			request.IsStageCommitted = request.IsStageCommitted || response.IsStageCommitted
		}
		if options.ReportMissingValues != nil {
			options.ReportMissingValues(restored)
		}
		request.Newer = existing.selectBackups(func(other Backup) bool {
			return other.mayHaveLaterKeys(restored.Lineage) || other.Lineage == restored.Lineage && other.CreatedAt.After(restored.CreatedAt)
		})
		if err := c.findSequenceBounds(ctx, regions, &request, options.IgnoresUnreadableBackups); err != nil {
			return err
		}
		begun, err := regions[0].runCommand(ctx, backup.BeginRestore, request)
		if err != nil {
			return err
		}
		request.Token, request.LegacyOffsets = begun.Token, map[string]archive.LedgerOffsets{}
		imported, err := c.runJobs(ctx, regions, backup.Import, &request, "restoring")
		for i, response := range imported {
			request.LegacyOffsets[regions[i].Region] = response.LegacyOffsets
		}
		options.reportTentativeErasures(imported, isReported)
		if err == nil {
			_, err = c.runJobs(ctx, regions[:1], backup.EndRestore, &request, "restoring global tables")
		}
		if err != nil {
			return fmt.Errorf("%w\nthe backup is unchanged; delete the data directories of all nodes, and restore again", err)
		}
		if err := regions.awaitPosition(ctx, request.Token); err != nil {
			return err
		}
		return c.finishRestore(ctx, regions, options)
	})
	return restored, err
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
