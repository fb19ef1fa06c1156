package devcluster

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	securityDirectoryName = "security"
	// passwordFileName is in the format of libpq's ~/.pgpass, so that no URL holds the password.
	passwordFileName = "pgpass"
)

// GetSecurityDirectory returns the certificates and secrets, which exist if Settings.Secure is set.
func (c *Cluster) GetSecurityDirectory() security.Directory {
	return security.Directory(filepath.Join(c.directory, securityDirectoryName))
}

// createCredentials does what an operator does with 'domicile cert'.
func (c *Cluster) createCredentials() error {
	if !c.settings.Secure {
		return nil
	}
	directory := c.GetSecurityDirectory()
	if err := directory.Initialize(security.DefaultAuthorityLifetime); err != nil {
		return err
	}
	for _, node := range c.listNodes() {
		if err := c.issueCertificates(node.Region, node.Name); err != nil {
			return err
		}
	}
	adminPassword, err := directory.ReadSecret(security.AdminPasswordFile)
	if err != nil {
		return err
	}
	return os.WriteFile(directory.GetPath(passwordFileName), []byte("*:*:*:domicile:"+adminPassword+"\n"), 0o600)
}

func (c *Cluster) issueCertificates(region, name string) error {
	if !c.settings.Secure {
		return nil
	}
	if err := c.GetSecurityDirectory().IssueNodeCertificate(security.Identity{Region: region, Name: name}, security.DefaultLifetime); err != nil {
		return err
	}
	return c.GetSecurityDirectory().IssueServerCertificate(name, []string{"127.0.0.1", "localhost"}, security.DefaultLifetime)
}

func (c *Cluster) formatSQLURL(node config.Node) string {
	options := url.Values{"sslmode": {"disable"}}
	if directory := c.GetSecurityDirectory(); c.settings.Secure {
		options = url.Values{
			"sslmode": {"verify-full"}, "sslrootcert": {directory.GetPath(security.AuthorityFile)}, "passfile": {directory.GetPath(passwordFileName)},
		}
	}
	// libpq does not decode '+'.
	return "postgres://domicile@" + node.SQLAddress + "/domicile?" + strings.NewReplacer("+", "%20", "%2F", "/").Replace(options.Encode())
}

func (c *Cluster) formatHTTPURL(node config.Node) string {
	if c.settings.Secure {
		return "https://" + node.HTTPAddress
	}
	return "http://" + node.HTTPAddress
}

// NewHTTPClient returns a client for the http_url of the nodes.
func (c *Cluster) NewHTTPClient() (*http.Client, error) {
	if c.settings.Secure {
		return c.GetSecurityDirectory().NewHTTPClient()
	}
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, nil
}
