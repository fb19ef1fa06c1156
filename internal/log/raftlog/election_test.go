package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestLostVoteRequestsCostNoElectionTimeout(t *testing.T) {
	c := newTestCluster(t)
	candidate := c.replicas[0]
	for candidate.group.role != raft.StateCandidate {
		c.advance(time.Millisecond)
	}
	candidate.isCutOff = true
	c.advance(10 * time.Millisecond)
	candidate.isCutOff = false
	c.advance(successionTimeout)
	require.EqualValues(t, initialTerm+1, candidate.group.GetLeadershipTerm())
}

func TestCampaignDelaysAloneOrderTheCampaigns(t *testing.T) {
	for seed := range uint64(4) {
		c := newSizedTestCluster(t, 5, seed, Options{})
		for i, r := range c.replicas {
			r.group.config.GetCampaignDelay = func(txn.NodeID) time.Duration { return time.Duration(i) * 10 * time.Millisecond }
		}
		c.electPreferredLeader().isCutOff = true
		c.advance(time.Second)
		require.EqualValues(t, initialTerm+2, c.replicas[1].group.GetLeadershipTerm())
	}
}
