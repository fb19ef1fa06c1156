package purge

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxQueryReferenceCount keeps a query below 16 MiB.
const maxQueryReferenceCount = 1 << 20

// referenceList is a query, or the reply with its id. The query has candidates, and the frontier of its sender. The reply has
// the live candidates, and the result of QueryConfig.ScanCheckpoint.
type referenceList struct {
	from       txn.NodeID
	id         uint64
	seal       txn.Seal
	references []txn.Reference
}

func (l *referenceList) encode() []byte {
	var w codec.Writer
	w.PutFixed64(l.id)
	l.seal.Encode(&w)
	codec.PutList(&w, l.references, txn.Reference.Encode)
	return w
}

// QueryConfig is what CheckpointQueries needs from its node.
type QueryConfig struct {
	Topology *placement.Topology
	Send     message.Sender
	// Timeout bounds the wait for a node that is not silent.
	Timeout  time.Duration
	IsSilent func(txn.NodeID) bool
	// ReadFrontier is Config.ReadFrontier.
	ReadFrontier func() txn.Seal
	// ScanCheckpoint calls visit with every reference that a row of this node's checkpoint has, or that one of its pending
	// transactions may store. It returns a seal that the checkpoint covers, or the zero Seal if requester must not rely on the
	// calls, as when the checkpoint is above maxSeal.
	ScanCheckpoint func(ctx context.Context, requester txn.NodeID, maxSeal txn.Seal, visit func(txn.Reference)) txn.Seal
}

// CheckpointQueries asks the nodes of a region which references their checkpoints hold, and answers them. Unlike a read,
// that waits for no transaction in doubt.
type CheckpointQueries struct {
	config           QueryConfig
	queries, replies chan referenceList
}

// NewCheckpointQueries returns a CheckpointQueries, which answers during AnswerQueries.
func NewCheckpointQueries(config QueryConfig) *CheckpointQueries {
	capacity := placement.ZonesPerRegion * config.Topology.GetPartitionCount(0)
	return &CheckpointQueries{config: config, queries: make(chan referenceList, capacity), replies: make(chan referenceList, capacity)}
}

// Receive handles a message of kind ReferenceQuery or ReferenceReply. An error means that it was invalid and is ignored.
func (q *CheckpointQueries) Receive(m message.Message) error {
	r, queue := codec.NewReader(m.Public), q.queries
	list := referenceList{from: m.From, id: r.GetFixed64(), seal: txn.DecodeSeal(&r), references: codec.GetList(&r, txn.DecodeReference)}
	if err := r.Finish(); err != nil {
		return err
	}
	if m.Kind == message.ReferenceReply {
		queue = q.replies
	}
	select {
	case queue <- list:
	default:
	}
	return nil
}

// AnswerQueries runs until ctx ends.
func (q *CheckpointQueries) AnswerQueries(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case query := <-q.queries:
			reply, unseen := referenceList{id: query.id}, ReferenceSet{}
			for _, reference := range query.references {
				unseen[reference] = true
			}
			reply.seal = q.config.ScanCheckpoint(ctx, query.from, query.seal, func(reference txn.Reference) {
				if unseen[reference] {
					delete(unseen, reference)
					reply.references = append(reply.references, reference)
				}
			})
			q.config.Send(message.Message{To: query.from, Kind: message.ReferenceReply, Public: reply.encode()})
		}
	}
}

// ListReachableReplicas returns owner and its replicas, without the silent ones.
func (q *CheckpointQueries) ListReachableReplicas(owner txn.NodeID) []txn.NodeID {
	return slices.DeleteFunc(append([]txn.NodeID{owner}, q.config.Topology.ListBucketReplicas(owner)...), q.config.IsSilent)
}

// MarkReferences is an OwnerMarker that uses the checkpoint of the first replica of owner that answers. Calls must not overlap.
func (q *CheckpointQueries) MarkReferences(ctx context.Context, owner txn.NodeID, seal txn.Seal, dead ReferenceSet) SealRange {
	covered, replicas := SealRange{Through: seal}, q.ListReachableReplicas(owner)
	for candidates := range slices.Chunk(slices.Collect(maps.Keys(dead)), maxQueryReferenceCount) {
		var reply referenceList
		for i := 0; i < len(replicas) && reply.seal == (txn.Seal{}); i++ {
			reply = q.queryNode(ctx, replicas[i], referenceList{id: rand.Uint64(), seal: q.config.ReadFrontier(), references: candidates})
		}
		covered.Through = txn.MinSeal(covered.Through, reply.seal)
		for _, reference := range reply.references {
			delete(dead, reference)
		}
	}
	return covered
}

// queryNode returns the zero value if node does not reply.
func (q *CheckpointQueries) queryNode(ctx context.Context, node txn.NodeID, query referenceList) referenceList {
	ctx, cancel := context.WithTimeout(ctx, q.config.Timeout)
	defer cancel()
	for isSent := false; ctx.Err() == nil && !q.config.IsSilent(node); {
		if !isSent && len(q.replies) == 0 {
			q.config.Send(message.Message{To: node, Kind: message.ReferenceQuery, Public: query.encode()})
			isSent = true
		}
		select {
		case reply := <-q.replies:
			if reply.id == query.id && reply.from == node {
				return reply
			}
		case <-time.After(TickInterval):
		case <-ctx.Done():
		}
	}
	return referenceList{}
}
