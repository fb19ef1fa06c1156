package lsm

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// markerOrderingFS orders the directory operations with which Pebble switches manifests, as it does on
// every Open. Pebble creates the manifest, creates a marker file that names it, removes the old
// marker, and only then syncs the directory. On a file system that persists those in another order, a
// power loss could leave a marker without its manifest, or no marker.
type markerOrderingFS struct{ vfs.FS }

func (fs markerOrderingFS) Unwrap() vfs.FS { return fs.FS }

func (fs markerOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncDirectoryOfMarker(path); err != nil {
		return nil, err
	}
	return fs.FS.Create(path, category)
}

func (fs markerOrderingFS) Remove(path string) error {
	if err := fs.syncDirectoryOfMarker(path); err != nil {
		return err
	}
	return fs.FS.Remove(path)
}

// syncDirectoryOfMarker does nothing unless path is a marker file.
func (fs markerOrderingFS) syncDirectoryOfMarker(path string) error {
	if !strings.HasPrefix(fs.PathBase(path), "marker.") {
		return nil
	}
	return filesync.SyncDirectory(fs.FS, fs.PathDir(path))
}
