package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Node 5 has the third zone's replica of the stream, and node 6 its spool.
func TestSpoolStartsWhenAnExecutorBypassesTheReplica(t *testing.T) {
	for name, isReplicaDown := range map[string]bool{"silent replica": true, "running replica": false} {
		t.Run(name, func(t *testing.T) {
			c, stream := newTestClusterWithTopology(t, 1, placement.NewUniformTopology([]string{"eu"}, 1, 2)), txn.Stream{}
			c.advance(3 * time.Second)
			if isReplicaDown {
				c.crashNode(c.nodes[4])
			}
			c.advance(200 * time.Millisecond)
			_, isNeeded := NewSpoolRequest(c.topology, 6, 5, stream)
			require.False(t, isNeeded)
			request, isNeeded := NewSpoolRequest(c.topology, 6, 3, stream)
			require.True(t, isNeeded)
			c.send(c.nodes[5], request)
			c.advance(300 * time.Millisecond)
			source, err := c.nodes[2].server.findSequencer(stream)
			require.NoError(t, err)
			committedSequence, p := source.log.GetTail().Sequence, c.nodes[5].server.findSpool(stream)
			c.advance(4 * zoneDelay)
			require.GreaterOrEqual(t, p.file.tail.Sequence, committedSequence)

			c.advance(2 * spoolDelay)
			require.Equal(t, isReplicaDown, p.file.handle != nil)
		})
	}
}

func TestSpoolThatARecoveryHasSeenSurvivesAReboot(t *testing.T) {
	c := newTestClusterWithTopology(t, 1, placement.NewUniformTopology([]string{"eu"}, 1, 2))
	c.advance(3 * time.Second)
	c.crashNode(c.nodes[4])
	c.advance(2 * spoolDelay)
	extents, err := c.nodes[5].server.ListExtents()
	require.NoError(t, err)
	reported := extents[len(extents)-1]
	require.Equal(t, SpoolCopy, reported.Kind)

	c.crashNode(c.nodes[5])
	c.startNode(c.nodes[5])
	require.Equal(t, reported.LastSequence, c.nodes[5].server.findSpool(reported.Stream).file.tail.Sequence)
}
