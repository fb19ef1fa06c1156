// Package security creates and loads a cluster's certificates and secrets, and derives the TLS
// configuration of each listener from them.
package security

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The files that all nodes of a cluster share. No node reads AuthorityKeyFile or AdminPasswordFile.
const (
	AuthorityFile     = "ca.crt"
	AuthorityKeyFile  = "ca.key"
	AdminPasswordFile = "admin.password"
	AdminVerifierFile = "admin.verifier"
	HTTPTokenFile     = "http.token"
)

const (
	certificateSuffix = ".crt"
	keySuffix         = ".key"
	// peerRole and serverRole follow a node's name in the names of its two key pairs.
	peerRole   = ".node"
	serverRole = ".server"

	secretMode = 0o600
	publicMode = 0o644
	// minSecretLength is in bytes. Generated secrets have 26.
	minSecretLength = 16
)

// Directory is the path of a directory of certificates and secrets.
type Directory string

// GetPath returns the path of a file in d.
func (d Directory) GetPath(name string) string { return filepath.Join(string(d), name) }

// newFile is a file that createFiles writes.
type newFile struct {
	name    string
	content []byte
	mode    os.FileMode
}

// createFiles writes nothing if one of files exists, since a replaced key cannot be recovered.
func (d Directory) createFiles(files ...newFile) error {
	for _, file := range files {
		if _, err := os.Lstat(d.GetPath(file.name)); err == nil {
			return fmt.Errorf("%s already exists: move it away to create a new one", d.GetPath(file.name))
		}
	}
	for _, file := range files {
		output, err := os.OpenFile(d.GetPath(file.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, file.mode)
		if err != nil {
			return err
		}
		_, err = output.Write(file.content)
		if err := errors.Join(err, output.Sync(), output.Close()); err != nil {
			return err
		}
	}
	return nil
}

// ReadSecret returns the trimmed content of a file. It refuses one that every user may access.
func (d Directory) ReadSecret(name string) (string, error) {
	path := d.GetPath(name)
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return "", fmt.Errorf("%s has mode %04o, expected no access for other users: run chmod 600 on it", path, mode)
	}
	content, err := os.ReadFile(path)
	secret := strings.TrimSpace(string(content))
	if err == nil && len(secret) < minSecretLength {
		return "", fmt.Errorf("%s has %d bytes, expected at least %d", path, len(secret), minSecretLength)
	}
	return secret, err
}

func (d Directory) loadAuthorities() (*x509.CertPool, error) {
	content, err := os.ReadFile(d.GetPath(AuthorityFile))
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", d.GetPath(AuthorityFile))
	}
	return pool, nil
}
