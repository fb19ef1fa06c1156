package raftlog

import (
	"fmt"
	"math/rand/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A Store holds the exclusions of replicas on other nodes in process memory only. A restored disk then cannot
// bring back a released one, and a holder has not lost unsynced entries since it accepted one.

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
	w.PutUint(request.bound.term)
	w.PutUint(request.bound.lastEntry.term)
	w.PutUint(request.bound.lastEntry.index)
	return w
}

func decodeExclusionRequest(payload []byte) (exclusionRequest, error) {
	r := codec.NewReader(payload)
	request := exclusionRequest{
		group: GroupID(r.GetUint()), nonce: r.GetFixed64(), action: exclusionAction(r.GetByte()), exclusion: decodeExclusion(&r),
		token: r.GetFixed64(), bound: logBound{term: r.GetUint(), lastEntry: entryID{term: r.GetUint(), index: r.GetUint()}},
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
	if !isKnown || record.nonce != nonce {
		record.nonce, record.token = nonce, random.Uint64()
	}
	return record
}

// AnswerExclusionRequest handles a message.ExclusionRequest of a peer or of a witnessed node, and returns the reply.
func (s *Store) AnswerExclusionRequest(m message.Message, random *rand.Rand) (message.Message, error) {
	request, err := decodeExclusionRequest(m.Public)
	if err != nil {
		return message.Message{}, fmt.Errorf("exclusion request: %w", err)
	}
	var ownBound logBound
	if logIndex := s.findLog(request.group); logIndex >= 0 {
		ownBound = s.logs[logIndex].getBound()
	}
	record := s.openExclusionRecord(replicaID{node: m.From, group: request.group}, request.nonce, random)
	switch {
	case request.action == holdExclusion && request.token == record.token && ownBound.covers(request.bound):
		record.exclusion = request.exclusion
	case request.action == releaseExclusion && request.exclusion == record.exclusion:
		record.exclusion = exclusion{}
	}
	var w codec.Writer
	w.PutUint(uint64(request.group))
	w.PutFixed64(request.nonce)
	w.PutFixed64(record.token)
	record.exclusion.encode(&w)
	return message.Message{To: m.From, Kind: message.ExclusionReply, Public: w}, nil
}
