package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrFork reports a leader whose log lacks an entry that this replica knows to be committed, or that may have been. That takes
// the loss of every other copy, or an operator who has given this one up.
var ErrFork = errors.New("the log has forked: this node's data directory may hold the only copy of acknowledged commits, so keep it")

// checkCommittedEntries returns ErrFork if a current leader's message contradicts a committed entry. Raft
// itself does not compare entries below the commit index, and would acknowledge them.
func (g *Group) checkCommittedEntries(m *raftpb.Message) error {
	if m.GetTerm() < g.log.state.term {
		return nil
	}
	var err error
	last, keptIndex := g.log.getLastEntryID(), g.log.state.commit
	if g.isGivenUp(m.GetTerm()) {
		keptIndex = last.index
	}
	compare := func(index, leaderTerm uint64) {
		// Only a leader from before the recovery proves that an entry which it has replaced was not committed.
		if err != nil || index > keptIndex || index > g.log.state.commit && getRecoveryEpoch(leaderTerm) <= getRecoveryEpoch(last.term) {
			return
		}
		if term, termErr := g.log.Term(index); termErr == nil && term != leaderTerm {
			err = fmt.Errorf("committed entry %d has term %d, and term %d on leader %d: %w", index, term, leaderTerm, m.GetFrom(), ErrFork)
		} else if termErr != nil && leaderTerm > g.log.snapshot.Term {
			err = fmt.Errorf("truncated entry %d has at most term %d, and term %d on leader %d: %w", index, g.log.snapshot.Term, leaderTerm, m.GetFrom(), ErrFork)
		}
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		compare(m.GetIndex(), m.GetLogTerm())
		for _, entry := range m.GetEntries() {
			compare(entry.GetIndex(), entry.GetTerm())
		}
	case raftpb.MsgSnap:
		snapshot := convertRaftSnapshot(m.GetSnapshot())
		if compare(snapshot.Index, snapshot.Term); err == nil && snapshot.Index > g.log.state.commit {
			err = g.stateMachine.CheckSnapshot(snapshot, keptIndex)
		}
	default:
	}
	return err
}
