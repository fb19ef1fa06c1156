package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckExposure(t *testing.T) {
	newCluster := func() *Cluster {
		return &Cluster{Nodes: []Node{
			{Name: "a", PeerAddress: "127.0.0.1:1", SQLAddress: "localhost:2", HTTPAddress: "[::1]:3"},
			{Name: "b", PeerAddress: "127.0.0.2:1", SQLAddress: ":2", HTTPAddress: ":3"},
		}}
	}
	require.NoError(t, newCluster().CheckExposure("a"))
	for key, expose := range map[string]func([]Node){
		"nodes[0].sql_address":         func(nodes []Node) { nodes[0].SQLAddress = ":2" },
		"nodes[0].http_address":        func(nodes []Node) { nodes[0].HTTPAddress = "0.0.0.0:3" },
		"nodes[0].peer_listen_address": func(nodes []Node) { nodes[0].PeerListenAddress = "192.0.2.1:1" },
		"nodes[1].peer_address":        func(nodes []Node) { nodes[1].PeerAddress = "b.example:1" },
	} {
		cluster := newCluster()
		expose(cluster.Nodes)
		require.ErrorContains(t, cluster.CheckExposure("a"), key)
		cluster.SecurityDirectory = "security"
		require.NoError(t, cluster.CheckExposure("a"))
	}
}
