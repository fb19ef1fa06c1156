package shard

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// arrival is a record on its way to a home.
type arrival struct {
	position txn.Position
	encoded  []byte
	section  personal.Values
	// part is set if the record is a distributed transaction.
	part *part
	// planned is set if a Job has done the work of homeEngine.planArrival.
	planned *transaction
	// isInstalled is set if the record is not to be held, because the frontier has reached it.
	isInstalled bool
}

// arrivalBatch is records of which floor covers none.
type arrivalBatch struct {
	floor   txn.Seal
	records []arrival
}

// route says who on a node handles a record.
type route uint8

const (
	// routeNone means that the node has no part in the record.
	routeNone route = iota
	routeHome
	routeDistributed
)

// Append takes this node's slice of the next committed batch of a region's stream. sections is nil
// or parallel to batch.Entries. Run then executes what has become possible.
func (e *Engine) Append(stream txn.Stream, batch *txn.Batch, sections [][]byte) error {
	arrivals := arrivalBatch{floor: e.evidence.GetFrontier(stream.Home), records: make([]arrival, 0, len(batch.Entries))}
	newestEra := e.Eras.GetNewestEra()
	for i, entry := range batch.Entries {
		next := arrival{position: txn.NewLocalPosition(batch.Seal, stream, entry.Index), encoded: entry.Record}
		if sections != nil {
			next.section = sections[i]
		}
		isForHome, err := e.routeRecord(stream.Home, &next, newestEra)
		if err != nil {
			return fmt.Errorf("record %d of batch %d in stream %v: %w", entry.Index, batch.Sequence, stream, err)
		}
		if isForHome {
			arrivals.records = append(arrivals.records, next)
		}
	}
	e.countAppended(stream.Home, len(batch.Entries))
	e.addVerdicts(stream.Home, batch.Verdicts)
	e.sendArrivals(stream.Home, arrivals)
	e.links[stream.Home].seals[stream.Partition] = batch.Seal
	e.evidence.Observe(stream, batch)
	e.links[stream.Home].hasNewEvidence = true
	if batch.Seal.Era > arrivals.floor.Era && e.evidence.GetFrontier(stream.Home).Era > max(arrivals.floor.Era, e.Eras.GetNewestEra()) {
		e.links[stream.Home].eraEnds = append(e.links[stream.Home].eraEnds, arrivals.floor)
	}
	return nil
}

// routeRecord completes next, which the log of home has accepted, and reports whether that home must be sent it now.
func (e *Engine) routeRecord(home txn.Home, next *arrival, newestEra txn.Era) (isForHome bool, err error) {
	isResolved, header := txn.IsResolvedRecord(next.encoded), txn.Header{Homes: txn.NewHomeSet(home)}
	if !isResolved {
		if header, err = txn.PeekHeader(next.encoded); err != nil {
			return false, err
		}
	}
	if header.IsCrossBorder() {
		// It may be in an earlier era than its batch.
		next.position = header.Position
	}
	switch {
	case next.position.Era > newestEra:
		return false, e.deferArrival(home, next)
	case !header.IsCrossBorder() && e.tryStartDecoding(home, *next):
		return false, nil
	case isResolved:
		return !e.links[home].released.Covers(next.position), nil
	}
	t := e.transactions[next.position]
	if t == nil {
		if e.isPassed(header.Homes, next.position) {
			return false, nil
		}
		if t, err = e.decodeTransaction(next.encoded); err != nil {
			return false, err
		}
		t.position = next.position
		if selected := e.planRoute(t); selected != routeDistributed {
			e.reuse(t)
			return selected == routeHome, nil
		}
		e.trackDistributed(t)
	}
	if t.isConcluded() || t.accepted.Contains(home) {
		return false, nil
	}
	return e.accept(t, home, next), nil
}

// isPassed reports whether one of homes has been released through position. A record there that is not pending is then
// finished or aborted.
func (e *Engine) isPassed(homes txn.HomeSet, position txn.Position) bool {
	for home := range homes.All() {
		if e.links[home].released.Covers(position) {
			return true
		}
	}
	return false
}

// planRoute returns the route of t, which has its record and position, and prepares t if it is distributed. A Job may call it.
func (e *Engine) planRoute(t *transaction) route {
	members := e.getZoneMap(t.position.Era).Members
	switch {
	case len(members) == 1 && members[0] != e.Self:
		return routeNone
	case t.record.IsResolved || len(members) == 1 && !t.record.IsCrossBorder():
		return routeHome
	}
	e.assignOwners(t)
	if len(members) > 1 {
		plan := e.planExchange(t)
		switch {
		case !slices.Contains(plan.readers, e.Self):
			return routeNone
		case len(plan.readers) > 1:
			t.exchange = plan
		case !t.record.IsCrossBorder():
			return routeHome
		}
	}
	t.allocateInputs()
	return routeDistributed
}

func (e *Engine) sendArrivals(home txn.Home, arrivals arrivalBatch) {
	if len(arrivals.records) == 0 {
		return
	}
	link, byteCount := &e.links[home], arrivals.measureBytes()
	link.sentCount, link.sentBytes = link.sentCount+len(arrivals.records), link.sentBytes+byteCount
	e.updateInput(home, byteCount/encodedKeyBytes, func(input *homeInput) { input.arrivals = append(input.arrivals, arrivals) })
}

// measureBytes returns the size of the records that the home must decode.
func (b *arrivalBatch) measureBytes() (byteCount int) {
	for i := range b.records {
		if b.records[i].planned == nil {
			byteCount += len(b.records[i].encoded)
		}
	}
	return byteCount
}

// admitArrivals decodes and holds whole batches, until they exceed maxKeyCount. So a backlog stays in its compact
// encoding, and each record is executed while it is in the processor's cache.
func (e *homeEngine) admitArrivals(maxKeyCount int) error {
	batchCount := 0
	for firstBytes := e.admittedBytes; batchCount < len(e.arrivals) && (e.admittedBytes-firstBytes)/encodedKeyBytes <= maxKeyCount; batchCount++ {
		batch := &e.arrivals[batchCount]
		prefetchArrivals(batch.records)
		for i := range batch.records {
			if next := i + prefetchTransactionCount; next < len(batch.records) {
				prefetchElements(batch.records[next].encoded)
			}
			isQueued, err := e.tryEnqueue(&batch.records[i])
			if !isQueued && err == nil {
				_, err = e.admit(&batch.records[i])
			}
			if err != nil {
				return err
			}
		}
		e.admittedCount, e.admittedBytes = e.admittedCount+len(batch.records), e.admittedBytes+batch.measureBytes()
	}
	e.arrivals = slices.Delete(e.arrivals, 0, batchCount)
	return nil
}

// admit starts tracking a record. It returns nil if the home has nothing to do for it.
func (e *homeEngine) admit(next *arrival) (t *transaction, err error) {
	if next.part != nil && next.part.state == partCanceled {
		return nil, nil
	}
	t = next.planned
	if t == nil {
		t, err = e.decodeArrival(next)
		if err != nil {
			return nil, fmt.Errorf("record at %v: %w", next.position, err)
		}
		t.position = next.position
		hasPart := e.planArrival(t)
		if t.verdicts.Homes.Contains(e.home) || t.isDetached() {
			if hasPart, err = e.planVerdict(t, next.isInstalled); err != nil {
				return nil, fmt.Errorf("verdict at %v: %w", next.position, err)
			}
		}
		if !hasPart {
			e.reuse(t)
			return nil, nil
		}
	}
	if t.position, t.encoded = next.position, next.encoded; !t.isDetached() {
		t.section, t.part = next.section, next.part
	}
	if t.part != nil {
		t.part.local = t
	}
	if e.hasManyKeys(t) {
		e.largeCount++
	}
	t.chargedBytes = e.estimatePendingBytes(len(t.encoded)+len(t.section), len(t.keys))
	e.pendingMemory.add(t, t.chargedBytes)
	e.track(t)
	if !next.isInstalled {
		e.held.push(t)
		e.noteUncheckedKeys(t)
	}
	return t, nil
}

func (e *homeEngine) decodeArrival(next *arrival) (*transaction, error) {
	p := next.part
	if p != nil && !p.isCrossBorder {
		t := takeFree(&e.free)
		t.shareRecord(p.distributed)
		return t, nil
	}
	t, err := e.decodeTransaction(next.encoded)
	switch {
	case next.isDetached():
		e.applyDetachment(t, &p.detachment)
	case p != nil:
		t.inputs.Keys, t.verdicts = p.inputs, p.verdicts
	}
	return t, err
}

// planArrival prepares t, whose record is decoded, and reports whether this node has a part in it. A Job may call it.
func (e *homeEngine) planArrival(t *transaction) bool {
	e.assignOwners(t)
	for i := range t.keys {
		if t.keys[i].owner == e.Self {
			t.keys[i].hash = e.rows.log.ComputeHash(t.record.Footprint.Keys[i].Key)
		}
	}
	if e.hasManyKeys(t) {
		e.coverWrittenKeys(t)
	}
	if t.inputs.Keys == nil {
		t.allocateInputs()
	}
	return !t.record.IsResolved || e.planResolved(t)
}
