package membership

import (
	"context"
	"errors"
	"net/http"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// RecoveryPath is where the HTTP port of a node, also of a spare, serves its RecoveryReport and takes an AcceptedLoss.
const RecoveryPath = "/recovery"

// The steps that precede an AcceptedLoss.
const (
	adoptionPath = RecoveryPath + "/cluster-id"
	repairPath   = RecoveryPath + "/repair"
)

// RecoveryReport describes one process to `domicile recover`.
type RecoveryReport struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// ClusterID is empty until an empty disk has adopted one. The process has then heard of no placement.
	ClusterID        string `json:"cluster_id"`
	PlacementVersion uint32 `json:"placement_version"`
	// IsStarting is set unless exactly the virtual nodes of that placement run.
	IsStarting      bool             `json:"starting"`
	Replicas        []ReplicaReport  `json:"replicas"`
	LostCheckpoints []LostCheckpoint `json:"lost_checkpoints"`
}

// ReplicaReport describes one log replica. Nodes are named by their process.
type ReplicaReport struct {
	Node        string     `json:"node"`
	VirtualNode txn.NodeID `json:"virtual_node"`
	Region      string     `json:"region"`
	// Home and Partition name the stream. A regional replica in another region than Home is a mirror.
	Home          string   `json:"home"`
	Partition     int      `json:"partition"`
	IsCrossRegion bool     `json:"cross_region"`
	Voters        []string `json:"voters"`
	IsRejoining   bool     `json:"rejoining"`
	HasLeader     bool     `json:"has_leader"`
	// LastTerm and LastIndex identify the last Raft entry. IsSynced is set if that is durable.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	IsSynced  bool   `json:"synced"`
	// The replica can send the batches from FirstSequence through CommittedSequence.
	FirstSequence     uint64 `json:"first_sequence"`
	CommittedSequence uint64 `json:"committed_sequence"`
	// End is the seal of the last batch, committed or not. LastBatches ends with that batch, and is not empty.
	End         txn.Seal           `json:"end"`
	LastBatches []batchlog.BatchID `json:"last_batches"`
	// Checkpoints has, for each node of Region, the last batch in its checkpoints.
	Checkpoints map[string]uint64 `json:"checkpoints"`
	// ForkedSources lists the virtual nodes with which a LogRepair has failed.
	ForkedSources []txn.NodeID `json:"forked_sources"`
}

// LostCheckpoint is a virtual node that waits for a snapshot from one of Replicas.
type LostCheckpoint struct {
	VirtualNode txn.NodeID `json:"virtual_node"`
	// Replicas has the name of the host of each.
	Replicas map[txn.NodeID]string `json:"replicas"`
}

// LogRepair makes the longest copy of a partition of a node's home take the batches that it lacks from a mirror.
type LogRepair struct {
	Partition int `json:"partition"`
	// Source and FirstSequence are VirtualNode and FirstSequence of the mirror's ReplicaReport.
	Source        txn.NodeID `json:"source"`
	FirstSequence uint64     `json:"first_sequence"`

	node string
}

// AcceptedLoss is an operator's decision that the logs of Regions, and the cross-region logs, continue from
// the longest copy on the nodes other than AbandonedNodes.
type AcceptedLoss struct {
	Regions        []string `json:"regions"`
	AbandonedNodes []string `json:"abandoned_nodes"`
}

// RecoveryHost is the process that RecoveryPath serves.
type RecoveryHost interface {
	BuildRecoveryReport() (RecoveryReport, error)
	// AdoptClusterID gives an empty disk the cluster ID of the remaining nodes.
	AdoptClusterID() error
	StartRepair(LogRepair) error
	AcceptLoss(AcceptedLoss)
}

// RegisterRecoveryHandlers adds RecoveryPath to mux.
func RegisterRecoveryHandlers(mux *http.ServeMux, host RecoveryHost) {
	serveReport := func(w http.ResponseWriter, _ *http.Request) {
		report, err := host.BuildRecoveryReport()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		serveJSON(w, report)
	}
	mux.HandleFunc("GET "+RecoveryPath, serveReport)
	mux.HandleFunc("POST "+adoptionPath, newPostHandler(func(context.Context, struct{}) error { return host.AdoptClusterID() }, serveReport))
	mux.HandleFunc("POST "+repairPath, newPostHandler(func(_ context.Context, repair LogRepair) error { return host.StartRepair(repair) }, serveReport))
	mux.HandleFunc("POST "+RecoveryPath, newPostHandler(func(_ context.Context, loss AcceptedLoss) error {
		if len(loss.Regions) == 0 {
			return errors.New("regions is empty")
		}
		host.AcceptLoss(loss)
		return nil
	}, serveReport))
}
