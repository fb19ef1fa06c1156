package config

import "net"

// ListHTTPURLs returns the URL of each node's HTTP port. c must be valid.
func (c *Cluster) ListHTTPURLs() []string {
	scheme := "http://"
	if c.SecurityDirectory != "" {
		scheme = "https://"
	}
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, scheme+node.GetDialAddress(node.HTTPAddress))
	}
	return urls
}

// GetDialAddress returns listenAddress, with the host of PeerAddress in place of a wildcard.
func (n Node) GetDialAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(n.PeerAddress)
	}
	return net.JoinHostPort(host, port)
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
