package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const startTime = txn.Time(1_800_000_000_000_000)

var wrongOffsets = []time.Duration{time.Hour, -time.Hour, 3 * time.Second, -3 * time.Second}

type testNode struct {
	// clock is nil while the node is down.
	clock      *Clock
	wallOffset time.Duration
	sendDelay  time.Duration
	lastRead   txn.Time
}

// testCluster is two regions. nodes[0:3] are the zones of the first if each has one node.
type testCluster struct {
	t        *testing.T
	topology *placement.Topology
	now      txn.Time
	nodes    []*testNode
	arrivals map[txn.Time][]message.Message
}

func newTestCluster(t *testing.T, nodesPerZone int) *testCluster {
	c := &testCluster{
		t: t, topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, nodesPerZone),
		now: startTime, arrivals: map[txn.Time][]message.Message{},
	}
	for range c.topology.GetNodeCount() {
		c.nodes = append(c.nodes, &testNode{})
	}
	return c
}

func (c *testCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		node, self := c.nodes[index], txn.NodeID(index+1)
		bootOffset := node.wallOffset
		node.lastRead, node.clock = 0, New(Config{
			Self: self, Topology: c.topology, Nonce: uint64(c.now),
			Source: func() (monotonic, wall txn.Time) { return c.now.Add(bootOffset), c.now.Add(node.wallOffset) },
			Send: func(m message.Message) {
				delay := time.Millisecond + node.sendDelay
				if m.From = self; c.topology.GetLocation(m.To).Region != c.topology.GetLocation(self).Region {
					delay += 100 * time.Millisecond
				}
				c.arrivals[c.now.Add(delay)] = append(c.arrivals[c.now.Add(delay)], m)
			},
		})
	}
}

// advance requires every verified clock to increase and to be within maxError of the true time.
func (c *testCluster) advance(duration, maxError time.Duration) {
	c.t.Helper()
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(time.Millisecond) {
		for _, m := range c.arrivals[c.now] {
			if clock := c.nodes[m.To-1].clock; clock != nil {
				require.NoError(c.t, clock.Step(m))
			}
		}
		delete(c.arrivals, c.now)
		for index, node := range c.nodes {
			if node.clock != nil && c.now.Sub(startTime)%TickInterval == 0 {
				node.clock.Tick()
			}
			if node.clock == nil || node.clock.GetState() != StateVerified {
				continue
			}
			reading := node.clock.Read()
			if reading <= node.lastRead || reading.Sub(c.now).Abs() > maxError {
				c.t.Fatalf("at %v node %d is off by %v, and has advanced by %v", c.now.Sub(startTime), index, reading.Sub(c.now), reading.Sub(node.lastRead))
			}
			node.lastRead = reading
		}
	}
}

func (c *testCluster) requireState(expected State, indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		require.Equal(c.t, expected, c.nodes[index].clock.GetState(), "node %d", index)
	}
}

func runForEachWrongOffset(t *testing.T, test func(c *testCluster, offset time.Duration)) {
	for _, offset := range wrongOffsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) { test(newTestCluster(t, 1), offset) })
	}
}

func TestOneWrongClockIsIgnoredFromTheStartAndWhenItSteps(t *testing.T) {
	runForEachWrongOffset(t, func(c *testCluster, offset time.Duration) {
		c.nodes[0].wallOffset = offset
		c.startNodes(0, 1, 2)
		c.advance(10*time.Millisecond, time.Millisecond)
		c.requireState(StateVerified, 0, 1, 2)
		require.Equal(c.t, offset, c.nodes[0].clock.GetWallClockError())
		for index := range 3 {
			c.nodes[index].wallOffset = -offset
			c.advance(time.Second, time.Millisecond)
			c.nodes[index].wallOffset = 0
			c.advance(time.Second, time.Millisecond)
		}
	})
}

func TestStepIsIgnoredWhileZonesAreDown(t *testing.T) {
	runForEachWrongOffset(t, func(c *testCluster, offset time.Duration) {
		c.startNodes(0, 1)
		c.advance(time.Second, 0)
		c.requireState(StateVerified, 0, 1)
		c.nodes[0].wallOffset = offset
		c.advance(3*time.Second, time.Millisecond)
		// The verified peer decides between the two clocks.
		c.startNodes(0)
		c.advance(time.Second, time.Millisecond)
		c.requireState(StateVerified, 0)
		c.nodes[1].clock = nil
		c.advance(3*time.Second, time.Millisecond)
	})
}

func TestAnotherRegionVerifiesAClockThatTheZonesCannot(t *testing.T) {
	runForEachWrongOffset(t, func(c *testCluster, offset time.Duration) {
		c.nodes[0].wallOffset = offset
		c.startNodes(0)
		c.advance(3*time.Second, 0)
		c.requireState(StateUnverified, 0)

		c.startNodes(1)
		c.advance(guessTimeout+200*time.Millisecond, 0)
		c.requireState(StateGuessed, 0, 1)
		require.Equal(c.t, c.now.Add(min(offset, 0)), c.nodes[1].clock.Read())

		c.startNodes(3, 4, 5)
		c.advance(time.Second, time.Millisecond)
		c.requireState(StateVerified, 0, 1)

		c.nodes[1].clock = nil
		c.startNodes(0)
		c.advance(time.Second, time.Millisecond)
		c.requireState(StateVerified, 0)
	})
}

func TestClocksConvergeOnTheMedianWithoutGoingBack(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startNodes(0, 1, 2)
	c.advance(time.Second, 0)
	for index, offset := range []time.Duration{-80 * time.Millisecond, -50 * time.Millisecond, 20 * time.Millisecond} {
		c.nodes[index].wallOffset = offset
	}
	c.advance(time.Second, 50*time.Millisecond)
	for _, node := range c.nodes[:3] {
		require.Equal(t, -50*time.Millisecond, node.clock.Read().Sub(c.now))
	}
}

func TestAsymmetricDelayDoesNotMoveClocksThatAreRight(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[0].sendDelay = 800 * time.Millisecond
	c.startNodes(0, 1, 2)
	c.advance(3*time.Second, 0)
	c.requireState(StateVerified, 0, 1, 2)
}

func TestAnyNodeOfAZoneServesAsItsClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].wallOffset = time.Hour
	c.startNodes(0, 4, 8)
	c.advance(500*time.Millisecond, time.Millisecond)
	c.requireState(StateVerified, 0, 4, 8)
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startNodes(0)
	for _, m := range []message.Message{
		{From: 2, Kind: message.ZoneClockProbe}, {From: 2, Kind: message.ZoneClockReply, Public: make([]byte, 9)},
		{From: 99, Kind: message.ZoneClockProbe, Public: make([]byte, 9)},
	} {
		require.Error(t, c.nodes[0].clock.Step(m))
	}
}

func TestOffsetVariable(t *testing.T) {
	steps, err := parseOffsetSteps("eu-a-1=1h,eu-b-1=2s,eu-a-1=-5s@30s", "eu-a-1")
	require.NoError(t, err)
	require.Equal(t, time.Hour, findOffset(steps, 29*time.Second))
	require.Equal(t, -5*time.Second, findOffset(steps, 30*time.Second))
	for _, text := range []string{"1h", "eu-b-1=soon", "eu-a-1=1h@"} {
		t.Setenv(OffsetVariable, text)
		_, err := NewSystemSource("eu-a-1")
		require.ErrorContains(t, err, OffsetVariable)
	}
}

// A delay in one direction moves the midpoint of every sample by half of that delay.
func TestOneWayDelayDoesNotDisturbTheCorrectionOfAWrongClock(t *testing.T) {
	runForEachWrongOffset(t, func(c *testCluster, offset time.Duration) {
		c.nodes[1].wallOffset = offset
		c.startNodes(0, 1, 2)
		c.advance(time.Second, time.Millisecond)
		// The step makes zone 0 drop its exact sample of zone 1.
		c.nodes[1].wallOffset, c.nodes[1].sendDelay = -10*time.Millisecond, 600*time.Millisecond
		c.advance(3*time.Second, 11*time.Millisecond)
		c.nodes[0].wallOffset = offset
		c.advance(time.Second, 11*time.Millisecond)
	})
}
