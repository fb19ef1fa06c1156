package linkproxy

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
)

const (
	testTimeout = 20 * time.Second
	// silenceWindow is how long a test watches a connection on which nothing may happen.
	silenceWindow = 150 * time.Millisecond
)

// network is a running proxy, with a bare listener in the role of each node.
type network struct {
	t     testing.TB
	proxy *Proxy
	nodes []*net.TCPListener
	// waitForExit returns the result of Proxy.Run.
	waitForExit func() error
}

func listenOnLoopback(t testing.TB) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startNetwork starts a proxy for one node in each entry of regions, with the same delay on every link.
func startNetwork(t testing.TB, delay time.Duration, captureDirectory string, regions ...string) *network {
	n := &network{t: t}
	config := Config{
		GetDelay:         func(_, _ txn.NodeID) time.Duration { return delay },
		CaptureDirectory: captureDirectory, Logger: slog.New(slog.DiscardHandler),
	}
	for _, region := range regions {
		node := listenOnLoopback(t)
		n.nodes = append(n.nodes, node)
		config.Nodes = append(config.Nodes, Node{Region: region, Listener: listenOnLoopback(t), ForwardAddress: node.Addr().String()})
	}
	var err error
	n.proxy, err = New(config)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- n.proxy.Run(ctx)
		close(result)
	}()
	n.waitForExit = func() error { return <-result }
	t.Cleanup(func() {
		cancel()
		require.NoError(t, n.waitForExit())
	})
	return n
}

func (n *network) adoptConnection(connection net.Conn, err error) net.Conn {
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(n.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection
}

func (n *network) dialWithHeader(destination txn.NodeID, header []byte) net.Conn {
	connection := n.adoptConnection(net.Dial("tcp", n.proxy.config.Nodes[destination-1].Listener.Addr().String()))
	writeText(n.t, connection, string(header))
	return connection
}

func (n *network) dialNode(source, destination txn.NodeID) net.Conn {
	return n.dialWithHeader(destination, link{Source: source, Destination: destination}.Append(nil))
}

func (n *network) acceptAtNode(node txn.NodeID) net.Conn {
	require.NoError(n.t, n.nodes[node-1].SetDeadline(time.Now().Add(testTimeout)))
	return n.adoptConnection(n.nodes[node-1].Accept())
}

// openLink returns both ends of a new connection, after the preamble.
func (n *network) openLink(source, destination txn.NodeID) (sender, receiver net.Conn) {
	sender, receiver = n.dialNode(source, destination), n.acceptAtNode(destination)
	preamble, err := transport.ReadPreamble(receiver)
	require.NoError(n.t, err)
	require.Equal(n.t, link{WireVersion: clusterversion.Min, Source: source, Destination: destination}, preamble)
	return sender, receiver
}

func (n *network) getQueuedBytes() int64 { return n.proxy.loops[0].totalQueuedBytes.Load() }

func writeText(t testing.TB, connection net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t testing.TB, connection net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

// requireSilence checks that connection yields neither data nor an end of stream.
func requireSilence(t testing.TB, connection net.Conn) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(silenceWindow)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
}

// requireClosed checks that connection ends without more data.
func requireClosed(t testing.TB, connection net.Conn) {
	t.Helper()
	_, err := connection.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
