package transport

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const testTimeout = 20 * time.Second

// testCluster has listeners for nodes 1 to 3 in one region and 4 to 6 in another.
type testCluster struct {
	t         testing.TB
	topology  *placement.Topology
	addresses map[txn.NodeID]string
	listeners map[txn.NodeID]net.Listener
	// acceptor is that of the node that started last.
	acceptor *Acceptor
}

func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{
		t: t, topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1),
		addresses: map[txn.NodeID]string{}, listeners: map[txn.NodeID]net.Listener{},
	}
	for node := txn.NodeID(1); node <= 6; node++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		c.listeners[node], c.addresses[node] = listener, listener.Addr().String()
	}
	return c
}

// testDirectory moves virtual node 2 to host 3 on any Merge.
type testDirectory struct {
	routes atomic.Pointer[Routes]
}

func (d *testDirectory) GetRoutes() *Routes { return d.routes.Load() }

func (d *testDirectory) Merge(placements []byte, _ bool) error {
	routes := slices.Clone(d.GetRoutes().ByVirtualNode)
	routes[1] = Route{Endpoint: Endpoint{Host: 3, Incarnation: 1}, Address: routes[2].Address}
	if d.GetRoutes().Placements == nil {
		d.routes.Store(&Routes{ByVirtualNode: routes, Placements: placements})
	}
	return nil
}

func (c *testCluster) newDirectory() *testDirectory {
	routes, directory := &Routes{}, &testDirectory{}
	for node := txn.NodeID(1); node <= 6; node++ {
		routes.ByVirtualNode = append(routes.ByVirtualNode, Route{Endpoint: Endpoint{Host: node}, Address: c.addresses[node]})
	}
	directory.routes.Store(routes)
	return directory
}

func newPreamble(source, destination txn.NodeID) Preamble {
	return Preamble{WireVersion: clusterversion.Min, Source: source, SourceVirtualNode: source, Destination: destination, DestinationVirtualNode: destination}
}

func (c *testCluster) startNode(node txn.NodeID) (*Transport, chan message.Message) {
	return c.startTLSNode(node, nil)
}

func (c *testCluster) startTransport(config Config) (*Transport, chan message.Message) {
	inbox := make(chan message.Message, 4096)
	config.Topology, config.Deliver = c.topology, func(m message.Message) { inbox <- m }
	config.Endpoint = config.Directory.GetRoutes().ByVirtualNode[config.Self-1].Endpoint
	poller, err := netbatch.NewPoller(netbatch.Config{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, poller.Close()) })
	config.Poller = poller
	transport, err := New(config)
	require.NoError(c.t, err)
	c.acceptor = &Acceptor{Listener: c.listeners[config.Endpoint.Host], MaxConnectionCount: 64, Serve: transport.Serve, Logger: transport.config.Logger}
	go c.acceptor.Run(transport.lifetime)
	c.t.Cleanup(transport.Close)
	return transport, inbox
}

func receiveMessage(t testing.TB, inbox chan message.Message) message.Message {
	select {
	case m := <-inbox:
		return m
	case <-time.After(testTimeout):
		require.FailNow(t, "no message was delivered")
		return message.Message{}
	}
}

func encodeFrame(m message.Message) []byte {
	return slices.Concat(appendFrameHeader(nil, m), m.Public, m.Personal)
}

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	cluster := newTestCluster(t)
	sender, ownInbox := cluster.startNode(1)
	_, inbox := cluster.startNode(2)
	source := rand.NewChaCha8([32]byte{1})
	generatePart := func() []byte {
		sizes := []int{0, 1, 100, 100, 100, 5000, coalescingLimit - frameHeaderSize, coalescingLimit + 1}
		part := make([]byte, sizes[source.Uint64()%uint64(len(sizes))])
		_, _ = source.Read(part)
		return append([]byte(nil), part...)
	}
	var sent []message.Message
	for index := range 100 {
		m := message.Message{From: 1, To: 2, Kind: message.Kind(index), Public: generatePart(), Personal: generatePart()}
		sent = append(sent, m)
		sender.Send(m)
	}
	var received []message.Message
	for range sent {
		received = append(received, receiveMessage(t, inbox))
	}
	require.Equal(t, sent, received)
	require.Zero(t, sender.GetCounters().WideAreaSentBytes)

	sender.Send(message.Message{To: 1, Kind: message.Raft})
	require.Equal(t, message.Message{From: 1, To: 1, Kind: message.Raft}, receiveMessage(t, ownInbox))
}

func TestLargeMessageCrossesRegions(t *testing.T) {
	cluster := newTestCluster(t)
	sender, _ := cluster.startNode(1)
	_, inbox := cluster.startNode(4)
	payload := bytes.Repeat([]byte("0123456789"), 8<<20)
	sender.Send(message.Message{To: 4, Public: payload})
	require.True(t, bytes.Equal(payload, receiveMessage(t, inbox).Public))
	sender.Close()
	require.EqualValues(t, PreambleSize+frameHeaderSize+len(payload), sender.GetCounters().WideAreaSentBytes)
}

func TestSendingPersonalPartAbroadPanics(t *testing.T) {
	sender, _ := newTestCluster(t).startNode(1)
	require.PanicsWithValue(t, "transport: message of kind 2 has a personal part, but node 4 is in another region", func() {
		sender.Send(message.Message{To: 4, Kind: message.Submit, Personal: []byte("canary")})
	})
	require.Zero(t, sender.GetCounters().SentBytes)
}

func TestInvalidConnectionsAreRefused(t *testing.T) {
	valid := encodeFrame(message.Message{Public: []byte("public")})
	corrupt := slices.Clone(valid)
	corrupt[len(corrupt)-1]++
	oversized := slices.Clone(valid)
	oversized[publicLengthOffset] = 0xFF
	futureVersion := newPreamble(2, 1).Append(nil)
	futureVersion[5] = byte(clusterversion.Max) + 1
	for name, input := range map[string][]byte{
		"personal part from abroad": append(newPreamble(4, 1).Append(nil), encodeFrame(message.Message{Personal: []byte("canary")})...),
		"checksum mismatch":         append(newPreamble(2, 1).Append(nil), corrupt...),
		"oversized frame":           append(newPreamble(2, 1).Append(nil), oversized...),
		"wrong destination":         newPreamble(2, 3).Append(nil),
		"unknown source":            newPreamble(60_000, 1).Append(nil),
		"wrong version":             futureVersion,
		"wrong magic":               []byte("GET / HTTP/1.1\r\nHost: example\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			receiver, inbox := cluster.startNode(1)
			connection, err := net.Dial("tcp", cluster.addresses[1])
			require.NoError(t, err)
			defer func() { _ = connection.Close() }()
			_, err = connection.Write(append(input, valid...))
			require.NoError(t, err)
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
			_, _ = io.Copy(io.Discard, connection)
			require.EqualValues(t, 1, receiver.GetCounters().RefusedConnections+cluster.acceptor.CountRefusals())
			require.Empty(t, inbox)
		})
	}
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	frame := encodeFrame(message.Message{Kind: message.Submit, Public: []byte("public"), Personal: []byte("personal")})
	for bit := range 8 * len(frame) {
		frame[bit/8] ^= 1 << (bit % 8)
		_, err := readFrame(bufio.NewReader(bytes.NewReader(frame)), true)
		require.Error(t, err, "bit %d", bit)
		frame[bit/8] ^= 1 << (bit % 8)
	}
	_, err := readFrame(bufio.NewReader(bytes.NewReader(frame)), true)
	require.NoError(t, err)
}

func TestSenderReconnects(t *testing.T) {
	cluster := newTestCluster(t)
	sender, _ := cluster.startNode(1)
	sender.Send(message.Message{To: 2})
	connection, err := cluster.listeners[2].Accept()
	require.NoError(t, err)
	preamble, err := ReadPreamble(connection)
	require.NoError(t, err)
	require.Equal(t, newPreamble(1, 2), preamble)
	require.NoError(t, connection.Close())

	_, inbox := cluster.startNode(2)
	require.Eventually(t, func() bool {
		sender.Send(message.Message{To: 2})
		return len(inbox) > 0
	}, testTimeout, time.Millisecond)
}

// Node 2 listens but never reads. Its queue must overflow without delaying Send or node 3.
func TestStalledPeerCausesDropsOnly(t *testing.T) {
	cluster := newTestCluster(t)
	sender, _ := cluster.startNode(1)
	_, inbox := cluster.startNode(3)
	payload := make([]byte, 1<<20)
	for range 200 {
		sender.Send(message.Message{To: 2, Public: payload})
	}
	require.Greater(t, sender.GetCounters().DroppedMessages, uint64(100))
	sender.Send(message.Message{To: 3, Kind: message.Inputs})
	require.Equal(t, message.Inputs, receiveMessage(t, inbox).Kind)
}

func BenchmarkSend(b *testing.B) {
	cluster := newTestCluster(b)
	sender, _ := cluster.startNode(1)
	_, inbox := cluster.startNode(2)
	const windowSize = 256
	m := message.Message{To: 2, Public: make([]byte, 200)}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if sender.Send(m); index >= windowSize {
			<-inbox
		}
	}
}
