package batchlog

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// freezeEntry is the first byte of an entry that holds no batch. It continues with a view number and, if
// RestorePromise has appended it, with MirrorPromise.EndTime.
const freezeEntry = 2

// MirrorPromise bounds what the lost replicas of a mirror may have told the other regions.
type MirrorPromise struct {
	// FrozenBelow is at or above each freeze that they have reported to a fence.
	FrozenBelow txn.ViewNumber `json:"frozen_below"`
	// EndTime is at or above the seal time of each batch that they have certified or sent to an executor.
	EndTime txn.Time `json:"end_time"`
}

// Freeze makes a mirror's log stop certifying for the views below view, if this replica leads or comes
// to lead it. The freeze is durable once GetTail().FrozenBelow reaches view. Every batch that the log
// will ever certify for those views is then at or below that tail, unless IsBehindPromise.
func (l *Log) Freeze(view txn.ViewNumber) { l.requestedFreeze = max(l.requestedFreeze, view) }

// appendFreeze proposes the requested freeze as an entry of its own, since a silent stream has no
// batch to carry it.
func (l *Log) appendFreeze() error {
	if l.requestedFreeze <= l.appendedFreeze {
		return nil
	}
	l.appendedFreeze = l.requestedFreeze
	return l.group.Propose(encodeFreezeEntry(MirrorPromise{FrozenBelow: l.appendedFreeze}), nil)
}

func isFreezeEntry(entry raftlog.Entry) bool {
	return len(entry.Public) > 0 && entry.Public[0] == freezeEntry
}

func encodeFreezeEntry(promise MirrorPromise) []byte {
	w := codec.Writer{freezeEntry}
	if w.PutUint(uint64(promise.FrozenBelow)); promise.EndTime != 0 {
		w.PutInt(int64(promise.EndTime))
	}
	return w
}

// addEntry raises p to the promise in a freeze entry.
func (p *MirrorPromise) addEntry(entry raftlog.Entry) error {
	r := codec.NewReader(entry.Public[1:])
	if p.FrozenBelow = max(p.FrozenBelow, txn.ViewNumber(r.GetUint())); len(r.GetRemaining()) > 0 {
		p.EndTime = max(p.EndTime, txn.Time(r.GetInt()))
	}
	return r.Finish()
}

func (l *Log) getAppliedPromise() MirrorPromise {
	return MirrorPromise{FrozenBelow: l.tail.FrozenBelow, EndTime: l.promisedEndTime}
}

func (l *stateMachine) applyFreeze(entry raftlog.Entry) error {
	promise := (*Log)(l).getAppliedPromise()
	err := promise.addEntry(entry)
	l.tail.FrozenBelow, l.promisedEndTime = promise.FrozenBelow, promise.EndTime
	return err
}

// IsBehindPromise reports whether the mirror may have certified batches that it has lost and not fetched again.
func (l *Log) IsBehindPromise() bool { return l.tail.Seal.Time < l.promisedEndTime }

// FindPromise returns the promise of the local log, including its uncommitted entries.
func (l *Log) FindPromise() (MirrorPromise, error) {
	promise := l.getAppliedPromise()
	err := l.visitUnappliedEntries(func(entry raftlog.Entry) error {
		if !isFreezeEntry(entry) {
			return nil
		}
		return promise.addEntry(entry)
	})
	return promise, err
}

// RestorePromise appends promise to a mirror whose quorum is lost. It has the preconditions of StartRepair.
func (l *Log) RestorePromise(promise MirrorPromise) error {
	status := l.group.GetStatus()
	if status.Leader != 0 {
		return errors.New("the mirror has a leader")
	}
	return l.group.ReplaceSuffix(status.LastIndex+1, [][]byte{encodeFreezeEntry(promise)}, [][]byte{nil})
}
