package transport

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/security"
)

func getTestIdentity(node txn.NodeID) security.Identity {
	return security.Identity{Region: []string{"eu", "us"}[(node-1)/3], Name: fmt.Sprintf("n%d", node)}
}

func createAuthority(t *testing.T) security.Directory {
	directory := security.Directory(t.TempDir())
	require.NoError(t, directory.Initialize(time.Hour))
	return directory
}

func issueCredentials(t *testing.T, directory security.Directory, identity security.Identity) *security.Credentials {
	require.NoError(t, directory.IssueNodeCertificate(identity, time.Hour))
	require.NoError(t, directory.IssueServerCertificate(identity.Name, []string{"localhost"}, time.Hour))
	credentials, err := directory.LoadCredentials(identity)
	require.NoError(t, err)
	return credentials
}

func (c *testCluster) startTLSNode(node txn.NodeID, newConfig func(txn.NodeID) *tls.Config) (*Transport, chan message.Message) {
	config := Config{Self: node, Directory: c.newDirectory()}
	if newConfig != nil {
		config.NewTLSConfig = func(host, _ txn.NodeID) *tls.Config { return newConfig(host) }
	}
	return c.startTransport(config)
}

func verifyPeers(credentials *security.Credentials) func(txn.NodeID) *tls.Config {
	return func(peer txn.NodeID) *tls.Config { return credentials.NewPeerConfig(getTestIdentity(peer)) }
}

func TestTLSCarriesMessages(t *testing.T) {
	cluster, authority := newTestCluster(t), createAuthority(t)
	sender, _ := cluster.startTLSNode(1, verifyPeers(issueCredentials(t, authority, getTestIdentity(1))))
	_, inbox := cluster.startTLSNode(2, verifyPeers(issueCredentials(t, authority, getTestIdentity(2))))
	for _, size := range []int{1, coalescingLimit, 8 << 20} {
		m := message.Message{From: 1, To: 2, Public: []byte("public"), Personal: bytes.Repeat([]byte{7}, size)}
		sender.Send(m)
		require.True(t, bytes.Equal(m.Personal, receiveMessage(t, inbox).Personal), size)
	}
}

// Node 2 presents a certificate that is not its own, and itself accepts any. No message may pass either way.
func TestPeerWithWrongCertificateIsRefused(t *testing.T) {
	for name, issue := range map[string]func(security.Directory) *security.Credentials{
		"another region": func(d security.Directory) *security.Credentials {
			return issueCredentials(t, d, security.Identity{Region: "us", Name: "n2"})
		},
		"another name": func(d security.Directory) *security.Credentials { return issueCredentials(t, d, getTestIdentity(3)) },
		"another authority": func(security.Directory) *security.Credentials {
			return issueCredentials(t, createAuthority(t), getTestIdentity(2))
		},
		"a server certificate": func(d security.Directory) *security.Credentials {
			return issueCredentials(t, d, getTestIdentity(2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, authority := newTestCluster(t), createAuthority(t)
			correct, correctInbox := cluster.startTLSNode(1, verifyPeers(issueCredentials(t, authority, getTestIdentity(1))))
			credentials := issue(authority)
			config := credentials.NewPeerConfig(security.Identity{})
			if config.VerifyConnection = nil; name == "a server certificate" {
				config.Certificates = []tls.Certificate{credentials.Server}
			}
			wrong, wrongInbox := cluster.startTLSNode(2, func(txn.NodeID) *tls.Config { return config })
			waitForRefusals := func(count uint64) {
				require.Eventually(t, func() bool { return correct.GetCounters().RefusedConnections >= count }, testTimeout, time.Millisecond)
			}
			correct.Send(message.Message{To: 2, Personal: []byte("canary")})
			waitForRefusals(1)
			wrong.Send(message.Message{To: 1, Personal: []byte("canary")})
			waitForRefusals(2)
			require.Zero(t, len(correctInbox)+len(wrongInbox))
			require.Zero(t, correct.GetCounters().SentBytes)
		})
	}
}

// writeLog records the writes to a socket.
type writeLog struct {
	net.Conn
	writes [][]byte
}

func (l *writeLog) Write(data []byte) (int, error) {
	l.writes = append(l.writes, bytes.Clone(data))
	return l.Conn.Write(data)
}

func TestTLSEncryptsABatchIntoOneWrite(t *testing.T) {
	cluster, authority := newTestCluster(t), createAuthority(t)
	sender, _ := cluster.startTLSNode(1, verifyPeers(issueCredentials(t, authority, getTestIdentity(1))))
	_, inbox := cluster.startTLSNode(2, verifyPeers(issueCredentials(t, authority, getTestIdentity(2))))
	socket, err := net.Dial("tcp", cluster.addresses[2])
	require.NoError(t, err)
	log := &writeLog{Conn: socket}
	connection, err := sender.getPeer(2).dialTLS(log, newPreamble(1, 2))
	require.NoError(t, err)
	log.writes = nil
	m := message.Message{Personal: bytes.Repeat([]byte("canary"), 30_000)}
	_, err = io.Copy(connection, bytes.NewReader(encodeFrame(m)))
	require.NoError(t, err)
	require.Equal(t, m.Personal, receiveMessage(t, inbox).Personal)
	require.Len(t, log.writes, 1)
	require.False(t, bytes.Contains(log.writes[0], []byte("canary")))
	require.NoError(t, socket.Close())
}
