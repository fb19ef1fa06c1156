package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A leader whose disk completes no write still sends heartbeats, and stops proposing at maxBacklogBytes.
// This file makes it hand over, and keeps such a replica from becoming the leader.

const (
	// A disk is stalled once its Job has run for diskStallTimeout, plus diskStallTimeoutPerMiB for its entries.
	diskStallTimeout       = time.Second
	diskStallTimeoutPerMiB = 40 * time.Millisecond
	// stalledLeaderTimeout is how much longer a leader waits. Peers whose disks stalled with its own report that meanwhile.
	stalledLeaderTimeout = time.Second
	// diskRecoveryDuration is how long after a stall a replica does not offer itself as a successor.
	diskRecoveryDuration = 3 * time.Second
)

// diskTimer measures the running Job of the Store. Time during which this process was stalled does not count.
type diskTimer struct {
	job      uint64
	duration time.Duration
	// remainingRecovery is what remains of diskRecoveryDuration.
	remainingRecovery time.Duration
}

func (g *Group) tickDiskTimer(elapsed time.Duration) {
	timer := &g.diskTimer
	timer.duration, timer.remainingRecovery = timer.duration+elapsed, max(timer.remainingRecovery-elapsed, 0)
	if timer.job != g.store.takenJob {
		timer.job, timer.duration = g.store.takenJob, 0
	}
	if g.measureDiskStall() > 0 {
		timer.remainingRecovery = diskRecoveryDuration
	}
}

// measureDiskStall returns the time by which the running Job is overdue, or 0.
func (g *Group) measureDiskStall() time.Duration {
	if g.diskTimer.job <= g.store.finishedJob {
		return 0
	}
	return max(g.diskTimer.duration-diskStallTimeout-diskStallTimeoutPerMiB*time.Duration(g.store.runningBytes>>20), 0)
}

// handOverIfDiskStalled ends the term of a leader whose disk is stalled, if a quorum of its peers is able to lead.
func (g *Group) handOverIfDiskStalled() {
	if g.measureDiskStall() < stalledLeaderTimeout || g.node.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	if successor, eligibleCount := g.findEligiblePeer(); successor != 0 && eligibleCount >= g.getQuorumSize() {
		g.handOver(successor, "the disk is stalled")
	}
}
