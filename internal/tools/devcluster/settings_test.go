package devcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidateNamesTheInvalidFlag(t *testing.T) {
	for expected, change := range map[string]func(*Settings){
		`--regions: region name "world" is reserved`:       func(s *Settings) { s.Regions[0] = "world" },
		`--regions: region name "eu-a" contains '-'`:       func(s *Settings) { s.Regions[0], s.RTT = "eu-a", RTTNone },
		`--rtt zalenta has no round trips for region "ch"`: func(s *Settings) { s.Regions[0] = "ch" },
		`unknown --rtt "fast"`:                             func(s *Settings) { s.RTT = "fast" },
		"--nodes-per-zone is 0":                            func(s *Settings) { s.NodesPerZone = 0 },
		"--nodes-per-zone is 19, expected 1 to 18":         func(s *Settings) { s.NodesPerZone = 19 },
		"--base-port is 65464, expected 1 to 65463":        func(s *Settings) { s.BasePort = 65464 },
		"--partitions is 0":                                func(s *Settings) { s.Partitions = 0 },
		"--checkpoint-interval is -1s":                     func(s *Settings) { s.CheckpointInterval = -time.Second },
	} {
		settings := NewDefaultSettings()
		change(&settings)
		require.ErrorContains(t, settings.Validate(), expected)
	}
}

func TestLargestClusterHasValidConfig(t *testing.T) {
	settings := NewDefaultSettings()
	settings.NodesPerZone = 13
	require.NoError(t, settings.Validate())
	require.LessOrEqual(t, settings.CountPorts(), 1000)
	require.NoError(t, settings.buildConfig("/cluster").Validate())
}

func TestLinkDelayIsHalfTheRoundTrip(t *testing.T) {
	settings := NewDefaultSettings()
	settings.NodesPerZone = 2
	cluster, config := &Cluster{settings: settings}, settings.buildConfig("/cluster")
	getDelay := func(from, to string) time.Duration {
		source, err := config.FindNode(from)
		require.NoError(t, err)
		destination, err := config.FindNode(to)
		require.NoError(t, err)
		return cluster.getLinkDelay(config.Nodes[source-1], config.Nodes[destination-1])
	}
	require.Zero(t, getDelay("eu-a-1", "eu-a-2"))
	require.Equal(t, 500*time.Microsecond, getDelay("eu-a-1", "eu-c-1"))
	require.Equal(t, 100*time.Millisecond, getDelay("eu-a-1", "br-a-1"))
	require.Equal(t, 85*time.Millisecond, getDelay("au-b-2", "in-a-1"))
	cluster.settings.RTT = RTTNone
	require.Zero(t, getDelay("eu-a-1", "eu-c-1"))
	require.Zero(t, getDelay("eu-a-1", "br-a-1"))
}
