package shard

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// A small resolved record needs no transaction. Its local writes wait in flat arrays that refer to the bytes of its batch,
// and are installed in one step when the frontier reaches it. It becomes a transaction only if it would have to wait.

// maxQueuedRecordBytes bounds a record of an installQueue, with its personal section.
const maxQueuedRecordBytes = 16 << 10

// queuedRecordBytes estimates the memory of a queuedRecord and its writes.
const queuedRecordBytes = 512

// maxIdleQueueCapacity bounds the elements for which an empty installQueue keeps memory.
const maxIdleQueueCapacity = 1 << 16

type queuedRecord struct {
	position   txn.Position
	encoded    []byte
	section    personal.Values
	id         txn.ID
	expiry     txn.Time
	reported   txn.SerialRange
	writeCount int
}

func (r *queuedRecord) measureBytes() int { return queuedRecordBytes + len(r.encoded) + len(r.section) }

func (r *queuedRecord) buildArrival() *arrival {
	return &arrival{position: r.position, encoded: r.encoded, section: r.section}
}

// queuedWrite is a bounded add if deltas is set.
type queuedWrite struct {
	key        txn.Key
	assignment txn.Assignment
	deltas     []row.Delta
}

// installQueue holds resolved records above the frontier, in position order.
type installQueue struct {
	records []queuedRecord
	// writes holds the local writes of each record in turn, and hashes is parallel to it.
	writes []queuedWrite
	hashes []versionlog.Hash
	// The elements before recordIndex and writeIndex have been removed.
	recordIndex, writeIndex int
	// These are the first writes whose slots and entries have not been prefetched.
	slotIndex, entryIndex int

	// These are buffers.
	deltas     []row.Delta
	valueLists []personal.Values
	decoder    txn.RecordDecoder
}

func (q *installQueue) listRecords() []queuedRecord { return q.records[q.recordIndex:] }

// reclaimRemoved frees the removed elements, which would keep their batches in memory, once they are the majority.
func (q *installQueue) reclaimRemoved() {
	if q.recordIndex == 0 || 2*q.recordIndex < len(q.records) {
		return
	}
	q.records, q.writes, q.hashes = slices.Delete(q.records, 0, q.recordIndex), slices.Delete(q.writes, 0, q.writeIndex), slices.Delete(q.hashes, 0, q.writeIndex)
	q.recordIndex, q.writeIndex, q.slotIndex, q.entryIndex = 0, 0, 0, 0
	switch {
	case len(q.records) > 0:
		q.deltas = q.deltas[len(q.deltas):]
	case cap(q.writes)+cap(q.records) > maxIdleQueueCapacity:
		*q = installQueue{}
	default:
		q.deltas = q.deltas[:0]
	}
}

// tryEnqueue reports whether next needs no transaction now: it is in e.queue, or this node has no part in it.
func (e *homeEngine) tryEnqueue(next *arrival) (bool, error) {
	q := &e.queue
	if next.part != nil || next.planned != nil || !txn.IsResolvedRecord(next.encoded) || len(next.encoded)+len(next.section) > maxQueuedRecordBytes ||
		len(q.records) > 0 && next.position.Less(q.records[len(q.records)-1].position) {
		return false, nil
	}
	var record txn.Record
	if err := q.decoder.Decode(next.encoded, &record); err != nil {
		return false, fmt.Errorf("record at %v: %w", next.position, err)
	}
	if len(record.Footprint.Keys) > min(e.InlineKeyCount, e.SliceKeyCount) {
		return false, nil
	}
	if !e.ownsAnyBucket(next.position.Era, record.Buckets) {
		return true, nil
	}
	firstWriteIndex, assignments := len(q.writes), codec.NewReader(record.Program)
	for i := range record.Footprint.Keys {
		access := &record.Footprint.Keys[i]
		write := queuedWrite{key: access.Key}
		if access.Mode == txn.Write {
			write.assignment = txn.DecodeAssignment(&assignments)
		}
		// No gateway offers a key of another home. A transaction would skip it, and all replicas must agree.
		isLocal := access.Key.GetHome() == e.home && (len(record.Buckets) == 1 || e.ownsKey(next.position.Era, access.Key))
		if isLocal && (access.Mode == txn.Write || access.Bounds != nil) {
			e.enqueueWrite(&write, access.Bounds, next.position)
		}
	}
	if err := assignments.Finish(); err != nil {
		return false, fmt.Errorf("write set at %v: %w", next.position, err)
	}
	q.records = append(q.records, queuedRecord{
		position: next.position, encoded: next.encoded, section: next.section,
		id: record.ID, expiry: record.Expiry, reported: record.Reported, writeCount: len(q.writes) - firstWriteIndex,
	})
	e.pendingMemory.heldBytes += q.records[len(q.records)-1].measureBytes()
	return true, nil
}

func (e *homeEngine) enqueueWrite(write *queuedWrite, bounds []txn.AddBound, position txn.Position) {
	q, hash := &e.queue, e.rows.log.ComputeHash(write.key)
	if bounds != nil {
		firstIndex := len(q.deltas)
		for _, bound := range bounds {
			q.deltas = append(q.deltas, row.Delta{Field: bound.Field, Amount: bound.Min + bound.Max})
		}
		write.deltas = slices.Clip(q.deltas[firstIndex:])
	}
	if !e.describesSuperseded(&write.assignment) {
		write.assignment.Undo = nil
		e.noteUncheckedKey(write.key, hash, position)
	}
	q.writes, q.hashes = append(q.writes, *write), append(q.hashes, hash)
}

// dequeueRecord removes the first record of e.queue. The results are valid until the queue next changes.
func (e *homeEngine) dequeueRecord() (*queuedRecord, []queuedWrite, []versionlog.Hash) {
	q := &e.queue
	record, firstIndex := &q.records[q.recordIndex], q.writeIndex
	q.recordIndex, q.writeIndex = q.recordIndex+1, firstIndex+record.writeCount
	e.pendingMemory.heldBytes -= record.measureBytes()
	return record, q.writes[firstIndex:q.writeIndex], q.hashes[firstIndex:q.writeIndex]
}

// releaseQueued releases the queued records at or below limit, and returns the number of their writes.
func (e *homeEngine) releaseQueued(limit txn.Position) (keyCount int, _ error) {
	for q := &e.queue; q.recordIndex < len(q.records) && !limit.Less(q.records[q.recordIndex].position); {
		record, writes, hashes := e.dequeueRecord()
		e.prefetchQueued()
		keyCount += len(writes)
		isInstallable, err := e.prepareWrites(record.position, writes, hashes)
		switch {
		case err != nil:
		case isInstallable:
			err = e.installWrites(record, writes, hashes)
		default:
			err = e.releaseAsTransaction(record.buildArrival())
		}
		if clearBuffer(&q.valueLists); err != nil {
			return keyCount, err
		}
	}
	return keyCount, nil
}

// prefetchQueued starts to load the rows of the next writes, so that their cache misses overlap with the current ones.
func (e *homeEngine) prefetchQueued() {
	const entryDistance, slotDistance = 8, 20
	q, log := &e.queue, e.rows.log
	for end := min(q.writeIndex+slotDistance, len(q.hashes)); q.slotIndex < end; q.slotIndex++ {
		log.StartSlotPrefetch(q.hashes[q.slotIndex])
	}
	for end := min(q.writeIndex+entryDistance, len(q.hashes)); q.entryIndex < end; q.entryIndex++ {
		log.StartEntryPrefetch(q.hashes[q.entryIndex])
	}
}

// prepareWrites loads the versions that writes supersede, which snapshots still read, and collects their personal values. It returns
// false if the record at position must wait for a lower transaction or a checkpoint, or has large rows.
func (e *homeEngine) prepareWrites(position txn.Position, writes []queuedWrite, hashes []versionlog.Hash) (isInstallable bool, _ error) {
	if e.IsCheckpointOverdue() {
		return false, nil
	}
	loadedBytes := 0
	for i := range writes {
		write := &writes[i]
		if loadedBytes > e.LargeInputBytes || e.findSpanWriter(txn.Span{Start: write.key}, position) != nil && e.Defect != InstallUnderSpanWriter {
			return false, nil
		}
		newest, err := e.rows.loadSuperseded(write.key, hashes[i], &write.assignment)
		if err != nil {
			return false, err
		}
		loadedBytes += newest.GetDataLength()
		// A bounded add commutes with the pending ones, as long as no sum can overflow.
		if c := e.rows.findChain(newest); c != nil && (write.deltas == nil || c.weight > maxSummedWeight) && e.Defect != InstallUnderPlaceholder {
			return false, nil
		}
		if values := newest.ViewPersonal(); len(values) > 0 {
			e.queue.valueLists = append(e.queue.valueLists, values)
		}
	}
	return true, nil
}

// installWrites follows prepareWrites. It holds the latch throughout, so that no read sees a part of the writes.
func (e *homeEngine) installWrites(record *queuedRecord, writes []queuedWrite, hashes []versionlog.Hash) (err error) {
	if len(record.section) > 0 {
		e.queue.valueLists = append(e.queue.valueLists, record.section)
	}
	values := personal.NewIndex(e.queue.valueLists)
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	for i := range writes {
		if write := &writes[i]; write.deltas == nil {
			err = e.writeRow(record.position, write.key, hashes[i], write.assignment.Row, &values)
		} else {
			err = e.addToRow(record.position, write.key, hashes[i], write.deltas)
		}
		if err != nil {
			return err
		}
	}
	e.statistics.DirectInstallCount++
	if e.Defect != InstallWithoutOutcome {
		e.output.executions = append(e.output.executions, execution{
			header: txn.Header{ID: record.id, Expiry: record.expiry, Homes: e.localHomes}, reported: record.reported,
			outcome: Outcome{ID: record.id, Position: record.position, Status: StatusCommitted},
		})
	}
	return nil
}

func (e *homeEngine) releaseAsTransaction(next *arrival) error {
	next.isInstalled = true
	t, err := e.admit(next)
	if err == nil {
		err = e.release(t)
	}
	if err != nil {
		return err
	}
	return e.runReady()
}

// admitQueued turns all queued records into held transactions.
func (e *homeEngine) admitQueued() error {
	for range e.queue.listRecords() {
		record, _, _ := e.dequeueRecord()
		if _, err := e.admit(record.buildArrival()); err != nil {
			return err
		}
	}
	return nil
}
