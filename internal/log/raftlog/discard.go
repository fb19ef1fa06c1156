package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// discardMarkerName is the file in PublicDirectory that exists from DiscardPersonalFiles until a checkpoint has
// recorded the loss of the personal files.
const discardMarkerName = "PERSONAL-DISCARDED"

// DiscardPersonalFiles durably deletes all personal sections of the closed store in storeDirectory, and needs no key.
// Its entries, votes and mark stay valid, and each section reads as purged. It may be repeated after a crash.
func DiscardPersonalFiles(fileSystem vfs.FS, storeDirectory string) (err error) {
	publicPath := fileSystem.PathJoin(storeDirectory, PublicDirectory)
	numbers, err := (&directory{fs: fileSystem, path: publicPath}).listSegments()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(numbers) > 0 {
		lock, lockError := fileSystem.Lock(fileSystem.PathJoin(publicPath, lockFileName))
		if lockError != nil {
			return fmt.Errorf("lock %s: %w", publicPath, lockError)
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
		if err := filesync.CreateMarker(fileSystem, fileSystem.PathJoin(publicPath, discardMarkerName)); err != nil {
			return err
		}
	}
	paths, err := listDirectoryVersions(fileSystem, storeDirectory, PersonalDirectory)
	// A directory that was set aside stays, as the evidence that an empty log is not new.
	for _, suffix := range slices.Sorted(maps.Keys(paths)) {
		d := directory{fs: fileSystem, path: paths[suffix]}
		numbers, listError := d.listSegments()
		err = errors.Join(err, listError, d.removeSegments(numbers), d.removeScrubbedFile())
	}
	return err
}

func (s *Store) getDiscardMarkerPath() string {
	return s.config.FS.PathJoin(s.public.path, discardMarkerName)
}

// loadDiscardMarker must precede the first read of a personal file.
func (s *Store) loadDiscardMarker() error {
	_, err := s.config.FS.Stat(s.getDiscardMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.discardedSegment, s.hasDiscardMarker = math.MaxUint32, true
	// Recovery deletes the files that an interrupted call has left, which may not have synced the marker.
	return filesync.SyncDirectory(s.config.FS, s.public.path)
}

// removeDiscardMarker must follow the first Job, and precede the first new personal section.
func (s *Store) removeDiscardMarker() error {
	if !s.hasDiscardMarker {
		return nil
	}
	return errors.Join(s.config.FS.RemoveAll(s.getDiscardMarkerPath()), filesync.SyncDirectory(s.config.FS, s.public.path))
}
