package config

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

func (c *Cluster) validateBackupDirectories() error {
	for _, region := range slices.Sorted(maps.Keys(c.BackupDirectories)) {
		if !slices.Contains(c.Regions, region) {
			return fmt.Errorf("backup_dirs: %q is not in regions", region)
		}
		if path := c.BackupDirectories[region]; !filepath.IsAbs(path) {
			return fmt.Errorf("backup_dirs: the directory of %q is %q, expected an absolute path", region, path)
		}
	}
	return nil
}
