package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// StreamProgress is how far an executor has taken one stream.
type StreamProgress struct {
	Stream txn.Stream
	// Sequence and Seal are those of the newest batch.
	Sequence uint64
	Seal     txn.Seal
	// No batch after LastRecordSequence has had a record for this node.
	LastRecordSequence uint64
	// CheckpointedSequence is the last batch in the durable checkpoint.
	CheckpointedSequence uint64
	// Inherited is what the rows depend on through other nodes' inputs, and CheckpointedInherited what the durable checkpoint does.
	Inherited, CheckpointedInherited shard.Dependency
}

// ListStreamProgress includes the batches that no checkpoint has yet.
func (x *Executor) ListStreamProgress() (progress []StreamProgress) {
	inherited := x.shards.Dependencies.ListInherited()
	checkpointed := make([]shard.Dependency, len(inherited))
	copy(checkpointed, x.checkpoints.durableDependencies)
	for i, f := range x.followers.all {
		progress = append(progress, StreamProgress{
			Stream: f.stream, Sequence: f.sequence, Seal: f.seal, LastRecordSequence: f.sequence - f.emptyBatchCount, CheckpointedSequence: x.checkpoints.durable[i].Sequence,
			Inherited: inherited[i], CheckpointedInherited: checkpointed[i],
		})
	}
	return progress
}
