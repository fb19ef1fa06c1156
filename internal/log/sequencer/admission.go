package sequencer

import (
	"slices"
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// GlobalExpirySlack is how far the global log's expiry horizon trails its seals. It exceeds
// maxEraLead by the clock skew that is tolerated between successive leaders.
const GlobalExpirySlack = time.Minute

// maxHeldCount bounds the records that wait for their token, or for the schema of the current era.
const maxHeldCount = 1 << 14

// getExpiryHorizon returns the lowest expiry that a batch with seal, or any later batch, accepts. It
// depends on the log alone, so forgetting the IDs below it is safe whatever the clocks do.
func (s *Sequencer) getExpiryHorizon(seal txn.Seal) txn.Time {
	if s.isGlobal() {
		return seal.Time.Add(-GlobalExpirySlack)
	}
	return seal.Time
}

type verdict uint8

const (
	verdictAccept verdict = iota
	verdictHold
	verdictDrop
)

// classifyRecord decides whether the batch with seal, which follows the leader's tail, takes a record.
func (s *Sequencer) classifyRecord(now txn.Time, seal txn.Seal, item *submission) verdict {
	header := &item.header
	// The seals of the global log are in the future, so its records expire by the clock.
	acceptedAt := seal.Time
	if s.isGlobal() {
		acceptedAt = now
	}
	latest := acceptedAt.Add(txn.MaxRecordLifetime)
	switch {
	case header.Expiry < max(acceptedAt, s.getExpiryHorizon(seal)) || header.Expiry > latest:
		return verdictDrop
	case s.isGlobal():
		return verdictAccept
	case header.IsCrossBorder():
		if s.leader.tail.Seal.Covers(header.Position) || header.Position.Time > latest || !s.isReplayable(now, header) {
			return verdictDrop
		}
		return verdictAccept
	case header.Position.GetSeal().Less(seal):
		return s.checkBoundEra(seal.Era, item.resolution.BoundEra)
	default:
		return verdictHold
	}
}

// checkBoundEra decides whether a batch in era takes a record with txn.Resolution.BoundEra. If the schema has changed since then, a
// shared argument may have become personal, and the mirrors would export it with the program (I4). The record's gateway
// learns of the drop from txn.Batch.SchemaEra, which never decreases unless it is unknown.
func (s *Sequencer) checkBoundEra(era, boundEra txn.Era) verdict {
	if boundEra == 0 || boundEra >= era {
		return verdictAccept
	}
	switch schemaEra := s.findSchemaEra(era); {
	case schemaEra == 0:
		return verdictHold
	case schemaEra > boundEra:
		return verdictDrop
	default:
		return verdictAccept
	}
}

// findSchemaEra returns txn.Batch.SchemaEra for a batch in era, which is 0 while this node lacks that era.
func (s *Sequencer) findSchemaEra(era txn.Era) txn.Era {
	if s.config.FindSchemaEra == nil || s.isGlobal() {
		return 0
	}
	return s.config.FindSchemaEra(era)
}

// takeRecords removes the records of the batch with seal from the queues, and drops those that no
// batch can take any more.
func (s *Sequencer) takeRecords(now txn.Time, seal txn.Seal) (_ []*submission, batchBytes int) {
	leader := s.leader
	s.releaseHeldRecords(now, seal)
	accepted := make([]*submission, 0, min(len(leader.ready), maxBatchBytes/recordOverheadBytes))
	takenCount := 0
	for _, item := range leader.ready {
		if batchBytes > 0 && batchBytes+item.measureEntry() > maxBatchBytes {
			break
		}
		takenCount++
		switch verdict := s.classifyRecord(now, seal, item); {
		case verdict == verdictAccept:
			accepted, batchBytes = append(accepted, item), batchBytes+item.measureEntry()
			leader.queueBytes -= item.computeCost()
		case verdict == verdictHold && len(leader.held) < maxHeldCount:
			token := item.header.Position
			index := sort.Search(len(leader.held), func(i int) bool { return token.Less(leader.held[i].header.Position) })
			leader.held = slices.Insert(leader.held, index, item)
		default:
			leader.dropRecord(item)
		}
	}
	leader.ready = slices.Delete(leader.ready, 0, takenCount)
	return accepted, batchBytes
}

// releaseHeldRecords moves the held records that seal decides to the front of the ready queue.
func (s *Sequencer) releaseHeldRecords(now txn.Time, seal txn.Seal) {
	var released []*submission
	s.leader.held = slices.DeleteFunc(s.leader.held, func(item *submission) bool {
		isDecided := s.classifyRecord(now, seal, item) != verdictHold
		if isDecided {
			released = append(released, item)
		}
		return isDecided
	})
	s.leader.ready = slices.Insert(s.leader.ready, 0, released...)
}

func (leader *leaderState) dropRecord(item *submission) {
	leader.queueBytes -= item.computeCost()
	leader.uncommittedIDs.remove(item.header.ID)
}
