// Package filesync makes changes to a file system durable.
package filesync

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const rewriteChunkBytes = 256 << 10

// SyncDirectory returns once the creations, renames and removals in the directory path are durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateMarker durably creates an empty file at path, unless one exists.
func CreateMarker(fileSystem vfs.FS, path string) error {
	marker, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close(), SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// RemoveDirectory removes path, if it exists, with all that it contains. If path is a symbolic link to a directory, it
// durably empties that first, since no purge would find its files afterwards. A mount point is only emptied.
// The caller syncs the parent of path.
func RemoveDirectory(fileSystem vfs.FS, path string) error {
	if info, err := fileSystem.Stat(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if err == nil && info.IsDir() {
		names, err := fileSystem.List(path)
		for _, name := range names {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(path, name)))
		}
		if err = errors.Join(err, SyncDirectory(fileSystem, path)); err != nil {
			return err
		}
	}
	if err := fileSystem.RemoveAll(path); !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

// SyncRoot is SyncDirectory for the directory of root.
func SyncRoot(root *os.Root) error {
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReplaceFile atomically and durably makes data the content of the file at path. Calls for one path must
// not overlap.
func ReplaceFile(path string, data []byte, mode os.FileMode) error {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	name := filepath.Base(path)
	return errors.Join(ReplaceFileInRoot(root, name+".tmp", name, data, mode), root.Close())
}

// ReplaceFileInRoot is ReplaceFile for the entry name of root. It writes data to temporaryName first.
func ReplaceFileInRoot(root *os.Root, temporaryName, name string, data []byte, mode os.FileMode) error {
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, root.Remove(temporaryName))
	}
	return SyncRoot(root)
}

// RewriteFile makes the readable content of the file at path durable, whatever an earlier process did to it.
// A sync alone does not: after a failed sync, Linux keeps the unwritten pages in its cache and marks them
// clean. The caller must exclude other writers, and must read the content only afterwards.
func RewriteFile(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(info.Size()+1, rewriteChunkBytes))
	_, err = io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, info.Size()), buffer)
	return errors.Join(err, file.Sync(), file.Close())
}
