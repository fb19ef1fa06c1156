package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

// Nodes 1 and 3 get a new ConnectionID while node 1 has open connections to and from node 2.
func TestOpenConnectionsEndWithTheirConnectionID(t *testing.T) {
	cluster := newTestCluster(t)
	first, firstInbox := cluster.startNode(1)
	excluded, excludedInbox := cluster.startNode(2)
	third, thirdInbox := cluster.startNode(3)
	first.Send(message.Message{To: 2})
	receiveMessage(t, excludedInbox)
	excluded.Send(message.Message{To: 1})
	receiveMessage(t, firstInbox)

	for _, transport := range []*Transport{first, third} {
		directory := transport.config.Directory.(*testDirectory)
		directory.routes.Store(&Routes{ConnectionID: ClusterID{1}, ByVirtualNode: directory.GetRoutes().ByVirtualNode})
	}
	require.Eventually(t, func() bool {
		first.Send(message.Message{To: 2})
		excluded.Send(message.Message{To: 1})
		first.Send(message.Message{To: 3})
		third.Send(message.Message{To: 1})
		return len(firstInbox) >= 20 && len(thirdInbox) >= 20
	}, testTimeout, 5*time.Millisecond)
	require.Empty(t, excludedInbox)
	for range len(firstInbox) {
		require.EqualValues(t, 3, (<-firstInbox).From)
	}
}
