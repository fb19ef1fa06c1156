package raftlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// In a group of three, a replica excludes a peer that has long been silent: it ignores that peer's Raft
// messages, so every quorum that it joins includes the other peer, its partner. The partner and one witness
// hold the exclusion. If both still do after the replica's reboot, the partner has everything that the
// replica may have forgotten, and the excluded peer need not reply. The replica admits the peer again once
// either holder has released the exclusion, so the witness lets it do that while the partner is down.

const (
	// defaultExclusionDelay outlasts a restart. Without a witness, a release needs the partner.
	defaultExclusionDelay = 30 * time.Second
	// excludingPeerCount is the number of peers of a replica that can exclude one. A larger group has a
	// quorum without a rebooted and a silent voter.
	excludingPeerCount = 2
)

// exclusion is zero if no peer is excluded.
type exclusion struct {
	// id is random, so a released exclusion never equals a later one.
	id uint64
	// witness is 0 if none was reachable.
	peer, partner, witness txn.NodeID
}

func (e exclusion) encode(w *codec.Writer) {
	for _, field := range []uint64{e.id, uint64(e.peer), uint64(e.partner), uint64(e.witness)} {
		w.PutUint(field)
	}
}

func decodeExclusion(r *codec.Reader) exclusion {
	return exclusion{id: r.GetUint(), peer: txn.NodeID(r.GetUint()), partner: txn.NodeID(r.GetUint()), witness: txn.NodeID(r.GetUint())}
}

func (e exclusion) hasHolder(node txn.NodeID) bool { return node == e.partner || node == e.witness }

// contact is a peer or a witness.
type contact struct {
	node txn.NodeID
	// silence is the time since its last message during which this replica has known a leader.
	silence time.Duration
	// token and held are from its newest reply with the current nonce.
	token uint64
	held  exclusion
	// bound is this replica's log when it first asked the partner to hold the exclusion with token, or zero.
	bound logBound
}

type exclusionState struct {
	// contacts holds the peers and then the witnesses. It is empty if the group never excludes a peer.
	contacts []contact
	nonce    uint64
	// isInherited is set for the exclusion of an earlier process, which one holder may have released.
	isInherited, isReleasing bool
	requestedAt              txn.Time
}

func (g *Group) getExclusionDelay() time.Duration {
	return cmp.Or(g.store.config.ExclusionDelay, defaultExclusionDelay)
}

func (g *Group) startExclusion() {
	if len(g.config.Voters) != excludingPeerCount+1 {
		return
	}
	for _, voter := range g.config.Voters {
		if voter != g.self {
			g.exclusion.contacts = append(g.exclusion.contacts, contact{node: voter})
		}
	}
	for _, witness := range g.config.Witnesses {
		g.exclusion.contacts = append(g.exclusion.contacts, contact{node: witness, silence: g.getExclusionDelay()})
	}
	g.inheritExclusion(g.mark.exclusion)
}

// findContact returns nil if node is none.
func (g *Group) findContact(node txn.NodeID) *contact {
	for i := range g.exclusion.contacts {
		if c := &g.exclusion.contacts[i]; c.node == node {
			return c
		}
	}
	return nil
}

func (g *Group) setSilence(node txn.NodeID, silence time.Duration) {
	if c := g.findContact(node); c != nil {
		c.silence = silence
	}
}

// setExclusion also discards all replies to earlier requests.
func (g *Group) setExclusion(current exclusion) {
	g.mark.exclusion, g.store.mark.isChanged = current, true
	g.exclusion = exclusionState{contacts: g.exclusion.contacts, nonce: g.config.Rand.Uint64()}
	for i, c := range g.exclusion.contacts {
		g.exclusion.contacts[i] = contact{node: c.node, silence: c.silence}
	}
}

func (g *Group) inheritExclusion(inherited exclusion) {
	g.setExclusion(inherited)
	g.setSilence(inherited.peer, g.getExclusionDelay())
	g.exclusion.isInherited = true
}

// adoptExclusion binds a replica without a mark to the exclusion that the sender of reply holds for it. If both
// peers hold one, it releases the second and returns false: only a reply from after that release may count.
func (g *Group) adoptExclusion(reply peerReply) bool {
	switch {
	case reply.exclusion.peer == 0 || reply.exclusion == g.mark.exclusion || g.mark.isProven || !g.rejoin.phase.ignoresRaft():
	case g.mark.exclusion.peer == 0:
		g.inheritExclusion(reply.exclusion)
	default:
		g.sendExclusionRequest(reply.peer, exclusionRequest{group: g.config.ID, nonce: g.rejoin.nonce, action: releaseExclusion, exclusion: reply.exclusion})
		return false
	}
	return true
}

func (g *Group) sendExclusionRequest(to txn.NodeID, request exclusionRequest) {
	g.config.Send(message.Message{To: to, Kind: message.ExclusionRequest, Public: request.encode()})
}

// selectWitness returns the current witness while that replies, and otherwise another that does, or 0.
func (g *Group) selectWitness() (selected txn.NodeID) {
	for _, c := range g.exclusion.contacts[excludingPeerCount:] {
		if c.silence < g.getExclusionDelay()/2 && (selected == 0 || c.node == g.mark.exclusion.witness) {
			selected = c.node
		}
	}
	return selected
}

// rankPeers returns the two peers, of which silent has been silent for at least as long.
func (g *Group) rankPeers() (silent, partner *contact) {
	silent, partner = &g.exclusion.contacts[0], &g.exclusion.contacts[1]
	if silent.silence < partner.silence {
		return partner, silent
	}
	return silent, partner
}

// tickExclusion starts an exclusion or its release.
func (g *Group) tickExclusion(elapsed time.Duration) {
	state, current, phase := &g.exclusion, g.mark.exclusion, g.rejoin.phase
	if len(state.contacts) == 0 || phase.ignoresRaft() || state.isReleasing {
		return
	}
	if g.leader != 0 {
		for i := range state.contacts {
			state.contacts[i].silence += elapsed
		}
	}
	silent, partner := g.rankPeers()
	excluded := g.findContact(current.peer)
	switch {
	case excluded == nil:
		if phase == PhaseActive && silent.silence >= g.getExclusionDelay() && partner.silence < g.config.MinElectionTimeout && g.leader != 0 {
			g.setExclusion(exclusion{id: g.config.Rand.Uint64(), peer: silent.node, partner: partner.node, witness: g.selectWitness()})
		}
	case excluded.silence < g.getExclusionDelay(), phase == PhaseActive && (state.isInherited || g.selectWitness() != current.witness):
		g.setExclusion(current)
		state.isReleasing = true
	}
}

// isHeldBy reports whether node has replied that it holds the current exclusion. It is true for node 0.
func (g *Group) isHeldBy(node txn.NodeID) bool {
	holder := g.findContact(node)
	return node == 0 || holder != nil && holder.held == g.mark.exclusion
}

func (g *Group) isExclusionHeld() bool {
	return g.isHeldBy(g.mark.exclusion.partner) && g.isHeldBy(g.mark.exclusion.witness)
}

// isExclusionConfirmed reports whether both holders have confirmed the exclusion of peer since this replica
// started. The partner must have done so in the reply that also has its log's end.
func (g *Group) isExclusionConfirmed(peer txn.NodeID) bool {
	current := g.mark.exclusion
	return peer == current.peer && g.isHeldBy(current.witness) &&
		slices.ContainsFunc(g.rejoin.replies, func(reply peerReply) bool { return reply.exclusion == current })
}

// sendExclusionRequests must follow Store.saveMark and processReady. It repeats the requests for as long as
// a peer is silent, since a holder may restart and a witness may fail.
func (g *Group) sendExclusionRequests(now txn.Time) {
	state, current := &g.exclusion, g.mark.exclusion
	if len(state.contacts) == 0 {
		return
	}
	silent, _ := g.rankPeers()
	if current.peer == 0 && silent.silence < g.getExclusionDelay()/2 {
		return
	}
	interval := g.config.HeartbeatInterval
	if g.isExclusionHeld() {
		interval *= probeHeartbeatCount
	}
	if !now.HasElapsed(state.requestedAt, interval) {
		return
	}
	state.requestedAt = now
	for i := range state.contacts {
		if c := &state.contacts[i]; c.node != cmp.Or(current.peer, silent.node) {
			g.sendExclusionRequest(c.node, g.buildExclusionRequest(c))
		}
	}
}

func (g *Group) buildExclusionRequest(to *contact) exclusionRequest {
	state := &g.exclusion
	request := exclusionRequest{group: g.config.ID, nonce: state.nonce, action: readExclusion, exclusion: g.mark.exclusion}
	switch {
	case !request.exclusion.hasHolder(to.node) || state.isInherited:
	case state.isReleasing:
		request.action = releaseExclusion
	default:
		// The bound stays fixed, so that a partner that follows a busy log reaches it.
		if to.node == request.exclusion.partner && to.bound == (logBound{}) {
			to.bound = g.log.getBound()
		}
		request.action, request.token, request.bound = holdExclusion, to.token, to.bound
	}
	return request
}

func (g *Group) receiveExclusionReply(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, nonce, token, held := r.GetUint(), r.GetFixed64(), r.GetFixed64(), decodeExclusion(&r)
	sender, current := g.findContact(m.From), g.mark.exclusion
	switch {
	case r.Finish() != nil || sender == nil:
		return fmt.Errorf("exclusion reply for group %#x: %w", g.config.ID, codec.ErrCorrupt)
	case nonce != g.exclusion.nonce:
		return nil
	case token != sender.token:
		sender.token, sender.bound = token, logBound{}
	}
	wasHeld := g.isExclusionHeld()
	sender.silence, sender.held, g.hasWork = 0, held, true
	if g.exclusion.isReleasing && current.hasHolder(m.From) {
		g.logger.Info("a log replica has released the exclusion of a peer", "peer", current.peer)
		g.setExclusion(exclusion{})
	} else if !wasHeld && g.isExclusionHeld() && !g.exclusion.isInherited {
		g.logger.Info("a log replica has excluded a silent peer, and does not need it after a reboot", "peer", current.peer, "witness", current.witness)
	}
	return nil
}
