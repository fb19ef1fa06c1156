package feed

import (
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A mirror's backlog is read and compressed by Publisher.BacklogWorker. So a cold disk does not stall the logs of the
// node, and the mirrors of other regions wait behind none of it (journal/long-cuts-at-peak.md).

const (
	// maxBacklogTaskCount bounds the unfinished tasks of the BacklogWorker, whose queue must hold that many.
	maxBacklogTaskCount = 64
	// backlogRetryInterval is the time after which a subscription that has met that bound is served again.
	backlogRetryInterval = 2 * time.Millisecond
)

// StoredBatches describes consecutive batches that only a file has.
type StoredBatches struct {
	BatchCount, ByteCount int
	// ReadPublic returns them without personal sections. It may run on any goroutine.
	ReadPublic func() ([]EncodedBatch, error)
}

// StoredSource is a Source that can leave the reading of its files to another goroutine.
type StoredSource interface {
	// LocateBatches selects batches as ReadBatches does. It returns false if ReadBatches must be used instead.
	LocateBatches(sequence uint64, maxBytes int) (_ StoredBatches, isFound bool)
}

// backlogTasks tracks the tasks of Publisher.BacklogWorker, which are numbered from 1.
type backlogTasks struct {
	scheduledCount uint64
	finishedCount  atomic.Uint64
	// failedSequence starts the last batches that could not be read, which a truncation may have deleted meanwhile. If the
	// subscriber asks for them again, Source.ReadBatches reads them or reports the damage.
	failedSequence atomic.Uint64
}

func (t *backlogTasks) isFull() bool {
	return t.scheduledCount-t.finishedCount.Load() >= maxBacklogTaskCount
}

// tryScheduleStored sends the next batches of s through the BacklogWorker, and reports whether they are in the files.
func (p *Publisher) tryScheduleStored(now txn.Time, s *subscription, reply outgoingResponse) (isStored bool, _ error) {
	source, isStoredSource := p.source.(StoredSource)
	if !isStoredSource || s.isSliced || s.nextSequence == p.backlog.failedSequence.Load() {
		return false, nil
	}
	_, maxReadBytes := s.selectLimits(reply.source)
	stored, isStored := source.LocateBatches(s.nextSequence, maxReadBytes)
	if !isStored {
		return false, nil
	}
	s.nextSequence, s.sentAt, s.caughtUpAt = s.nextSequence+uint64(stored.BatchCount), now, 0
	reply.sent = s.window.addMessage(s.nextSequence-1, stored.ByteCount+batchOverheadBytes*stored.BatchCount)
	s.startPause(now, reply.source, stored.BatchCount, stored.ByteCount)
	return true, p.scheduleBacklogTask(s, reply, stored.ReadPublic)
}

// scheduleBacklogTask sends reply after the earlier tasks. readBatches, unless nil, supplies its batches.
func (p *Publisher) scheduleBacklogTask(s *subscription, reply outgoingResponse, readBatches func() ([]EncodedBatch, error)) error {
	p.backlog.scheduledCount++
	s.lastBacklogTask = p.backlog.scheduledCount
	task := func() (err error) {
		defer p.backlog.finishedCount.Add(1)
		if readBatches != nil {
			if reply.batches, err = readBatches(); err != nil {
				p.backlog.failedSequence.Store(reply.startSequence)
				return nil
			}
		}
		p.sendResponse(&reply, false, &compressor{})
		return nil
	}
	if p.BacklogWorker == nil {
		return task()
	}
	return p.BacklogWorker.ScheduleTask(windowBytes, task)
}
