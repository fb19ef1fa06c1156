package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/pgwire"
	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// These bound what an unauthenticated client can make the node hold.
const (
	maxHTTPHeaderBytes = 16 << 10
	httpHeaderTimeout  = 10 * time.Second
)

// loadCredentials leaves h.credentials nil if the cluster runs without TLS and authentication.
func (h *host) loadCredentials() (err error) {
	if h.cluster.SecurityDirectory == "" {
		return nil
	}
	if h.credentials, err = security.Directory(h.cluster.SecurityDirectory).LoadCredentials(security.Identity{Region: h.own.Region, Name: h.own.Name}); err != nil {
		return fmt.Errorf("security_dir: %w", err)
	}
	return nil
}

// getMemberTLS returns the value of membership.Coordinator.NewTLSConfig.
func (h *host) getMemberTLS() func(membership.Member) *tls.Config {
	if h.credentials == nil {
		return nil
	}
	return func(member membership.Member) *tls.Config {
		return h.credentials.NewPeerConfig(security.Identity{Region: member.Region, Name: member.Name})
	}
}

// getPeerTLS returns the value of transport.Config.NewTLSConfig.
func (h *host) getPeerTLS() func(host, virtualNode txn.NodeID) *tls.Config {
	if h.credentials == nil {
		return nil
	}
	return func(host, virtualNode txn.NodeID) *tls.Config {
		member, _ := h.directory.FindHost(host, virtualNode) // every host of a route is known
		return h.coordinator.NewTLSConfig(member)
	}
}

// secureServers applies the credentials to both servers, and returns the listener for httpServer.
func (n *node) secureServers(sqlServer *pgwire.Server, httpServer *http.Server, httpListener net.Listener, metrics *metrics) net.Listener {
	sqlServer.LoadCatalog = n.gateway.LoadFreshCatalog
	if n.credentials == nil {
		return httpListener
	}
	sqlServer.Credentials = n.credentials
	metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "domicile_certificate_expiry_timestamp_seconds", Help: "When the first of this node's certificates and their authority's expires.",
	}, func() float64 { return float64(n.credentials.GetExpiry().Unix()) }))
	return n.host.secureHTTPServer(httpServer, httpListener)
}

// secureHTTPServer applies the credentials to server, and returns the listener for it.
func (h *host) secureHTTPServer(server *http.Server, listener net.Listener) net.Listener {
	if h.credentials == nil {
		return listener
	}
	// Load balancers probe these two without a secret. They reveal only whether the node is current.
	server.Handler = h.credentials.RequireToken(server.Handler, "/healthz", "/readyz")
	server.ReadTimeout = server.ReadHeaderTimeout
	return tls.NewListener(listener, h.credentials.NewServerConfig())
}
