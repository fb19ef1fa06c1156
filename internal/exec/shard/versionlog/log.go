// Package versionlog holds the rows that a node has in memory. One append-only log with a hash index is
// the row cache, the history that snapshots read, and the write-back buffer of the next checkpoint. It
// has no pointer per row, so its size does not affect the garbage collector's work.
//
// A write appends an entry that links back to the version that it supersedes. Clean drops the oldest
// segment, after it has appended again whatever is still needed. Segments are never reused, so the
// slices that a Log returns are immutable and may be retained.
package versionlog

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// address locates an entry, in units of unitSize. Addresses wrap around.
type address uint32

const (
	unitSize = 8
	// MaxCapacityBytes leaves room to exceed the capacity before a link to a dropped entry could wrap
	// around to a live one, which takes maxLogBytes.
	MaxCapacityBytes = 8 << 30
	maxLogBytes      = unitSize << 31

	minSegmentBytes, maxSegmentBytes = 256, 256 << 10
	// minSegmentCount is the number of segments that a capacity holds, unless they are of minSegmentBytes.
	minSegmentCount = 64
)

// segmentList is a range of addresses. An entry that is larger than a segment has an element of its
// own, followed by nil elements for the rest of its addresses.
type segmentList struct {
	segments [][]byte
	first    address
	// shift is log2 of the units in a segment.
	shift uint8
}

func (s *segmentList) getBytes(a address) []byte {
	return s.segments[(a-s.first)>>s.shift][a&(1<<s.shift-1)*unitSize:]
}

func (s *segmentList) getEntry(a address) *Entry { return (*Entry)(unsafe.Pointer(&s.getBytes(a)[0])) }

// Log is the versions of the cached keys. Find, Use, Prefetch, FindVersion, ListVersions and the Get and Compute
// methods may run concurrently with each other and with nothing else.
type Log struct {
	// ObserveErasure, unless it is nil, receives each version before ErasePersonal removes its values.
	ObserveErasure func(txn.Key, storage.Version)

	segmentList
	// epochs is parallel to segments, and holds the checkpoint that stores the segment's last write.
	epochs []uint64
	// free is the unused part of the last segment, which starts at next.
	free []byte
	next address

	seed   maphash.Seed
	tables [1 << tableCountShift]table

	// dirty is the newest version of each key that checkpoint number epoch, the next one, stores.
	dirty      []address
	epoch      uint64
	epochStart address
	// movedUnits is what Clean has appended since epochStart.
	movedUnits address

	capacityBytes, indexBytes int
	// newestBytes is the size of the entries that are not superseded.
	newestBytes  int
	historyBytes int
	cleaner
}

// New returns an empty Log that Clean keeps within capacityBytes, apart from versions that are needed.
func New(capacityBytes int) *Log {
	l := &Log{seed: maphash.MakeSeed(), capacityBytes: min(capacityBytes, MaxCapacityBytes), epoch: 1}
	segmentBytes := min(max(capacityBytes/minSegmentCount, minSegmentBytes), maxSegmentBytes)
	l.shift = uint8(bits.Len(uint(segmentBytes/unitSize)) - 1)
	slots := make([]uint64, len(l.tables)*minSlotCount)
	for i := range l.tables {
		l.tables[i].slots = slots[i*minSlotCount:][:minSlotCount]
	}
	return l
}

// SetCapacity replaces the capacityBytes of New.
func (l *Log) SetCapacity(capacityBytes int) { l.capacityBytes = min(capacityBytes, MaxCapacityBytes) }

// GetByteCount returns the memory that l uses.
func (l *Log) GetByteCount() int { return int(l.next-l.first)*unitSize + l.indexBytes }

// GetDirtyCount returns the number of keys that have been written since TakeChanges.
func (l *Log) GetDirtyCount() int { return len(l.dirty) }

// GetEpoch returns the number of the next checkpoint. The first has number 1.
func (l *Log) GetEpoch() uint64 { return l.epoch }

// GetUnsavedBytes returns the growth of l that cannot be freed before the next checkpoint.
func (l *Log) GetUnsavedBytes() int {
	if len(l.dirty) == 0 {
		return 0
	}
	return int(l.next-l.epochStart-l.movedUnits) * unitSize
}

// GetHistoryBytes returns an upper bound on the memory that a snapshot from the creation of l would need: every
// superseded version, and the newest version of each written key, which cannot be evicted before them.
func (l *Log) GetHistoryBytes() int { return l.historyBytes }

// closeSegment makes the next entry start a new segment.
func (l *Log) closeSegment() { l.free, l.next = nil, l.first+address(len(l.segments))<<l.shift }

// appendEntry stores a version that no slot refers to yet, and links it to previous unless that is nil.
func (l *Log) appendEntry(key txn.Key, version *storage.Version, previous *Entry, previousAddress address) (*Entry, address) {
	size := measureEntry(len(key) + len(version.Row) + len(version.Personal))
	if size > len(l.free) {
		l.addSegment(size)
	}
	data, a := l.free[:size], l.next
	l.free, l.next = l.free[size:], l.next+address(size/unitSize)
	entry := (*Entry)(unsafe.Pointer(&data[0]))
	entry.time, entry.tieBreak, entry.era = version.Position.Time, version.Position.TieBreak, version.Position.Era
	entry.keyLength, entry.rowLength, entry.personalLength = uint32(len(key)), uint32(len(version.Row)), uint32(len(version.Personal))
	offset := headerSize + copy(data[headerSize:], key)
	offset += copy(data[offset:], version.Row)
	copy(data[offset:], version.Personal)
	if previous != nil {
		entry.previous = a - previousAddress
		if previous.time>>skipShift != entry.time>>skipShift {
			entry.skip = entry.previous
		} else if l.follow(previousAddress, previous.skip) != nil {
			entry.skip = entry.previous + previous.skip
		}
		l.queueScrub(previous, previousAddress)
		previous.flags, previous.link = previous.flags|flagSuperseded, uint32(max(entry.time, 0)/second+1)
	}
	return entry, a
}

func (l *Log) addSegment(entrySize int) {
	l.closeSegment()
	if l.GetByteCount()+entrySize > maxLogBytes {
		panic("versionlog: the versions that snapshots and checkpoints need exceed 16 GiB")
	}
	segmentBytes := unitSize << l.shift
	l.free = make([]byte, max(segmentBytes, entrySize))
	l.segments, l.epochs = append(l.segments, l.free), append(l.epochs, 0)
	for range (entrySize - 1) / segmentBytes {
		l.segments, l.epochs = append(l.segments, nil), append(l.epochs, 0)
	}
}

// follow returns the entry that lies distance before a, or nil if there is none any more.
func (l *Log) follow(a, distance address) *Entry {
	if distance == 0 || distance > a-l.first {
		return nil
	}
	return l.getEntry(a - distance)
}

// Fill makes version, which storage has, the newest of key.
func (l *Log) Fill(key txn.Key, hash Hash, version *storage.Version) *Entry {
	slot, previous := l.findSlot(key, hash)
	entry, _ := l.appendNewest(slot, previous, key, hash, version)
	return entry
}

func (l *Log) appendNewest(slot *uint64, previous *Entry, key txn.Key, hash Hash, version *storage.Version) (*Entry, address) {
	entry, a := l.appendEntry(key, version, previous, address(*slot))
	*slot = uint64(hash)<<32 | *slot&referencedBit | uint64(a)
	if l.newestBytes += entry.getSize(); previous == nil {
		l.countInsertion(hash)
	} else {
		entry.flags, l.newestBytes = previous.flags&flagPending, l.newestBytes-previous.getSize()
	}
	return entry, a
}

// Write makes version the newest of key, and puts it in the next checkpoint. It reports whether key is
// new in that checkpoint.
func (l *Log) Write(key txn.Key, hash Hash, version *storage.Version) (isFirst bool) {
	slot, previous := l.findSlot(key, hash)
	if len(l.dirty) == 0 {
		l.epochStart, l.movedUnits = l.next, 0
	}
	index := uint32(len(l.dirty))
	if isFirst = previous == nil || !l.isDirtyAt(previous, address(*slot)); isFirst {
		l.dirty = append(l.dirty, 0)
	} else {
		index = previous.link
	}
	if previous != nil && previous.rowLength > 0 {
		*slot |= referencedBit
	}
	entry, a := l.appendNewest(slot, previous, key, hash, version)
	entry.link, l.dirty[index], l.epochs[(a-l.first)>>l.shift] = index, a, l.epoch
	if previous != nil {
		entry.isInserted = isFirst && previous.rowLength == 0 || !isFirst && previous.isInserted
		l.historyBytes += previous.getSize()
	}
	if isFirst {
		l.historyBytes += entry.getSize()
	}
	return isFirst
}

func (l *Log) isDirtyAt(newest *Entry, a address) bool {
	// An entry of this epoch that is not dirty has link 0. So no cache miss in l.dirty is needed.
	return len(l.dirty) > 0 && a-l.epochStart < l.next-l.epochStart && (newest.link > 0 || l.dirty[0] == a)
}

// IsDirty reports whether key is in the next checkpoint.
func (l *Log) IsDirty(key txn.Key, hash Hash) bool {
	slot, newest := l.findSlot(key, hash)
	return newest != nil && l.isDirtyAt(newest, address(*slot))
}

// FindVersion returns the newest version of key at or below position, or the oldest one if there is
// none, and the version that supersedes it, if any. key is cached.
func (l *Log) FindVersion(key txn.Key, position txn.Position) (found, successor *Entry) {
	slot, found := l.findSlot(key, l.ComputeHash(key))
	for a := loadAddress(slot); position.Less(found.GetPosition()); {
		if skipped := l.follow(a, found.skip); skipped != nil && position.Less(skipped.GetPosition()) {
			a, found, successor = a-found.skip, skipped, nil
			continue
		}
		previous := l.follow(a, found.previous)
		if previous == nil {
			break
		}
		a, found, successor = a-found.previous, previous, found
	}
	return found, successor
}

// ListVersions returns, oldest first, the versions of key from the one that FindVersion gives.
func (l *Log) ListVersions(key txn.Key, position txn.Position) (entries []*Entry) {
	slot, entry := l.findSlot(key, l.ComputeHash(key))
	for a := loadAddress(slot); entry != nil; a, entry = a-entry.previous, l.follow(a, entry.previous) {
		if entries = append(entries, entry); !position.Less(entry.GetPosition()) {
			break
		}
	}
	slices.Reverse(entries)
	return entries
}

// ErasePersonal removes the personal values of the superseded versions of key below position. Clean
// zeroes them after the next checkpoint.
func (l *Log) ErasePersonal(key txn.Key, position txn.Position) {
	for _, entry := range l.ListVersions(key, txn.Position{}) {
		if entry.flags&flagSuperseded != 0 && entry.GetPosition().Less(position) {
			if l.ObserveErasure != nil {
				l.ObserveErasure(key, entry.getUnerasedVersion())
			}
			entry.flags |= flagErased
		}
	}
}

// Changes is the rows of one checkpoint.
type Changes struct {
	segmentList
	addresses []address
}

// TakeChanges returns the newest version of each key that has been written since the last call.
func (l *Log) TakeChanges() Changes {
	changes := Changes{segmentList: l.segmentList, addresses: l.dirty}
	changes.segments = slices.Clone(l.segments)
	for index, epoch := range l.epochs {
		if epoch != l.epoch {
			// Clean may drop this segment while the checkpoint is being written.
			changes.segments[index] = nil
		}
	}
	l.dirty, l.epoch = make([]address, 0, len(l.dirty)), l.epoch+1
	return changes
}

// ListRows returns the rows of all changes. It touches no Log, so it may run on another goroutine.
func ListRows(changes ...Changes) []storage.KeyVersion {
	rowCount := 0
	for _, c := range changes {
		rowCount += len(c.addresses)
	}
	rows := make([]storage.KeyVersion, 0, rowCount)
	for _, c := range changes {
		// Address order reads the segments sequentially.
		slices.Sort(c.addresses)
		for _, a := range c.addresses {
			entry := c.getEntry(a)
			version := entry.getWrittenVersion()
			version.Personal = slices.Clone(version.Personal)
			rows = append(rows, storage.KeyVersion{Key: entry.GetKey(), Version: version})
		}
	}
	return rows
}

// ListInsertions returns storage.Checkpoint.IsInserted for the result of ListRows, which must precede it.
func ListInsertions(changes ...Changes) (isInserted []bool) {
	for _, c := range changes {
		isInserted = slices.Grow(isInserted, len(c.addresses))
		for _, a := range c.addresses {
			isInserted = append(isInserted, c.getEntry(a).isInserted)
		}
	}
	return isInserted
}
