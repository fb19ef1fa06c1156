package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// Snapshot is the state of an Engine between two calls of its methods. It does not wait for pending
// transactions: it holds them, with the versions that they may still read.
type Snapshot struct {
	changes         versionlog.Changes
	public, private codec.Writer
	pending         []pendingRecord
	encodeOutbox    func(*codec.Writer)
	epoch           uint64
	notice          checkpointNotice
}

// pendingRecord is a pending transaction in a Snapshot. encoded may be large, so only Snapshot.Encode copies it.
type pendingRecord struct {
	position            txn.Position
	encoded             []byte
	accepted, installed txn.HomeSet
}

func (r pendingRecord) encode(w *codec.Writer) {
	r.position.Encode(w)
	w.PutBytes(r.encoded)
	w.PutUint(uint64(r.accepted))
	w.PutUint(uint64(r.installed))
}

// PrepareSnapshot reports whether TakeSnapshot may be called now. If not, a transaction has installed part of its
// writes. No other then starts to, and the caller must repeat the call until it succeeds.
func (e *Engine) PrepareSnapshot() bool {
	e.isSnapshotAwaited = e.installingCount > 0
	return !e.isSnapshotAwaited
}

// TakeSnapshot starts a checkpoint, in time proportional to the pending transactions. The caller
// stores it and calls FinishCheckpoint before it takes another.
func (e *Engine) TakeSnapshot() *Snapshot {
	if !e.PrepareSnapshot() {
		panic("shard: TakeSnapshot while a write set is partly installed")
	}
	e.sliced, e.unsavedInputBytes = unsavedSize{}, 0
	snapshot := &Snapshot{encodeOutbox: e.outbox.capture(), epoch: e.rows.log.GetEpoch(), notice: e.buildNotice()}
	e.rows.latch.beginWrite()
	e.rows.sealGenerations()
	e.unsavedInputBytes = 0
	snapshot.changes = e.rows.log.TakeChanges()
	e.rows.latch.endWrite()

	w := &snapshot.public
	e.evidence.Encode(w)
	for home := range e.homes {
		state := &e.homes[home]
		state.frontier.Encode(w)
		w.PutInt(int64(e.rows.homes[home].foldedTime))
		state.digest.Base.Encode(w)
		codec.PutList(w, state.digest.Windows, DigestWindow.Encode)
	}
	e.encodeTombstones(snapshot)
	pins := e.findPins(func(*transaction) bool { return true }, nil)
	copiers := e.findValueCopiers(pins)
	codec.PutList(w, slices.Sorted(maps.Keys(pins)), func(key string, w *codec.Writer) {
		e.encodeVersions(txn.Key(key), pins[key], copiers, w, &snapshot.private)
	})
	snapshot.pending = make([]pendingRecord, 0, e.pending.count)
	for t := range e.iteratePending {
		snapshot.pending = append(snapshot.pending, pendingRecord{t.position, t.encoded, t.accepted, t.installed})
		snapshot.private.PutBytes(t.section)
	}
	return snapshot
}

// encodeTombstones stores each relation's newest deletion. A restart forgets the versions, so they
// all count as collected.
func (e *Engine) encodeTombstones(snapshot *Snapshot) {
	relations := slices.DeleteFunc(slices.Sorted(maps.Keys(e.rows.relations)), func(relation relationKey) bool {
		return e.rows.relations[relation].deletion == txn.Position{}
	})
	codec.PutList(&snapshot.public, relations, func(relation relationKey, w *codec.Writer) {
		w.PutBytes(relation.buildPrefix())
		e.rows.relations[relation].deletion.Encode(w)
	})
}

// encodeVersions stores the versions of key from the one at pin, without the placeholders, which Restore
// installs again.
func (e *Engine) encodeVersions(key txn.Key, pin txn.Position, copiers valueCopiers, public, private *codec.Writer) {
	public.PutBytes(key)
	entries := e.rows.log.ListVersions(key, pin)
	public.PutCount(len(entries))
	for i, entry := range entries {
		version := entry.GetVersion()
		if i+1 < len(entries) && !copiers.mayCopy(key, version.Position, entries[i+1].GetVersion().Position) {
			version.Personal = nil
		}
		version.Position.Encode(public)
		public.PutBytes(version.Row)
		private.PutBytes(version.Personal)
	}
	var adds []pendingVersion
	if c := e.rows.chains[string(key)]; c != nil {
		adds = slices.DeleteFunc(slices.Clone(c.versions), func(v pendingVersion) bool { return v.writer != nil })
	}
	codec.PutList(public, adds, func(v pendingVersion, w *codec.Writer) {
		v.position.Encode(w)
		codec.PutList(w, v.deltas, func(delta row.Delta, w *codec.Writer) {
			w.PutUint(uint64(delta.Field))
			w.PutInt(delta.Amount)
		})
	})
}

// ListRows returns the newest resolved version of each key that changed since the previous Snapshot. It
// does not touch the Engine, so it may run on another goroutine.
func (s *Snapshot) ListRows() []storage.KeyVersion { return s.changes.ListRows() }

// Encode appends the state other than the rows. It does not touch the Engine, so it may run on another
// goroutine. It returns the part of the state that holds personal values.
func (s *Snapshot) Encode(w *codec.Writer) (personalState []byte) {
	*w = append(*w, s.public...)
	codec.PutList(w, s.pending, pendingRecord.encode)
	s.encodeOutbox(w)
	return s.private
}

// FinishCheckpoint records that snapshot is durable.
func (e *Engine) FinishCheckpoint(snapshot *Snapshot) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	e.rows.durableEpoch = snapshot.epoch
	e.getPeer(e.Self).notice = snapshot.notice
}

// Restore consumes what Snapshot.Encode appended. e is new, and its Storage holds that checkpoint.
func (e *Engine) Restore(r *codec.Reader, personalState []byte) error {
	private := codec.NewReader(personalState)
	e.evidence.Restore(r)
	for home := range e.homes {
		state := &e.homes[home]
		e.setFrontier(state, txn.DecodeSeal(r))
		versions := &e.rows.homes[home]
		versions.foldedTime = txn.Time(r.GetInt())
		versions.collectedTime = versions.foldedTime
		state.digest.Base, state.digest.Windows = DecodeDigestWindow(r), codec.GetList(r, DecodeDigestWindow)
	}
	// The checkpoint omits personal values of superseded versions, so no snapshot may read those.
	e.rows.homes[e.region].collectedTime = e.homes[e.region].frontier.Time
	for range r.GetCount() {
		relation := e.rows.openRelation(txn.DecodeKey(r))
		relation.deletion = txn.DecodePosition(r)
		relation.tombstone = relation.deletion
	}
	for range r.GetCount() {
		e.restoreVersions(r, &private)
	}
	for range r.GetCount() {
		if err := e.restoreTransaction(r, &private); err != nil {
			return err
		}
	}
	e.outbox.restore(r, e.LargeInputBytes)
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

func (e *Engine) restoreVersions(r, private *codec.Reader) {
	key := txn.DecodeKey(r)
	hash := e.rows.log.ComputeHash(key)
	var newest *versionlog.Entry
	for range r.GetCount() {
		newest = e.rows.log.Fill(key, hash, &storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes(), Personal: private.GetBytes()})
	}
	if newest == nil || int(key.GetHome()) >= len(e.homes) {
		r.Fail()
		return
	}
	e.rows.listKey(key)
	e.rows.noteWriteTime(key, newest.GetPosition().Time)
	for range r.GetCount() {
		e.rows.openChain(key, hash, newest).insert(pendingVersion{position: txn.DecodePosition(r), deltas: codec.GetList(r, func(r *codec.Reader) row.Delta {
			return row.Delta{Field: int(r.GetUint()), Amount: r.GetInt()}
		})})
	}
}

func (e *Engine) restoreTransaction(r, private *codec.Reader) error {
	position := txn.DecodePosition(r)
	t, err := e.decodeTransaction(r.GetBytes())
	if err != nil {
		return fmt.Errorf("pending record at %v in shard checkpoint: %w", position, err)
	}
	if origin := int(t.record.ID.Origin); t.record.Homes&^e.Topology.GetHomes() != 0 || origin < 1 || origin > e.Topology.GetNodeCount() {
		return fmt.Errorf("pending record at %v in shard checkpoint names an unknown home or node: %w", position, codec.ErrCorrupt)
	}
	t.accepted, t.section = txn.HomeSet(r.GetUint()), private.GetBytes()
	installed := txn.HomeSet(r.GetUint())
	t.position = position
	if !e.planTransaction(t) {
		if installed == 0 && !t.record.IsCrossBorder() {
			return nil // the checkpoint was taken during its decoding
		}
		return fmt.Errorf("pending record at %v in shard checkpoint belongs to other nodes: the node list changed", position)
	}
	if installed&^t.record.Homes != 0 {
		return fmt.Errorf("pending record at %v in shard checkpoint is installed outside its homes: %w", position, codec.ErrCorrupt)
	}
	for home := range installed.All() {
		if err := e.install(t, home); err != nil {
			return err
		}
		if t.record.IsCrossBorder() {
			e.homes[home].uncertified = append(e.homes[home].uncertified, t)
		}
	}
	e.track(t)
	return nil
}
