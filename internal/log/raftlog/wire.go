package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// PeekGroup returns the group of a message between replicas.
func PeekGroup(m message.Message) (GroupID, error) {
	r := codec.NewReader(m.Public)
	id := GroupID(r.GetUint())
	return id, r.Err()
}

// encodeMessage keeps the entries' personal sections in Message.Personal, where the transport
// enforces their residency. That part is empty if no entry has a personal section.
func encodeMessage(group GroupID, promise Promise, m *raftpb.Message) message.Message {
	publicBytes, personalBytes := 64, 0
	for _, raftEntry := range m.GetEntries() {
		entry := splitEntry(raftEntry)
		publicBytes, personalBytes = publicBytes+8+len(entry.Public), personalBytes+len(entry.Personal)
	}
	w := make(codec.Writer, 0, publicBytes)
	var personal codec.Writer
	w.PutUint(uint64(group))
	promise.Encode(&w)
	w.PutByte(byte(m.GetType()))
	w.PutUint(m.GetTerm())
	w.PutUint(m.GetLogTerm())
	w.PutUint(m.GetIndex())
	w.PutUint(m.GetCommit())
	w.PutBool(m.GetReject())
	w.PutUint(m.GetRejectHint())
	codec.PutList(&w, m.GetEntries(), func(raftEntry *raftpb.Entry, w *codec.Writer) {
		entry := splitEntry(raftEntry)
		w.PutUint(entry.Term)
		w.PutBytes(entry.Public)
		if personalBytes > 0 {
			personal.PutBytes(entry.Personal)
		}
	})
	if m.GetType() == raftpb.MsgSnap {
		convertRaftSnapshot(m.GetSnapshot()).encode(&w)
	}
	return message.Message{To: txn.NodeID(m.GetTo()), Kind: message.Raft, Public: w, Personal: personal}
}

// appendEncoding lets the followers that need the same entries share one encoded message.
type appendEncoding struct {
	source  *raftpb.Message
	encoded message.Message
}

// encodeMessage may repeat an earlier promise, which the receiver's record ignores.
func (e *appendEncoding) encodeMessage(group GroupID, promise Promise, m *raftpb.Message) message.Message {
	if m.GetType() != raftpb.MsgApp {
		return encodeMessage(group, promise, m)
	}
	// A leader never changes its own entries, so the term and the indexes identify them.
	if last := e.source; last == nil || last.GetTerm() != m.GetTerm() || last.GetIndex() != m.GetIndex() || last.GetCommit() != m.GetCommit() ||
		len(last.GetEntries()) != len(m.GetEntries()) {
		e.source, e.encoded = m, encodeMessage(group, promise, m)
	}
	e.encoded.To = txn.NodeID(m.GetTo())
	return e.encoded
}

// decodeMessage also returns the newest promise of the sender.
func (l *groupLog) decodeMessage(m message.Message) (*raftpb.Message, Promise, error) {
	r, personalReader := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	group, promise := GroupID(r.GetUint()), DecodePromise(&r)
	// The fields are pointers in raftpb.Message, and this gives them one allocation.
	fields := &struct {
		kind                                   raftpb.MessageType
		from, to, term, logTerm, index, commit uint64
		isRejected                             bool
		rejectHint                             uint64
	}{
		raftpb.MessageType(r.GetByte()), uint64(m.From), uint64(l.store.config.Self),
		r.GetUint(), r.GetUint(), r.GetUint(), r.GetUint(), r.GetBool(), r.GetUint(),
	}
	decoded := &raftpb.Message{
		Type: &fields.kind, From: &fields.from, To: &fields.to, Term: &fields.term, LogTerm: &fields.logTerm,
		Index: &fields.index, Commit: &fields.commit, Reject: &fields.isRejected, RejectHint: &fields.rejectHint,
	}
	index := fields.index
	decoded.Entries = codec.GetList(&r, func(r *codec.Reader) *raftpb.Entry {
		var personal []byte
		if len(m.Personal) > 0 {
			personal = personalReader.GetBytes()
		}
		index++
		term, encoded := r.GetUint(), r.GetRemaining()
		public := r.GetBytes()
		if length := len(encoded) - len(r.GetRemaining()); len(public) > 0 && len(personal) == 0 {
			// The message has the result of joinSections already.
			return &raftpb.Entry{Index: new(index), Term: &term, Data: encoded[:length:length]}
		}
		return newRaftEntry(index, term, public, personal)
	})
	if fields.kind == raftpb.MsgSnap {
		decoded.Snapshot = l.newRaftSnapshot(decodeSnapshot(&r))
	}
	if r.Finish() != nil || personalReader.Finish() != nil || group != l.id || fields.term == 0 || !isPeerMessage(fields.kind) {
		return nil, Promise{}, fmt.Errorf("message of type %d for group %#x: %w", fields.kind, group, codec.ErrCorrupt)
	}
	return decoded, promise, nil
}

// isPeerMessage reports whether replicas send each other messages of that type.
func isPeerMessage(kind raftpb.MessageType) bool {
	switch kind {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}
