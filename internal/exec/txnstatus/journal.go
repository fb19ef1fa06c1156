package txnstatus

import (
	"cmp"
	"slices"
	"time"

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
)

// Journal holds the outcomes of executed records that a client may still ask about. Each record names
// earlier records of its origin that have no Ticket and never will, and recording it deletes those. What
// remains is the records in flight and those near an unknown outcome, which is rare.
type Journal struct {
	entries entryTable
	// horizon is the highest expiry of which an entry may be missing for another reason.
	horizon txn.Time
	// sweptHorizon is the horizon when the entries below it were last deleted.
	sweptHorizon txn.Time
	capacity     int
}

// NewJournal returns an empty Journal of at most capacity entries, for a node that has executed nothing.
func NewJournal(capacity int) *Journal {
	return &Journal{entries: newEntryTable(), capacity: capacity}
}

// GetEntryCount returns the number of outcomes that j holds.
func (j *Journal) GetEntryCount() int { return j.entries.count }

// Record notes that record has executed at position.
func (j *Journal) Record(record *txn.Record, position txn.Position, isCommitted bool) {
	j.entries.deleteRange(record.ID.Origin, record.Reported)
	if j.entries.put(entry{id: record.ID, expiry: record.Expiry, position: position, isCommitted: isCommitted}); j.entries.count > j.capacity {
		expiries := make([]txn.Time, 0, j.entries.count)
		for _, e := range j.entries.listEntries() {
			expiries = append(expiries, e.expiry)
		}
		slices.Sort(expiries)
		j.horizon = max(j.horizon, expiries[len(expiries)/2])
		j.sweep()
	}
}

func (j *Journal) sweep() {
	j.sweptHorizon = j.horizon
	j.entries.deleteExpired(j.horizon)
}

// Forget gives up the outcomes of the records whose expiry is at most horizon.
func (j *Journal) Forget(horizon txn.Time) {
	if j.horizon = max(j.horizon, horizon); j.horizon.Sub(j.sweptHorizon) >= sweepInterval {
		j.sweep()
	}
}

// Find returns the state of ticket. mayExecute reports whether this node may yet execute its record.
func (j *Journal) Find(ticket *Ticket, mayExecute func() bool) Answer {
	switch e, isFound := j.entries.find(ticket.ID); {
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
	entries, horizon := j.entries.listEntries(), j.horizon
	return func(w *codec.Writer) { encodeEntries(w, entries, horizon) }
}

// Export returns the state for another node's Restore. It forgets the oldest entries that exceed one message.
func (j *Journal) Export() []byte {
	const maxExportedCount = 100_000
	entries, horizon := j.entries.listEntries(), j.horizon
	if excessCount := len(entries) - maxExportedCount; excessCount > 0 {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.expiry, b.expiry) })
		entries, horizon = entries[excessCount:], max(horizon, entries[excessCount-1].expiry)
	}
	var w codec.Writer
	encodeEntries(&w, entries, horizon)
	return w
}

func encodeEntries(w *codec.Writer, entries []entry, horizon txn.Time) {
	w.PutInt(int64(horizon))
	w.PutCount(len(entries))
	for _, e := range entries {
		e.id.Encode(w)
		w.PutInt(int64(e.expiry))
		e.position.Encode(w)
		w.PutBool(e.isCommitted)
	}
}

// Restore consumes what Capture's function appended, and adds it to j.
func (j *Journal) Restore(r *codec.Reader) {
	j.horizon = max(j.horizon, txn.Time(r.GetInt()))
	for range r.GetCount() {
		j.entries.put(entry{id: txn.DecodeID(r), expiry: txn.Time(r.GetInt()), position: txn.DecodePosition(r), isCommitted: r.GetBool()})
	}
}
