package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDiskSpaceIsThatOfTheFullestVolume(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"rows", "personal", "log", "personal-log", "."} {
		fullPath := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(fullPath, 0o700))
		availableBytes, capacityBytes := measureFullestVolume(directory, func(path string, disk *unix.Statfs_t) error {
			if *disk = (unix.Statfs_t{Bsize: 10, Bavail: 5, Blocks: 10}); path == fullPath {
				disk.Bavail, disk.Blocks = 20, 1000
			}
			return nil
		})
		require.Equal(t, []uint64{200, 10_000}, []uint64{availableBytes, capacityBytes}, name)
	}
}
