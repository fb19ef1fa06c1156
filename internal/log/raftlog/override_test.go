package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// acceptLoss calls AcceptLoss on the connected replicas, and gives them time to elect a leader.
func (c *testCluster) acceptLoss(abandoned ...txn.NodeID) {
	for _, r := range c.replicas {
		if !r.isCutOff {
			r.group.AcceptLoss(abandoned)
		}
	}
	c.advance(evidenceDelay + 2*time.Second)
}

func TestAcceptedLossContinuesFromTheLastIntactReplica(t *testing.T) {
	for intact := range 3 {
		c := newTestCluster(t)
		c.electPreferredLeader()
		c.commit("a")
		wiped, absent := (intact+1)%3, (intact+2)%3
		c.startReplica(wiped, vfs.NewCrashableMem())
		c.replicas[absent].isCutOff = true
		c.acceptLoss()
		c.requireNoElection()
		c.acceptLoss(txn.NodeID(absent + 1))
		c.commit("b")
		c.startReplica(absent, vfs.NewCrashableMem())
		c.requireRecovered("a", "b")
	}
}

func TestAcceptedLossKeepsTheLongestOfThreeOldLogs(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	var oldDisks []*vfs.MemFS
	for i, public := range []string{"a", "b", "c"} {
		oldDisks = append(oldDisks, c.replicas[i].copyDisk())
		c.commit(public)
	}
	c.inFlight = nil
	for i, oldDisk := range oldDisks {
		c.restartProcess(i, oldDisk)
	}
	checkWitnessedPromise := func() {
		for _, r := range c.replicas {
			r.group.CheckPromise(Promise{term: 20, index: 100})
		}
	}
	checkWitnessedPromise()
	c.requireNoElection()
	c.acceptLoss()
	checkWitnessedPromise()
	c.requireRecovered("a", "b")
}
