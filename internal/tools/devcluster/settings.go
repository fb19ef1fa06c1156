package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	settingsVersion  = 1
	maxPortCount     = 1000
	peerLoopbackHost = "127.0.0.2"
)

// A cluster's ports are one run of consecutive ports for each kind, with one port for each node, and
// then the proxy's control port. Each added node takes the next ports, one of each kind.
const (
	portKindSQL = iota
	portKindHTTP
	portKindProxy
	portKindPeer
	portKindCount
)

// Settings are the options with which a cluster was created. They never change afterwards.
type Settings struct {
	Regions      []string   `json:"regions"`
	NodesPerZone int        `json:"nodes_per_zone"`
	BasePort     int        `json:"base_port"`
	RTT          RTTProfile `json:"rtt"`
	// Capture records the traffic between regions, and disables the compression and encryption of the nodes' files.
	Capture bool `json:"capture"`
	// KeepsEncryption exempts the encryption from Capture.
	KeepsEncryption bool `json:"keep_encryption,omitempty"`
	// Secure enables TLS and authentication on every port of the nodes.
	Secure bool `json:"secure,omitempty"`
	// Partitions is the number of log partitions of each home.
	Partitions int `json:"partitions"`
	// IdempotencyKeyLifetimeS is config.Cluster.IdempotencyKeyLifetimeS.
	IdempotencyKeyLifetimeS int32 `json:"idempotency_key_lifetime_s,omitempty"`
	// CheckpointInterval is the time between checkpoints. 0 means the nodes' default.
	CheckpointInterval time.Duration `json:"checkpoint_interval_ns"`
	// LogRetention is how long logs keep batches for a node that is down. 0 means the nodes' default.
	LogRetention time.Duration `json:"log_retention_ns"`
	// RegionRetentionMiB is config.Cluster.RegionRetentionMiB.
	RegionRetentionMiB int32 `json:"region_retention_mib,omitempty"`
	// ChangeRetentionMiB is config.Cluster.ChangeRetentionMiB.
	ChangeRetentionMiB int32 `json:"change_retention_mib,omitempty"`
	// MemoryMiB is config.Cluster.MemoryMiB.
	MemoryMiB int `json:"memory_mib,omitempty"`
	// VirtualNodesPerZone is config.Cluster.VirtualNodesPerZone.
	VirtualNodesPerZone int `json:"virtual_nodes_per_zone,omitempty"`
	// RebuildAfter is how long a node may be dead before its zone takes over. 0 means the nodes' default.
	RebuildAfter time.Duration `json:"rebuild_after_ns,omitempty"`
	// PurgeDeadline is the time within which erased values leave every file. 0 means the nodes' default.
	PurgeDeadline time.Duration `json:"purge_deadline_ns,omitempty"`
	// BackupDirectory gets a subdirectory for the backups of each region. "" means backups in the cluster's directory.
	BackupDirectory string `json:"backup_dir,omitempty"`
}

type settingsFile struct {
	Version int `json:"version"`
	Settings
}

// NewDefaultSettings returns the defaults of 'domicile dev up'.
func NewDefaultSettings() Settings {
	return Settings{Regions: slices.Clone(zalentaRegions), NodesPerZone: 1, BasePort: 6400, RTT: RTTZalenta, Partitions: 1}
}

// ReadSettings returns the settings of the cluster in directory, or an error that wraps ErrNoCluster.
func ReadSettings(directory string) (Settings, error) {
	var file settingsFile
	if err := readClusterFile(directory, settingsFileName, &file); err != nil {
		return Settings{}, err
	}
	path := filepath.Join(directory, settingsFileName)
	if file.Version != settingsVersion {
		return Settings{}, fmt.Errorf("%s has version %d, this release reads version %d", path, file.Version, settingsVersion)
	}
	if err := file.Validate(); err != nil {
		return Settings{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Settings, nil
}

// Validate returns an error that names the flag of the first invalid setting.
func (s Settings) Validate() error {
	if err := config.ValidateRegionNames(s.Regions); err != nil {
		return fmt.Errorf("--regions: %w", err)
	}
	for _, region := range s.Regions {
		// With a hyphen, a region could be mistaken for a zone, and two capture files could share a name.
		if strings.Contains(region, "-") {
			return fmt.Errorf("--regions: region name %q contains '-', which separates region, zone and node", region)
		}
		if _, err := s.RTT.GetRoundTrip(region, region); err != nil {
			return err
		}
	}
	maxNodesPerZone := (maxPortCount - 1) / (portKindCount - 1) / (len(s.Regions) * placement.ZonesPerRegion)
	switch {
	case s.NodesPerZone < 1 || s.NodesPerZone > maxNodesPerZone:
		return fmt.Errorf("--nodes-per-zone is %d, expected 1 to %d (%d regions must fit in %d ports)",
			s.NodesPerZone, maxNodesPerZone, len(s.Regions), maxPortCount)
	case s.BasePort < 1 || s.BasePort > math.MaxUint16+1-s.CountPorts():
		return fmt.Errorf("--base-port is %d, expected 1 to %d", s.BasePort, math.MaxUint16+1-s.CountPorts())
	case s.Secure && s.Capture:
		return errors.New("--capture cannot be combined with --secure, which encrypts the traffic that it records")
	case s.Partitions < 1 || s.Partitions > config.MaxPartitionsPerHome:
		return fmt.Errorf("--partitions is %d, expected 1 to %d", s.Partitions, config.MaxPartitionsPerHome)
	case s.LogRetention != 0 && s.LogRetention < time.Second:
		return fmt.Errorf("--log-retention is %s, expected at least 1s", s.LogRetention)
	case s.PurgeDeadline != 0 && s.PurgeDeadline < config.MinPurgeDeadlineS*time.Second:
		return fmt.Errorf("--purge-deadline is %s, expected at least %ds", s.PurgeDeadline, config.MinPurgeDeadlineS)
	case s.VirtualNodesPerZone != 0 && (s.VirtualNodesPerZone < s.NodesPerZone || s.VirtualNodesPerZone > config.MaxVirtualNodesPerZone):
		return fmt.Errorf("--virtual-nodes-per-zone is %d, expected %d to %d", s.VirtualNodesPerZone, s.NodesPerZone, config.MaxVirtualNodesPerZone)
	case s.RebuildAfter != 0 && s.RebuildAfter < time.Second:
		return fmt.Errorf("--rebuild-after is %s, expected at least 1s", s.RebuildAfter)
	case s.BackupDirectory != "" && !filepath.IsAbs(s.BackupDirectory) && !volume.IsBucket(s.BackupDirectory):
		return fmt.Errorf("--backup-dir is %q, expected an absolute path or an S3 URL", s.BackupDirectory)
	case s.MemoryMiB != 0 && s.MemoryMiB < config.MinMemoryMiB:
		return fmt.Errorf("--memory-mib is %d, expected at least %d", s.MemoryMiB, config.MinMemoryMiB)
	case s.RegionRetentionMiB < 0:
		return fmt.Errorf("--region-retention-mib is %d, expected a positive number", s.RegionRetentionMiB)
	case s.CheckpointInterval != 0 && s.CheckpointInterval < time.Millisecond:
		return fmt.Errorf("--checkpoint-interval is %s, expected at least 1ms", s.CheckpointInterval)
	}
	return nil
}

// CountNodes returns the number of nodes in the cluster.
func (s Settings) CountNodes() int { return len(s.Regions) * placement.ZonesPerRegion * s.NodesPerZone }

// CountPorts returns the number of consecutive ports, from BasePort, that the cluster listens on.
func (s Settings) CountPorts() int {
	if s.sharesPeerPorts() {
		return (portKindCount-1)*s.CountNodes() + 1
	}
	return portKindCount*s.CountNodes() + 1
}

// sharesPeerPorts reports whether the cluster is so large that each node listens on the number of its proxy port, at peerLoopbackHost.
func (s Settings) sharesPeerPorts() bool { return portKindCount*s.CountNodes() >= maxPortCount }

// CountPortsWithAddedNodes is CountPorts once addedCount nodes have been added.
func (s Settings) CountPortsWithAddedNodes(addedCount int) int {
	return s.CountPorts() + addedCount*portKindCount
}

func (s Settings) getAddress(portKind, nodeIndex int) string {
	if portKind == portKindPeer && s.sharesPeerPorts() {
		return net.JoinHostPort(peerLoopbackHost, strconv.Itoa(s.BasePort+portKindProxy*s.CountNodes()+nodeIndex))
	}
	return formatLoopbackAddress(s.BasePort + portKind*s.CountNodes() + nodeIndex)
}

func (s Settings) getControlAddress() string {
	return formatLoopbackAddress(s.BasePort + s.CountPorts() - 1)
}

func formatLoopbackAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func newNodeEntry(directory, name, region, zone string, getAddress func(portKind int) string) config.Node {
	return config.Node{
		Name: name, Region: region, Zone: zone, DataDirectory: filepath.Join(directory, dataDirectoryName, name),
		PeerAddress: getAddress(portKindProxy), PeerListenAddress: getAddress(portKindPeer),
		SQLAddress: getAddress(portKindSQL), HTTPAddress: getAddress(portKindHTTP),
	}
}

// buildConfig returns the initial nodes' configuration for a cluster in directory.
func (s Settings) buildConfig(directory string) *config.Cluster {
	cluster := &config.Cluster{
		Version: config.FormatVersion, Regions: s.Regions, PartitionsPerHome: s.Partitions,
		DisableCompression: s.Capture, DisableEncryption: s.Capture && !s.KeepsEncryption, CheckpointIntervalMS: int(s.CheckpointInterval.Milliseconds()),
		LogRetentionS:       int32(s.LogRetention / time.Second),
		PurgeDeadlineS:      int32(s.PurgeDeadline / time.Second),
		VirtualNodesPerZone: s.VirtualNodesPerZone,
		RebuildAfterS:       int32(s.RebuildAfter / time.Second),
		RegionRetentionMiB:  s.RegionRetentionMiB, ChangeRetentionMiB: s.ChangeRetentionMiB,
		MemoryMiB:               s.MemoryMiB,
		IdempotencyKeyLifetimeS: s.IdempotencyKeyLifetimeS,
	}
	cluster.BackupDirectories = map[string]string{}
	for _, region := range s.Regions {
		cluster.BackupDirectories[region] = volume.JoinLocation(cmp.Or(s.BackupDirectory, filepath.Join(directory, "backups")), region)
	}
	if s.Secure {
		cluster.SecurityDirectory = filepath.Join(directory, securityDirectoryName)
	}
	for _, region := range s.Regions {
		for zoneIndex := range placement.ZonesPerRegion {
			zone := fmt.Sprintf("%s-%c", region, 'a'+zoneIndex)
			for number := 1; number <= s.NodesPerZone; number++ {
				name, index := fmt.Sprintf("%s-%d", zone, number), len(cluster.Nodes)
				cluster.Nodes = append(cluster.Nodes, newNodeEntry(directory, name, region, zone, func(portKind int) string { return s.getAddress(portKind, index) }))
			}
		}
	}
	return cluster
}
