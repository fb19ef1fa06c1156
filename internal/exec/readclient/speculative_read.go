package readclient

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// SpeculativeRead is a read of another node whose answer may turn out not to be needed.
type SpeculativeRead struct {
	Owner   txn.NodeID
	Request shard.ReadRequest
	Page    shard.ReadResult
	// MaxRowBytes, unless 0, makes a point read with a longer row count as failed, so that the row is not retained.
	MaxRowBytes int
	// IsDirect keeps the replicas of Owner from answering in its place.
	IsDirect bool
}
