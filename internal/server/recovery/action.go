package recovery

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// Action is one change to a process. Exactly one field is set. Each may be repeated.
type Action struct {
	// AdoptsClusterID gives an empty disk the cluster ID of the remaining nodes.
	AdoptsClusterID bool          `json:"adopts_cluster_id,omitempty"`
	Extension       *LogExtension `json:"extension,omitempty"`
	// ValueLossNode is a virtual node that continues from its rows without their personal values.
	ValueLossNode txn.NodeID  `json:"value_loss_node,omitempty"`
	LossNotice    *LossNotice `json:"loss_notice,omitempty"`
	Resumption    *Resumption `json:"resumption,omitempty"`
	Rebuild       *Rebuild    `json:"rebuild,omitempty"`
}

// LogExtension appends to the longest copy of a damaged group of Stream, which is on VirtualNode. Exactly one pointer is set.
type LogExtension struct {
	VirtualNode txn.NodeID              `json:"virtual_node"`
	Stream      txn.Stream              `json:"stream"`
	Source      *logserver.RepairSource `json:"source,omitempty"`
	Padding     *Padding                `json:"padding,omitempty"`
	Promise     *batchlog.MirrorPromise `json:"promise,omitempty"`

	node string
}

// Padding is empty batches through LastSequence, with seals above MinSeal.
type Padding struct {
	LastSequence uint64   `json:"last_sequence"`
	MinSeal      txn.Seal `json:"min_seal"`
}

// ApplyTo starts x on the log server of x.VirtualNode.
func (x *LogExtension) ApplyTo(logs *logserver.Server) error {
	switch {
	case x.Source != nil:
		return logs.StartRepair(x.Stream, *x.Source)
	case x.Padding != nil:
		return logs.PadLog(x.Stream, x.Padding.LastSequence, x.Padding.MinSeal)
	case x.Promise != nil:
		return logs.RestorePromise(x.Stream, *x.Promise)
	default:
		return errors.New("the extension has no source, padding or promise")
	}
}

// LossNotice tells the key holders and the backups that the logs of Regions are about to resume.
type LossNotice struct {
	Regions []string `json:"regions"`
	// KeyIDs has ExecutorReport.KeyID of the nodes that take part.
	KeyIDs []filecipher.KeyID `json:"key_ids"`
}

// Resumption lets the groups of Regions, and the cross-region groups, continue from the longest copy on the nodes other than SilentNodes.
type Resumption struct {
	Regions     []string `json:"regions"`
	SilentNodes []string `json:"silent_nodes"`
}

// ApplyTo passes r to logs, the log server of node.
func (r *Resumption) ApplyTo(node VirtualNode, logs *logserver.Server) {
	var silentIDs []txn.NodeID
	for _, id := range node.Topology.ListNodes() {
		if slices.Contains(r.SilentNodes, node.GetHostName(id)) {
			silentIDs = append(silentIDs, id)
		}
	}
	logs.AcceptLoss(silentIDs, slices.Contains(r.Regions, node.getRegionName()))
}
