// Package snapshot copies a checkpoint to a node from the node that stores the same buckets in another
// zone of its region.
//
// The source neither stops checkpointing nor pins old files. It sends its rows in key order, and sends
// again each row behind its cursor that a later checkpoint changes. When no row is left, the receiver's
// rows equal the source's newest checkpoint, and the state of that checkpoint follows. So the snapshot
// is recent however long the transfer takes, and it needs only recent log batches and inputs.
//
// The receiver requests one chunk at a time, which is the flow control. If either side restarts, the
// transfer starts again from the first row.
//
// The receiver deletes its own checkpoint when the first rows arrive. If that is corrupt, it may still have the only
// intact copy of some rows, so the source first reads all of its own.
package snapshot

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// defaultChunkBytes is small enough not to delay the Raft messages that share the connection.
const defaultChunkBytes = 2 << 20

// Store is a node's checkpoint store.
type Store interface {
	storage.Reader
	LoadState() (state, personalState []byte, err error)
	WriteCheckpoint(storage.Checkpoint) error
	// Reset deletes everything.
	Reset() error
}

// Role is what a node's executor allows its Endpoint to do.
type Role uint8

const (
	// Idle is the role of a node that has a checkpoint, but does not know yet that it can continue from it.
	Idle Role = iota
	// Source is the role of a node that has caught up.
	Source
	// Receiver is the role of a node that needs a snapshot. Its executor does not use the Store.
	Receiver
)

// Config configures an Endpoint.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Store    Store
	Send     message.Sender
	Random   *rand.Rand
	Logger   *slog.Logger
	// ChunkBytes is the size at which a chunk ends. 0 means 2 MiB.
	ChunkBytes int
	// SupplyValues puts the personal values of rows, which TickBackfill has got from replicas, in a later checkpoint.
	SupplyValues func(rows []storage.KeyVersion) error
}

// Endpoint is one node's side of transfers in both directions. It is a state machine whose only I/O is
// through Store, and every checkpoint must be written through it. An error comes from Store.
type Endpoint struct {
	config   Config
	home     txn.Home
	replicas []txn.NodeID
	// receivers holds replicas, and then the nodes that may rebuild from this one.
	receivers []txn.NodeID
	// outgoing is parallel to receivers. An element is nil if there is no transfer to that node.
	outgoing []*outgoingTransfer
	// At most one of incoming and repair is set, and only while the role is Receiver.
	incoming *incomingTransfer
	repair   *valueRepair
	// repairable is nil unless Config.Store implements it.
	repairable RepairableStore
	// attemptCount selects the next source.
	attemptCount int
	// rebuild is set from StartRebuild until its checkpoint is installed.
	rebuild            *rebuildState
	rebuildRequestedAt txn.Time
	// salvage is set from the first rows of a source that may lack values until its last.
	salvage  *salvageState
	backfill backfillState
}

// NewEndpoint returns an Endpoint with no transfer in progress.
func NewEndpoint(config Config) *Endpoint {
	config.ChunkBytes = cmp.Or(config.ChunkBytes, defaultChunkBytes)
	replicas := config.Topology.ListBucketReplicas(config.Self)
	repairable, _ := config.Store.(RepairableStore)
	receivers := slices.Concat(replicas, config.listRebuildPeers())
	e := &Endpoint{
		config: config, home: config.Topology.GetLocation(config.Self).Region, replicas: replicas, receivers: receivers,
		repairable: repairable, outgoing: make([]*outgoingTransfer, len(receivers)),
	}
	e.resetBackfill()
	return e
}

// WriteCheckpoint stores a checkpoint of this node's executor.
func (e *Endpoint) WriteCheckpoint(checkpoint storage.Checkpoint) error {
	e.queueIncompleteRows(checkpoint.Rows)
	checkpoint.HasAllValues = e.HasAllValues()
	if err := e.config.Store.WriteCheckpoint(checkpoint); err != nil {
		clear(e.outgoing)
		return err
	}
	for i, transfer := range e.outgoing {
		if transfer != nil && !transfer.noteChanges(checkpoint.Rows) {
			e.config.Logger.Warn("abandoned a snapshot transfer that is slower than the writes", "receiver", e.receivers[i])
			e.outgoing[i] = nil
		}
	}
	return nil
}

// Step handles a message whose Kind.IsForSnapshotTransfer. isInstalled reports that Store now holds a
// replica's checkpoint or its own repaired one, from which the executor must be reloaded before the next call.
func (e *Endpoint) Step(now txn.Time, role Role, m message.Message) (isInstalled bool, err error) {
	if isInstalled, err = e.dispatchMessage(now, role, m); isInstalled {
		e.resetBackfill()
	}
	return isInstalled, err
}

func (e *Endpoint) dispatchMessage(now txn.Time, role Role, m message.Message) (isInstalled bool, err error) {
	switch {
	case m.Kind == message.SnapshotRequest:
		return false, e.serveRequest(now, role, m)
	case m.Kind == message.ValueRepairRequest:
		e.serveRepairRequest(role, m)
	case m.Kind == message.ValueRepairReply && role == Source:
		return false, e.receiveBackfillReply(now, m)
	case m.Kind == message.ValueConfirmationRequest:
		return false, e.serveConfirmationRequest(m)
	case role != Receiver:
	case m.Kind == message.ValueConfirmationReply:
		return e.receiveConfirmationReply(now, m)
	case m.Kind == message.ValueRepairReply:
		return e.receiveRepairReply(now, m)
	case e.incoming != nil && m.From == e.incoming.source:
		return e.receiveReply(now, m)
	}
	return false, nil
}

// Tick starts, repeats and expires transfers. It must be called at least every 200 ms.
func (e *Endpoint) Tick(now txn.Time, role Role) {
	for i, transfer := range e.outgoing {
		if transfer != nil && (role != Source || now.HasElapsed(transfer.requestedAt, receiverTimeout)) {
			e.outgoing[i] = nil
		}
	}
	if role == Receiver {
		e.tickIncoming(now)
	}
}
