package filesync

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// OpenUncached opens path for reading, and evicts its clean pages from the page cache, so that the next reads reach the disk.
func OpenUncached(fileSystem vfs.FS, path string) (vfs.File, error) {
	file, err := fileSystem.Open(path)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return nil, errors.Join(fmt.Errorf("evict %s from the page cache: %w", path, err), file.Close())
	}
	return file, nil
}
