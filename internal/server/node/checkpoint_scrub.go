package node

import (
	"context"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// A node that restarts without a quorum cannot catch up, and so answers no read. It still executes and checkpoints the
// committed part of its log, and a value that is dead in that checkpoint never returns. A value never leaves its bucket,
// so the checkpoint decides for the records whose buckets are all on this node.

const scrubPageBytes = 256 << 10

var errCheckpointChanged = errors.New("this node has replaced its checkpoint")

func (n *node) ownsAllBuckets(header *txn.Header) bool {
	if len(header.Buckets) == 0 {
		location := n.topology.GetLocation(n.self)
		return len(n.topology.ListZoneNodes(location.Region, location.Zone)) == 1
	}
	return !slices.ContainsFunc(header.Buckets, func(bucket txn.Bucket) bool { return n.topology.GetBucketOwner(n.self, bucket) != n.self })
}

// getCheckpointedSeal returns a seal through which each record of the node's home is executed or pending in the
// checkpoint. It is zero while the node awaits a snapshot.
func (n *node) getCheckpointedSeal() (seal txn.Seal) {
	n.executor.View(func(x *executor.Executor) { seal = x.GetPurgePoint().Through })
	return seal
}

// visitCheckpointedReferences is purge.LogScrubber.VisitReferences for this node's buckets, at a checkpoint that covers
// seal. Transactions that await other nodes stay pending, so it includes the values that those may store.
func (n *node) visitCheckpointedReferences(ctx context.Context, seal txn.Seal, visit func(txn.Reference)) error {
	snapshotCount := n.executor.GetSnapshotCount()
	watcher, err := n.store.Watch(storage.WatchOptions{KeepsSnapshot: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	state, personalState, err := n.store.LoadState()
	if err != nil {
		return err
	}
	isCurrent := func() bool {
		return !n.getCheckpointedSeal().Less(seal) && watcher.IsCurrent(n.store) && n.executor.GetSnapshotCount() == snapshotCount
	}
	if watcher.GetCheckpointCount() > 0 || string(state) == storage.IncompleteState {
		return errCheckpointChanged
	}
	if err := shard.VisitPendingReferences(personalState, visit); err != nil {
		return err
	}
	home := n.topology.GetLocation(n.self).Region
	for span := (txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}); ctx.Err() == nil && isCurrent(); {
		page, err := watcher.ScanSnapshot(span, scrubPageBytes)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, stored := range page {
			for reference := range stored.Row.IterateReferences() {
				visit(reference)
			}
		}
		span.Start = page[len(page)-1].Key.GetSuccessor()
	}
	return errCheckpointChanged
}
