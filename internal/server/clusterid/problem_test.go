package clusterid

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// createPeerConfig returns the TLS configuration of a node of a new authority.
func createPeerConfig(t *testing.T) *tls.Config {
	d, self := security.Directory(t.TempDir()), security.Identity{Region: "eu", Name: "eu-a-1"}
	require.NoError(t, d.Initialize(time.Hour))
	require.NoError(t, d.IssueNodeCertificate(self, time.Hour))
	require.NoError(t, d.IssueServerCertificate(self.Name, []string{"localhost"}, time.Hour))
	credentials, err := d.LoadCredentials(self)
	require.NoError(t, err)
	return credentials.NewAnyPeerConfig()
}

func TestEmptyDiskNamesARefusedCertificate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ownConfig, peerConfig, logger := createPeerConfig(t), createPeerConfig(t), slog.New(slog.DiscardHandler)
	peer := transport.Acceptor{Listener: listener, Logger: logger, MaxConnectionCount: 8, Serve: func(connection net.Conn, _ transport.Preamble) {
		transport.AnswerCall(connection, peerConfig, func(struct{}) *reply { return &reply{} })
	}}
	agent, err := Open(Config{
		Self: membership.Member{ID: 2}, Peers: []Peer{{Member: membership.Member{ID: 1, Name: "eu-a-1", PeerAddress: listener.Addr().String()}}},
		DataDirectory: t.TempDir(), ReadFingerprints: func() ([]uint64, error) { return nil, nil }, SetIDs: func(_, _ transport.ClusterID) {},
		NewTLSConfig: func(membership.Member) *tls.Config { return ownConfig }, Logger: logger,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { peer.Run(ctx) })
	goroutines.Go(func() { _ = agent.Run(ctx) })
	require.Eventually(t, func() bool {
		return strings.Contains(agent.CheckAccepted().Error(), "certificate signed by unknown authority")
	}, time.Minute, 10*time.Millisecond)
}
