// Package backpressure_test searches every state of a zone of two nodes that replay the logs of two homes, for every sequence of a
// few transactions. The bound is one pending transaction for each home. A transaction in doubt needs a third region, which may never
// return, so its root lasts for any time while the logs of both homes continue.
package backpressure_test

import (
	"flag"
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/models/statespace"
)

var transactionCount = flag.Int("transactions", 3, "the length of each sequence, at most maxTransactionCount")

const (
	nodeCount, homeCount, maxTransactionCount = 2, 2, 6
	// A log has one batch for each transaction, and the next batch certifies it. So one transaction may be pending beyond the bound.
	maxPendingCount = 2
)

// Each mutation changes one rule of shard/backpressure.go or shard/blocked.go.
const (
	skipCertificates  = "do not pass the bound for a certificate"
	countBlocked      = "count the blocked transactions"
	ignorePeers       = "adopt no derivation"
	shareBound        = "have one bound for all homes"
	liftAfterTimeout  = "lift the bound after a timeout"
	rootAfterOwnPause = "take an own pause for silence"
	rootFromPeer      = "take a peer's list for a root"
)

const (
	deadlock           = "a log is paused forever, or a transaction that needs no missing evidence never finishes"
	exceededBound      = "the pending transactions exceed the bound"
	rootlessQuarantine = "a quarantine lasts without a root"
)

// set has a bit for each node, home or transaction.
type set uint8

func (s set) contains(index int) bool { return s&(1<<index) != 0 }

// transaction writes one hot row in each of its homes on each of its nodes, unless isCold is set.
type transaction struct {
	homes, nodes      set
	isCold, isInDoubt bool
}

func (t transaction) isCrossBorder() bool { return t.homes == 0b11 || t.isInDoubt }

var kinds = []transaction{
	{homes: 0b01, nodes: 0b01}, {homes: 0b01, nodes: 0b10}, {homes: 0b01, nodes: 0b11}, {homes: 0b01, nodes: 0b11, isCold: true},
	{homes: 0b10, nodes: 0b11}, {homes: 0b11, nodes: 0b01}, {homes: 0b11, nodes: 0b11}, {homes: 0b11, nodes: 0b11, isCold: true},
	{homes: 0b01, nodes: 0b01, isInDoubt: true}, {homes: 0b10, nodes: 0b11, isInDoubt: true},
}

type nodeState struct {
	// appendedCounts holds the number of batches of each home.
	appendedCounts    [homeCount]int8
	finished, blocked set
	// roots holds, for each derivation of the node, the index of its root plus 1.
	roots [maxTransactionCount]int8
}

type state struct {
	nodes    [nodeCount]nodeState
	isHealed bool
}

type model struct {
	transactions []transaction
	mutation     string
}

// listMissingHomes returns the homes of transaction index of which node lacks the batch at offset from that of the transaction.
func (m *model) listMissingHomes(s *state, node, index, offset int) (homes set) {
	for home, count := range s.nodes[node].appendedCounts {
		if m.transactions[index].homes.contains(home) && int(count) <= index+offset {
			homes |= 1 << home
		}
	}
	return homes
}

// listPending returns the unfinished transactions of node that the logs of homes have delivered.
func (m *model) listPending(s *state, node int, homes set) (pending set) {
	for index, t := range m.transactions {
		if t.nodes.contains(node) && t.homes&homes&^m.listMissingHomes(s, node, index, 0) != 0 {
			pending |= 1 << index
		}
	}
	return pending &^ s.nodes[node].finished
}

func (m *model) isDecided(s *state, node, index int) bool {
	if t := m.transactions[index]; t.isCrossBorder() {
		return m.listMissingHomes(s, node, index, 1) == 0 && (!t.isInDoubt || s.isHealed)
	}
	return m.listMissingHomes(s, node, index, 0) == 0
}

// listConflicts returns the lower transactions for which transaction index waits on nodes.
func (m *model) listConflicts(nodes set, index int) (conflicts set) {
	for lowerIndex, lower := range m.transactions[:index] {
		if t := m.transactions[index]; !t.isCold && !lower.isCold && t.homes&lower.homes != 0 && t.nodes&lower.nodes&nodes != 0 {
			conflicts |= 1 << lowerIndex
		}
	}
	return conflicts
}

// hasInputs reports whether every node of transaction index has gathered its inputs.
func (m *model) hasInputs(s *state, index int) bool {
	for node := range nodeCount {
		if m.transactions[index].nodes.contains(node) && (!m.isDecided(s, node, index) || m.listConflicts(1<<node, index)&^s.nodes[node].finished != 0) {
			return false
		}
	}
	return true
}

// mayAppend is the negation of Engine.IsPendingFull.
func (m *model) mayAppend(s *state, node, home int) bool {
	counted := m.listPending(s, node, 1<<home)
	if m.mutation == shareBound {
		counted = m.listPending(s, node, 0b11)
	}
	if m.mutation != countBlocked {
		counted &^= s.nodes[node].blocked
	}
	if counted == 0 || m.mutation == liftAfterTimeout {
		return true
	}
	lowest := bits.TrailingZeros8(uint8(counted))
	return m.mutation != skipCertificates && m.transactions[lowest].isCrossBorder() && m.listMissingHomes(s, node, lowest, 0) == 0 &&
		m.listMissingHomes(s, node, lowest, 1).contains(home) && (!m.transactions[lowest].isInDoubt || s.isHealed)
}

func (m *model) isRoot(s *state, node, index int) bool {
	return m.transactions[index].isInDoubt && !s.isHealed || m.mutation == rootAfterOwnPause && !m.isDecided(s, node, index)
}

// deriveBlocked is Engine.UpdateQuarantine, with the last message of the peer.
func (m *model) deriveBlocked(s state, node int) state {
	own, peer, pending := &s.nodes[node], &s.nodes[1-node], m.listPending(&s, node, 0b11)
	own.blocked, own.roots = 0, [maxTransactionCount]int8{}
	var labels [maxTransactionCount]int8
	for index := range m.transactions {
		if !pending.contains(index) {
			continue
		}
		if root := peer.roots[index]; root != 0 && (peer.roots[root-1] == root || own.roots[root-1] == root) && m.mutation != ignorePeers {
			labels[index] = root
		}
		if blockers := m.listConflicts(1<<node, index) & own.blocked; blockers != 0 && m.isDecided(&s, node, index) {
			own.roots[index] = labels[bits.TrailingZeros8(uint8(blockers))]
		}
		if m.isRoot(&s, node, index) || m.mutation == rootFromPeer && peer.blocked.contains(index) {
			own.roots[index] = int8(index + 1)
		}
		if labels[index] = max(labels[index], own.roots[index]); labels[index] != 0 {
			own.blocked |= 1 << index
		}
	}
	return s
}

// listSuccessors returns the steps of the nodes that change s.
func (m *model) listSuccessors(s state) (successors []state) {
	for node := range nodeCount {
		for home, count := range s.nodes[node].appendedCounts {
			if next := s; int(count) <= len(m.transactions) && m.mayAppend(&s, node, home) {
				next.nodes[node].appendedCounts[home]++
				successors = append(successors, next)
			}
		}
		for index := range m.transactions {
			if next := s; m.listPending(&s, node, 0b11).contains(index) && m.hasInputs(&s, index) {
				next.nodes[node].finished |= 1 << index
				successors = append(successors, next)
			}
		}
		if next := m.deriveBlocked(s, node); next != s {
			successors = append(successors, next)
		}
	}
	return successors
}

// listDependents returns the transactions that cannot finish before the heal.
func (m *model) listDependents() (dependents set) {
	for index, t := range m.transactions {
		if t.isInDoubt || m.listConflicts(0b11, index)&dependents != 0 {
			dependents |= 1 << index
		}
	}
	return dependents
}

// findViolation returns the violation that s shows, or "". isFinal is set if the nodes have no step left.
func (m *model) findViolation(s state, isFinal bool) string {
	dependents := m.listDependents()
	for node := range nodeCount {
		for home, count := range s.nodes[node].appendedCounts {
			pending := m.listPending(&s, node, 1<<home)
			if bits.OnesCount8(uint8(pending&^dependents)) > maxPendingCount {
				return exceededBound
			}
			if isFinal && (int(count) <= len(m.transactions) || pending&^dependents != 0 || s.isHealed && pending != 0) {
				return deadlock
			}
		}
	}
	if s.isHealed && s.nodes[0].blocked != 0 && m.mutation != rootAfterOwnPause && m.deriveBlocked(s, 0) == s && m.deriveBlocked(s, 1) == s {
		return rootlessQuarantine
	}
	return ""
}

// search returns the number of states, and the first violation.
func (m *model) search() (stateCount int, violation string) {
	space := statespace.New(state{isHealed: m.listDependents() == 0})
	for index := 0; index < len(space.States); index++ {
		s := space.States[index]
		successors := m.listSuccessors(s)
		if violation := m.findViolation(s, successors == nil); violation != "" {
			return len(space.States), violation
		}
		s.isHealed = true
		for _, next := range append(successors, s) {
			space.AddState(next, index)
		}
	}
	return len(space.States), ""
}

// searchSequences searches all sequences that start with prefix, until one has a violation.
func searchSequences(prefix []transaction, mutation string) (stateCount int, violation, sequence string) {
	if len(prefix) == *transactionCount {
		stateCount, violation = (&model{prefix, mutation}).search()
		return stateCount, violation, fmt.Sprintf("%+v", prefix)
	}
	for index := 0; index < len(kinds) && violation == ""; index++ {
		var count int
		count, violation, sequence = searchSequences(append(prefix, kinds[index]), mutation)
		stateCount += count
	}
	return stateCount, violation, sequence
}

func TestZoneNeitherDeadlocksNorExceedsTheBound(t *testing.T) {
	stateCount, violation, sequence := searchSequences(nil, "")
	require.Empty(t, violation, sequence)
	t.Logf("%d states", stateCount)
}

func TestEveryMutationIsCaught(t *testing.T) {
	for mutation, expected := range map[string]string{
		skipCertificates: deadlock, countBlocked: deadlock, ignorePeers: deadlock, shareBound: deadlock,
		liftAfterTimeout: exceededBound, rootAfterOwnPause: exceededBound, rootFromPeer: rootlessQuarantine,
	} {
		_, violation, sequence := searchSequences(nil, mutation)
		require.Equal(t, expected, violation, "%s: %s", mutation, sequence)
	}
}
