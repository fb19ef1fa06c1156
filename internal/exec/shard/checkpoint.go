package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Snapshot is the state of an Engine between two calls of its methods. It does not wait for pending
// transactions: it holds them, with the versions that they may still read.
type Snapshot struct {
	changes []versionlog.Changes // by home
	// public precedes the pinned keys, and private follows them.
	public, private codec.Writer
	pins            []*pinnedKeys // by home
	pending         []pendingRecord
	copies          []purge.Copy
	encodeOutbox    func(*codec.Writer)
	epoch           uint64
	notice          checkpointNotice
}

// pendingRecord is a pending transaction in a Snapshot. encoded may be large, so only Snapshot.Encode copies it.
type pendingRecord struct {
	position            txn.Position
	encoded             []byte
	accepted, installed txn.HomeSet
	verdicts            Verdicts
	isDetached          bool
}

func (r pendingRecord) encode(w *codec.Writer) {
	r.position.Encode(w)
	w.PutBytes(r.encoded)
	encodeAccepted(w, r.accepted, r.verdicts)
	if r.isDetached {
		r.installed = r.installed.With(detachedFlag)
	}
	w.PutUint(uint64(r.installed))
}

func (s *Snapshot) addPending(record pendingRecord, section personal.Values) {
	s.pending = append(s.pending, record)
	s.private.PutBytes(section)
	if found, isCopy := purge.FindCopy(section, record.position); isCopy {
		s.copies = append(s.copies, found)
	}
}

func (s *Snapshot) addArrival(home txn.Home, next *arrival) {
	s.addPending(pendingRecord{position: next.position, encoded: next.encoded, accepted: txn.NewHomeSet(home)}, next.section)
}

// TakeSnapshot starts a checkpoint of all homes, which it pauses to list the pending transactions. The
// caller stores it and calls FinishCheckpoint before it takes another.
//
// It returns nil if a transaction has installed part of its writes, or a home has failed. No other transaction then starts
// to install slices, and the caller must repeat the call until it succeeds.
func (e *Engine) TakeSnapshot() (snapshot *Snapshot) {
	e.collectOutputs()
	if e.isSnapshotAwaited && e.isInstallingSlices() {
		return nil
	}
	e.PauseHomes(func() {
		e.isSnapshotAwaited = e.isInstallingSlices()
		if !e.isSnapshotAwaited && e.failure == nil {
			snapshot = e.captureState()
		}
	})
	return snapshot
}

func (e *Engine) isInstallingSlices() bool {
	count := e.installingCount
	for home := range e.links {
		count += e.links[home].summary.installingCount
	}
	return count > 0
}

func (e *Engine) captureState() *Snapshot {
	e.snapshotCount++
	snapshot := &Snapshot{encodeOutbox: e.outbox.capture(), epoch: e.snapshotCount, notice: e.buildNotice()}
	w := &snapshot.public
	e.evidence.Encode(w)
	for _, home := range e.homes {
		snapshot.changes = append(snapshot.changes, home.takeChanges())
		home.frontier.Encode(w)
		w.PutInt(int64(home.rows.foldedTime))
		home.digest.Base.Encode(w)
		codec.PutList(w, home.digest.Windows, DigestWindow.Encode)
	}
	e.encodeJoinedList(w, (*homeEngine).encodeTombstones)
	snapshot.pending = make([]pendingRecord, 0, e.GetStatistics().PendingCount)
	e.capturePending(snapshot)
	e.unsavedInputBytes = 0
	e.publishHomes()
	e.owePins(snapshot)
	return snapshot
}

// TakeEmptySnapshot returns the Snapshot of a node that has appended the same batches, and has never owned a bucket. Only
// its Encode may be called.
func (e *Engine) TakeEmptySnapshot() *Snapshot {
	empty := NewEngine(Config{Self: e.Self, Topology: e.Topology})
	empty.evidence = e.evidence
	for _, home := range empty.homes {
		home.setFrontier(e.GetFrontier(home.home))
	}
	return empty.TakeSnapshot()
}

// encodeJoinedList appends one list with the elements that encode appends and counts for each home.
func (e *Engine) encodeJoinedList(w *codec.Writer, encode func(*homeEngine, *codec.Writer) (count int)) {
	var elements codec.Writer
	count := 0
	for _, home := range e.homes {
		count += encode(home, &elements)
	}
	w.PutCount(count)
	*w = append(*w, elements...)
}

func (e *homeEngine) takeChanges() versionlog.Changes {
	e.sliced, e.mailbox.input.otherUnsaved = unsavedSize{}, unsavedChanges{}
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	e.rows.sealGeneration()
	e.updateRecording()
	e.rows.recorder.MarkCheckpoint()
	return e.rows.log.TakeChanges()
}

// capturePending adds each unfinished record once, wherever it is.
func (e *Engine) capturePending(snapshot *Snapshot) {
	for t := range e.iteratePending {
		var installed txn.HomeSet
		for _, p := range t.parts {
			if p.local != nil && p.local.isInstalled() {
				installed = installed.With(p.home)
			}
		}
		snapshot.addPending(pendingRecord{position: t.position, encoded: t.encoded, accepted: t.accepted, installed: installed, verdicts: t.verdicts}, t.section)
	}
	for _, record := range e.deferred.records {
		snapshot.addPending(record.pendingRecord, record.section)
	}
	for _, d := range e.decodings {
		snapshot.addArrival(d.home, &d.arrival)
	}
	for _, home := range e.homes {
		home.capturePending(snapshot)
	}
	snapshot.notice.purgePoint = snapshot.notice.purgePoint.ExcludeCopies(snapshot.copies)
}

// capturePending leaves out the parts that are not detached.
func (e *homeEngine) capturePending(snapshot *Snapshot) {
	for t := range e.iteratePending {
		record := pendingRecord{position: t.position, encoded: t.encoded, accepted: e.localHomes}
		if t.isInstalled() {
			record.installed = e.localHomes
		}
		if t.isDetached() {
			e.captureDetached(snapshot, record, detachment{t.verdicts, t.section})
		} else if t.part == nil {
			snapshot.addPending(record, t.section)
		}
	}
	for _, record := range e.queue.listRecords() {
		snapshot.addArrival(e.home, record.buildArrival())
	}
	for _, batch := range e.arrivals {
		for i := range batch.records {
			if next := &batch.records[i]; next.isDetached() {
				e.captureDetached(snapshot, pendingRecord{position: next.position, encoded: next.encoded, accepted: e.localHomes}, next.part.detachment)
			} else if next.part == nil {
				snapshot.addArrival(e.home, next)
			}
		}
	}
}

// encodeTombstones stores each relation's newest deletion. A restart forgets the versions, so they
// all count as collected.
func (e *homeEngine) encodeTombstones(w *codec.Writer) (count int) {
	relations := slices.DeleteFunc(slices.Sorted(maps.Keys(e.rows.relations)), func(relation relationKey) bool {
		return e.rows.relations[relation].deletion == txn.Position{}
	})
	for _, relation := range relations {
		w.PutBytes(relation.buildPrefix())
		e.rows.relations[relation].deletion.Encode(w)
	}
	return len(relations)
}

// ListRows returns the newest resolved version of each key that changed since the previous Snapshot. It
// does not touch the Engine, so it may run on another goroutine.
func (s *Snapshot) ListRows() []storage.KeyVersion { return versionlog.ListRows(s.changes...) }

// Encode appends the state other than the rows. It may run on any goroutine, outside
// Engine.PauseHomes. It returns the part of the state that holds personal values.
func (s *Snapshot) Encode(w *codec.Writer) (personalState []byte) {
	*w = append(*w, s.public...)
	var private codec.Writer
	s.encodePins(w, &private)
	s.notice.complete()
	codec.PutList(w, s.pending, pendingRecord.encode)
	s.encodeOutbox(w)
	return append(private, s.private...)
}

// FinishCheckpoint records that snapshot is durable.
func (e *Engine) FinishCheckpoint(snapshot *Snapshot) {
	epoch := snapshot.epoch
	for home := range e.localHomes.All() {
		e.sendCommand(home, 0, func(engine *homeEngine) error {
			engine.rows.latch.beginWrite()
			defer engine.rows.latch.endWrite()
			engine.rows.durableEpoch = epoch
			return nil
		})
	}
	snapshot.notice.complete()
	e.getPeer(e.Self).notice = snapshot.notice
}

// Restore consumes what Snapshot.Encode appended. e is new, and its Storage holds that checkpoint.
// DecodeStoredState reads the same format.
func (e *Engine) Restore(r *codec.Reader, personalState []byte) error {
	private := codec.NewReader(personalState)
	e.evidence.Restore(r)
	for _, home := range e.homes {
		home.setFrontier(txn.DecodeSeal(r))
		e.links[home.home].released, e.links[home.home].needsTurn = home.frontier, true
		home.rows.foldedTime = txn.Time(r.GetInt())
		home.rows.collectedTime = home.rows.foldedTime
		home.digest.Base, home.digest.Windows = DecodeDigestWindow(r), codec.GetList(r, DecodeDigestWindow)
	}
	// The checkpoint omits personal values of superseded versions, so no snapshot may read those.
	e.homes[e.region].rows.collectedTime = e.homes[e.region].frontier.Time
	for range r.GetCount() {
		key, rows := e.decodeStoredKey(r)
		relation := rows.openRelation(key)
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
	if string(personalState) == txn.LostValue {
		// The personal files are lost, and each list has been read as empty.
		private = codec.NewReader(nil)
	}
	if err := errors.Join(r.Err(), private.Finish()); err != nil {
		return fmt.Errorf("shard checkpoint: %w", err)
	}
	restored := Snapshot{notice: e.buildNotice()}
	e.capturePending(&restored)
	restored.notice.complete()
	e.getPeer(e.Self).notice = restored.notice
	e.needsDecisions = true
	return nil
}

// decodeStoredKey consumes a key, and returns it with the rows of its home.
func (e *Engine) decodeStoredKey(r *codec.Reader) (txn.Key, *versionStore) {
	key := txn.DecodeKey(r)
	if int(key.GetHome()) >= len(e.homes) {
		r.Fail()
		key = txn.NewKey(0, 0)
	}
	return key, e.homes[key.GetHome()].rows
}

func (e *Engine) restoreVersions(r, private *codec.Reader) {
	key, rows := e.decodeStoredKey(r)
	hash := rows.log.ComputeHash(key)
	var newest *versionlog.Entry
	for range r.GetCount() {
		newest = rows.log.Fill(key, hash, &storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes(), Personal: private.GetBytes()})
	}
	if newest == nil {
		r.Fail()
		return
	}
	rows.listKey(key)
	rows.noteWriteTime(newest.GetPosition().Time)
	for range r.GetCount() {
		add := decodeStoredAdd(r)
		rows.openChain(key, hash, newest).insert(pendingVersion{position: add.Position, deltas: add.Deltas})
	}
}

func (e *Engine) restoreTransaction(r, private *codec.Reader) error {
	position := txn.DecodePosition(r)
	t, err := e.decodeTransaction(r.GetBytes())
	if err != nil {
		return fmt.Errorf("pending record at %v in shard checkpoint: %w", position, err)
	}
	if t.record.Homes&^e.Topology.GetHomes() != 0 || !e.Topology.HasNode(t.record.ID.Origin) {
		return fmt.Errorf("pending record at %v in shard checkpoint names an unknown home or node: %w", position, codec.ErrCorrupt)
	}
	next := arrival{position: position, encoded: t.encoded, section: private.GetBytes()}
	accepted, verdicts := decodeAccepted(r)
	installed, isDetached := decodeInstalled(r)
	if accepted == 0 || accepted&^t.record.Homes != 0 || installed&^accepted != 0 {
		return fmt.Errorf("pending record at %v in shard checkpoint is accepted or installed outside its homes: %w", position, codec.ErrCorrupt)
	}
	if t.position = position; e.Defect != ForgetVerdicts {
		t.verdicts = verdicts
	}
	if isDetached {
		defer e.reuse(t)
		if e.Defect == RepeatFinishedParts {
			accepted = t.record.Homes
		}
		return e.restoreDetached(&next, accepted, installed, verdicts)
	}
	if position.Era > e.Eras.GetNewestEra() {
		return e.deferRecord(pendingRecord{position: position, encoded: t.encoded, accepted: accepted, verdicts: t.verdicts}, next.section)
	}
	selected := e.planRoute(t)
	if selected == routeDistributed {
		for home := range installed.All() {
			e.markReleased(t, home)
		}
		e.trackDistributed(t)
	}
	for home := range accepted.All() {
		if selected == routeDistributed && !e.accept(t, home, &next) {
			if !installed.Contains(home) {
				continue
			}
			next.part = t.addPart(home)
		}
		hasPart := false
		if selected != routeNone {
			next.isInstalled = installed.Contains(home)
			hasPart, err = e.homes[home].restoreArrival(&next)
		}
		if err != nil {
			return err
		}
		// A record that was not decoded yet may turn out to have no part on this node.
		if !hasPart && (installed != 0 || t.record.IsCrossBorder()) {
			return fmt.Errorf("pending record at %v in shard checkpoint belongs to other nodes: the node list changed", position)
		}
	}
	if selected != routeDistributed {
		e.reuse(t)
	}
	return nil
}

func (e *homeEngine) restoreArrival(next *arrival) (hasPart bool, _ error) {
	t, err := e.admit(next)
	if t != nil && next.isInstalled {
		// A logged input may be the write of a lower transaction that has not been restored yet.
		for i := range t.keys {
			t.keys[i].hasLoggedInput = false
		}
		err = e.install(t)
		e.scheduleIfCommitted(t)
	}
	return t != nil, err
}
