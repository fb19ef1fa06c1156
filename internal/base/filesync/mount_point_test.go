package filesync_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// mountedFS refuses to remove mountPoint, as the kernel does.
type mountedFS struct {
	vfs.FS
	mountPoint string
}

func (m mountedFS) RemoveAll(path string) error {
	if path == m.mountPoint {
		return &os.PathError{Op: "unlinkat", Path: path, Err: syscall.EBUSY}
	}
	return m.FS.RemoveAll(path)
}

func TestMountPointIsOnlyEmptied(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "values")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	require.NoError(t, filesync.RemoveDirectory(mountedFS{vfs.Default, directory}, directory))
	require.NoFileExists(t, file)
}
