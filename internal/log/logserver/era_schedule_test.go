package logserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// With two nodes in a zone, the home log and the mirror of the global log are on different nodes.
func TestHomeLogEntersAMirroredEraWithoutExecutors(t *testing.T) {
	c := newTestClusterWithTopology(t, 1, placement.NewUniformTopology([]string{"eu", "us"}, 2, 2))
	c.advance(5 * time.Second)
	for _, id := range c.topology.ListRegionNodes(0) {
		c.nodes[id-1].ignoresNewEras = true
	}
	previousEra := c.history.getTail(txn.GlobalStream).Seal.Era
	c.submitRecord(c.nodes[len(c.nodes)-1], txn.NewHomeSet(txn.Global))
	c.advance(4 * eraScheduleTimeout)
	require.Equal(t, previousEra, c.history.getTail(txn.Stream{}).Seal.Era, "the log waits for executors that lag")

	for _, id := range c.topology.ListRegionNodes(0) {
		c.nodes[id-1].omitsEraSchedule = true
	}
	c.advance(3 * eraScheduleTimeout)
	for _, stream := range []txn.Stream{{Partition: 0}, {Partition: 1}} {
		require.Equal(t, previousEra+1, c.history.getTail(stream).Seal.Era)
	}
}

func TestMirrorReplicaAnnouncesNoEraBeforeItHasFollowedALeader(t *testing.T) {
	c := newTestCluster(t, 1, 1)
	c.advance(5 * time.Second)
	node := c.nodes[0]
	c.crashNode(node)
	node.isCutOff, node.omitsEraSchedule, node.ignoresNewEras = true, true, true
	c.startNode(node)
	node.server.config.Send = func(m message.Message) { require.NotEqual(t, message.EraSchedule, m.Kind) }
	c.advance(4 * eraScheduleTimeout)
	require.NotZero(t, node.server.findReplica(newGroupID(txn.GlobalStream, false)).log.GetTail().Seal.Era)
}

// The sender stands for a node that was paused during a recovery, and so has verified its checkpoint.
func TestHomeLogsEnterNoEraThatTheGlobalLogHasLost(t *testing.T) {
	for _, nodesPerZone := range []int{1, 2, 4} {
		t.Run(fmt.Sprint("nodesPerZone=", nodesPerZone), func(t *testing.T) {
			c := newTestClusterWithTopology(t, 1, placement.NewUniformTopology([]string{"eu", "us"}, 2, nodesPerZone))
			c.advance(5 * time.Second)
			sender, newest := c.nodes[0], c.history.getTail(txn.GlobalStream).Seal
			lostStarts := []txn.Seal{{Era: newest.Era + 10, Time: newest.Time.Add(-time.Second)}}
			world := txn.Stream{Home: c.topology.GetWorld()}
			streams := []txn.Stream{{Partition: 0}, {Partition: 1}, world}
			for _, stream := range streams {
				for _, recipient := range c.topology.ListSequencers(stream) {
					schedule := NewEraSchedule(recipient, lostStarts)
					if stream == world {
						schedule.Kind = message.WorldEraSchedule
					}
					if recipient == sender.id {
						c.send(c.nodes[1], schedule)
					} else {
						c.send(sender, schedule)
					}
				}
			}
			c.submitRecord(sender, txn.NewHomeSet(txn.Global))
			c.advance(2 * time.Second)
			for _, stream := range streams {
				require.Equal(t, newest.Era+1, c.history.getTail(stream).Seal.Era, "stream %v", stream)
			}
		})
	}
}
