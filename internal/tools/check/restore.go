package check

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"github.com/domicile-db/domicile/internal/server/backup/coordinator"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const backupName = "check"

// useBackups calls use with the backup coordinator of cluster, within progressTimeout.
func useBackups(ctx context.Context, cluster *devcluster.Cluster, use func(context.Context, *coordinator.Cluster) (coordinator.Backup, error)) error {
	manifest, err := devcluster.ReadManifest(cluster.GetDirectory())
	if err != nil {
		return err
	}
	return callWithTimeout(ctx, func(ctx context.Context) error {
		_, err := use(ctx, &coordinator.Cluster{Nodes: manifest.ListBackupNodes()})
		return err
	})
}

// backUpEraseAndKill takes a backup, overwrites, deletes and erases values that it holds, and kills each region as
// soon as that has acknowledged its erasures. It returns the values that a restore must give, or nil after a violation.
func (r *run) backUpEraseAndKill(ctx context.Context) (expected map[string]string, err error) {
	r.logEvent("back up, erase and kill every region")
	err = callWithTimeout(ctx, func(ctx context.Context) (err error) {
		expected, err = r.workload.PrepareBackup(ctx)
		return err
	})
	if err == nil {
		err = useBackups(ctx, r.cluster, func(ctx context.Context, backups *coordinator.Cluster) (coordinator.Backup, error) {
			return backups.CreateBackup(ctx, backupName, coordinator.BackupOptions{})
		})
	}
	if !r.report.CheckNoError(verify.Restore, "take a backup", err) {
		return nil, ctx.Err()
	}
	for _, region := range r.manifest.ListRegions() {
		err := callWithTimeout(ctx, func(ctx context.Context) error { return r.workload.ChangeAfterBackup(ctx, region, expected) })
		if !r.report.CheckNoError(verify.Restore, "erase after the backup", err) {
			return nil, ctx.Err()
		}
		if _, err := r.cluster.Kill(region); err != nil {
			return nil, err
		}
	}
	return expected, nil
}

// checkRestore restores the backup into a new cluster, in a subdirectory of the stopped one, and judges its values.
func (r *run) checkRestore(ctx context.Context, expected map[string]string) error {
	settings := r.cluster.GetSettings()
	settings.BackupDirectory = cmp.Or(settings.BackupDirectory, filepath.Join(r.cluster.GetDirectory(), "backups"))
	settings.RTT, settings.Capture = devcluster.RTTNone, false
	restored, err := devcluster.Create(filepath.Join(r.cluster.GetDirectory(), "restored"), settings, r.cluster.GetOptions())
	if err != nil {
		return err
	}
	err = callWithTimeout(ctx, restored.Up)
	if err == nil {
		r.report.CheckNoError(verify.Restore, "restore the backup", r.restoreAndCompare(ctx, restored, expected))
	}
	return errors.Join(err, restored.Down())
}

func (r *run) restoreAndCompare(ctx context.Context, restored *devcluster.Cluster, expected map[string]string) error {
	restoreErr := useBackups(ctx, restored, func(ctx context.Context, backups *coordinator.Cluster) (coordinator.Backup, error) {
		return backups.Restore(ctx, backupName, coordinator.RestoreOptions{})
	})
	manifest, err := devcluster.ReadManifest(restored.GetDirectory())
	if err != nil || restoreErr != nil {
		return errors.Join(restoreErr, err)
	}
	return callWithTimeout(ctx, func(ctx context.Context) error {
		actual, err := newRun(manifest, r.Options).workload.ReadAllSecrets(ctx)
		if err == nil {
			r.report.CheckRestoredSecrets(expected, actual)
		}
		return err
	})
}
