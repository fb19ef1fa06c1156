package membership

import (
	"context"
	"errors"
	"net/http"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// RecoveryPath is where the HTTP port of a node, also of a spare, serves its RecoveryReport and takes an AcceptedLoss.
const RecoveryPath = "/recovery"

// The steps that precede an AcceptedLoss.
const (
	adoptionPath   = RecoveryPath + "/cluster-id"
	footprintsPath = RecoveryPath + "/footprints"
	repairPath     = RecoveryPath + "/repair"
	valueLossPath  = RecoveryPath + "/value-loss"
	mirrorLossPath = RecoveryPath + "/mirror-loss"
)

// RecoveryReport describes one process to `domicile recover`.
type RecoveryReport struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// ClusterID is empty until an empty disk has adopted one. The process has then heard of no placement.
	ClusterID        string `json:"cluster_id"`
	PlacementVersion uint32 `json:"placement_version"`
	// IsStarting is set unless exactly the virtual nodes of that placement run.
	IsStarting bool             `json:"starting"`
	Replicas   []ReplicaReport  `json:"replicas"`
	Executors  []ExecutorReport `json:"executors"`
	// Spools describes the batches that the process keeps for log replicas of its zone that are down.
	Spools []ReplicaReport `json:"spools"`
	// Hosts lists the nodes of Region that run a virtual node.
	Hosts []string `json:"hosts"`
}

// ReplicaReport describes one log replica. Nodes are named by their process.
type ReplicaReport struct {
	Node        string     `json:"node"`
	VirtualNode txn.NodeID `json:"virtual_node"`
	Region      string     `json:"region"`
	// Home and Partition name the stream. A regional replica in another region than Home is a mirror.
	Home          string   `json:"home"`
	HomeID        txn.Home `json:"home_id"`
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
	// FirstPersonalSequence is the first of them that has its personal sections.
	FirstPersonalSequence uint64 `json:"first_personal_sequence"`
	// LastPurgedSequence is the last of them that had a personal section and has lost it, or 0.
	LastPurgedSequence uint64 `json:"last_purged_sequence"`
	// End is the seal of the last batch, committed or not. LastBatches ends with that batch, and is not empty.
	End         txn.Seal           `json:"end"`
	LastBatches []batchlog.BatchID `json:"last_batches"`
	// Checkpoints has, for each node of Region, the last batch in its checkpoints.
	Checkpoints map[string]uint64 `json:"checkpoints"`
	// CanPad is set if a LogRepair may append empty batches.
	CanPad bool `json:"can_pad"`
	// ForkedSources lists the virtual nodes with which a LogRepair has failed.
	ForkedSources []txn.NodeID `json:"forked_sources"`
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
	// HasAcceptedValueLoss is set once it continues from those rows. It then replays batches whose personal sections are purged.
	HasAcceptedValueLoss bool `json:"has_accepted_value_loss"`
	// Views is its encoded commit.Views.
	Views []byte `json:"views"`
}

// StreamReport is an executor.StreamProgress.
type StreamReport struct {
	Home               string   `json:"home"`
	Partition          int      `json:"partition"`
	Sequence           uint64   `json:"sequence"`
	Seal               txn.Seal `json:"seal"`
	LastRecordSequence uint64   `json:"last_record_sequence"`
}

// LogRepair extends the longest copy of the log of Home and Partition.
type LogRepair struct {
	Home      string `json:"home"`
	Partition int    `json:"partition"`
	// Source and FirstSequence are VirtualNode and FirstSequence in the ReplicaReport of the mirror that has the batches.
	Source        txn.NodeID `json:"source"`
	FirstSequence uint64     `json:"first_sequence"`
	// If Source is 0, the log gets empty batches through PaddedSequence, with seals above PaddedSeal.
	PaddedSequence uint64   `json:"padded_sequence"`
	PaddedSeal     txn.Seal `json:"padded_seal"`

	node string
}

// AcceptedLoss is an operator's decision that the logs of Regions, and the cross-region logs, continue from
// the longest copy on the nodes other than AbandonedNodes.
type AcceptedLoss struct {
	Regions        []string `json:"regions"`
	AbandonedNodes []string `json:"abandoned_nodes"`
	// KeyIDs has ExecutorReport.KeyID of the nodes that take part.
	KeyIDs []filecipher.KeyID `json:"key_ids"`
}

// MirrorLoss is an AcceptedLoss for only the recipient's mirror of the log of Home and Partition.
type MirrorLoss struct {
	Home           string   `json:"home"`
	Partition      int      `json:"partition"`
	AbandonedNodes []string `json:"abandoned_nodes"`
}

// RecoveryHost is the process that RecoveryPath serves.
type RecoveryHost interface {
	BuildRecoveryReport() (RecoveryReport, error)
	// AdoptClusterID gives an empty disk the cluster ID of the remaining nodes.
	AdoptClusterID() error
	ReadFootprints(FootprintRequest) (FootprintPage, error)
	StartRepair(LogRepair) error
	StartRebuild(Rebuild) error
	AcceptValueLoss(virtualNode txn.NodeID) error
	AcceptMirrorLoss(MirrorLoss)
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
	mux.HandleFunc("POST "+footprintsPath, func(w http.ResponseWriter, r *http.Request) {
		var page FootprintPage
		newPostHandler(func(_ context.Context, request FootprintRequest) (err error) {
			page, err = host.ReadFootprints(request)
			return err
		}, func(w http.ResponseWriter, _ *http.Request) { serveJSON(w, page) })(w, r)
	})
	mux.HandleFunc("POST "+repairPath, newPostHandler(func(_ context.Context, repair LogRepair) error { return host.StartRepair(repair) }, serveReport))
	mux.HandleFunc("POST "+valueLossPath, newPostHandler(func(_ context.Context, id txn.NodeID) error { return host.AcceptValueLoss(id) }, serveReport))
	mux.HandleFunc("POST "+rebuildPath, newPostHandler(func(_ context.Context, rebuild Rebuild) error { return host.StartRebuild(rebuild) }, serveReport))
	mux.HandleFunc("POST "+mirrorLossPath, newPostHandler(func(_ context.Context, loss MirrorLoss) error {
		host.AcceptMirrorLoss(loss)
		return nil
	}, serveReport))
	mux.HandleFunc("POST "+RecoveryPath, newPostHandler(func(_ context.Context, loss AcceptedLoss) error {
		if len(loss.Regions) == 0 {
			return errors.New("regions is empty")
		}
		host.AcceptLoss(loss)
		return nil
	}, serveReport))
}
