package raftlog

import (
	"math"
	"slices"
	"sync/atomic"
)

// purgedSection replaces the personal section of an entry once its file may have been deleted. It
// reaches a follower in place of the section, so the follower knows as well that the section is gone.
const purgedSection = "\x00"

// IsPurged reports whether section stands for a personal section that has been deleted. No proposal
// may have such a section.
func IsPurged(section []byte) bool { return string(section) == purgedSection }

// PurgePersonal drops the personal sections of the entries through index, and keeps their public
// sections. It does nothing unless that entry is applied and written. Files are deleted when the next
// segment starts; a restart before then brings the sections back.
func (g *Group) PurgePersonal(index uint64) {
	if index > g.log.purgedIndex && index <= g.log.appliedIndex && index < g.log.unwrittenIndex {
		s := g.store
		g.log.purgedIndex, s.hasNewSnapshot = index, true
		// A node that returns serves no client until the files from before its start are gone.
		if slices.ContainsFunc(s.segments, func(old *segment) bool {
			return old.number < s.firstNewSegment && old.personal.length > 0 && !s.isPersonalNeeded(&old.personal)
		}) {
			s.needsJob, s.needsCheckpoint = true, true
		}
	}
}

// needsPersonal reports whether the log can still return the personal section of entry index.
func (l *groupLog) needsPersonal(index uint64) bool {
	return index > max(l.snapshot.Index, l.purgedIndex)
}

// readSection returns the personal section of an entry that is not in the cache.
func (l *groupLog) readSection(index uint64) ([]byte, error) {
	record := l.getRecord(index)
	if record.personalOffset != 0 && !l.needsPersonal(index) {
		return []byte(purgedSection), nil
	}
	return l.store.readPersonal(record)
}

func (s *Store) isPersonalNeeded(file *segmentFile) bool {
	for i, log := range s.logs {
		if log.needsPersonal(file.highestIndexes[i]) {
			return true
		}
	}
	return false
}

// PersonalSegments describes the files that may hold personal sections.
type PersonalSegments struct {
	// Oldest is the lowest number of such a file that has not been durably deleted, or math.MaxUint32
	// if there is none. It is 0 while the files of a corrupt store are set aside.
	Oldest uint32
	// Newest is the highest number of such a file that a Job has taken, or 0 if none is left.
	Newest uint32
	// HasUnwrittenEntries is set if some entry of the logs is in no Job yet.
	HasUnwrittenEntries bool
}

// GetPersonalSegments returns the state of the personal files.
func (s *Store) GetPersonalSegments() PersonalSegments {
	result := PersonalSegments{Oldest: math.MaxUint32, HasUnwrittenEntries: s.pendingBytes > 0}
	addFile := func(number uint32) {
		result.Oldest, result.Newest = min(result.Oldest, number), max(result.Newest, number)
	}
	for _, retained := range s.segments {
		if retained.personal.length > 0 {
			addFile(retained.number)
		}
	}
	if len(s.setAsidePaths) > 0 {
		addFile(0)
	}
	for _, removal := range s.removals {
		if !removal.isDone.Load() {
			for _, number := range removal.segments {
				addFile(number)
			}
		}
	}
	return result
}

// personalRemoval is the personal files that one Job deletes, on another goroutine.
type personalRemoval struct {
	segments []uint32
	isDone   atomic.Bool
}

// trackRemoval keeps the personal files that job will delete in GetPersonalSegments until it has.
func (s *Store) trackRemoval(job *Job) {
	job.removal = &personalRemoval{segments: slices.Clone(job.obsoletePersonal)}
	if len(job.obsoleteDirectories) > 0 {
		job.removal.segments = append(job.removal.segments, 0)
	}
	s.removals = slices.DeleteFunc(append(s.removals, job.removal), func(removal *personalRemoval) bool {
		return len(removal.segments) == 0 || removal.isDone.Load()
	})
}

// GetPurgedIndex returns the entry through which personal sections are no longer read from the files.
func (g *Group) GetPurgedIndex() uint64 { return g.log.purgedIndex }

// FindLastPurgedSection returns the last retained entry whose personal section PurgePersonal has dropped, or 0.
func (g *Group) FindLastPurgedSection() uint64 {
	for index := min(g.log.purgedIndex, g.log.getLastIndex()); index > g.log.snapshot.Index; index-- {
		if g.log.getRecord(index).personalOffset != 0 {
			return index
		}
	}
	return 0
}
