package raftlog

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// mountedFS refuses to rename mountPoints, as the kernel does. It fails the other renames once remainingRenameCount is 0.
type mountedFS struct {
	vfs.FS
	mountPoints          []string
	remainingRenameCount int
}

func (m *mountedFS) Rename(oldPath, newPath string) error {
	if slices.Contains(m.mountPoints, m.PathBase(oldPath)) {
		return syscall.EBUSY
	} else if m.remainingRenameCount--; m.remainingRenameCount < 0 {
		return syscall.EIO
	}
	return m.FS.Rename(oldPath, newPath)
}

// The first start fails at each of its renames in turn.
func TestCorruptLogOnAMountPointIsSetAside(t *testing.T) {
	for _, mountPoints := range [][]string{{PublicDirectory}, {PersonalDirectory}, {PublicDirectory, PersonalDirectory}} {
		for renameCount, isInterrupted := 0, true; isInterrupted; renameCount++ {
			fs := &mountedFS{FS: vfs.NewMem(), mountPoints: mountPoints}
			store := openStore(t, fs)
			store.logs[0].setHardState(hardState{term: 1})
			for i, name := range []string{"first", "second", "third"} {
				appendEntry(store.logs[0], "public-"+name, "personal-"+name)
				runJob(t, store, startTime.Add(store.config.SegmentAge*2*(1<<i)))
			}
			require.NoError(t, store.Close())
			corruptText(t, fs, findFiles(t, &store.public, "public-first")[0], "public-first")
			config := newStoreConfig(fs)
			config.StampFileName, fs.remainingRenameCount = "STAMP", renameCount
			config.ClaimSubdirectory = func(path string) error { return fs.MkdirAll(path, 0o700) }
			stampPath := fs.PathJoin(config.Directory, mountPoints[0], config.StampFileName)
			require.NoError(t, filesync.CreateMarker(fs, stampPath))

			store, err := OpenOrSetAside(startTime, config)
			if isInterrupted = errors.Is(err, syscall.EIO); isInterrupted {
				fs.remainingRenameCount = 100
				store, err = OpenOrSetAside(startTime+1, config)
			}
			require.NoError(t, err, "%v, %d renames", mountPoints, renameCount)
			require.True(t, store.logs[0].state.hasLostData)
			require.Zero(t, store.GetPersonalSegments().Oldest, "the purge must wait for the files that were set aside")
			_, err = fs.Stat(stampPath)
			require.NoError(t, errors.Join(err, store.Close()))

			var entries []string
			_, err = ScanSurvivingLogs(config, func(log *SurvivingLog) error {
				return log.ScanEntries(func(entry Entry) error {
					entries = append(entries, string(entry.Public), string(entry.Personal))
					return nil
				})
			})
			require.NoError(t, err)
			require.Contains(t, entries, "public-third")
			require.True(t, isInterrupted || slices.Contains(entries, "personal-third"))

			require.NoError(t, DiscardPersonalFiles(fs, config.Directory))
			for _, path := range store.setAsidePaths {
				require.Empty(t, findFiles(t, &directory{fs: fs, path: path}, "personal-"))
			}
		}
	}
}
