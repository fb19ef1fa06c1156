package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

func TestLeaderThatIsCutFromItsRegionHandsOver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(3 * time.Second)
	for _, stream := range []txn.Stream{txn.GlobalStream, {Home: c.topology.GetWorld()}, txn.GlobalStream} {
		getStatus := func() raftlog.GroupStatus {
			return c.nodes[8].server.findReplica(newGroupID(stream, true)).log.GetGroupStatus()
		}
		c.nodes[getStatus().Leader-1].isCutFromRegion = true
		c.advance(4 * time.Second)
		status := getStatus()
		require.NotZero(t, status.Leader)
		require.False(t, c.nodes[status.Leader-1].isCutFromRegion)
		c.advance(5 * time.Second)
		require.Equal(t, status.Term, getStatus().Term)
	}
}
