package node

import (
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/server/membership"
)

func (n *node) measureDisk() (availableBytes, capacityBytes uint64) {
	return measureFullestVolume(n.own.DataDirectory, unix.Statfs)
}

// measureFullestVolume describes the file system with the lowest free share, among those of dataDirectory and of its directories of
// logs and rows, which may be mount points or links. It returns zeros if none answers.
func measureFullestVolume(dataDirectory string, statFileSystem func(string, *unix.Statfs_t) error) (availableBytes, capacityBytes uint64) {
	subdirectories, _ := membership.ListStorageDirectories(dataDirectory)
	var fullest unix.Statfs_t
	for _, path := range append(subdirectories, dataDirectory) {
		var disk unix.Statfs_t
		if statFileSystem(path, &disk) == nil && disk.Blocks > 0 && float64(disk.Bavail)*float64(fullest.Blocks) <= float64(fullest.Bavail)*float64(disk.Blocks) {
			fullest = disk
		}
	}
	return fullest.Bavail * uint64(fullest.Bsize), fullest.Blocks * uint64(fullest.Bsize)
}
