package main

import (
	"cmp"
	"net/url"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
)

// readClusterConfig lists the gateways and the metrics URLs of the nodes in the file of --config.
func (b *benchFlags) readClusterConfig() error {
	cluster, err := config.Load(b.configPath)
	if err != nil {
		return err
	}
	gateway := url.URL{Scheme: "postgres", User: url.User("domicile"), Path: "/domicile", RawQuery: "sslmode=disable"}
	if cluster.SecurityDirectory != "" {
		directory := security.Directory(cmp.Or(b.securityDirectory, cluster.SecurityDirectory))
		password, err := directory.ReadSecret(security.AdminPasswordFile)
		if err != nil {
			return err
		}
		client, err := directory.NewHTTPClient()
		if err != nil {
			return err
		}
		gateway.User, b.options.MetricsTransport = url.UserPassword("domicile", password), client.Transport
		gateway.RawQuery = url.Values{"sslmode": {"verify-full"}, "sslrootcert": {directory.GetPath(security.AuthorityFile)}}.Encode()
	}
	for _, node := range cluster.Nodes {
		gateway.Host = node.GetDialAddress(node.SQLAddress)
		b.gateways = append(b.gateways, node.Region+"="+gateway.String())
	}
	// Every driver would read the same figures.
	if b.target.DriverIndex == 0 {
		b.metricsURLs = cluster.ListHTTPURLs()
	}
	return b.parseGateways()
}
