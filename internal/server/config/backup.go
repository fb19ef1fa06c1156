package config

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

func (c *Cluster) validateBackupDirectories() error {
	return cmp.Or(c.validateRegionDirectories("backup_dirs", c.BackupDirectories), c.validateRegionDirectories("backup_mirror_dirs", c.BackupMirrorDirectories))
}

func (c *Cluster) validateRegionDirectories(fieldName string, paths map[string]string) error {
	for _, region := range slices.Sorted(maps.Keys(paths)) {
		if !slices.Contains(c.Regions, region) {
			return fmt.Errorf("%s: %q is not in regions", fieldName, region)
		}
		if path := paths[region]; volume.IsBucket(path) {
			if _, err := volume.ParseBucketLocation(path); err != nil {
				return fmt.Errorf("%s: the URL of %q is invalid: %w", fieldName, region, err)
			}
		} else if !filepath.IsAbs(path) {
			return fmt.Errorf("%s: the directory of %q is %q, expected an absolute path or an S3 URL", fieldName, region, path)
		}
	}
	return nil
}
