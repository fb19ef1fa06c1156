package main

import (
	"cmp"
	"net/url"
	"slices"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/workload"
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
	var nodes []benchNode
	var servers []workload.Server
	for i, httpURL := range cluster.ListHTTPURLs() {
		node := cluster.Nodes[i]
		gateway.Host = node.GetDialAddress(node.SQLAddress)
		nodes = append(nodes, benchNode{node.Name, node.Region, gateway.String()})
		servers = append(servers, workload.Server{Name: node.Name, MetricsURL: httpURL + "/metrics"})
	}
	monitoredNames, err := b.addNodes(nodes)
	servers = slices.DeleteFunc(servers, func(server workload.Server) bool { return !slices.Contains(monitoredNames, server.Name) })
	b.options.ListServers = func() ([]workload.Server, error) { return servers, nil }
	b.rttProfile = cmp.Or(b.rttProfile, string(devcluster.RTTZalenta))
	return err
}
