package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// quorumTimer measures how long a leader has not heard a quorum. A leader whose messages arrive but
// which receives none would keep its followers from campaigning until Raft makes it step down, up to
// four times MaxElectionTimeout later. After GroupConfig.QuorumTimeout it stops sending instead, and
// resumes if responses were only late.
type quorumTimer struct {
	// announcedStall is the time that does not count yet, because responses wait behind a large entry.
	silence, announcedStall time.Duration
	// responders is the peers that have responded since silence was reset.
	responders []txn.NodeID
}

func (g *Group) observeResponse(from txn.NodeID, kind raftpb.MessageType) {
	timer := &g.quorumTimer
	if kind != raftpb.MsgAppResp && kind != raftpb.MsgHeartbeatResp || slices.Contains(timer.responders, from) {
		return
	}
	if timer.responders = append(timer.responders, from); 2*(len(timer.responders)+1) > len(g.config.Voters) {
		timer.reset()
	}
}

func (t *quorumTimer) reset() { t.silence, t.responders = 0, t.responders[:0] }

func (g *Group) tickQuorumTimer(elapsed time.Duration) {
	timer := &g.quorumTimer
	exempt := min(elapsed, timer.announcedStall)
	timer.silence, timer.announcedStall = timer.silence+elapsed-exempt, timer.announcedStall-exempt
	if g.role != raft.StateLeader {
		timer.reset()
	}
}

func (g *Group) isSendingSuspended() bool {
	return g.config.QuorumTimeout > 0 && g.role == raft.StateLeader && g.quorumTimer.silence >= g.config.QuorumTimeout
}
