package batchlog

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// freezeEntry is the first byte of an entry that continues with a view number and holds no batch.
const freezeEntry = 2

// Freeze makes a mirror's log stop certifying for the views below view, if this replica leads or comes
// to lead it. The freeze is durable once GetTail().FrozenBelow reaches view. Every batch that the log
// will ever certify for those views is then at or below that tail.
func (l *Log) Freeze(view txn.ViewNumber) { l.requestedFreeze = max(l.requestedFreeze, view) }

// appendFreeze proposes the requested freeze as an entry of its own, since a silent stream has no
// batch to carry it.
func (l *Log) appendFreeze() error {
	if l.requestedFreeze <= l.appendedFreeze {
		return nil
	}
	l.appendedFreeze = l.requestedFreeze
	w := codec.Writer{freezeEntry}
	w.PutUint(uint64(l.appendedFreeze))
	return l.group.Propose(w, nil)
}

func isFreezeEntry(entry raftlog.Entry) bool {
	return len(entry.Public) > 0 && entry.Public[0] == freezeEntry
}

func (l *stateMachine) applyFreeze(entry raftlog.Entry) error {
	r := codec.NewReader(entry.Public[1:])
	l.tail.FrozenBelow = txn.ViewNumber(r.GetUint())
	return r.Finish()
}
