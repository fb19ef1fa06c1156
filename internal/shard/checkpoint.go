package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/row"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
)

// Snapshot is the state of an Engine between two calls of its methods. It does not wait for pending
// transactions: it holds them, with the versions that they may still read.
type Snapshot struct {
	// Rows is the newest resolved version of each key that changed since the previous Snapshot.
	Rows            []storage.KeyVersion
	public, private codec.Writer
	outbox          []*outboxEntry
	epoch           uint64
	notice          checkpointNotice
}

// TakeSnapshot starts a checkpoint, in time proportional to the pending transactions. The caller
// stores it and calls FinishCheckpoint before it takes another.
func (e *Engine) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{Rows: e.rows.dirty, outbox: e.outboxOrder, epoch: e.rows.epoch, notice: e.buildNotice()}
	e.rows.dirty = make([]storage.KeyVersion, 0, len(snapshot.Rows))
	e.rows.epoch++

	w := &snapshot.public
	e.evidence.Encode(w)
	for home := range e.homes {
		state := &e.homes[home]
		state.frontier.Encode(w)
		state.digest.Base.Encode(w)
		codec.PutList(w, state.digest.Windows, DigestWindow.Encode)
	}
	e.encodeTombstones(snapshot)
	pins, pinned := e.findPins()
	codec.PutList(w, pinned, func(c *chain, w *codec.Writer) { encodeChain(c, pins[c], w, &snapshot.private) })
	w.PutCount(e.pending.Len())
	for t := range e.iteratePending {
		t.position.Encode(w)
		w.PutBytes(t.encoded)
		w.PutUint(uint64(t.accepted))
		w.PutUint(uint64(t.installed))
		snapshot.private.PutBytes(t.section)
	}
	return snapshot
}

// encodeTombstones stores each relation's newest deletion. A restart forgets the chains, so they
// all count as evicted.
func (e *Engine) encodeTombstones(snapshot *Snapshot) {
	relations := slices.SortedFunc(maps.Keys(e.rows.deletions), func(a, b relationKey) int { return bytes.Compare(a[:], b[:]) })
	codec.PutList(&snapshot.public, relations, func(relation relationKey, w *codec.Writer) {
		w.PutBytes(relation[:])
		e.rows.deletions[relation].Encode(w)
	})
}

// encodeChain stores c.versions[first:] without the placeholders, which Restore installs again.
func encodeChain(c *chain, first int, public, private *codec.Writer) {
	public.PutBytes(c.key)
	versions := slices.DeleteFunc(slices.Clone(c.versions[first:]), func(v version) bool {
		return v.unresolved != nil && v.unresolved.writer != nil
	})
	codec.PutList(public, versions, func(v version, w *codec.Writer) {
		v.Position.Encode(w)
		w.PutBool(v.unresolved == nil)
		if v.unresolved == nil {
			w.PutBytes(v.Row)
			private.PutBytes(v.Personal)
			return
		}
		codec.PutList(w, v.unresolved.deltas, func(delta row.Delta, w *codec.Writer) {
			w.PutUint(uint64(delta.Field))
			w.PutInt(delta.Amount)
		})
	})
}

// Encode appends the state other than Rows. It does not touch the Engine, so it may run on another
// goroutine. It returns the part of the state that holds personal values.
func (s *Snapshot) Encode(w *codec.Writer) (personalState []byte) {
	*w = append(*w, s.public...)
	codec.PutList(w, s.outbox, func(entry *outboxEntry, w *codec.Writer) {
		entry.inputs.encode(w)
		codec.PutList(w, entry.writers, func(index int, w *codec.Writer) { w.PutCount(index) })
	})
	return s.private
}

// FinishCheckpoint records that snapshot is durable.
func (e *Engine) FinishCheckpoint(snapshot *Snapshot) {
	e.rows.durableEpoch = snapshot.epoch
	e.getPeer(e.Self).notice = snapshot.notice
}

// Restore consumes what Snapshot.Encode appended. e is new, and its Storage holds that checkpoint.
func (e *Engine) Restore(now txn.Time, r *codec.Reader, personalState []byte) error {
	private := codec.NewReader(personalState)
	e.evidence.Restore(r)
	for home := range e.homes {
		state := &e.homes[home]
		state.frontier = txn.DecodeSeal(r)
		state.digest.Base, state.digest.Windows = DecodeDigestWindow(r), codec.GetList(r, DecodeDigestWindow)
	}
	for range r.GetCount() {
		relation, position := relationKey(txn.DecodeKey(r)), txn.DecodePosition(r)
		e.rows.deletions[relation], e.rows.tombstones[relation] = position, position
	}
	for range r.GetCount() {
		e.restoreChain(now, r, &private)
	}
	for range r.GetCount() {
		if err := e.restoreTransaction(now, r, &private); err != nil {
			return err
		}
	}
	for range r.GetCount() {
		entry := &outboxEntry{inputs: decodeSharedInputs(r, e.Self)}
		entry.writers = codec.GetList(r, func(r *codec.Reader) int { return int(r.GetUint()) })
		e.addOutboxEntry(entry)
	}
	if err := errors.Join(r.Err(), private.Finish()); err != nil {
		return fmt.Errorf("shard checkpoint: %w", err)
	}
	e.getPeer(e.Self).notice = e.buildNotice()
	// Deciding comes last, because an abort resolves the versions above its placeholders.
	for _, t := range slices.Collect(e.iteratePending) {
		e.decide(t)
	}
	return nil
}

func (e *Engine) restoreChain(now txn.Time, r, private *codec.Reader) {
	key := txn.DecodeKey(r)
	var c *chain
	for range r.GetCount() {
		v := version{Version: storage.Version{Position: txn.DecodePosition(r)}}
		if r.GetBool() {
			v.Row, v.Personal = bytes.Clone(r.GetBytes()), bytes.Clone(private.GetBytes())
		} else {
			v.unresolved = &unresolvedVersion{deltas: codec.GetList(r, func(r *codec.Reader) row.Delta {
				return row.Delta{Field: int(r.GetUint()), Amount: r.GetInt()}
			})}
		}
		if c == nil {
			c = e.rows.addChain(key, v.Version, now)
			continue
		}
		if c.versions = append(c.versions, v); v.unresolved == nil {
			c.resolvedCount++
		}
	}
}

func (e *Engine) restoreTransaction(now txn.Time, r, private *codec.Reader) error {
	position, encoded := txn.DecodePosition(r), r.GetBytes()
	record, err := txn.DecodeRecord(encoded)
	if err != nil {
		return fmt.Errorf("pending record at %v in shard checkpoint: %w", position, err)
	}
	t := e.newTransaction(position, &record, encoded)
	if t == nil {
		return fmt.Errorf("pending record at %v in shard checkpoint belongs to other nodes: the node list changed", position)
	}
	t.accepted, t.section = txn.HomeSet(r.GetUint()), private.GetBytes()
	for home := range txn.HomeSet(r.GetUint()).All() {
		if err := e.install(t, home, now); err != nil {
			return err
		}
		if record.IsCrossBorder() {
			e.homes[home].uncertified = append(e.homes[home].uncertified, t)
		}
	}
	e.track(t)
	return nil
}
