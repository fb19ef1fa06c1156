package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// This file is what package hometransfer needs from an Engine to copy the rows of a home between regions.

// transferState is one home's part in transfers. The caller restores it after a restart.
type transferState struct {
	// readableFrom is the frontier below which the home's rows match no position. Only the Engine changes it.
	readableFrom txn.Seal
	// pinnedTime, unless 0, is the time of a seal whose versions are not collected.
	pinnedTime atomic.Int64
}

// RelationDeletion is the newest deletion of a row of one relation.
type RelationDeletion struct {
	Relation txn.RelationID
	Position txn.Position
}

// Encode appends d.
func (d RelationDeletion) Encode(w *codec.Writer) {
	w.PutUint(uint64(d.Relation))
	d.Position.Encode(w)
}

// DecodeRelationDeletion consumes a RelationDeletion.
func DecodeRelationDeletion(r *codec.Reader) RelationDeletion {
	return RelationDeletion{Relation: txn.RelationID(r.GetUint()), Position: txn.DecodePosition(r)}
}

// DetachedSeal is above every frontier.
var DetachedSeal = txn.Seal{Era: math.MaxUint32}

// IsDetached reports whether SetReadableFrom was last given DetachedSeal for home.
func (e *Engine) IsDetached(home txn.Home) bool {
	return e.homes[home].transfer.readableFrom == DetachedSeal
}

// IsReplacedFrom reports whether a finished copy has replaced the rows of home by those at a seal in era or later.
func (e *Engine) IsReplacedFrom(home txn.Home, era txn.Era) bool {
	return !e.IsDetached(home) && e.homes[home].transfer.readableFrom.Era >= era
}

// SetReadableFrom makes the reads of home wait, and withholds its digest, while its frontier is below seal.
// Reads below seal then fail.
func (e *Engine) SetReadableFrom(home txn.Home, seal txn.Seal) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	engine.rows.latch.beginWrite()
	defer engine.rows.latch.endWrite()
	engine.transfer.readableFrom = seal
}

// IsImporting reports whether home's frontier is below the seal given to SetReadableFrom.
func (e *nodeState) IsImporting(home txn.Home) bool {
	return e.GetFrontier(home).Less(e.homes[home].transfer.readableFrom)
}

// PinVersions keeps home readable at every position from sealTime on. 0 ends that.
func (e *Engine) PinVersions(home txn.Home, sealTime txn.Time) {
	e.homes[home].transfer.pinnedTime.Store(int64(sealTime))
}

// limitHorizon lowers the horizon of collection to the pinned time.
func (s *transferState) limitHorizon(horizon txn.Time) txn.Time {
	pinnedTime := txn.Time(s.pinnedTime.Load())
	if pinnedTime == 0 {
		return horizon
	}
	// A seal of an earlier era may have a time a little above the start of the next.
	return min(horizon, pinnedTime.Add(-txn.MaxRecordLifetime))
}

// HasInstalledAll reports whether home's frontier has reached every batch that was appended.
func (e *Engine) HasInstalledAll(home txn.Home) bool {
	return e.GetFrontier(home) == e.evidence.GetFrontier(home)
}

// ListPendingLinks returns, by home, the homes of the unfinished distributed transactions that it has installed or may install now.
func (e *Engine) ListPendingLinks() []txn.HomeSet {
	links := make([]txn.HomeSet, len(e.homes))
	for t := range e.iteratePending {
		for home := range t.released.All() {
			links[home] |= t.record.Homes
		}
	}
	return links
}

// ListBlockedTimes returns, by home, the time of the oldest record in its log that names another home whose
// log this node has only up to more than maxLag before it, or txn.NoDeadline. lagging is those other homes.
func (e *Engine) ListBlockedTimes(maxLag time.Duration) (times []txn.Time, lagging txn.HomeSet) {
	isLagging := false
	for home := range e.localHomes.All() {
		isLagging = isLagging || e.newestTrackedTime.Sub(e.evidence.GetFrontier(home).Time) > maxLag
	}
	if !isLagging {
		e.blockedTimes = nil
		return slices.Repeat([]txn.Time{txn.NoDeadline}, len(e.homes)), 0
	}
	if !e.blockedLimiter.tryStartScan(e.ranAt, &e.scheduler) && e.blockedTimes != nil {
		return e.blockedTimes, e.laggingHomes
	}
	times = slices.Repeat([]txn.Time{txn.NoDeadline}, len(e.homes))
	for t := range e.iteratePending {
		for missing := range (t.record.Homes &^ t.accepted).All() {
			if t.position.Time.Sub(e.evidence.GetFrontier(missing).Time) > maxLag {
				lagging = lagging.With(missing)
				for home := range t.accepted.All() {
					times[home] = min(times[home], t.position.Time)
				}
			}
		}
	}
	e.blockedTimes, e.laggingHomes = times, lagging
	return times, lagging
}

// DiscardTransactions ends, without executing them, the transactions of home at or below seal, and calls
// visit for each. The rows that they would have written must be replaced afterwards. The calls for homes that share
// transactions must be inside one PauseHomes, or a transaction could execute in between without those writes.
func (e *Engine) DiscardTransactions(home txn.Home, seal txn.Seal, visit func(*txn.Header)) {
	e.PauseHomes(func() {
		e.decodings = slices.DeleteFunc(e.decodings, func(d *decoding) bool {
			isDiscarded := d.home == home && seal.Covers(d.position)
			if isDiscarded {
				visit(&d.header)
			}
			return isDiscarded
		})
		for _, record := range e.takeDeferredRecords(func(record *deferredRecord) bool {
			return record.header.Homes.Contains(home) && seal.Covers(record.position)
		}) {
			visit(&record.header)
		}
		engine := e.homes[home]
		engine.runUnlessStopped(func() error { return engine.discardTransactions(seal, visit) })
		for t := range e.iteratePending {
			if t.record.Homes.Contains(home) && seal.Covers(t.position) {
				visit(&t.record.Header)
				e.discardDistributed(t)
			}
		}
		e.drainMailboxes()
	})
}

// discardDistributed is called while the homes are paused.
func (e *Engine) discardDistributed(t *transaction) {
	// A heap or a Job may still hold the transactions, so they must not be reused.
	e.markConcluded(t)
	t.hasWaited, t.status = true, 0
	for _, p := range t.parts {
		if !t.unfinished.Contains(p.home) {
			continue
		}
		if p.local != nil {
			p.local.hasWaited = true
		}
		p.isSliced = false
		e.sendCommand(p.home, 0, p.conclude)
	}
	if t.unfinished == 0 {
		e.finishDistributed(t)
	}
}

// discardTransactions leaves the parts of distributed transactions to the Engine.
func (e *homeEngine) discardTransactions(seal txn.Seal, visit func(*txn.Header)) error {
	if err := e.admitArrivals(math.MaxInt); err != nil {
		return err
	}
	if err := e.admitQueued(); err != nil {
		return err
	}
	for _, t := range slices.Collect(e.iteratePending) {
		if t.part == nil && seal.Covers(t.position) {
			if !t.isSweep() && !t.isDetached() {
				visit(&t.record.Header)
			}
			t.hasWaited = true
			e.finish(t)
		}
	}
	return nil
}

// GetWindowEnd returns the last seal of the digest window that holds seal.
func GetWindowEnd(seal txn.Seal) txn.Seal {
	seal = getWindowStart(seal)
	seal.Time = seal.Time.Add(digestWindow) - 1
	return seal
}

// SumWritesThrough returns the digest of home's writes at or below seal, for which HasFinishedThrough
// holds. It fails if they cannot be told from later ones.
func (e *Engine) SumWritesThrough(home txn.Home, seal txn.Seal) (sum uint64, isKnown bool) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	digest, limit := engine.digest.Digest, GetWindowEnd(seal)
	isSeparate := limit == seal || engine.frontier == seal
	limit.Time++
	digest.FinalBelow = limit
	sum, isKnown = digest.SumBelow(limit)
	return sum, isKnown && isSeparate
}

// ResetDigest makes sum the digest of home's writes at or below seal, and forgets all others.
func (e *Engine) ResetDigest(home txn.Home, seal txn.Seal, sum uint64) {
	start := GetWindowEnd(seal)
	start.Time++
	e.homes[home].digest = digestHistory{Digest: Digest{Base: DigestWindow{Start: start, Sum: sum}}}
}

// ListDeletions returns the newest deletion in each relation of home, as far as seal.
func (e *Engine) ListDeletions(home txn.Home, seal txn.Seal) []RelationDeletion {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	var deletions []RelationDeletion
	for _, relation := range slices.Sorted(maps.Keys(engine.rows.relations)) {
		if key, position := relation.buildPrefix(), engine.rows.relations[relation].deletion; position != (txn.Position{}) {
			deletions = append(deletions, RelationDeletion{Relation: key.GetRelation(), Position: txn.MinPosition(position, seal.GetLastPosition())})
		}
	}
	return deletions
}

// AddDeletions records deletions in home that this node did not execute.
func (e *Engine) AddDeletions(home txn.Home, deletions []RelationDeletion) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	engine.rows.latch.beginWrite()
	defer engine.rows.latch.endWrite()
	for _, deletion := range deletions {
		state := engine.rows.openRelation(txn.NewKey(home, deletion.Relation))
		state.tombstone, state.deletion = txn.MaxPosition(state.tombstone, deletion.Position), txn.MaxPosition(state.deletion, deletion.Position)
	}
}

// FindFirstRelation returns the part of span, which has one home, that lies in the first relation in which this node may have
// rows, since a scan covers only one. The result is empty, and ends where span does, if there is none.
func (e *Engine) FindFirstRelation(span txn.Span) (txn.Span, error) {
	if span.IsEmpty() {
		return txn.Span{Start: span.End, End: span.End}, nil
	}
	engine := e.lockHome(span.Start.GetHome())
	defer engine.mutex.Unlock()
	return engine.findFirstRelation(span)
}

func (e *homeEngine) findFirstRelation(span txn.Span) (txn.Span, error) {
	first := span.End
	err := e.Storage.Scan(span, false, false, func(stored storage.KeyVersion) bool {
		first = getRelationKey(stored.Key).buildPrefix()
		return false
	})
	e.rows.latch.beginRead()
	defer e.rows.latch.endRead()
	for relation := range e.rows.relations {
		if prefix := relation.buildPrefix(); bytes.Compare(prefix.GetPrefixEnd(), span.Start) > 0 && bytes.Compare(prefix, first) < 0 {
			first = prefix
		}
	}
	if bytes.Equal(first, span.End) {
		return txn.Span{Start: span.End, End: span.End}, err
	}
	part := txn.NewPrefixSpan(first)
	if bytes.Compare(part.Start, span.Start) < 0 {
		part.Start = span.Start
	}
	if bytes.Compare(part.End, span.End) > 0 {
		part.End = span.End
	}
	return part, err
}

// ReplaceRows makes rows, which are as of seal, the only rows of this node in span whose buckets satisfy
// isCovered. No pending transaction may be installed in the home of span.
func (e *Engine) ReplaceRows(span txn.Span, isCovered func(txn.Bucket) bool, seal txn.Seal, rows []storage.KeyVersion) error {
	if len(span.Start) == 0 || !e.localHomes.Contains(span.Start.GetHome()) {
		return fmt.Errorf("replaced rows start at key %x, which is in no home", []byte(span.Start))
	}
	engine := e.lockHome(span.Start.GetHome())
	defer engine.mutex.Unlock()
	defer engine.publishOutput(false)
	return engine.replaceRows(span, isCovered, seal, rows)
}

func (e *homeEngine) replaceRows(span txn.Span, isCovered func(txn.Bucket) bool, seal txn.Seal, rows []storage.KeyVersion) error {
	replacements := map[string]storage.Version{}
	for _, replacement := range rows {
		replacements[string(replacement.Key)] = replacement.Version
	}
	var changes []storage.KeyVersion
	compareRow := func(newest *versionlog.Entry, current storage.KeyVersion) bool {
		if newest != nil {
			current.Version = newest.GetVersion()
		}
		switch replacement, exists := replacements[string(current.Key)]; {
		case !exists && current.Row != nil && isCovered(current.Key.GetBucket()) && e.ownsKey(seal.Era, current.Key):
			changes = append(changes, storage.KeyVersion{Key: current.Key, Version: storage.Version{Position: seal.GetLastPosition()}})
		case exists && current.Position == replacement.Position && bytes.Equal(current.Row, replacement.Row):
			delete(replacements, string(current.Key))
		}
		return true
	}
	for !span.IsEmpty() {
		part, err := e.findFirstRelation(span)
		if err == nil && !part.IsEmpty() {
			err = e.rows.scan(part, false, false, compareRow)
		}
		if span.Start = part.End; err != nil {
			return err
		}
	}
	for _, replacement := range rows {
		if _, isChanged := replacements[string(replacement.Key)]; isChanged && e.ownsKey(seal.Era, replacement.Key) {
			changes = append(changes, replacement)
		}
	}
	for i := range changes {
		e.rows.write(changes[i].Key, e.rows.log.ComputeHash(changes[i].Key), &changes[i].Version)
	}
	return nil
}

// checkImportedRead answers a read that the rows of an imported home cannot serve, and reports whether it has.
func (e *homeEngine) checkImportedRead(request *ReadRequest) (result ReadResult, isAnswered bool) {
	switch {
	case e.frontier.Less(e.transfer.readableFrom):
		return ReadResult{Status: ReadBehind}, true
	case request.Mode != ReadGuessing && request.Position.GetSeal().Less(e.transfer.readableFrom):
		// The versions in a gap never reached this node.
		return ReadResult{Status: ReadTooOld, Position: e.frontier.GetLastPosition()}, true
	}
	return ReadResult{}, false
}
