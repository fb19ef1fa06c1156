package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// mountedFS refuses every rename, as the kernel does for a mount point.
type mountedFS struct{ vfs.FS }

func (mountedFS) Rename(string, string) error { return syscall.EBUSY }

func TestCorruptLogOnAMountPointNamesTheRemedy(t *testing.T) {
	config := Config{FS: mountedFS{vfs.NewMem()}}
	config.ClaimSubdirectory = func(string) error { return ErrCorrupt }
	_, err := OpenOrSetAside(1, config)
	require.ErrorContains(t, err, "move the files out of log/ and personal-log/")
}
