package raftlog

import "go.etcd.io/raft/v3/raftpb"

// A small log that may not be truncated, such as the global log during a cut, would retain every segment
// that holds one of its entries, with all the other groups' data. Such a log is written again instead.

const (
	// A log is relocated once it retains more than minRelocationSegments full segments, and more than
	// relocationRatio times its own size. So relocations add at most 1/relocationRatio to the writes.
	minRelocationSegments = 4
	relocationRatio       = 64
	// maxRelocatedBytes bounds the entries that one relocation reads on the event loop.
	maxRelocatedBytes = 16 << 20
)

// relocateSparseLogs makes the Job that starts segment number write all entries of the sparse logs.
func (s *Store) relocateSparseLogs(number uint32) {
	for logIndex, log := range s.logs {
		retainedBytes := 0
		for _, old := range s.segments {
			if old.public.highestIndexes[logIndex] > log.snapshot.Index {
				retainedBytes += old.public.length
			}
		}
		if retainedBytes <= minRelocationSegments*s.config.SegmentBytes || !log.loadIntoCache(min(retainedBytes/relocationRatio, maxRelocatedBytes)) {
			continue
		}
		log.unwrittenIndex, log.firstSegment = log.snapshot.Index+1, number
		for _, old := range s.segments {
			old.public.highestIndexes[logIndex] = 0
		}
	}
}

// loadIntoCache caches all entries and returns true, unless they cost more than maxBytes, one has a personal
// section, or one is unreadable. The next read of that entry reports the damage.
func (l *groupLog) loadIntoCache(maxBytes int) bool {
	cost := l.cacheBytes
	for i := range l.records {
		if i < len(l.records)-len(l.cache) {
			cost += entryOverheadBytes + int(l.records[i].publicLength)
		}
		if cost > maxBytes || l.records[i].personalOffset != 0 {
			return false
		}
	}
	entries, cacheBytes := make([]*raftpb.Entry, len(l.records)), 0
	for i := range entries {
		var err error
		if entries[i], err = l.readEntry(l.snapshot.Index + 1 + uint64(i)); err != nil {
			return false
		}
		cacheBytes += computeEntryCost(entries[i])
	}
	l.cache, l.cacheBytes = entries, cacheBytes
	return true
}
