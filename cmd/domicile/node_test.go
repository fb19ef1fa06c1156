package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
)

// The peer port is busy, so a node that passes the checks fails before it opens any port.
func TestNodeChecksItsSecuritySettingsBeforeItListens(t *testing.T) {
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = busy.Close() })
	cluster := config.Cluster{Version: config.FormatVersion, Regions: []string{"eu"}}
	for i, name := range []string{"a", "b", "c"} {
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name: name, Region: "eu", Zone: name, DataDirectory: t.TempDir(),
			PeerAddress: fmt.Sprintf("127.0.0.1:%d", i+1), SQLAddress: ":4", HTTPAddress: ":5",
		})
	}
	cluster.Nodes[0].PeerAddress = busy.Addr().String()
	runNode := func(flags ...string) error {
		path := filepath.Join(t.TempDir(), "config.json")
		data, err := json.Marshal(cluster)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, data, 0o644))
		root := newRootCommand()
		root.SetArgs(append([]string{"node", "--config", path, "--name", "a"}, flags...))
		return root.ExecuteContext(t.Context())
	}
	require.ErrorContains(t, runNode(), `nodes[0].sql_address: ":4" is not a loopback address`)
	require.ErrorContains(t, runNode("--insecure"), "address already in use")
	cluster.SecurityDirectory = t.TempDir()
	require.ErrorContains(t, runNode(), "security_dir: open "+filepath.Join(cluster.SecurityDirectory, "ca.crt"))
}
