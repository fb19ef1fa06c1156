package transport

import (
	"bufio"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestReplyUsesTheConnectionOfItsRequest(t *testing.T) {
	cluster, authority := newTestCluster(t), createAuthority(t)
	require.NoError(t, cluster.listeners[2].Close())
	responder, requests := cluster.startTLSNode(1, verifyPeers(issueCredentials(t, authority, getTestIdentity(1))))
	requester, replies := cluster.startTLSNode(2, verifyPeers(issueCredentials(t, authority, getTestIdentity(2))))
	requester.Send(message.Message{To: 1})
	receiveMessage(t, requests)
	responder.Send(message.Message{To: 2, Personal: []byte("reply")})
	require.Equal(t, message.Message{From: 1, To: 2, Personal: []byte("reply")}, receiveMessage(t, replies))
}

// acceptFrom plays node, to which sender sends one message. It returns the connection after that.
func (c *testCluster) acceptFrom(sender *Transport, node txn.NodeID) net.Conn {
	sender.Send(message.Message{To: node})
	socket, err := c.listeners[node].Accept()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	require.NoError(c.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadFull(socket, make([]byte, PreambleSize+frameHeaderSize))
	require.NoError(c.t, err)
	return socket
}

func TestConcurrentDialsLeaveTheConnectionOfTheLowerNode(t *testing.T) {
	for _, other := range []txn.NodeID{1, 3} {
		cluster := newTestCluster(t)
		transport, inbox := cluster.startNode(2)
		kept := cluster.acceptFrom(transport, other)
		second, err := net.Dial("tcp", cluster.addresses[2])
		require.NoError(t, err)
		require.NoError(t, second.SetDeadline(time.Now().Add(testTimeout)))
		_, err = second.Write(append(newPreamble(other, 2).Append(nil), encodeFrame(message.Message{})...))
		require.NoError(t, err)
		receiveMessage(t, inbox)
		if other == 1 {
			rest, err := io.ReadAll(kept)
			require.NoError(t, err)
			require.Empty(t, rest)
			kept = second
		}
		transport.Send(message.Message{To: other, Kind: message.Raft})
		m, err := readMessage(bufio.NewReader(kept), true)
		require.NoError(t, err)
		require.Equal(t, message.Raft, m.Kind)
		require.NoError(t, second.Close())
	}
}

func TestDialerRefusesAPersonalPartFromAbroad(t *testing.T) {
	cluster := newTestCluster(t)
	dialer, inbox := cluster.startNode(1)
	_, err := cluster.acceptFrom(dialer, 4).Write(encodeFrame(message.Message{Personal: []byte("canary")}))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return dialer.GetCounters().RefusedConnections == 1 }, testTimeout, time.Millisecond)
	require.Empty(t, inbox)
}

func TestIdleConnectionIsClosedAndDialedAgain(t *testing.T) {
	cluster := newTestCluster(t)
	dialer, _ := cluster.startTransport(Config{Self: 1, Directory: cluster.newDirectory(), IdleTimeout: 10 * time.Millisecond})
	for range 2 {
		rest, err := io.ReadAll(cluster.acceptFrom(dialer, 2))
		require.NoError(t, err)
		require.Empty(t, rest)
	}
}
