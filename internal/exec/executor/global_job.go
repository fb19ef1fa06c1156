package executor

import "github.com/domicile-db/domicile/internal/base/txn"

// maxInlineGlobalBytes bounds the records of a global batch that is executed in the Executor's turn. They hold about
// 200 DDL statements.
const maxInlineGlobalBytes = 16 << 10

// globalJobState is that of the job which executes the next global batch. To the rest of the node, the batch arrives when
// the job ends, so the homes continue in the previous era meanwhile.
type globalJobState uint8

const (
	noGlobalJob globalJobState = iota
	globalJobRunning
	globalJobFinished
)

// tryTakeGlobalBatch reports whether batch, the next in the queue, must be appended now. It starts the job of a large one.
func (x *Executor) tryTakeGlobalBatch(batch txn.Batch) bool {
	switch x.globalJob {
	case globalJobRunning:
		return false
	case globalJobFinished:
		x.globalJob = noGlobalJob
		return true
	}
	byteCount := 0
	for _, entry := range batch.Entries {
		byteCount += len(entry.Record)
	}
	if byteCount <= maxInlineGlobalBytes || batch.Sequence != x.followers.find(txn.GlobalStream).sequence+1 {
		return true
	}
	x.globalJob = globalJobRunning
	x.shards.AddJob(x.history.StartExecution(&batch, x.config.Evaluate, x.config.Self).Run, func() { x.globalJob = globalJobFinished })
	return false
}
