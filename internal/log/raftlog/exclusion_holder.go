package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A Store holds the exclusions of replicas on other nodes in its mark. So they outlast a restart of the process, and
// a restored disk cannot bring back a released one.

type exclusionAction uint8

const (
	readExclusion exclusionAction = iota
	holdExclusion
	releaseExclusion
)

// logBound is a term and a last entry that a log has reached.
type logBound struct {
	term      uint64
	lastEntry entryID
}

func (l *groupLog) getBound() logBound {
	return logBound{term: l.state.term, lastEntry: l.getLastEntryID()}
}

func (b logBound) covers(other logBound) bool {
	return b.term >= other.term && b.lastEntry.compare(other.lastEntry) >= 0
}

func (b logBound) encode(w *codec.Writer) {
	w.PutUint(b.term)
	w.PutUint(b.lastEntry.term)
	w.PutUint(b.lastEntry.index)
}

func decodeLogBound(r *codec.Reader) logBound {
	return logBound{term: r.GetUint(), lastEntry: entryID{term: r.GetUint(), index: r.GetUint()}}
}

// getLogBound returns the zero logBound if the store has no log of group.
func (s *Store) getLogBound(group GroupID) logBound {
	if logIndex := s.findLog(group); logIndex >= 0 {
		return s.logs[logIndex].getBound()
	}
	return logBound{}
}

type exclusionRequest struct {
	group     GroupID
	nonce     uint64
	action    exclusionAction
	exclusion exclusion
	// holdExclusion takes effect only if token is the holder's current one, and the holder's log covers bound.
	token uint64
	bound logBound
}

func (request exclusionRequest) encode() (w codec.Writer) {
	w.PutUint(uint64(request.group))
	w.PutFixed64(request.nonce)
	w.PutByte(byte(request.action))
	request.exclusion.encode(&w)
	w.PutFixed64(request.token)
	request.bound.encode(&w)
	return w
}

func decodeExclusionRequest(payload []byte) (exclusionRequest, error) {
	r := codec.NewReader(payload)
	request := exclusionRequest{
		group: GroupID(r.GetUint()), nonce: r.GetFixed64(), action: exclusionAction(r.GetByte()), exclusion: decodeExclusion(&r),
		token: r.GetFixed64(), bound: decodeLogBound(&r),
	}
	return request, r.Finish()
}

// replicaID identifies a replica on another node.
type replicaID struct {
	node  txn.NodeID
	group GroupID
}

// exclusionRecord is what a holder knows of one replica.
type exclusionRecord struct {
	// token is drawn again whenever a request has another nonce than the one before. So no delayed request
	// can store an exclusion after a later one has found or released it.
	nonce, token uint64
	exclusion    exclusion
}

// openExclusionRecord returns the record of replica, for a request or a query with the given nonce.
func (s *Store) openExclusionRecord(replica replicaID, nonce uint64, random *rand.Rand) *exclusionRecord {
	record, isKnown := s.exclusions[replica]
	if !isKnown {
		record = new(exclusionRecord)
	}
	if !isKnown && len(s.exclusions) < maxPromiseRecords {
		s.exclusions[replica] = record
	}
	if record.token == 0 || record.nonce != nonce {
		record.nonce, record.token = nonce, random.Uint64()
	}
	return record
}

// heldExclusion is an exclusion in the mark, with the bound that the log covered when the store accepted it.
type heldExclusion struct {
	replica   replicaID
	exclusion exclusion
	bound     logBound
}

func (held heldExclusion) encode(w *codec.Writer) {
	w.PutUint(uint64(held.replica.node))
	w.PutUint(uint64(held.replica.group))
	held.exclusion.encode(w)
	held.bound.encode(w)
}

func decodeHeldExclusion(r *codec.Reader) heldExclusion {
	return heldExclusion{replica: replicaID{node: txn.NodeID(r.GetUint()), group: GroupID(r.GetUint())}, exclusion: decodeExclusion(r), bound: decodeLogBound(r)}
}

// restoreHeldExclusions drops those whose bound rested on entries that the last process had not synced.
func (s *Store) restoreHeldExclusions() {
	s.mark.heldExclusions = slices.DeleteFunc(s.mark.heldExclusions, func(held heldExclusion) bool { return !s.getLogBound(held.replica.group).covers(held.bound) })
	for _, held := range s.mark.heldExclusions {
		s.exclusions[held.replica] = &exclusionRecord{exclusion: held.exclusion}
	}
}

// setHeldExclusion changes record, which is that of held.replica, and the mark.
func (s *Store) setHeldExclusion(record *exclusionRecord, held heldExclusion) {
	record.exclusion, s.mark.isChanged = held.exclusion, true
	s.mark.heldExclusions = slices.DeleteFunc(s.mark.heldExclusions, func(old heldExclusion) bool { return old.replica == held.replica })
	if held.exclusion.peer != 0 {
		s.mark.heldExclusions = append(s.mark.heldExclusions, held)
	}
}

// AnswerExclusionRequest handles a message.ExclusionRequest of a peer or of a witnessed node, and returns the reply.
func (s *Store) AnswerExclusionRequest(m message.Message, random *rand.Rand) (message.Message, error) {
	request, err := decodeExclusionRequest(m.Public)
	if err != nil {
		return message.Message{}, fmt.Errorf("exclusion request: %w", err)
	}
	replica := replicaID{node: m.From, group: request.group}
	record := s.openExclusionRecord(replica, request.nonce, random)
	switch {
	case request.action == holdExclusion && request.token == record.token && s.getLogBound(request.group).covers(request.bound):
		s.setHeldExclusion(record, heldExclusion{replica: replica, exclusion: request.exclusion, bound: request.bound})
	case request.action == releaseExclusion && request.exclusion == record.exclusion:
		s.setHeldExclusion(record, heldExclusion{replica: replica})
	}
	if err := s.saveMark(); err != nil {
		return message.Message{}, err
	}
	var w codec.Writer
	w.PutUint(uint64(request.group))
	w.PutFixed64(request.nonce)
	w.PutFixed64(record.token)
	record.exclusion.encode(&w)
	return message.Message{To: m.From, Kind: message.ExclusionReply, Public: w}, nil
}
