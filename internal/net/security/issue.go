package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/domicile-db/domicile/internal/base/password"
)

const (
	// DefaultAuthorityLifetime is how long a new certificate authority is valid.
	DefaultAuthorityLifetime = 10 * DefaultLifetime
	// DefaultLifetime is how long a new node or server certificate is valid.
	DefaultLifetime = 365 * 24 * time.Hour
	// clockTolerance makes a new certificate valid on a machine whose clock is behind.
	clockTolerance = 24 * time.Hour
)

// Initialize creates d with a certificate authority, a random password for the first administrator,
// its verifier, and a random token for the HTTP port.
func (d Directory) Initialize(lifetime time.Duration) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Domicile CA"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}
	files, err := createKeyPair("ca", template, lifetime, nil)
	if err != nil {
		return err
	}
	adminPassword := rand.Text()
	verifier, err := password.NewVerifier(adminPassword)
	if err != nil {
		return err
	}
	return d.createFiles(append(files,
		newFile{AdminPasswordFile, []byte(adminPassword + "\n"), secretMode},
		newFile{AdminVerifierFile, []byte(verifier + "\n"), secretMode},
		newFile{HTTPTokenFile, []byte(rand.Text() + "\n"), secretMode})...)
}

// IssueNodeCertificate creates the key pair with which a node proves its identity to other nodes.
func (d Directory) IssueNodeCertificate(identity Identity, lifetime time.Duration) error {
	return d.issueCertificate(identity.Name+peerRole, lifetime, &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{identity.Region}},
		URIs:        identity.listURIs(),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

// IssueServerCertificate creates the key pair of a node's SQL and HTTP ports. hosts holds the DNS names
// and IP addresses that clients connect to.
func (d Directory) IssueServerCertificate(nodeName string, hosts []string, lifetime time.Duration) error {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: nodeName}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return d.issueCertificate(nodeName+serverRole, lifetime, template)
}

func (d Directory) issueCertificate(baseName string, lifetime time.Duration, template *x509.Certificate) error {
	authority, err := d.loadKeyPair("ca")
	if err != nil {
		return fmt.Errorf("load the certificate authority, which 'domicile cert init' creates: %w", err)
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	files, err := createKeyPair(baseName, template, lifetime, &authority)
	if err != nil {
		return err
	}
	return d.createFiles(files...)
}

// createKeyPair returns the files of a new key and its certificate, which is self-signed if issuer is nil.
func createKeyPair(baseName string, template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) ([]newFile, error) {
	if lifetime <= 0 {
		return nil, fmt.Errorf("the lifetime is %s, expected a positive duration", lifetime)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-clockTolerance), time.Now().Add(lifetime), true
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return []newFile{
		{baseName + keySuffix, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), secretMode},
		{baseName + certificateSuffix, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), publicMode},
	}, err
}
