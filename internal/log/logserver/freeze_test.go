package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The mirror of us in eu freezes while us is cut off, so that no batch carries the freeze. Nothing
// repeats the request, and a forgotten freeze would certify records that the fence aborts.
func TestFreezeSurvivesRestartsTruncationAndSnapshots(t *testing.T) {
	t.Parallel()
	const view = 5
	c := newTestCluster(t, 1, 1)
	us, euNodes, usNodes, lagging := txn.Stream{Home: 1}, c.nodes[:3], c.nodes[3:6], c.nodes[2]
	getFreeze := func(node *testNode) txn.ViewNumber {
		return node.server.findReplica(newGroupID(us, false)).log.GetTail().FrozenBelow
	}
	restart := func(nodes []*testNode) {
		for _, node := range nodes {
			c.crashNode(node)
			c.startNode(node)
		}
	}
	c.advance(3 * time.Second)
	for _, node := range usNodes {
		node.isCutOff = true
	}
	c.advance(time.Second)
	lagging.dropsRaftMessages = true
	leader := c.nodes[c.getReplicaStatus(1, us).Leader-1]
	frontier := c.getReplicaStatus(leader.id, us).Seal
	for range 2 {
		require.Empty(t, leader.freezeReplies, "a reply must follow the commit of the freeze")
		c.send(leader, NewFreeze(leader.id, us, view))
		c.advance(20 * time.Millisecond)
	}
	require.Equal(t, []txn.Certificate{{FrozenBelow: view, Seal: frontier}}, leader.freezeReplies)

	restart(euNodes[:2])
	c.startAllNodes()
	c.advance(6 * time.Second)
	certificate := c.history.getTail(us).Certificates[0]
	require.True(t, frontier.Less(certificate.Seal))
	require.EqualValues(t, view, certificate.FrozenBelow)
	require.Greater(t, c.getReplicaStatus(1, us).FirstIndex, c.getReplicaStatus(lagging.id, us).LastIndex+1)

	// A replica that has just started has applied nothing but its snapshot.
	lagging.dropsRaftMessages = false
	c.advance(3 * time.Second)
	restart(euNodes)
	for _, node := range euNodes {
		require.EqualValues(t, view, getFreeze(node), "the snapshot of node %d", node.id)
	}
}
