package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

const (
	// chunkBytes makes a transfer take enough chunks for checkpoints and faults to fall inside it.
	chunkBytes = 256
	// outageOutboxBytes makes the peers of a node in an outage discard inputs that it needs.
	outageOutboxBytes = 64 << 10
)

// transferState is one boot's side of snapshot transfers.
type transferState struct {
	storage  cachedStorage
	endpoint *snapshot.Endpoint
	// isCheckpointing holds back the endpoint's messages, because one goroutine does both in a real node.
	isCheckpointing bool
}

// checkpointStore is a node's storage as a snapshot.Store.
type checkpointStore struct {
	cachedStorage
	node *node
}

func (c checkpointStore) LoadState() (state, personalState []byte, err error) {
	return c.State, c.PersonalState, nil
}

func (c checkpointStore) WriteCheckpoint(checkpoint storage.Checkpoint) error {
	isChunk := string(checkpoint.State) == storage.IncompleteState
	if isChunk && c.node.simulation.options.Defect == DropSnapshotRows {
		checkpoint.Rows = nil
	}
	if err := c.CheckInsertions(checkpoint); err != nil {
		return err
	}
	c.Memory.WriteCheckpoint(checkpoint)
	c.updateCache(checkpoint.Rows)
	return nil
}

func (c checkpointStore) Reset() error {
	*c.Memory = storagetest.Memory{}
	c.cache.Clear()
	return nil
}

func (n *node) startTransfers(random *rand.Rand) {
	// The gateways of the nodes with the smallest caches request their own rows by messages.
	cached := newCachedStorage(&n.storage, n.getCacheBytes() <= 1<<10)
	n.transfers = transferState{storage: cached, endpoint: snapshot.NewEndpoint(snapshot.Config{
		Self: n.id, Topology: n.simulation.topology, Store: checkpointStore{cached, n}, Send: n.send,
		Random: random, Logger: slog.New(slog.DiscardHandler), ChunkBytes: chunkBytes,
	})}
}

func (n *node) receiveTransferMessage(m message.Message) {
	s := n.simulation
	n.schedule(s.drawDuration(10*time.Millisecond), func(now txn.Time) {
		if n.transfers.isCheckpointing {
			n.receiveTransferMessage(m)
			return
		}
		isInstalled, err := n.transfers.endpoint.Step(now, n.executor.GetSnapshotRole(), m)
		if n.check(err); isInstalled {
			s.summary.SnapshotCount++
			n.check(n.executor.Reload(now, n.storage.State, n.storage.PersonalState))
		}
	})
}

// injectCheckpointLoss makes one node restart with no checkpoint or an old one, and schedules the next
// such fault. A region loses checkpoints in one zone at a time.
func (s *simulation) injectCheckpointLoss() {
	if s.isDraining {
		return
	}
	s.schedule(time.Second+s.drawDuration(4*time.Second), s.injectCheckpointLoss)
	n := s.pickNode()
	var replacement storagetest.Memory
	var delay time.Duration
	if s.random.IntN(2) == 0 {
		replacement, delay = n.storage.Clone(), s.drawDuration(8*time.Second)
	}
	s.schedule(delay, func() {
		if s.isDraining || s.isRestoringLogs || slices.ContainsFunc(s.nodes, func(other *node) bool {
			return other.hasLostCheckpoint && other.region == n.region && s.topology.GetLocation(other.id).Zone != s.topology.GetLocation(n.id).Zone
		}) {
			return
		}
		n.crash()
		n.storage, n.hasLostCheckpoint = replacement, true
		s.schedule(s.drawDuration(time.Second), n.start)
	})
}

// injectFaults starts the faults of the run.
func (s *simulation) injectFaults() {
	if s.options.OutageNode != 0 {
		s.nodes[s.options.OutageNode-1].crash()
		return
	}
	s.injectFault()
	if s.options.Defect != LoseSyncedWrites && s.options.Defect != VoteWithEmptyDisk {
		s.injectCheckpointLoss()
	}
}

func (s *simulation) getOutboxBytes() int {
	if s.options.OutageNode != 0 {
		return outageOutboxBytes
	}
	return 0
}

// selectGuessReplica returns owner, or a replica of it if only that one answers reads.
func (s *simulation) selectGuessReplica(owner txn.NodeID) txn.NodeID {
	for _, id := range append([]txn.NodeID{owner}, s.topology.ListBucketReplicas(owner)...) {
		if x := s.nodes[id-1].executor; x != nil && x.IsCaughtUp() {
			return id
		}
	}
	return owner
}
