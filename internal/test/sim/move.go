package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// This file models what packages membership and transport do about a move: a node is replaced by an
// incarnation with an empty disk while the old one keeps running, and each message carries the moves
// that its sender knows of.

// knownMoves holds the newest incarnation of each moved node that a node has heard of. It is immutable.
type knownMoves map[txn.NodeID]*node

func (k knownMoves) merge(other knownMoves) knownMoves {
	for id, moved := range other {
		if k[id] == nil || k[id].incarnation < moved.incarnation {
			k = maps.Collect(maps.All(k))
			k[id] = moved
		}
	}
	return k
}

// findIncarnation returns the process to which n addresses id.
func (n *node) findIncarnation(id txn.NodeID) *node {
	found := n.simulation.nodes[id-1]
	for found.predecessor != nil && found != n.moves[id] {
		found = found.predecessor
	}
	return found
}

// route returns the function that delivers a message that n sends now to the node to.
func (n *node) route(to txn.NodeID) func(message.Message) {
	s, moves, receiver := n.simulation, n.moves, n.findIncarnation(to)
	if s.isolatedProcesses[n] != s.isolatedProcesses[receiver] {
		return func(message.Message) {}
	}
	return func(m message.Message) {
		if s.options.Defect == KeepSupersededNode {
			// Whoever the old incarnation reaches takes it for the current one.
			receiver.moves = maps.Collect(maps.All(receiver.moves))
			receiver.moves[n.id] = n
		} else {
			receiver.moves = receiver.moves.merge(moves)
		}
		if receiver.findIncarnation(n.id) == n && receiver.findIncarnation(to) == receiver {
			receiver.receive(m)
		}
	}
}

// injectMove moves one node once its region is complete, and schedules the next move. For a while the old
// incarnation reaches only one or two companions, and serves clients.
func (s *simulation) injectMove() {
	if s.isDraining {
		return
	}
	old := s.pickNode()
	if slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.executor == nil || n.hasLostCheckpoint || !n.executor.IsCaughtUp() || !s.hasAllLogs(n.region)
	}) {
		s.schedule(100*time.Millisecond, s.injectMove)
		return
	}
	successor := newNode(s, old.id)
	successor.predecessor, successor.incarnation, successor.hasLostCheckpoint = old, old.incarnation+1, true
	successor.bootCount = old.bootCount + 1
	successor.moves = old.moves.merge(knownMoves{old.id: successor})
	s.nodes[old.id-1], s.isolatedProcesses = successor, map[*node]bool{old: true}
	s.summary.MoveCount++
	successor.start()
	s.runSupersededClient(old)
	// Companions that join at once know nothing of the move. Later ones have seen the successor vote.
	joinDelay := time.Duration(s.random.IntN(2)) * 1500 * time.Millisecond
	s.schedule(joinDelay, func() {
		replicas := s.topology.ListBucketReplicas(old.id)
		for _, companion := range []*node{s.nodes[replicas[s.random.IntN(len(replicas))]-1], s.pickNode()}[:1+s.random.IntN(2)] {
			s.isolatedProcesses[companion] = companion != successor
		}
	})
	duration := joinDelay + time.Millisecond + s.drawDuration(3*time.Second)
	s.schedule(duration, func() { s.isolatedProcesses = nil })
	s.schedule(duration+s.drawDuration(time.Second), func() {
		old.crash()
		s.schedule(s.drawDuration(500*time.Millisecond), s.injectMove)
	})
	if s.random.IntN(3) == 0 {
		crashed := s.pickNode()
		s.schedule(s.drawDuration(duration), crashed.crash)
		s.schedule(duration, crashed.start)
	}
}

func (s *simulation) runSupersededClient(old *node) {
	if old.executor == nil || s.isDraining {
		return
	}
	if s.random.IntN(2) == 0 {
		s.startRead(old)
	} else {
		s.startTransaction(old)
	}
	s.schedule(s.drawDuration(50*time.Millisecond), func() { s.runSupersededClient(old) })
}
