package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// setAsideInfix separates the name of a directory that was set aside from the time in microseconds.
const setAsideInfix = ".corrupt-"

// OpenOrSetAside is Open, except that it renames the directories of a corrupt store and starts an empty
// one, whose groups then rejoin. The public files stay for the operator. The personal files are
// deleted once the groups that wrote them have caught up, since no erasure would reach them.
func OpenOrSetAside(now txn.Time, config Config) (*Store, error) {
	store, cause := claimAndOpen(now, config)
	if !errors.Is(cause, ErrCorrupt) {
		return store, cause
	}
	suffix := fmt.Sprint(setAsideInfix, int64(now))
	// The personal directory goes first: if a crash follows, it tells the next start about the loss.
	for _, name := range []string{PersonalDirectory, PublicDirectory} {
		path := config.FS.PathJoin(config.Directory, name)
		if err := errors.Join(config.FS.Rename(path, path+suffix), filesync.SyncDirectory(config.FS, config.Directory)); err != nil {
			return nil, fmt.Errorf("%w, and it cannot be set aside: %w; if a directory is a mount point, move the files out of %s/ and %s/, "+
				"start the node, and delete the latter once it has caught up", cause, err, PublicDirectory, PersonalDirectory)
		}
	}
	config.getLogger().Error("set the corrupt log files aside; the node takes the logs from its peers",
		"error", cause, "directory", config.FS.PathJoin(config.Directory, PublicDirectory+suffix))
	return claimAndOpen(now, config)
}

func claimAndOpen(now txn.Time, config Config) (*Store, error) {
	if config.ClaimSubdirectory != nil {
		for _, name := range []string{PublicDirectory, PersonalDirectory} {
			if err := config.ClaimSubdirectory(config.FS.PathJoin(config.Directory, name)); err != nil {
				return nil, err
			}
		}
	}
	return Open(now, config)
}

// findSetAsideDirectories lists the personal directories that were set aside. If there is one, an empty
// log is known not to be new.
func (s *Store) findSetAsideDirectories() error {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, PersonalDirectory+setAsideInfix) {
			setAside := directory{fs: s.config.FS, path: s.config.FS.PathJoin(s.config.Directory, name)}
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
		if err := errors.Join(filesync.RemoveDirectory(config.FS, path), filesync.SyncDirectory(config.FS, config.Directory)); err != nil {
			return err
		}
	}
	return nil
}
