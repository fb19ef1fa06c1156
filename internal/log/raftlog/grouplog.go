package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// entryOverheadBytes is the cost of an entry beyond its data, in caches and in read budgets.
const entryOverheadBytes = 256

// A busy log fills the default cache in 50 ms, and each subscriber that lags more would have its entries read from the files.
// So the newest recentEntryCount entries may take defaultRecentCacheBytes.
const recentEntryCount, defaultRecentCacheBytes = 32, 16 << 20

// GroupID identifies a group on all of its replicas.
type GroupID uint32

// Entry is one entry of a group's log. Public is empty only in the entry that starts a leader's term.
type Entry struct {
	Index, Term      uint64
	Public, Personal []byte
}

// joinSections returns the single byte string in which Raft carries the two sections of an entry.
func joinSections(public, personal []byte) []byte { return joinParts([][]byte{public}, personal) }

// joinParts is joinSections for the concatenation of publicParts.
func joinParts(publicParts [][]byte, personal []byte) []byte {
	publicBytes := 0
	for _, part := range publicParts {
		publicBytes += len(part)
	}
	if publicBytes == 0 {
		return nil
	}
	const typicalPartCount = 8 // a constant capacity keeps the list off the heap
	var length [binary.MaxVarintLen64]byte
	parts := append(make([][]byte, 0, typicalPartCount), binary.AppendUvarint(length[:0], uint64(publicBytes)))
	// Unlike make, Join does not zero its result first.
	return bytes.Join(append(append(parts, publicParts...), personal), nil)
}

func splitEntry(entry *raftpb.Entry) Entry {
	r := codec.NewReader(entry.GetData())
	public := r.GetBytes()
	return Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Public: public, Personal: r.GetRemaining()}
}

func newRaftEntry(index, term uint64, public, personal []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: joinSections(public, personal)}
}

func computeEntryCost(entry *raftpb.Entry) int { return entryOverheadBytes + len(entry.GetData()) }

// entryRecord locates an entry. The location is set when a Job takes the entry.
type entryRecord struct {
	term                                       uint64
	segment                                    uint32
	publicOffset, publicLength, publicChecksum uint32
	// personalOffset is the offset of the personal frame, or 0 if the entry has no personal section.
	personalOffset uint32
}

func (record *entryRecord) setPublicExtent(public []byte, endOffset int) {
	record.publicOffset = uint32(endOffset - len(public))
	record.publicLength, record.publicChecksum = uint32(len(public)), computeChecksum(public)
}

// groupLog is the log of one group, including changes that are not durable yet. It implements
// raft.Storage.
type groupLog struct {
	store    *Store
	id       GroupID
	voters   []uint64
	state    hardState
	snapshot Snapshot
	// purgedIndex is the entry through which personal sections are no longer read from the files.
	purgedIndex uint64
	// appliedIndex is the last entry that the state machine has.
	appliedIndex uint64
	// These are as in groupSnapshot. attachmentSegment is 0 too while no Job has taken the attachment.
	firstSegment, attachmentSegment uint32
	// records describes the entries after the snapshot.
	records []entryRecord
	// cache holds the last len(cache) entries. It includes every entry that is not durable.
	cache      []*raftpb.Entry
	cacheBytes int

	// unwrittenIndex is the first entry that no Job has taken.
	unwrittenIndex uint64
	// isChanged is set when the next Job must include the group.
	isChanged bool
	// requiredJob is the number of the Job that makes the term, vote, snapshot and entries durable.
	requiredJob uint64
	// readFailure is the error of a read for Raft, which then panics.
	readFailure error
}

func (l *groupLog) getLastIndex() uint64 { return l.snapshot.Index + uint64(len(l.records)) }

func (l *groupLog) getRecord(index uint64) *entryRecord { return &l.records[index-l.snapshot.Index-1] }

func (l *groupLog) getFirstCachedIndex() uint64 { return l.getLastIndex() + 1 - uint64(len(l.cache)) }

func (l *groupLog) requireSync() {
	l.isChanged, l.requiredJob, l.store.needsJob = true, l.store.takenJob+1, true
}

// setHardState requests no Job for a new commit index alone, since a leader sends that again.
func (l *groupLog) setHardState(state hardState) {
	if state.term != l.state.term || state.vote != l.state.vote {
		l.requireSync()
	}
	l.state, l.isChanged = state, true
}

func (l *groupLog) setLossMark(hasLostData bool) {
	l.state.hasLostData = hasLostData
	l.requireSync()
}

// appendEntries replaces the entries from the index of entries[0] on.
func (l *groupLog) appendEntries(entries []*raftpb.Entry) {
	l.removeSuffix(entries[0].GetIndex())
	for _, entry := range entries {
		l.records = append(l.records, entryRecord{term: entry.GetTerm()})
		l.cache = append(l.cache, entry)
		l.cacheBytes += computeEntryCost(entry)
		l.store.pendingBytes += computeEntryCost(entry)
	}
	l.requireSync()
}

// removeSuffix removes the entries from index on. index is above the snapshot's.
func (l *groupLog) removeSuffix(index uint64) {
	keptCount := max(index, l.getFirstCachedIndex()) - l.getFirstCachedIndex()
	for _, entry := range l.cache[keptCount:] {
		l.cacheBytes -= computeEntryCost(entry)
	}
	clear(l.cache[keptCount:])
	l.cache, l.records = l.cache[:keptCount], l.records[:index-l.snapshot.Index-1]
	l.unwrittenIndex = min(l.unwrittenIndex, index)
}

// removePrefix replaces written entries with snapshot. The next checkpoint makes that durable.
func (l *groupLog) removePrefix(snapshot Snapshot) {
	for l.getFirstCachedIndex() <= snapshot.Index {
		l.evictEntry()
	}
	l.records = l.records[snapshot.Index-l.snapshot.Index:]
	l.setSnapshot(snapshot)
	l.store.hasNewSnapshot = true
}

// installSnapshot replaces the whole log with a leader's snapshot.
func (l *groupLog) installSnapshot(snapshot Snapshot) {
	l.removeSuffix(l.snapshot.Index + 1)
	l.setSnapshot(snapshot)
	l.unwrittenIndex = snapshot.Index + 1
	l.store.needsCheckpoint = true
	l.requireSync()
}

func (l *groupLog) evictEntry() {
	l.cacheBytes -= computeEntryCost(l.cache[0])
	l.cache[0], l.cache = nil, l.cache[1:]
}

// shrinkCache must be called only when every written entry is durable.
func (l *groupLog) shrinkCache(maxBytes int) {
	for l.getFirstCachedIndex() < l.unwrittenIndex && (l.getFirstCachedIndex() <= l.purgedIndex || l.isCacheOversized(maxBytes)) {
		l.evictEntry()
	}
}

// isCacheOversized does not count the first entry if it has yet to be applied, and alone exceeds maxBytes. It will be
// needed soon, and reading it back would hold up all logs of the node.
func (l *groupLog) isCacheOversized(maxBytes int) bool {
	if l.cacheBytes <= maxBytes || len(l.cache) <= recentEntryCount && l.cacheBytes <= l.store.recentCacheBytes {
		return false
	}
	cost := computeEntryCost(l.cache[0])
	return cost <= maxBytes || l.getFirstCachedIndex() <= l.appliedIndex || l.cacheBytes-cost > maxBytes
}

// readEntry returns an entry that the log holds, from the cache or else from the files.
func (l *groupLog) readEntry(index uint64) (*raftpb.Entry, error) {
	if first := l.getFirstCachedIndex(); index >= first {
		return l.cache[index-first], nil
	}
	record := l.getRecord(index)
	public, err := l.store.public.readPublicSection(record)
	if err != nil {
		return nil, err
	}
	personal, err := l.readSection(index)
	if err != nil {
		return nil, err
	}
	return newRaftEntry(index, record.term, public, personal), nil
}

// InitialState implements raft.Storage. Membership is fixed by the configuration.
func (l *groupLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(l.state.term), Vote: new(l.state.vote), Commit: new(l.state.commit)}
	return state, l.newConfState(), nil
}

func (l *groupLog) newConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: l.voters})
}

// Entries implements raft.Storage.
func (l *groupLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.snapshot.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	for index, cost := low, uint64(0); index < high; index++ {
		// Raft repeats a probe for each heartbeat response, and a resumed follower sends hundreds at once.
		if len(entries) > 0 && index < l.getFirstCachedIndex() && cost+uint64(l.getRecord(index).publicLength) > maxBytes {
			break
		}
		entry, err := l.readEntry(index)
		if err != nil {
			l.readFailure = fmt.Errorf("read entry %d: %w", index, err)
			return nil, l.readFailure
		}
		if cost += uint64(computeEntryCost(entry)); cost > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *groupLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.snapshot.Index:
		return 0, raft.ErrCompacted
	case index == l.snapshot.Index:
		return l.snapshot.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getRecord(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *groupLog) FirstIndex() (uint64, error) { return l.snapshot.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *groupLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Snapshot implements raft.Storage.
func (l *groupLog) Snapshot() (*raftpb.Snapshot, error) { return l.newRaftSnapshot(l.snapshot), nil }

func (l *groupLog) newRaftSnapshot(snapshot Snapshot) *raftpb.Snapshot {
	var w codec.Writer
	w.PutBytes(snapshot.Data)
	return &raftpb.Snapshot{
		Data:     append(w, snapshot.Attachment...),
		Metadata: &raftpb.SnapshotMetadata{ConfState: l.newConfState(), Index: &snapshot.Index, Term: &snapshot.Term},
	}
}

func convertRaftSnapshot(snapshot *raftpb.Snapshot) Snapshot {
	metadata, r := snapshot.GetMetadata(), codec.NewReader(snapshot.GetData())
	return Snapshot{Index: metadata.GetIndex(), Term: metadata.GetTerm(), Data: r.GetBytes(), Attachment: r.GetRemaining()}
}
