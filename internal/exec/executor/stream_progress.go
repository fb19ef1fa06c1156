package executor

import "github.com/domicile-db/domicile/internal/base/txn"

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
}

// ListStreamProgress includes the batches that no checkpoint has yet.
func (x *Executor) ListStreamProgress() (progress []StreamProgress) {
	for i, f := range x.followers.all {
		progress = append(progress, StreamProgress{
			Stream: f.stream, Sequence: f.sequence, Seal: f.seal, LastRecordSequence: f.sequence - f.emptyBatchCount, CheckpointedSequence: x.checkpoints.durable[i].Sequence,
		})
	}
	return progress
}
