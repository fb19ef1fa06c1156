package config

import (
	"fmt"
	"net"
)

// CheckExposure fails, naming the key, if the node with the given name would listen or dial beyond
// loopback without TLS and authentication.
func (c *Cluster) CheckExposure(name string) error {
	self, err := c.FindNode(name)
	if err != nil || c.SecurityDirectory != "" {
		return err
	}
	for i, node := range c.Nodes {
		fields := [][2]string{{"peer_address", node.PeerAddress}}
		if i == int(self)-1 {
			fields = append(fields, [][2]string{
				{"peer_listen_address", node.GetPeerListenAddress()}, {"sql_address", node.SQLAddress}, {"http_address", node.HTTPAddress},
			}...)
		}
		for _, field := range fields {
			if host, _ := parseHost(field[1]); host != "localhost" && !net.ParseIP(host).IsLoopback() {
				return fmt.Errorf("nodes[%d].%s: %q is not a loopback address, and security_dir is not set: "+
					"set it (see 'domicile cert'), or pass --insecure to run without TLS and authentication", i, field[0], field[1])
			}
		}
	}
	return nil
}
