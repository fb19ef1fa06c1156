package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// newValidCluster returns two regions with one node in each zone, each node on its own host.
func newValidCluster() *Cluster {
	cluster := &Cluster{Version: FormatVersion, Regions: []string{"eu", "br"}}
	for _, region := range cluster.Regions {
		for _, zone := range []string{"c", "a", "b"} {
			cluster.Nodes = append(cluster.Nodes, newNode(region, zone, 1))
		}
	}
	return cluster
}

func newNode(region, zone string, number int) Node {
	name := fmt.Sprintf("%s-%s-%d", region, zone, number)
	return Node{
		Name: name, Region: region, Zone: zone, DataDirectory: "/var/lib/domicile",
		PeerAddress: name + ".example:7000", PeerListenAddress: "0.0.0.0:7000", SQLAddress: ":5432", HTTPAddress: "[::]:8080",
	}
}

func loadText(t *testing.T, text string) (*Cluster, error) {
	path := filepath.Join(t.TempDir(), "config.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return Load(path)
}

func TestLoad(t *testing.T) {
	data, err := json.MarshalIndent(newValidCluster(), "", " ")
	require.NoError(t, err)
	valid := string(data)
	littleEndian := "\xff\xfe" + strings.Join(strings.Split(valid, ""), "\x00") + "\x00"
	for _, text := range []string{valid, "\uFEFF" + valid, strings.ReplaceAll(valid, "\n", "\r\n"), littleEndian} {
		loaded, err := loadText(t, text)
		require.NoError(t, err)
		require.Equal(t, newValidCluster(), loaded)
	}

	for _, test := range []struct{ text, expected string }{
		{"", "empty or truncated"},
		{valid[:len(valid)/2], "empty or truncated"},
		{valid + "{}", "unexpected data after"},
		{"[]", "expected a JSON object, found array"},
		{"{\n\"version\": 1,\n}", "line 3: invalid character"},
		{"{}", "version is 0"},
		{`{"version": 2, "new_key": true}`, "version is 2"},
		{`{"version": 1, "regoins": []}`, `unknown key "regoins"`},
		{strings.Replace(valid, `"data_dir"`, `"datadir"`, 1), `unknown key "datadir"`},
		{"{\n\"nodes\": [{\"zone\": 1}]}", `line 2: key "nodes[0].zone": expected string, found number`},
		{`{"nodes": {}}`, `key "nodes": expected array, found object`},
		{`{"nodes": [{}, {"label": ""}]}`, `line 1: unknown key "label", at nodes[1].label`},
		{`{"nodes": [{"zone": "a",}]}`, `remove the comma before it, after key "nodes[0].zone"`},
		{"{\"nodes\": [{\"zone\": \"a\",\r\n\"Zone\": \"b\"}]}", `line 2: key "nodes[0].Zone" is already set on line 1`},
	} {
		_, err := loadText(t, test.text)
		require.ErrorContains(t, err, test.expected)
		require.ErrorContains(t, err, "config.json")
	}
	_, err = Load(filepath.Join(t.TempDir(), "missing.json"))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestValidateNamesTheInvalidKey(t *testing.T) {
	for expected, change := range map[string]func(*Cluster){
		"regions: found 0 regions":             func(c *Cluster) { c.Regions = nil },
		"regions: found 63 regions":            func(c *Cluster) { c.Regions = make([]string, txn.MaxRegionCount+1) },
		`regions: region name "world"`:         func(c *Cluster) { c.Regions[1] = "world" },
		`regions: region name "global"`:        func(c *Cluster) { c.Regions[1] = "global" },
		`regions: duplicate region "eu"`:       func(c *Cluster) { c.Regions[1] = "eu" },
		`regions: invalid name "e:u"`:          func(c *Cluster) { c.Regions[0] = "e:u" },
		"partitions_per_home is -1":            func(c *Cluster) { c.PartitionsPerHome = -1 },
		"partitions_per_home is 65":            func(c *Cluster) { c.PartitionsPerHome = MaxPartitionsPerHome + 1 },
		"idempotency_key_lifetime_s is -1":     func(c *Cluster) { c.IdempotencyKeyLifetimeS = -1 },
		"checkpoint_interval_ms is -1":         func(c *Cluster) { c.CheckpointIntervalMS = -1 },
		"log_retention_s is -1":                func(c *Cluster) { c.LogRetentionS = -1 },
		"purge_deadline_s is 9":                func(c *Cluster) { c.PurgeDeadlineS = 9 },
		"log_retention_mib is -1":              func(c *Cluster) { c.LogRetentionMiB = -1 },
		"memory_mib is -1":                     func(c *Cluster) { c.MemoryMiB = -1 },
		"nodes has 65536 entries":              func(c *Cluster) { c.Nodes = make([]Node, MaxNodeCount+1) },
		`nodes[1].name: invalid name ""`:       func(c *Cluster) { c.Nodes[1].Name = "" },
		"duplicates nodes[0].name":             func(c *Cluster) { c.Nodes[4].Name = c.Nodes[0].Name },
		`nodes[2].region: "us" is not in`:      func(c *Cluster) { c.Nodes[2].Region = "us" },
		"nodes[2].zone: invalid name":          func(c *Cluster) { c.Nodes[2].Zone = "" },
		"nodes[3].data_dir is missing":         func(c *Cluster) { c.Nodes[3].DataDirectory = "" },
		"nodes[0].sql_address: invalid":        func(c *Cluster) { c.Nodes[0].SQLAddress = "5432" },
		"expected a port from 1 to 65535":      func(c *Cluster) { c.Nodes[0].HTTPAddress = "host:0" },
		"cannot dial the wildcard address":     func(c *Cluster) { c.Nodes[0].PeerAddress = ":7001" },
		"duplicates nodes[0].peer_address":     func(c *Cluster) { c.Nodes[5].SQLAddress = c.Nodes[0].PeerAddress },
		"duplicates nodes[1].sql_address":      func(c *Cluster) { c.Nodes[1].HTTPAddress = c.Nodes[1].SQLAddress },
		`region "br" has 2 zones ["c" "a"]`:    func(c *Cluster) { c.Nodes[5].Zone = "a" },
		`region "eu" has 4 zones`:              func(c *Cluster) { c.Nodes = append(c.Nodes, newNode("eu", "d", 1)) },
		`region "us" has 0 zones [], expected`: func(c *Cluster) { c.Regions = append(c.Regions, "us") },
	} {
		cluster := newValidCluster()
		change(cluster)
		require.ErrorContains(t, cluster.Validate(), expected)
	}
}

func TestBuildTopologyFollowsFileOrder(t *testing.T) {
	cluster := newValidCluster()
	cluster.Nodes = append(cluster.Nodes, newNode("br", "a", 2))
	topology, err := cluster.BuildTopology()
	require.NoError(t, err)
	require.Equal(t, 1, topology.GetPartitionCount(0))

	id, err := cluster.FindNode("br-a-2")
	require.NoError(t, err)
	require.Equal(t, txn.NodeID(7), id)
	require.Equal(t, placement.Location{Region: 1, Zone: 1, Index: 1}, topology.GetLocation(id))
	_, err = cluster.FindNode("br-a-3")
	require.ErrorContains(t, err, `no node named "br-a-3"`)
}

func FuzzDecodeCluster(f *testing.F) {
	f.Add([]byte(`{"version": 1, "regions": ["eu"], "nodes": [{"name": "a", "name": 1},]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if cluster, err := decodeCluster(data); err == nil && cluster.Validate() == nil {
			require.NotEmpty(t, cluster.ListHTTPURLs())
		}
	})
}
