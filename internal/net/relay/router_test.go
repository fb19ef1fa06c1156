package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/relay"
)

const euNode, usNode, brNode txn.NodeID = 1, 4, 7

// testNetwork is the routers of eu, us and br, with links that have no delay.
type testNetwork struct {
	t         *testing.T
	now       txn.Time
	routers   []*relay.Router
	isBlocked func(from, to txn.NodeID) bool
	queue     []message.Message
}

func newTestNetwork(t *testing.T) *testNetwork {
	return newTestNetworkWithTopology(t, placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1))
}

func newTestNetworkWithTopology(t *testing.T, topology *placement.Topology) *testNetwork {
	n := &testNetwork{t: t, isBlocked: func(_, _ txn.NodeID) bool { return false }}
	for id := range txn.NodeID(topology.GetNodeCount()) {
		n.routers = append(n.routers, relay.NewRouter(id+1, topology, func(m message.Message) {
			if m.From = id + 1; !n.isBlocked(m.From, m.To) {
				n.queue = append(n.queue, m)
			}
		}))
	}
	return n
}

// drainQueue returns the messages that reach the nodes behind the routers, and the number of hops.
func (n *testNetwork) drainQueue() (delivered []message.Message, hopCount int) {
	deliver := func(m message.Message) { delivered = append(delivered, m) }
	for ; len(n.queue) > 0; n.queue, hopCount = n.queue[1:], hopCount+1 {
		if m := n.queue[0]; relay.IsRouterKind(m.Kind) {
			require.NoError(n.t, n.routers[m.To-1].Receive(n.now, m, deliver))
		} else {
			deliver(m)
		}
	}
	return delivered, hopCount
}

// setCut replaces the cut, and runs the routers until they have noticed.
func (n *testNetwork) setCut(isBlocked func(from, to txn.NodeID) bool) {
	n.isBlocked = isBlocked
	for range 6 {
		n.now = n.now.Add(relay.TickInterval)
		for _, router := range n.routers {
			router.Tick(n.now)
		}
		n.drainQueue()
	}
}

func (n *testNetwork) requireHopCount(expected int, m message.Message) {
	n.t.Helper()
	n.routers[euNode-1].Send(m)
	delivered, hopCount := n.drainQueue()
	require.Equal(n.t, expected, hopCount)
	if m.From = euNode; expected > 0 {
		require.Equal(n.t, []message.Message{m}, delivered)
	}
}

func TestDetourIsTakenOnlyAroundACutLink(t *testing.T) {
	n, fragment := newTestNetwork(t), message.Message{To: brNode, Kind: message.Submit, Public: []byte("record")}
	n.requireHopCount(1, fragment)

	n.setCut(func(from, to txn.NodeID) bool { return from < usNode && to >= brNode })
	n.requireHopCount(2, fragment)
	n.requireHopCount(0, message.Message{To: brNode, Kind: message.Submit, Public: []byte("record"), Personal: []byte("alice")})
	n.requireHopCount(0, message.Message{To: brNode, Kind: message.Raft})

	n.setCut(func(_, to txn.NodeID) bool { return to >= brNode })
	n.requireHopCount(0, fragment)

	// One live zone keeps the link up.
	n.setCut(func(_, to txn.NodeID) bool { return to > brNode })
	n.requireHopCount(1, fragment)
}

func TestRecordWithPersonalSectionGoesAroundACutBetweenZones(t *testing.T) {
	const leader = euNode + 2
	n, record := newTestNetwork(t), message.Message{To: leader, Kind: message.Submit, Public: []byte("record"), Personal: []byte("alice")}
	n.setCut(func(from, to txn.NodeID) bool { return from == euNode && to == leader })
	n.requireHopCount(2, record)

	// Other regions are reachable, but are no detour for it.
	n.setCut(func(from, to txn.NodeID) bool { return from == euNode && to < usNode })
	n.requireHopCount(0, record)

	n.setCut(func(_, _ txn.NodeID) bool { return false })
	n.requireHopCount(1, record)
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	n := newTestNetwork(t)
	for name, m := range map[string]message.Message{
		"truncated":                  {Kind: message.Detour, Public: []byte{1}},
		"unknown destination":        {Kind: message.Detour, Public: []byte{1, 10, byte(message.Submit)}},
		"wrong kind":                 {Kind: message.Detour, Public: []byte{1, 7, byte(message.Raft)}},
		"personal part abroad":       {Kind: message.Detour, Public: []byte{1, 7, byte(message.Submit)}, Personal: []byte("alice")},
		"second hop":                 {Kind: message.Detour, Public: []byte{2, 7, byte(message.Submit)}},
		"origin at home from abroad": {Kind: message.Detour, Public: []byte{5, 4, byte(message.Submit)}},
		"short reply":                {Kind: message.LinkPong, Public: []byte{0, 0}},
	} {
		m.From = euNode
		require.Error(t, n.routers[usNode-1].Receive(0, m, nil), name)
		require.Empty(t, n.queue, name)
	}
}
