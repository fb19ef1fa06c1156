package shard

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A root is a cross-border transaction that is undecided because another region's evidence is missing. A transaction is blocked
// if it is a root, if it waits on this node for a blocked one, or if a peer has a Derivation for it whose root is still one.
// A node derives nothing for its peers from their Derivations alone, so each chain of them descends to a root, and ends with it.

const (
	// minRootAge is how long a transaction is pending on a node before it can be a root there.
	minRootAge = 400 * time.Millisecond
	// blockedScanInterval is the time between two derivations, for each transaction that the first has visited.
	blockedScanInterval = 4 * time.Microsecond
)

// Undecided describes a cross-border transaction that the log of one of its homes has passed.
type Undecided struct {
	// Time is that of its position, and ArrivedAt is when this node received it.
	Time, ArrivedAt txn.Time
	// Accepted is the homes whose logs have delivered it, and Missing those whose seal or certificate it awaits.
	Accepted, Missing txn.HomeSet
}

// QuarantineRequest is the arguments of Engine.UpdateQuarantine.
type QuarantineRequest struct {
	Now    txn.Time
	IsRoot func(Undecided) bool
	// Peers is the segments of the zone's other nodes.
	Peers []*Quarantine
	// IsSingleSegment limits the result to one segment.
	IsSingleSegment bool
}

// blockedEntry is a blocked transaction in one home.
type blockedEntry struct {
	position, root txn.Position
	// blocksPeers is set if the entry has a Derivation.
	blocksPeers bool
	writes      blockedWrites
	// round is the last derivation that reached the entry, and peerRound the last in which it blocked peers.
	round, peerRound uint64
	// isPublished is set while a segment has the current values of the entry.
	isPublished bool
}

// blockedWork is a transaction of a home that root blocks. It is local, or else that of part.
type blockedWork struct {
	local *transaction
	part  *part
	root  txn.Position
	// isDerivedHere is set if it is a root or waits for a blocked transaction, and not only part of a blocked one.
	isDerivedHere bool
}

// blockedSet is the result of the last derivation.
type blockedSet struct {
	round     uint64
	derivedAt txn.Time
	// visitedCount is the cost of the derivation.
	visitedCount int
	// roots is those of the zone, and distributed the blocked transactions of the Engine.
	roots, distributed map[txn.Position]struct{}
	// entries is keyed by the transactions of the homes, which may since have been reused. reached has them in the order of the derivation.
	entries map[*transaction]*blockedEntry
	reached []*blockedEntry
	// sizes holds the installed transactions of entries, by home.
	sizes [txn.Global]pendingSize
	// work holds what the derivation has yet to visit, by home.
	work [txn.Global][]blockedWork
}

func (s *blockedSet) containsDistributed(position txn.Position) bool {
	_, isBlocked := s.distributed[position]
	return isBlocked
}

// UpdateQuarantine derives the blocked transactions, and returns their segments, or nil. Segments that have not changed keep their
// identity. It visits only the transactions that are blocked, or undecided after minRootAge, and locks one home at a time. If those
// are many, it may repeat its last result.
func (e *Engine) UpdateQuarantine(request QuarantineRequest) []*Quarantine {
	s := &e.blocked
	if !request.Now.HasElapsed(s.derivedAt, time.Duration(s.visitedCount)*blockedScanInterval) {
		return e.segments.published
	}
	s.round, s.derivedAt, s.visitedCount, s.reached, s.sizes = s.round+1, request.Now, 0, s.reached[:0], [txn.Global]pendingSize{}
	clear(s.roots)
	clear(s.distributed)
	e.blockRoots(&request)
	e.adoptDerivations(request.Peers)
	if len(s.roots) == 0 {
		*s = blockedSet{round: s.round, derivedAt: s.derivedAt, visitedCount: s.visitedCount}
	} else {
		e.blockHandoffWaiters()
		e.blockWaiters()
	}
	e.scannedCount.Add(uint64(s.visitedCount))
	return e.segments.update(s, &request)
}

func (s *blockedSet) addRoot(position txn.Position) {
	if s.roots == nil {
		s.roots, s.distributed, s.entries = map[txn.Position]struct{}{}, map[txn.Position]struct{}{}, map[*transaction]*blockedEntry{}
	}
	s.roots[position] = struct{}{}
}

func (s *blockedSet) isRoot(position txn.Position) bool {
	_, isRoot := s.roots[position]
	return isRoot
}

// rootCandidate is a cross-border transaction that was undecided at the last derivation, or has been younger than minRootAge.
type rootCandidate struct {
	position  txn.Position
	arrivedAt txn.Time
}

// addRootCandidate follows the arrival of t in the Engine.
func (e *Engine) addRootCandidate(t *transaction) {
	if t.record.IsCrossBorder() {
		e.rootCandidates = append(e.rootCandidates, rootCandidate{t.position, e.ranAt})
	}
}

// blockRoots blocks the roots of this node, and removes the decided candidates.
func (e *Engine) blockRoots(request *QuarantineRequest) {
	candidates, keptCount, visitedCount := e.rootCandidates, 0, 0
	for ; visitedCount < len(candidates) && request.Now.HasElapsed(candidates[visitedCount].arrivedAt, minRootAge); visitedCount++ {
		candidate := candidates[visitedCount]
		t := e.transactions[candidate.position]
		if t == nil || t.phase != phaseHeld {
			continue
		}
		candidates[keptCount], keptCount = candidate, keptCount+1
		if t.released != 0 && request.IsRoot(Undecided{
			Time: t.position.Time, ArrivedAt: candidate.arrivedAt, Accepted: t.accepted, Missing: t.record.Homes&^t.released | t.uncertified,
		}) {
			e.blocked.addRoot(t.position)
			e.blocked.blockDistributed(t, t.position, true)
		}
	}
	e.rootCandidates = candidates[visitedCount-keptCount:]
	copy(e.rootCandidates, candidates[:keptCount])
	e.blocked.visitedCount += keptCount
}

// adoptDerivations blocks the transactions that wait on a peer for a root that some node still has.
func (e *Engine) adoptDerivations(peers []*Quarantine) {
	s := &e.blocked
	for _, segment := range peers {
		s.visitedCount += len(segment.Derivations)
		for _, derivation := range segment.Derivations {
			if derivation.Position == derivation.Root {
				s.addRoot(derivation.Root)
			}
		}
	}
	for _, segment := range peers {
		for _, derivation := range segment.Derivations {
			if t := e.transactions[derivation.Position]; t != nil && t.released != 0 && s.isRoot(derivation.Root) {
				s.blockDistributed(t, derivation.Root, false)
			}
		}
	}
}

// blockDistributed blocks t, a transaction of the Engine, and queues its parts.
func (s *blockedSet) blockDistributed(t *transaction, root txn.Position, isDerivedHere bool) {
	if t.isConcluded() || s.containsDistributed(t.position) {
		return
	}
	s.distributed[t.position] = struct{}{}
	for _, p := range t.parts {
		s.work[p.home] = append(s.work[p.home], blockedWork{part: p, root: root, isDerivedHere: isDerivedHere})
	}
}

// blockHandoffWaiters blocks the transactions that wait for moved rows, if a root precedes the move. The old owner sends no row
// that a blocked transaction may write, and lists those rows itself.
func (e *Engine) blockHandoffWaiters() {
	lowestRoot := noPosition
	for root := range e.blocked.roots {
		lowestRoot = txn.MinPosition(lowestRoot, root)
	}
	for home := range e.localHomes.All() {
		if lowestRoot.Era < e.links[home].handoffEra {
			e.blocked.work[home] = append(e.blocked.work[home], blockedWork{local: &e.homes[home].handoff.blocker, root: lowestRoot})
		}
	}
}

// blockWaiters visits the queued work and all that waits for it, and drops the entries that it has not reached.
func (e *Engine) blockWaiters() {
	s := &e.blocked
	for hasWork := true; hasWork; {
		hasWork = false
		for home := range e.localHomes.All() {
			if len(s.work[home]) > 0 {
				hasWork = true
				e.blockWaitersInHome(home)
			}
		}
	}
	if len(s.entries) > len(s.reached) {
		for t, entry := range s.entries {
			if entry.round != s.round {
				delete(s.entries, t)
			}
		}
	}
}

func (e *Engine) blockWaitersInHome(home txn.Home) {
	s, engine := &e.blocked, e.lockHome(home)
	defer engine.mutex.Unlock()
	for i := 0; i < len(s.work[home]); i++ {
		next := s.work[home][i]
		t := next.local
		if next.part != nil {
			t = next.part.local
		}
		if t == nil || t != &engine.handoff.blocker && !s.tryReach(engine, t, &next) {
			continue
		}
		if t.part != nil {
			s.blockDistributed(t.part.distributed, next.root, false)
		}
		for _, waiter := range t.waiters {
			s.work[home] = append(s.work[home], blockedWork{local: waiter, root: next.root, isDerivedHere: true})
		}
	}
	s.visitedCount += len(s.work[home])
	clearBuffer(&s.work[home])
}

// tryReach updates the entry of t, and reports whether this derivation has reached it for the first time.
func (s *blockedSet) tryReach(engine *homeEngine, t *transaction, work *blockedWork) bool {
	if !t.isInstalled() || t.part != nil && t.part.distributed.isConcluded() {
		return false
	}
	entry := s.entries[t]
	if entry == nil || entry.position != t.position {
		entry = &blockedEntry{position: t.position, root: work.root, writes: engine.copyPendingWrites(t)}
		s.entries[t] = entry
	}
	if work.isDerivedHere && t.part != nil && (t.part.hasExchange || work.root == t.position) {
		entry.peerRound = s.round
	}
	if entry.round == s.round {
		return false
	}
	// An entry keeps its root while that lasts, so that its segment does not change.
	if isOwnRoot := work.root == t.position && work.isDerivedHere; entry.root != work.root && (isOwnRoot || entry.root == t.position || !s.isRoot(entry.root)) {
		entry.root, entry.isPublished = work.root, false
	}
	entry.round, s.reached = s.round, append(s.reached, entry)
	s.sizes[engine.home].add(t.chargedBytes)
	return true
}
