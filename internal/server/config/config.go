// Package config defines the cluster configuration file that every node reads.
package config

import "github.com/domicile-db/domicile/internal/base/txn"

// FormatVersion is the value of Cluster.Version that this release reads and writes.
const FormatVersion = 1

// MinPurgeDeadlineS is the lowest Cluster.PurgeDeadlineS. Some steps of a purge take a second each.
const MinPurgeDeadlineS = 10

// Cluster is the JSON configuration file. The order of Regions, and of the Nodes without an ID, assigns
// the IDs that are stored on disk, so neither may change once the cluster has data.
type Cluster struct {
	Version int      `json:"version"`
	Regions []string `json:"regions"`
	// PartitionsPerHome is the number of log partitions of each home. 0 means 1.
	PartitionsPerHome int `json:"partitions_per_home,omitempty"`
	// DisableCompression makes nodes write their files uncompressed, so that grep can search them.
	DisableCompression bool `json:"disable_compression,omitempty"`
	// DisableEncryption makes nodes write personal values in plain form, so that grep can search them.
	DisableEncryption bool `json:"disable_encryption,omitempty"`
	// IdempotencyKeyLifetimeS is how long an idempotency key stays claimed, in seconds. 0 means 24 hours.
	IdempotencyKeyLifetimeS int32 `json:"idempotency_key_lifetime_s,omitempty"`
	// CheckpointIntervalMS is the time between checkpoints. 0 means the default.
	CheckpointIntervalMS int `json:"checkpoint_interval_ms,omitempty"`
	// PurgeDeadlineS is the time in seconds within which erased, deleted and overwritten personal values
	// leave every file. 0 means 300.
	PurgeDeadlineS int32 `json:"purge_deadline_s,omitempty"`
	// LogRetentionS and LogRetentionMiB bound what each log keeps for a node that is down, in seconds and
	// in size. 0 means the default.
	LogRetentionS   int32 `json:"log_retention_s,omitempty"`
	LogRetentionMiB int32 `json:"log_retention_mib,omitempty"`
	// RegionRetentionMiB bounds what each log keeps for a region that is cut off or down. 0 means the default.
	RegionRetentionMiB int32 `json:"region_retention_mib,omitempty"`
	// ChangeRetentionMiB bounds what each node keeps for change feeds and continuous backups. 0 means the default.
	ChangeRetentionMiB int32 `json:"change_retention_mib,omitempty"`
	// ConnectionDrainS is how long a stopping node keeps serving its busy connections, so that their pools can
	// retire them. 0 means the default.
	ConnectionDrainS int32 `json:"connection_drain_s,omitempty"`
	// BackupDirectories maps a region to the directory for its backups, which all of its nodes must share.
	BackupDirectories map[string]string `json:"backup_dirs,omitempty"`
	// BackupMirrorDirectories maps a region to the directory for the second copy of its backups' ledger and key store.
	BackupMirrorDirectories map[string]string `json:"backup_mirror_dirs,omitempty"`
	// SecurityDirectory holds the files of 'domicile cert'. If it is set, every port uses TLS and authentication.
	SecurityDirectory string `json:"security_dir,omitempty"`
	// VirtualNodesPerZone is the number of nodes over which each zone can ever spread its buckets. A region
	// has at least as many as its largest zone has initial nodes. It never changes.
	VirtualNodesPerZone int `json:"virtual_nodes_per_zone,omitempty"`
	// RebuildAfterS is how long a node may be dead, in seconds, before its zone takes over its virtual
	// nodes. 0 means 600, and a negative number never.
	RebuildAfterS int32 `json:"rebuild_after_s,omitempty"`
	// MemoryMiB is the memory that each node aims to use. 0 means half of the machine's or the container's,
	// divided among the nodes on that host.
	MemoryMiB int    `json:"memory_mib,omitempty"`
	Nodes     []Node `json:"nodes"`
}

// Node describes one node. Addresses are host:port.
type Node struct {
	// ID is set for exactly the nodes that were added after the first start. They follow the initial ones,
	// whose IDs are their numbers in Cluster.Nodes.
	ID     txn.NodeID `json:"id,omitempty"`
	Name   string     `json:"name"`
	Region string     `json:"region"`
	Zone   string     `json:"zone"`
	// PeerAddress is the address that other nodes dial.
	PeerAddress string `json:"peer_address"`
	// PeerListenAddress is the address that the node binds, if it differs from PeerAddress.
	PeerListenAddress string `json:"peer_listen_address,omitempty"`
	SQLAddress        string `json:"sql_address"`
	HTTPAddress       string `json:"http_address"`
	DataDirectory     string `json:"data_dir"`
}

// IsEncrypted reports whether nodes encrypt their personal files. One region alone has no safe holder for their keys.
func (c *Cluster) IsEncrypted() bool { return len(c.Regions) > 1 && !c.DisableEncryption }
