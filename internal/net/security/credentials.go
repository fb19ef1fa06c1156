package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/password"
)

// Identity is what a node certificate proves.
type Identity struct{ Region, Name string }

// listURIs returns the URI names of a certificate for i.
func (i Identity) listURIs() []*url.URL {
	return []*url.URL{{Scheme: "domicile", Host: "node", Path: "/" + i.Region + "/" + i.Name}}
}

// Credentials is what one node needs to secure its three ports.
type Credentials struct {
	// Server is the key pair of the SQL and HTTP ports.
	Server tls.Certificate
	// AdminVerifier checks the administrator's password until ALTER ROLE has set one.
	AdminVerifier string

	httpToken   string
	peer        tls.Certificate
	authorities *x509.CertPool
	// authorityExpiry is that of the last authority to expire among those that have signed peer.
	authorityExpiry time.Time
}

// LoadCredentials reads the files of the node self, and checks that other nodes would accept it.
func (d Directory) LoadCredentials(self Identity) (*Credentials, error) {
	c := &Credentials{}
	var errs [5]error
	c.authorities, errs[0] = d.loadAuthorities()
	c.peer, errs[1] = d.loadKeyPair(self.Name + peerRole)
	c.Server, errs[2] = d.loadKeyPair(self.Name + serverRole)
	c.AdminVerifier, errs[3] = d.ReadSecret(AdminVerifierFile)
	c.httpToken, errs[4] = d.ReadSecret(HTTPTokenFile)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if _, isValid := password.ParseVerifier(c.AdminVerifier); !isValid {
		return nil, fmt.Errorf("%s does not hold a SCRAM-SHA-256 verifier", d.GetPath(AdminVerifierFile))
	}
	if err := c.verifyPeer([]*x509.Certificate{c.peer.Leaf}, self); err != nil {
		return nil, fmt.Errorf("%s: %w", d.GetPath(self.Name+peerRole+certificateSuffix), err)
	}
	chains, err := c.buildChains(c.peer.Leaf)
	for _, chain := range chains {
		if expiry := chain[len(chain)-1].NotAfter; expiry.After(c.authorityExpiry) {
			c.authorityExpiry = expiry
		}
	}
	return c, err
}

func (d Directory) loadKeyPair(baseName string) (tls.Certificate, error) {
	path := d.GetPath(baseName + certificateSuffix)
	certificate, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := d.ReadSecret(baseName + keySuffix)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(certificate, []byte(key))
	if err != nil {
		return pair, fmt.Errorf("%s and its key: %w", path, err)
	}
	if expiry := pair.Leaf.NotAfter; time.Now().After(expiry) {
		return pair, fmt.Errorf("%s expired at %s", path, expiry.Format(time.RFC3339))
	}
	return pair, nil
}

// GetExpiry returns when the first of the node's two certificates and their authority's expires.
func (c *Credentials) GetExpiry() time.Time {
	return slices.MinFunc([]time.Time{c.peer.Leaf.NotAfter, c.Server.Leaf.NotAfter, c.authorityExpiry}, time.Time.Compare)
}

// NewPeerConfig returns the configuration for either end of a connection with the node expected. An empty Name
// stands for any node of its Region.
func (c *Credentials) NewPeerConfig(expected Identity) *tls.Config {
	config := c.NewAnyPeerConfig()
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.verifyPeer(state.PeerCertificates, expected) }
	return config
}

// NewAnyPeerConfig is NewPeerConfig for any node that has a certificate of the cluster's authority.
func (c *Credentials) NewAnyPeerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.peer},
		// A node's identity is not a host name, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error { return c.verifyChain(state.PeerCertificates) },
		// A ticket would be data from the acceptor, which the dialer takes for the end of the connection.
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

func (c *Credentials) verifyChain(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("the peer presented no certificate")
	}
	_, err := c.buildChains(chain[0])
	return err
}

func (c *Credentials) buildChains(leaf *x509.Certificate) ([][]*x509.Certificate, error) {
	return leaf.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

func (c *Credentials) verifyPeer(chain []*x509.Certificate, expected Identity) error {
	if err := c.verifyChain(chain); err != nil {
		return err
	}
	if expected.Name == "" && len(chain[0].URIs) == 1 {
		expected.Name = path.Base(chain[0].URIs[0].Path)
	}
	if actual, expectedURI := chain[0].URIs, expected.listURIs()[0]; len(actual) != 1 || actual[0].String() != expectedURI.String() {
		return fmt.Errorf("the certificate is for %v, expected [%v]: node %q of region %q", actual, expectedURI, expected.Name, expected.Region)
	}
	return nil
}

// NewServerConfig returns the configuration of the SQL and HTTP ports.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{c.Server}}
}
