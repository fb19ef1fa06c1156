// Package batchlog stores the batches of one stream in a Raft group. It is what a home log, a mirror
// and the global log have in common: the entry format, the hash chain, lookup by sequence and
// truncation. A Writer supplies the batches while the replica leads the group.
package batchlog

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// readOverheadBytes is the cost of reading a batch beyond its size.
const readOverheadBytes = 256

// Appender is the view that a Writer has of its Log.
type Appender interface {
	// CanAppend reports whether fewer than maxInFlight appends are uncommitted and the disk keeps up.
	CanAppend(maxInFlight int) bool
	// IsHandoverPending is raftlog.Group.IsHandoverPending.
	IsHandoverPending() bool
	// Append proposes batches as one entry. Only an entry with one batch may have a personal section.
	Append(batches []feed.EncodedBatch) error
}

// Writer is the sequencer or mirror of a Log.
type Writer interface {
	// ObserveCommit is called on every replica for each committed batch that the log still holds, in
	// order, again at every start.
	ObserveCommit(batch *txn.Batch) error
	// NeedsRecords is false if ObserveCommit needs only the result of txn.DecodeBatchHeader.
	NeedsRecords() bool
	// StartLeading is called when the replica leads and has applied all earlier terms. tail is then
	// the end of the log, and whatever the writer appends will follow it.
	StartLeading(now txn.Time, log Appender, tail Tail)
	// StopLeading discards all uncommitted state. Appended batches may or may not commit later.
	StopLeading()
	// Tick and GetNextDeadline are called only between StartLeading and StopLeading.
	Tick(now txn.Time) error
	GetNextDeadline() txn.Time
}

// entryPosition maps an applied entry to the last batch in it.
type entryPosition struct {
	index, lastSequence uint64
	sealTime            txn.Time
	// totalCost is what the entries applied since the start, through this one, count toward the log's bound.
	totalCost uint64
}

// Log is one replica of a stream. It is a deterministic state machine for use by one goroutine.
type Log struct {
	group  *raftlog.Group
	writer Writer
	// leadershipTerm is the term for which the writer is leading, or 0.
	leadershipTerm uint64
	inFlightCount  int
	// appendedFreeze is the freeze at the end of a leader's log, committed or not.
	requestedFreeze, appendedFreeze txn.ViewNumber
	// promisedEndTime is the highest applied MirrorPromise.EndTime.
	promisedEndTime txn.Time

	// tail is the last committed batch.
	tail Tail
	// positions lists the applied entries that hold the batches after truncatedSequence.
	positions           []entryPosition
	truncatedSequence   uint64
	highestAppendedSeal txn.Seal
	appliedBytes        uint64

	// truncatedTime is the seal time of batch truncatedSequence.
	truncatedTime txn.Time
	appliedCost   uint64
	keepsExcerpts bool
	excerpts      []excerptBatch
	gaps          []gap
	outages       outageList
	// attachment is that of the group's snapshot.
	attachment []byte

	isHistoryConfirmed bool
}

// Start starts the replica of the group that config describes.
func Start(now txn.Time, store *raftlog.Store, config raftlog.GroupConfig, writer Writer) (*Log, error) {
	l := &Log{writer: writer}
	group, err := store.StartGroup(now, config, (*stateMachine)(l))
	if err != nil {
		return nil, err
	}
	l.group = group
	status := group.GetStatus()
	entry, err := l.findBatchEntry(status.FirstIndex, status.LastIndex)
	if err != nil {
		return nil, err
	}
	return l, (*stateMachine)(l).ObserveAppend(entry)
}

// findBatchEntry returns the last entry from firstIndex through lastIndex that has batches, or the zero Entry.
func (l *Log) findBatchEntry(firstIndex, lastIndex uint64) (raftlog.Entry, error) {
	for index := lastIndex; index >= firstIndex; index-- {
		if entry, err := l.group.ReadEntry(index); err != nil || len(entry.Public) > 0 && !isFreezeEntry(entry) {
			return entry, err
		}
	}
	return raftlog.Entry{}, nil
}

// Step handles a message for the Raft group. An error means that the message was invalid and is ignored.
func (l *Log) Step(now txn.Time, m message.Message) error { return l.group.Step(now, m) }

// Tick advances the group and the writer. After an error the node must stop.
func (l *Log) Tick(now txn.Time) error {
	if err := l.group.Tick(now); err != nil {
		return err
	}
	l.isHistoryConfirmed = l.isHistoryConfirmed || l.group.HasAppliedLeaderEntry()
	if term := l.group.GetLeadershipTerm(); term != l.leadershipTerm {
		if l.leadershipTerm != 0 {
			l.writer.StopLeading()
		}
		l.leadershipTerm, l.inFlightCount, l.appendedFreeze = term, 0, l.tail.FrozenBelow
		if term != 0 {
			l.writer.StartLeading(now, l, l.tail)
		}
	}
	if l.leadershipTerm == 0 {
		return nil
	}
	if err := l.appendFreeze(); err != nil {
		return err
	}
	inFlightCount := l.inFlightCount
	if err := l.writer.Tick(now); err != nil || l.inFlightCount == inFlightCount {
		return err
	}
	return l.group.Tick(now)
}

// GetNextDeadline returns the time at which Tick next has work. It may be in the past.
func (l *Log) GetNextDeadline() txn.Time {
	if l.leadershipTerm == 0 {
		return l.group.GetNextDeadline()
	}
	return min(l.group.GetNextDeadline(), l.writer.GetNextDeadline())
}

// CanAppend implements Appender.
func (l *Log) CanAppend(maxInFlight int) bool {
	return l.inFlightCount < maxInFlight && !l.group.IsBacklogged()
}

// IsHandoverPending implements Appender.
func (l *Log) IsHandoverPending() bool { return l.group.IsHandoverPending() }

// Append implements Appender.
func (l *Log) Append(batches []feed.EncodedBatch) error {
	publicParts, personal, err := encodeEntry(batches, l.appendedFreeze)
	if err != nil {
		return err
	}
	l.inFlightCount++
	return l.group.ProposeParts(publicParts, personal)
}

// GetTail returns the last committed batch.
func (l *Log) GetTail() Tail { return l.tail }

// GetCommittedSeal returns the seal of the last committed batch.
func (l *Log) GetCommittedSeal() txn.Seal { return l.tail.Seal }

// GetHighestAppendedSeal returns a seal that is at or above every batch in the local log, committed
// or not. It is valid from Start on.
func (l *Log) GetHighestAppendedSeal() txn.Seal { return l.highestAppendedSeal }

// GetGroupStatus returns the status of the Raft replica.
func (l *Log) GetGroupStatus() raftlog.GroupStatus { return l.group.GetStatus() }

// GetAppliedBytes returns the volume of the entries applied since the start.
func (l *Log) GetAppliedBytes() uint64 { return l.appliedBytes }

// AnnounceStall is raftlog.Group.AnnounceStall.
func (l *Log) AnnounceStall(duration time.Duration) { l.group.AnnounceStall(duration) }

// GetPromise is raftlog.Group.GetPromise.
func (l *Log) GetPromise() raftlog.Promise { return l.group.GetPromise() }

// CheckPromise is raftlog.Group.CheckPromise.
func (l *Log) CheckPromise(promise raftlog.Promise) { l.group.CheckPromise(promise) }

// ListAwaitedPeers is raftlog.Group.ListAwaitedPeers.
func (l *Log) ListAwaitedPeers() []txn.NodeID { return l.group.ListAwaitedPeers() }

// AcceptLoss is raftlog.Group.AcceptLoss.
func (l *Log) AcceptLoss(abandoned []txn.NodeID) { l.group.AcceptLoss(abandoned) }

// GetSourceState implements feed.Source.
func (l *Log) GetSourceState() feed.SourceState {
	return feed.SourceState{
		FirstSequence: l.truncatedSequence + 1, LastSequence: l.tail.Sequence, Leader: l.group.GetStatus().Leader,
	}
}

// ReadBatches implements feed.Source.
func (l *Log) ReadBatches(sequence uint64, maxBytes int) ([]feed.EncodedBatch, error) {
	if sequence <= l.truncatedSequence && l.keepsExcerpts && len(l.positions) > 0 {
		return l.readExcerpt(sequence, maxBytes)
	}
	nextGap, hasGap := l.findNextGap(sequence)
	if hasGap && sequence > nextGap.afterSequence {
		return l.readAcrossGap(sequence, nextGap.resumeSequence)
	}
	if sequence <= l.truncatedSequence || sequence > l.tail.Sequence {
		return nil, fmt.Errorf("the log holds batches %d through %d, not %d", l.truncatedSequence+1, l.tail.Sequence, sequence)
	}
	first := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].lastSequence >= sequence })
	var result []feed.EncodedBatch
	for _, position := range l.positions[first:] {
		batches, err := l.readEntry(position.index)
		if err != nil {
			return nil, err
		}
		unreadCount := int(position.lastSequence+1-sequence) - len(result)
		for _, batch := range batches[len(batches)-unreadCount:] {
			result = append(result, batch)
			maxBytes -= readOverheadBytes + len(batch.Public) + len(batch.Personal)
		}
		if maxBytes <= 0 || hasGap && position.lastSequence == nextGap.afterSequence {
			break
		}
	}
	return result, nil
}

func (l *Log) readEntry(index uint64) ([]feed.EncodedBatch, error) {
	entry, err := l.group.ReadEntry(index)
	if err != nil {
		return nil, err
	}
	return decodeEntry(entry)
}

// countEntries returns the number of entries whose batches are all at or below sequence and sealed before sealTime.
func (l *Log) countEntries(sequence uint64, sealTime txn.Time) int {
	return sort.Search(len(l.positions), func(i int) bool {
		return l.positions[i].lastSequence > sequence || l.positions[i].sealTime >= sealTime
	})
}

// PurgePersonal drops the personal sections of the entries that Truncate would drop. An executor that
// still needs one of them takes a snapshot.
func (l *Log) PurgePersonal(sequence uint64, sealTime txn.Time) {
	if count := l.countEntries(sequence, sealTime); count > 0 {
		l.group.PurgePersonal(l.positions[count-1].index)
	}
}

// Truncate drops the entries whose batches are all at or below sequence and sealed before sealTime.
// A replica that still lacks them gets a snapshot instead, so no subscriber may need them any more.
func (l *Log) Truncate(sequence uint64, sealTime txn.Time) error {
	count := l.excludeTrailingExcerpt(l.countEntries(sequence, sealTime))
	// A snapshot has no promisedEndTime, so its entry stays while it matters.
	if count == 0 || l.IsBehindPromise() {
		return nil
	}
	last := l.positions[count-1]
	batches, err := l.readEntry(last.index)
	if err != nil {
		return err
	}
	encoded := batches[len(batches)-1].Public
	batch, err := txn.DecodeBatch(encoded)
	if err != nil {
		return err
	}
	batch.FrozenBelow = batches[0].FrozenBelow
	excerpts, err := l.collectExcerpts(count)
	if err != nil {
		return err
	}
	data, attachment := l.encodeSnapshot(NewTail(&batch, encoded), excerpts)
	if l.group.Truncate(last.index, data, attachment) {
		l.attachment = attachment
		gapCount := len(l.listGapDurations())
		l.positions, l.truncatedSequence, l.truncatedTime, l.excerpts = l.positions[count:], last.lastSequence, last.sealTime, excerpts
		if len(l.listGapDurations()) > gapCount {
			// MeasureGap now reports that a region will copy rows, which must remain true after a restart.
			l.group.PersistTruncation()
		}
		l.gaps = slices.DeleteFunc(l.gaps, func(g gap) bool { return g.resumeSequence <= last.lastSequence })
	}
	return nil
}

// stateMachine is the raftlog.StateMachine of a Log.
type stateMachine Log

func (l *stateMachine) ObserveAppend(entry raftlog.Entry) error {
	if len(entry.Public) == 0 || isFreezeEntry(entry) {
		return nil
	}
	seal, err := peekLastSeal(entry)
	l.highestAppendedSeal = txn.MaxSeal(l.highestAppendedSeal, seal)
	return err
}

func (l *stateMachine) Apply(entry raftlog.Entry) error {
	if len(entry.Public) == 0 {
		return nil
	}
	if isFreezeEntry(entry) {
		return l.applyFreeze(entry)
	}
	l.appliedBytes += uint64(len(entry.Public) + len(entry.Personal))
	batches, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	for i, encoded := range batches {
		batch, err := txn.DecodeBatchHeader(encoded.Public)
		if err != nil {
			return err
		}
		batch.FrozenBelow = encoded.FrozenBelow
		l.outages = l.outages.observeBatch(l.tail.Seal.Time, &batch, entry.Public[0] == repairedEntry)
		if err := l.extendTail(&batch, encoded.Public, i == 0 && entry.Public[0] == gapEntry); err != nil {
			return err
		}
		// The hash has read the batch sequentially, so the steps from record to record now hit the cache.
		if l.writer.NeedsRecords() {
			if batch, err = txn.DecodeBatch(encoded.Public); err != nil {
				return err
			}
			batch.FrozenBelow = encoded.FrozenBelow
		}
		if err := l.writer.ObserveCommit(&batch); err != nil {
			return err
		}
	}
	l.appliedCost += uint64(EntryCostBytes + len(entry.Public))
	l.positions = append(l.positions, entryPosition{index: entry.Index, lastSequence: l.tail.Sequence, sealTime: l.tail.Seal.Time, totalCost: l.appliedCost})
	if entry.Term == l.leadershipTerm {
		l.inFlightCount--
	}
	return nil
}

func (l *stateMachine) Restore(snapshot raftlog.Snapshot) error {
	state, err := decodeSnapshot(snapshot.Data, snapshot.Attachment)
	if err != nil {
		return fmt.Errorf("snapshot at entry %d: %w", snapshot.Index, err)
	}
	tail := state.tail
	l.tail, l.positions, l.truncatedSequence, l.outages = tail, nil, tail.Sequence, state.outages
	l.truncatedTime, l.excerpts, l.attachment, l.gaps = tail.Seal.Time, state.excerpts, snapshot.Attachment, nil
	l.highestAppendedSeal = txn.MaxSeal(l.highestAppendedSeal, tail.Seal)
	return nil
}
