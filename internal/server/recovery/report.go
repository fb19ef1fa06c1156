// Package recovery resumes a cluster whose logs have lost their quorums, or whose region has no usable checkpoint.
//
// The state depends on all logs together. So a recovery decides once, for all Raft groups, before any resumes. It
// only extends logs, and never resumes while a node that it keeps may hold a lost batch. A Plan is a function of the nodes'
// reports and record headers, and a Command reaches the nodes only through a Cluster, so the simulation runs both.
package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// ProtocolVersion is the format version of a Report, an Action and a HeaderPage. Both ends need the same one.
const ProtocolVersion = 1

// Report describes one process.
type Report struct {
	ProtocolVersion int    `json:"protocol_version"`
	Node            string `json:"node"`
	Region          string `json:"region"`
	// ClusterID is empty until an empty disk has adopted one. The process has then heard of no placement.
	ClusterID        string `json:"cluster_id"`
	PlacementVersion uint32 `json:"placement_version"`
	// IsStarting is set unless exactly the virtual nodes of that placement run.
	IsStarting bool `json:"starting"`
	// UnreadyReason is empty if the process passes /readyz.
	UnreadyReason string `json:"unready_reason"`
	// Obstacles are sentences for Plan.Obstacles. They count if the logs of Region must resume.
	Obstacles []string         `json:"obstacles"`
	Replicas  []ReplicaReport  `json:"replicas"`
	Executors []ExecutorReport `json:"executors"`
	// Hosts lists the nodes of Region that run a virtual node.
	Hosts []string `json:"hosts"`
}

// ReplicaReport describes one log replica or spool. Nodes are named by their process.
type ReplicaReport struct {
	Node        string     `json:"node"`
	VirtualNode txn.NodeID `json:"virtual_node"`
	Region      string     `json:"region"`
	// Home is the name of Stream.Home.
	Home          string             `json:"home"`
	Stream        txn.Stream         `json:"stream"`
	Kind          logserver.CopyKind `json:"kind"`
	IsCrossRegion bool               `json:"cross_region"`
	Voters        []string           `json:"voters"`
	IsRejoining   bool               `json:"rejoining"`
	HasLeader     bool               `json:"has_leader"`
	// IsLeader is set if the replica leads, and has applied every committed entry.
	IsLeader bool `json:"leader"`
	// LastTerm and LastIndex identify the last Raft entry. IsSynced is set if that is durable.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	IsSynced  bool   `json:"synced"`
	// The replica has the batches from FirstSequence on, and knows those through CommittedSequence to be committed.
	FirstSequence     uint64 `json:"first_sequence"`
	CommittedSequence uint64 `json:"committed_sequence"`
	// FirstPersonalSequence is the first of them that has its personal sections.
	FirstPersonalSequence uint64 `json:"first_personal_sequence"`
	// LastPurgedSequence is the last of them that had a personal section and has lost it, or 0.
	LastPurgedSequence uint64 `json:"last_purged_sequence"`
	// The other fields are those of logserver.CopyExtent. LastBatches is not empty.
	FirstContiguousSequence uint64                 `json:"first_contiguous_sequence"`
	LastBatches             []batchlog.BatchID     `json:"last_batches"`
	Promise                 batchlog.MirrorPromise `json:"promise"`
	ScheduledEra            txn.Era                `json:"scheduled_era"`
	ForkedSources           []txn.NodeID           `json:"forked_sources"`
}

// ExecutorReport describes the rows of one virtual node.
type ExecutorReport struct {
	Node        string     `json:"node"`
	Region      string     `json:"region"`
	VirtualNode txn.NodeID `json:"virtual_node"`
	Directory   string     `json:"directory"`
	// Replicas has the host of each other virtual node with the same buckets.
	Replicas      map[txn.NodeID]string `json:"replicas"`
	NeedsSnapshot bool                  `json:"needs_snapshot"`
	Streams       []StreamReport        `json:"streams"`
	// IsSnapshotPending is set if NeedsSnapshot will be set once the logs have leaders.
	IsSnapshotPending bool `json:"snapshot_pending"`
	// DiscardingNodes is the virtual nodes that have discarded inputs of its waiting transactions.
	DiscardingNodes []txn.NodeID `json:"discarding_nodes"`
	// OwnersChecksum identifies the bucket map of its region. It is empty for the map that a new region of that size has.
	OwnersChecksum string `json:"owners_checksum,omitempty"`
	// OwnersChecksums has that of each region by name, and MovingRegions those that are moving buckets, as far as it knows the global log.
	OwnersChecksums map[string]string `json:"owners_checksums,omitempty"`
	MovingRegions   []string          `json:"moving_regions,omitempty"`
	// ZoneNodes is the virtual nodes of its zone, in the order of their buckets.
	ZoneNodes    []txn.NodeID `json:"zone_nodes"`
	IsReady      bool         `json:"ready"`
	IsRebuilding bool         `json:"rebuilding"`
	// KeyID names the key of its personal files, or is zero if they are plain.
	KeyID filecipher.KeyID `json:"key_id"`
	// HasValues is set if it may have files with personal values.
	HasValues bool `json:"has_values"`
	// CanAcceptValueLoss is set if it has rows whose personal values it deleted after the destruction of their key.
	CanAcceptValueLoss bool `json:"can_accept_value_loss"`
	// HasAcceptedValueLoss is set once it continues from its own rows despite lost values. It then replays batches whose personal sections are purged.
	HasAcceptedValueLoss bool `json:"has_accepted_value_loss"`
	// HasIntactCheckpoint is set if it has met no corruption.
	HasIntactCheckpoint bool `json:"has_intact_checkpoint"`
	// lacksOnlySections is set by the plan if the logs have all its later batches, but have purged personal sections of them.
	lacksOnlySections bool
	// Views is its encoded commit.Views.
	Views []byte `json:"views"`
	// PendingHeaders has its unfinished cross-border records, which the logs may have truncated.
	PendingHeaders []txn.Header   `json:"pending_headers"`
	SchemaChanges  []SchemaChange `json:"schema_changes"`
	// Digests is indexed by home, and ends with that of txn.Global.
	Digests []shard.Digest `json:"digests"`
}

// StreamReport is an executor.StreamProgress with the name of its home.
type StreamReport struct {
	Home                  string           `json:"home"`
	Stream                txn.Stream       `json:"stream"`
	Sequence              uint64           `json:"sequence"`
	Seal                  txn.Seal         `json:"seal"`
	LastRecordSequence    uint64           `json:"last_record_sequence"`
	CheckpointedSequence  uint64           `json:"checkpointed_sequence"`
	Inherited             shard.Dependency `json:"inherited"`
	CheckpointedInherited shard.Dependency `json:"checkpointed_inherited"`
}

func (r ReplicaReport) getLastBatch() batchlog.BatchID { return r.LastBatches[len(r.LastBatches)-1] }

func (r ReplicaReport) formatLogName() string {
	return fmt.Sprintf("partition %d of %s", r.Stream.Partition, r.Home)
}

func (e ExecutorReport) getProgress(stream txn.Stream) StreamReport {
	if index := slices.IndexFunc(e.Streams, func(s StreamReport) bool { return s.Stream == stream }); index >= 0 {
		return e.Streams[index]
	}
	return StreamReport{}
}

func formatTime(t txn.Time) string {
	if t == 0 {
		return "its first batch"
	}
	return time.UnixMicro(int64(t)).UTC().Format("2006-01-02 15:04:05.000000 UTC")
}

func hasReport(reports []Report, name string) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.Node == name })
}

// findNewestPlacement returns the report of region with a cluster ID and the highest PlacementVersion, or the zero Report.
func findNewestPlacement(reports []Report, region string) (newest Report) {
	for _, r := range reports {
		if r.Region == region && r.ClusterID != "" && (newest.ClusterID == "" || r.PlacementVersion > newest.PlacementVersion) {
			newest = r
		}
	}
	return newest
}

// isSpare reports whether r runs no virtual node, and has none in the newest placement among reports.
func (r Report) isSpare(reports []Report) bool {
	return len(r.Executors) == 0 && !slices.Contains(findNewestPlacement(reports, r.Region).Hosts, r.Node)
}

func filterSlice[T any](items []T, isSelected func(T) bool) (selected []T) {
	for _, item := range items {
		if isSelected(item) {
			selected = append(selected, item)
		}
	}
	return selected
}

func appendOnce(list *[]string, format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}
