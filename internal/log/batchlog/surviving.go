package batchlog

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// ScanSurvivingBatches calls visit for each batch of log, in order.
func ScanSurvivingBatches(log *raftlog.SurvivingLog, visit func(*txn.Batch, feed.EncodedBatch)) error {
	return log.ScanEntries(func(entry raftlog.Entry) error {
		return visitBatches(entry, func(batch *txn.Batch, encoded []byte) {
			visit(batch, feed.EncodedBatch{Public: encoded, Personal: entry.Personal})
		})
	})
}
