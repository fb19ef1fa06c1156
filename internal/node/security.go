package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/pgwire"
	"github.com/domicile-db/domicile/internal/security"
	"github.com/domicile-db/domicile/internal/txn"
)

// maxHTTPHeaderBytes bounds what an unauthenticated client can make the node buffer.
const maxHTTPHeaderBytes = 16 << 10

func (n *node) getIdentity(id txn.NodeID) security.Identity {
	entry := n.cluster.Nodes[id-1]
	return security.Identity{Region: entry.Region, Name: entry.Name}
}

// loadCredentials leaves n.credentials nil if the cluster runs without TLS and authentication.
func (n *node) loadCredentials() (err error) {
	if n.cluster.SecurityDirectory == "" {
		return nil
	}
	if n.credentials, err = security.Directory(n.cluster.SecurityDirectory).LoadCredentials(n.getIdentity(n.self)); err != nil {
		return fmt.Errorf("security_dir: %w", err)
	}
	return nil
}

// getPeerTLS returns the value of transport.Config.NewTLSConfig.
func (n *node) getPeerTLS() func(txn.NodeID) *tls.Config {
	if n.credentials == nil {
		return nil
	}
	return func(peer txn.NodeID) *tls.Config { return n.credentials.NewPeerConfig(n.getIdentity(peer)) }
}

// secureServers applies the credentials to both servers, and returns the listener for httpServer.
func (n *node) secureServers(sqlServer *pgwire.Server, httpServer *http.Server, httpListener net.Listener, metrics *metrics) net.Listener {
	sqlServer.LoadCatalog = n.gateway.LoadFreshCatalog
	httpServer.MaxHeaderBytes, httpServer.IdleTimeout = maxHTTPHeaderBytes, httpServer.ReadHeaderTimeout
	if n.credentials == nil {
		return httpListener
	}
	sqlServer.Credentials = n.credentials
	// Load balancers probe these two without a secret. They reveal only whether the node is current.
	httpServer.Handler = n.credentials.RequireToken(httpServer.Handler, "/healthz", "/readyz")
	httpServer.ReadTimeout = httpServer.ReadHeaderTimeout
	metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "domicile_certificate_expiry_timestamp_seconds", Help: "When the first of this node's certificates expires.",
	}, func() float64 { return float64(n.credentials.GetExpiry().Unix()) }))
	return tls.NewListener(httpListener, n.credentials.NewServerConfig())
}
