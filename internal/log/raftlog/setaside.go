package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// setAsideInfix separates the name of a directory that was set aside from the time in microseconds.
	setAsideInfix = ".corrupt-"
	// incompleteMoveName is the subdirectory of a mount point that receives its files until it has all of them.
	incompleteMoveName = "incomplete-move"
)

// OpenOrSetAside is Open, except that it sets the directories of a corrupt store aside and starts an empty
// one, whose groups then rejoin. The public files stay for the operator. The personal files are
// deleted once the groups that wrote them have caught up, since no erasure would reach them.
func OpenOrSetAside(now txn.Time, config Config) (*Store, error) {
	store, cause := claimAndOpen(now, config)
	if !errors.Is(cause, ErrCorrupt) {
		return store, cause
	}
	var path string
	// The personal directory goes first: if a crash follows, it tells the next start about the loss.
	for _, name := range []string{PersonalDirectory, PublicDirectory} {
		var err error
		if path, err = setDirectoryAside(config, name, fmt.Sprint(name, setAsideInfix, int64(now))); err != nil {
			return nil, fmt.Errorf("%w, and it cannot be set aside: %w", cause, err)
		}
	}
	config.getLogger().Error("set the corrupt log files aside; the node takes the logs from its peers", "error", cause, "directory", path)
	return claimAndOpen(now, config)
}

// setDirectoryAside renames the subdirectory name to newName, and returns the new path. A mount point cannot be renamed, so its
// files move into its own subdirectory newName.
func setDirectoryAside(config Config, name, newName string) (string, error) {
	fileSystem, path := config.FS, config.FS.PathJoin(config.Directory, name)
	newPath := fileSystem.PathJoin(config.Directory, newName)
	err := fileSystem.Rename(path, newPath)
	if errors.Is(err, syscall.EBUSY) {
		newPath = fileSystem.PathJoin(path, newName)
		err = moveFiles(config, path, newPath)
	}
	return newPath, errors.Join(err, filesync.SyncDirectory(fileSystem, fileSystem.PathDir(newPath)))
}

// moveFiles moves the files of path into newPath, a new subdirectory. If it is interrupted, claimAndOpen returns ErrCorrupt.
func moveFiles(config Config, path, newPath string) error {
	fileSystem, temporaryPath := config.FS, config.FS.PathJoin(path, incompleteMoveName)
	if err := errors.Join(fileSystem.MkdirAll(temporaryPath, 0o700), filesync.SyncDirectory(fileSystem, path)); err != nil {
		return err
	}
	names, err := fileSystem.List(path)
	for i := 0; i < len(names) && err == nil; i++ {
		filePath := fileSystem.PathJoin(path, names[i])
		var info vfs.FileInfo
		if info, err = fileSystem.Stat(filePath); err == nil && !info.IsDir() && names[i] != config.StampFileName {
			err = fileSystem.Rename(filePath, fileSystem.PathJoin(temporaryPath, names[i]))
		}
	}
	if err = errors.Join(err, filesync.SyncDirectory(fileSystem, temporaryPath), filesync.SyncDirectory(fileSystem, path)); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, newPath)
}

// listDirectoryVersions returns the path of the subdirectory name of storeDirectory under the key "", if it exists, and those
// of its earlier versions under the suffixes that setDirectoryAside has given them.
func listDirectoryVersions(fileSystem vfs.FS, storeDirectory, name string) (map[string]string, error) {
	paths := map[string]string{}
	for _, parent := range []string{storeDirectory, fileSystem.PathJoin(storeDirectory, name)} {
		entries, err := fileSystem.List(parent)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			if entry == name || strings.HasPrefix(entry, name+setAsideInfix) {
				paths[entry[len(name):]] = fileSystem.PathJoin(parent, entry)
			} else if entry == incompleteMoveName && parent != storeDirectory {
				paths[entry] = fileSystem.PathJoin(parent, entry)
			}
		}
	}
	return paths, nil
}

func claimAndOpen(now txn.Time, config Config) (*Store, error) {
	if config.ClaimSubdirectory != nil {
		for _, name := range []string{PublicDirectory, PersonalDirectory} {
			if err := config.ClaimSubdirectory(config.FS.PathJoin(config.Directory, name)); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range []string{PublicDirectory, PersonalDirectory} {
		path := config.FS.PathJoin(config.Directory, name, incompleteMoveName)
		if _, err := config.FS.Stat(path); err == nil {
			return nil, fmt.Errorf("%w: %s has a part of its files", ErrCorrupt, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return Open(now, config)
}

// findSetAsideDirectories lists the personal directories that were set aside. If there is one, an empty
// log is known not to be new.
func (s *Store) findSetAsideDirectories() error {
	paths, err := listDirectoryVersions(s.config.FS, s.config.Directory, PersonalDirectory)
	for _, suffix := range slices.Sorted(maps.Keys(paths)) {
		if suffix != "" {
			setAside := directory{fs: s.config.FS, path: paths[suffix]}
			if s.setAsidePaths = append(s.setAsidePaths, setAside.path); setAside.hasPlainSegment() {
				s.firstEncryptedSegment = max(s.firstEncryptedSegment, 1)
			}
		}
	}
	for _, log := range s.logs {
		if len(s.setAsidePaths) > 0 && log.state.term == 0 {
			log.setLossMark(true)
		}
	}
	return err
}

// takeObsoleteDirectories returns the personal directories that were set aside, once no group could
// need them.
func (s *Store) takeObsoleteDirectories() []string {
	if slices.ContainsFunc(s.logs, func(log *groupLog) bool {
		return log.state.hasLostData && !slices.Contains(s.config.PublicGroups, log.id)
	}) {
		return nil
	}
	paths := s.setAsidePaths
	s.setAsidePaths = nil
	return paths
}

func (job *Job) removeObsoleteDirectories() error {
	config := &job.store.config
	for _, path := range job.obsoleteDirectories {
		if err := errors.Join(filesync.RemoveDirectory(config.FS, path), filesync.SyncDirectory(config.FS, config.FS.PathDir(path))); err != nil {
			return err
		}
	}
	return nil
}
