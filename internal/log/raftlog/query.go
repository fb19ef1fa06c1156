package raftlog

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// peerReply is a peer's durable state at some time after a query was sent.
type peerReply struct {
	peer      txn.NodeID
	term      uint64
	lastEntry entryID
	// isIntact is set if the peer has finished verifying and has no evidence of lost data.
	isIntact, hasLostData bool
	// exclusion is what the peer holds for this replica.
	exclusion exclusion
}

// pendingReply answers a peer's query. It is built at the next Tick, when the log is current, and is
// sent once Job number job has made its contents durable.
type pendingReply struct {
	peer    txn.NodeID
	nonce   uint64
	payload codec.Writer
	job     uint64
}

func (g *Group) sendQueries() {
	var w codec.Writer
	w.PutUint(uint64(g.config.ID))
	w.PutFixed64(g.rejoin.nonce)
	g.sendToPeers(message.ReplicaQuery, w)
}

func (g *Group) sendToPeers(kind message.Kind, payload []byte) {
	for _, peer := range g.config.Voters {
		if peer != g.self {
			g.config.Send(message.Message{To: peer, Kind: kind, Public: payload})
		}
	}
}

// receiveQuery keeps at most one pending reply for each peer. The peer repeats its query.
func (g *Group) receiveQuery(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, nonce := r.GetUint(), r.GetFixed64()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("query for group %#x: %w", g.config.ID, err)
	}
	if !slices.ContainsFunc(g.pendingReplies, func(reply pendingReply) bool { return reply.peer == m.From }) {
		g.pendingReplies, g.hasWork = append(g.pendingReplies, pendingReply{peer: m.From, nonce: nonce}), true
		// The peer may be a new incarnation, which the mark must know of before the reply.
		g.store.mark.isChanged = true
	}
	return nil
}

func (g *Group) canSendReply() bool {
	return len(g.pendingReplies) > 0 && g.pendingReplies[0].job <= g.store.finishedJob
}

func (g *Group) sendReplies() {
	for i := range g.pendingReplies {
		if reply := &g.pendingReplies[i]; reply.payload == nil {
			reply.payload, reply.job = g.encodeReply(reply), g.log.requiredJob
		}
	}
	for g.canSendReply() {
		reply := g.pendingReplies[0]
		g.pendingReplies = slices.Delete(g.pendingReplies, 0, 1)
		g.config.Send(message.Message{To: reply.peer, Kind: message.ReplicaReply, Public: reply.payload})
	}
}

func (g *Group) encodeReply(reply *pendingReply) codec.Writer {
	lastEntry := g.log.getLastEntryID()
	var w codec.Writer
	w.PutUint(uint64(g.config.ID))
	w.PutFixed64(reply.nonce)
	w.PutUint(g.log.state.term)
	w.PutUint(lastEntry.term)
	w.PutUint(lastEntry.index)
	w.PutBool(g.rejoin.phase == PhaseTrailing || g.rejoin.phase == PhaseActive)
	w.PutBool(g.log.state.hasLostData)
	g.store.openExclusionRecord(replicaID{node: reply.peer, group: g.config.ID}, reply.nonce, g.config.Rand).exclusion.encode(&w)
	g.store.RecordPromise(reply.peer, g.config.ID, Promise{}).Encode(&w)
	return w
}

func (g *Group) receiveReply(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, nonce := r.GetUint(), r.GetFixed64()
	reply := peerReply{
		peer: m.From, term: r.GetUint(), lastEntry: entryID{term: r.GetUint(), index: r.GetUint()},
		isIntact: r.GetBool(), hasLostData: r.GetBool(), exclusion: decodeExclusion(&r),
	}
	promise := DecodePromise(&r)
	if err := r.Finish(); err != nil {
		return fmt.Errorf("reply for group %#x: %w", g.config.ID, err)
	}
	g.checkPromise(promise)
	state := &g.rejoin
	if !state.phase.isQuerying() || nonce != state.nonce {
		return nil
	}
	isUsable := g.adoptExclusion(reply)
	if isUsable {
		state.replies = append(slices.DeleteFunc(state.replies, func(old peerReply) bool { return old.peer == m.From }), reply)
		g.hasWork = true
	}
	return nil
}
