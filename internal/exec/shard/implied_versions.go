package shard

import (
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/storage"
)

// The adds above a transaction in doubt all resolve in one step, between which no checkpoint can run. If their copies of
// the row would be large, the log gets only the last of a run of adds. The others are implied versions, which a snapshot
// read computes from the version before the run.

// resolvedAddsDivisor is the ratio of Limits.UnsavedBytes to the copies that one run of adds may write.
const resolvedAddsDivisor = 512

// impliedRun is consecutive adds to one key. The deltas of each are the sum since the version that precedes the run.
// The log has the row of the last.
type impliedRun []pendingVersion

func (r impliedRun) getEnd() txn.Position { return r[len(r)-1].position }

type impliedVersions struct {
	// impliedRuns holds the runs of each key in position order.
	impliedRuns map[string][]impliedRun
	// maxCopiedBytes is the size of a run's copies above which its versions are implied.
	maxCopiedBytes int
	// listReaders returns the sorted positions of the pending transactions that may read a key.
	listReaders func(txn.Key) []txn.Position
}

func (e *homeEngine) listReaders(key txn.Key) (positions []txn.Position) {
	for t := range e.iteratePending {
		if !t.isInstalled() || t.declaresKey(key) {
			positions = append(positions, t.position)
		}
	}
	slices.SortFunc(positions, txn.Position.Compare)
	return positions
}

// resolveAdds turns the first addCount versions of c, which are executed adds, into versions of the log or implied ones.
func (s *versionStore) resolveAdds(c *chain, addCount int) {
	base := s.log.Find(c.key, c.hash).GetVersion()
	isLarge := (addCount-1)*(len(base.Row)+len(base.Personal)) > s.maxCopiedBytes
	var readers []txn.Position
	if isLarge {
		readers = s.listReaders(c.key)
	}
	for addCount > 0 {
		run := impliedRun(c.versions[:1])
		if isLarge {
			run = buildRun(c.versions[:addCount], readers)
		}
		last := run[len(run)-1]
		superseded := s.log.Find(c.key, c.hash)
		version := s.writeSum(superseded, c.hash, last.position, last.deltas)
		if len(run) > 1 || last.position.Time <= s.foldedTime {
			s.recorder.RecordAddRun(superseded.GetPosition(), &changelog.Change{Position: last.position, Key: c.key, Row: version.Row})
		} else {
			s.recordChange(superseded, &version)
		}
		if len(run) > 1 {
			s.impliedRuns[string(c.key)] = append(s.impliedRuns[string(c.key)], run)
			s.foldedTime = max(s.foldedTime, last.position.Time)
		}
		for range run {
			c.remove(c.versions[0].position)
		}
		addCount -= len(run)
	}
}

// buildRun returns the longest prefix of adds that has none of readers inside, because a checkpoint stores the
// versions of pending transactions from the log.
func buildRun(adds []pendingVersion, readers []txn.Position) impliedRun {
	run := impliedRun{adds[0]}
	readerIndex, _ := slices.BinarySearchFunc(readers, adds[0].position, txn.Position.Compare)
	for _, add := range adds[1:] {
		sum, fits := sumDeltas(run[len(run)-1].deltas, add.deltas)
		if !fits || readerIndex < len(readers) && !add.position.Less(readers[readerIndex]) {
			break
		}
		run = append(run, pendingVersion{position: add.position, deltas: sum})
	}
	return run
}

// applyImpliedAdds returns the version of key at position, given logged, the newest one in the log at or below it.
func (s *versionStore) applyImpliedAdds(key txn.Key, logged storage.Version, position txn.Position) storage.Version {
	runs := s.impliedRuns[key.ViewString()]
	runIndex := sort.Search(len(runs), func(i int) bool { return position.Less(runs[i].getEnd()) })
	if runIndex == len(runs) {
		return logged
	}
	run := runs[runIndex]
	if count := sort.Search(len(run), func(i int) bool { return position.Less(run[i].position) }); count > 0 {
		return addDeltas(logged, run[count-1].position, run[count-1].deltas, nil)
	}
	return logged
}

// collectImpliedRuns drops the runs inside which no snapshot may read any more.
func (s *versionStore) collectImpliedRuns() {
	for key, runs := range s.impliedRuns {
		runs = slices.DeleteFunc(runs, func(run impliedRun) bool { return run.getEnd().Time <= s.collectedTime })
		if s.impliedRuns[key] = runs; len(runs) == 0 {
			delete(s.impliedRuns, key)
		}
	}
}
