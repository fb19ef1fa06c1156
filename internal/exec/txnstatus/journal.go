package txnstatus

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// Retention is how long after a record's expiry its outcome is kept.
	Retention = 24 * time.Hour
	// MaxEntryCount is the size at which a node's Journal forgets its older half.
	MaxEntryCount = 500_000
	// sweepInterval is the progress of the horizon that is worth a pass over all entries.
	sweepInterval = 10 * time.Minute
	hintCount     = 128
)

type entry struct {
	id          txn.ID
	expiry      txn.Time
	position    txn.Position
	isCommitted bool
}

func isEntryLess(a, b entry) bool {
	return a.id.Origin < b.id.Origin || a.id.Origin == b.id.Origin && a.id.Serial < b.id.Serial
}

// Journal holds the outcomes of executed records that a client may still ask about. Each record names
// earlier records of its origin that have no Ticket and never will, and recording it deletes those. What
// remains is the records in flight and those near an unknown outcome, which is rare.
type Journal struct {
	entries *btree.BTreeG[entry]
	// horizon is the highest expiry of which an entry may be missing for another reason.
	horizon txn.Time
	// sweptHorizon is the horizon when the entries below it were last deleted.
	sweptHorizon txn.Time
	capacity     int
	obsolete     []entry
	// hints holds the last search path by origin, whose consecutive records are adjacent. A stale hint costs only time.
	hints [hintCount]btree.PathHint
}

// NewJournal returns an empty Journal of at most capacity entries, for a node that has executed nothing.
func NewJournal(capacity int) *Journal {
	return &Journal{entries: btree.NewBTreeGOptions(isEntryLess, btree.Options{NoLocks: true}), capacity: capacity}
}

// GetEntryCount returns the number of outcomes that j holds.
func (j *Journal) GetEntryCount() int { return j.entries.Len() }

// Record notes that record has executed at position.
func (j *Journal) Record(record *txn.Record, position txn.Position, isCommitted bool) {
	first := entry{id: txn.ID{Origin: record.ID.Origin, Serial: record.Reported.Start}}
	hint := &j.hints[record.ID.Origin%hintCount]
	j.entries.AscendHint(first, func(e entry) bool {
		isReported := e.id.Origin == first.id.Origin && e.id.Serial < record.Reported.End
		if isReported {
			j.obsolete = append(j.obsolete, e)
		}
		return isReported
	}, hint)
	j.deleteObsolete()
	j.entries.SetHint(entry{id: record.ID, expiry: record.Expiry, position: position, isCommitted: isCommitted}, hint)
	if j.entries.Len() > j.capacity {
		expiries := make([]txn.Time, 0, j.entries.Len())
		j.entries.Scan(func(e entry) bool {
			expiries = append(expiries, e.expiry)
			return true
		})
		slices.Sort(expiries)
		j.horizon = max(j.horizon, expiries[len(expiries)/2])
		j.sweep()
	}
}

func (j *Journal) deleteObsolete() {
	for _, e := range j.obsolete {
		j.entries.Delete(e)
	}
	const maxRetainedCount = 1024
	if j.obsolete = j.obsolete[:0]; cap(j.obsolete) > maxRetainedCount {
		j.obsolete = nil
	}
}

func (j *Journal) sweep() {
	j.sweptHorizon = j.horizon
	j.entries.Scan(func(e entry) bool {
		if e.expiry <= j.horizon {
			j.obsolete = append(j.obsolete, e)
		}
		return true
	})
	j.deleteObsolete()
}

// Forget gives up the outcomes of the records whose expiry is at most horizon.
func (j *Journal) Forget(horizon txn.Time) {
	if j.horizon = max(j.horizon, horizon); j.horizon.Sub(j.sweptHorizon) >= sweepInterval {
		j.sweep()
	}
}

// Find returns the state of ticket. mayExecute reports whether this node may yet execute its record.
func (j *Journal) Find(ticket *Ticket, mayExecute func() bool) Answer {
	switch e, isFound := j.entries.Get(entry{id: ticket.ID}); {
	case isFound && e.isCommitted:
		return Answer{State: Committed, Position: e.position}
	case isFound:
		return Answer{State: Aborted}
	case mayExecute():
		return Answer{State: Pending}
	case ticket.Expiry <= j.horizon:
		return Answer{State: Forgotten}
	}
	return Answer{State: Aborted}
}

// Capture returns a function that appends the current state, and may run on another goroutine.
func (j *Journal) Capture() func(*codec.Writer) {
	entries, horizon := j.entries.Copy(), j.horizon
	return func(w *codec.Writer) {
		w.PutInt(int64(horizon))
		w.PutCount(entries.Len())
		entries.Scan(func(e entry) bool {
			e.id.Encode(w)
			w.PutInt(int64(e.expiry))
			e.position.Encode(w)
			w.PutBool(e.isCommitted)
			return true
		})
	}
}

// Restore consumes what Capture's function appended. j is new.
func (j *Journal) Restore(r *codec.Reader) {
	j.horizon = txn.Time(r.GetInt())
	for range r.GetCount() {
		j.entries.Set(entry{id: txn.DecodeID(r), expiry: txn.Time(r.GetInt()), position: txn.DecodePosition(r), isCommitted: r.GetBool()})
	}
}
