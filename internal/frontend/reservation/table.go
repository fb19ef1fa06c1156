// Package reservation keeps a transaction from starving when concurrent writes change its footprint again and again.
// The transaction reserves the rows that it depends on, and every gateway delays younger transactions that write them.
// A reservation affects only the order of submissions, so its loss or expiry costs a retry and changes no result.
package reservation

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// leaseDuration bounds the delay that a failed or cut-off gateway can cause.
	leaseDuration = time.Second
	// maxEntryCount bounds a Table, which ignores further reservations.
	maxEntryCount = 256
)

// Priority identifies a transaction across its attempts. A transaction waits only for those that started before it,
// so reservations cannot deadlock, and later ones cannot starve it.
type Priority struct {
	StartedAt txn.Time
	ID        txn.ID
}

func (p Priority) isOlderThan(other Priority) bool {
	return cmp.Or(cmp.Compare(p.StartedAt, other.StartedAt), cmp.Compare(p.ID.Origin, other.ID.Origin), cmp.Compare(p.ID.Serial, other.ID.Serial)) < 0
}

type entry struct {
	holder    Priority
	spans     []txn.Span
	expiresAt time.Time
	waiters   []waiter
}

type waiter struct {
	id   txn.ID
	wake func()
}

// Table holds the reservations that one gateway knows of. It is goroutine-safe.
type Table struct {
	Self      txn.NodeID
	ListNodes func() []txn.NodeID
	Send      message.Sender
	Now       func() time.Time
	RunAfter  func(delay time.Duration, run func())

	// hasEntries spares writes the mutex.
	hasEntries atomic.Bool
	mutex      sync.Mutex
	entries    []*entry
}

func (t *Table) broadcastEntry(holder Priority, spans []txn.Span) {
	var w codec.Writer
	w.PutInt(int64(holder.StartedAt))
	holder.ID.Encode(&w)
	codec.PutList(&w, spans, txn.Span.Encode)
	for _, node := range t.ListNodes() {
		if node != t.Self {
			t.Send(message.Message{To: node, Kind: message.Reservation, Public: w})
		}
	}
	t.replaceEntry(holder, spans)
}

// Receive handles a message.Reservation.
func (t *Table) Receive(m message.Message) error {
	r := codec.NewReader(m.Public)
	holder := Priority{StartedAt: txn.Time(r.GetInt()), ID: txn.DecodeID(&r)}
	spans := codec.GetList(&r, txn.DecodeSpan)
	if err := r.Finish(); err != nil {
		return err
	}
	t.replaceEntry(holder, spans)
	return nil
}

func (t *Table) replaceEntry(holder Priority, spans []txn.Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.Now()
	t.removeEntries(func(e *entry) bool { return e.holder == holder || !now.Before(e.expiresAt) })
	if len(spans) > 0 && len(t.entries) < maxEntryCount {
		t.entries = append(t.entries, &entry{holder: holder, spans: spans, expiresAt: now.Add(leaseDuration)})
		t.hasEntries.Store(true)
	}
}

func (t *Table) removeEntries(isRemoved func(*entry) bool) {
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool {
		if !isRemoved(e) {
			return false
		}
		for _, w := range e.waiters {
			w.wake()
		}
		return true
	})
	t.hasEntries.Store(len(t.entries) > 0)
}

// IsEmpty reports whether FindConflict would find none for any footprint.
func (t *Table) IsEmpty() bool { return !t.hasEntries.Load() }

// FindConflict looks for a reservation by an older transaction than writer in which footprint may write. If there is one,
// the caller asks again at expiresAt, or after wake has been called. wake must not block.
func (t *Table) FindConflict(writer Priority, footprint *txn.Footprint, wake func()) (expiresAt time.Time, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.Now()
	t.removeEntries(func(e *entry) bool { return !now.Before(e.expiresAt) })
	for _, e := range t.entries {
		if !e.holder.isOlderThan(writer) || !mayWriteIn(footprint, e.spans) {
			continue
		}
		if !slices.ContainsFunc(e.waiters, func(w waiter) bool { return w.id == writer.ID }) {
			e.waiters = append(e.waiters, waiter{writer.ID, wake})
		}
		return e.expiresAt, true
	}
	return time.Time{}, false
}
