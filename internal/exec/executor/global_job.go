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
func (s *logSubscriber) tryTakeGlobalBatch(batch txn.Batch) bool {
	switch s.globalJob {
	case globalJobRunning:
		return false
	case globalJobFinished:
		s.globalJob = noGlobalJob
		return true
	}
	byteCount := 0
	for _, entry := range batch.Entries {
		byteCount += len(entry.Record)
	}
	if byteCount <= maxInlineGlobalBytes || batch.Sequence != s.followers.find(txn.GlobalStream).sequence+1 {
		return true
	}
	s.globalJob = globalJobRunning
	s.shards.AddJob(s.history.StartExecution(&batch, s.config.Evaluate, s.config.Self).Run, func() { s.globalJob = globalJobFinished })
	return false
}
