package batchlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A sequence and a seal time identify a batch, also among the histories of a log that has forked. The log compares them
// directly while it holds the batch. For the truncated batches it keeps its outages, which contain every lost commit.

const (
	// minOutageDuration is less than a recovery takes.
	minOutageDuration = time.Second
	maxOutageCount    = 256
)

// outage is an interval of seal times in which the log has no batch, or only those of a Repair, which lack their personal values.
type outage struct{ afterTime, throughTime txn.Time }

func (o outage) containsTime(sealTime txn.Time) bool {
	return o.afterTime < sealTime && sealTime <= o.throughTime
}

// outageList is in log order.
type outageList []outage

func (outages outageList) containsTime(sealTime txn.Time) bool {
	return slices.ContainsFunc(outages, func(o outage) bool { return o.containsTime(sealTime) })
}

// observeBatch records the outage that batch ends or extends. previousTime is the seal time of the batch before it.
func (outages outageList) observeBatch(previousTime txn.Time, batch *txn.Batch, isRepaired bool) outageList {
	last := len(outages) - 1
	added := outage{afterTime: previousTime, throughTime: batch.Seal.Time}
	if !isRepaired {
		added.throughTime--
	}
	switch {
	case last >= 0 && outages[last].throughTime == previousTime:
		outages[last].throughTime = added.throughTime
	case isRepaired || batch.StartsTerm && batch.Seal.Time.Sub(previousTime) >= minOutageDuration:
		outages = append(outages, added)
	}
	if len(outages) > maxOutageCount {
		// An election is shorter than a recovery.
		shortest := slices.MinFunc(outages[:maxOutageCount/2], func(a, b outage) int {
			return cmp.Compare(a.throughTime-a.afterTime, b.throughTime-b.afterTime)
		})
		outages = slices.DeleteFunc(outages, func(o outage) bool { return o == shortest })
	}
	return outages
}

// selectThrough returns the list as it was after the batch with sealTime.
func (outages outageList) selectThrough(sealTime txn.Time) (selected outageList) {
	for _, o := range outages {
		if o.afterTime < sealTime {
			selected = append(selected, outage{afterTime: o.afterTime, throughTime: min(o.throughTime, sealTime)})
		}
	}
	return selected
}

func (o outage) encode(w *codec.Writer) {
	w.PutInt(int64(o.afterTime))
	w.PutInt(int64(o.throughTime))
}

func decodeOutage(r *codec.Reader) outage {
	return outage{afterTime: txn.Time(r.GetInt()), throughTime: txn.Time(r.GetInt())}
}

// IsHistoryConfirmed reports whether raftlog.Group.HasAppliedLeaderEntry has been true since the start.
func (l *Log) IsHistoryConfirmed() bool { return l.isHistoryConfirmed }

// HasAppliedLeaderEntry is raftlog.Group.HasAppliedLeaderEntry.
func (l *Log) HasAppliedLeaderEntry() bool { return l.group.HasAppliedLeaderEntry() }

// VerifyBatch reports whether a checkpoint that ends with the batch of sequence and sealTime may continue with this sequencer's
// log, or be replaced by a later one. isKnown is false while the replica lacks that batch.
//
// Without HasAppliedLeaderEntry the replica may be the one that has forked. isValid then only says that its own batches fit.
func (l *Log) VerifyBatch(sequence uint64, sealTime txn.Time) (isValid, isKnown bool) {
	switch {
	case sequence > l.tail.Sequence && sealTime > l.tail.Seal.Time:
		status := l.group.GetStatus()
		return true, !l.HasAppliedLeaderEntry() && status.AppliedIndex == status.CommitIndex
	case sequence > l.tail.Sequence:
		return false, true
	case sequence < l.truncatedSequence:
		return sealTime < l.truncatedTime && !l.outages.containsTime(sealTime), true
	}
	ownTime := l.FindSealTime(sequence)
	// Pad gives its batches other seals than the lost ones had.
	isPadded := slices.ContainsFunc(l.outages, func(o outage) bool { return o.containsTime(ownTime) && o.containsTime(sealTime) })
	return sealTime == ownTime || isPadded, true
}

// CheckSnapshot implements raftlog.StateMachine.
func (l *stateMachine) CheckSnapshot(snapshot raftlog.Snapshot, keptIndex uint64) error {
	state, err := decodeSnapshot(snapshot.Data, nil)
	if err != nil {
		return err
	}
	status := l.group.GetStatus()
	sealTime, isRepaired := l.tail.Seal.Time, l.outages.containsTime(l.tail.Seal.Time)
	entry, err := (*Log)(l).findBatchEntry(status.AppliedIndex+1, keptIndex)
	if err == nil && entry.Index != 0 {
		var seal txn.Seal
		seal, err = peekLastSeal(entry)
		sealTime, isRepaired = seal.Time, entry.Public[0] == repairedEntry
	}
	if err == nil && !isRepaired && state.outages.containsTime(sealTime) {
		return fmt.Errorf("the leader's snapshot at entry %d lacks the committed batch with seal time %d: %w", snapshot.Index, sealTime, raftlog.ErrFork)
	}
	return err
}
