package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

// Virtual node 2 moves to host 3 while its old incarnation keeps running. Only node 1 is told. Node 4 must
// learn of the move before it gets a later message of node 1, and then have no contact with the old incarnation.
func TestMoveIsKnownBeforeAnyLaterMessage(t *testing.T) {
	cluster := newTestCluster(t)
	informed, _ := cluster.startNode(1)
	old, oldInbox := cluster.startNode(2)
	other, otherInbox := cluster.startNode(4)
	for _, sender := range []*Transport{informed, old} {
		sender.Send(message.Message{To: 4})
		receiveMessage(t, otherInbox)
	}
	other.Send(message.Message{To: 2})
	receiveMessage(t, oldInbox)

	directory := cluster.newDirectory()
	require.NoError(t, directory.Merge([]byte("move"), false))
	successor, successorInbox := cluster.startTransport(Config{Self: 2, Directory: directory})
	require.NoError(t, informed.config.Directory.Merge([]byte("move"), false))
	informed.Send(message.Message{To: 4})
	receiveMessage(t, otherInbox)
	require.Equal(t, "move", string(other.config.Directory.GetRoutes().Placements))

	require.Eventually(t, func() bool {
		old.Send(message.Message{To: 4, Public: []byte("old")})
		successor.Send(message.Message{To: 4, Public: []byte("new")})
		other.Send(message.Message{To: 2})
		return len(successorInbox) >= 20 && len(otherInbox) >= 20
	}, testTimeout, 5*time.Millisecond)
	require.Empty(t, oldInbox)
	for range len(otherInbox) {
		require.Equal(t, "new", string((<-otherInbox).Public))
	}
}
