package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// ListPendingHeaders is shard.Engine.ListPendingHeaders.
func (x *Executor) ListPendingHeaders() []txn.Header { return x.shards.ListPendingHeaders() }

// CollectDigestsWithGlobal returns the result of digestcheck.AppendGlobalDigest.
func (x *Executor) CollectDigestsWithGlobal() []shard.Digest { return x.collectComparedDigests() }
