package config

import "net"

// ListHTTPURLs returns the URL of each node's HTTP port. A node that binds a wildcard address is named by
// the host of its PeerAddress. c must be valid.
func (c *Cluster) ListHTTPURLs() []string {
	scheme := "http://"
	if c.SecurityDirectory != "" {
		scheme = "https://"
	}
	var urls []string
	for _, node := range c.Nodes {
		host, port, _ := net.SplitHostPort(node.HTTPAddress)
		if isWildcardHost(host) {
			host, _, _ = net.SplitHostPort(node.PeerAddress)
		}
		urls = append(urls, scheme+net.JoinHostPort(host, port))
	}
	return urls
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
