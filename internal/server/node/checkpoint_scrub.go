package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/storage"
)

// A node that restarts without a quorum cannot catch up, and so answers no read. Its checkpoint is a committed state
// all the same, and a value that is dead there never returns. A value never leaves its bucket, so the checkpoint
// decides for the records whose buckets are all on this node.

const scrubPageBytes = 256 << 10

var errStillExecuting = errors.New("this node is executing its home's log, or awaits a snapshot")

func (n *node) ownsAllBuckets(header *txn.Header) bool {
	if len(header.Buckets) == 0 {
		location := n.topology.GetLocation(n.self)
		return len(n.topology.ListZoneNodes(location.Region, location.Zone)) == 1
	}
	return !slices.ContainsFunc(header.Buckets, func(bucket txn.Bucket) bool { return n.topology.GetBucketOwner(n.self, bucket) != n.self })
}

// visitCheckpointedReferences is purge.LogScrubber.VisitReferences for this node's buckets. A checkpoint has only the
// newest versions, so it fails unless execution has stopped at seal.
func (n *node) visitCheckpointedReferences(ctx context.Context, seal txn.Seal, visit func(txn.Reference)) error {
	snapshotCount := n.executor.GetSnapshotCount()
	isStopped := func() (isStopped bool) {
		n.executor.View(func(x *executor.Executor) { isStopped = x.IsStoppedAt(seal) })
		return isStopped && n.executor.GetSnapshotCount() == snapshotCount
	}
	if !isStopped() {
		return errStillExecuting
	}
	// The next checkpoint may have been taken already.
	for target := n.executor.GetCheckpointCount() + 2; n.executor.GetCheckpointCount() < target; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(purge.TickInterval):
		}
		if !isStopped() {
			return errStillExecuting
		}
	}
	watcher, err := n.store.Watch(storage.WatchOptions{KeepsSnapshot: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	home := n.topology.GetLocation(n.self).Region
	for span := (txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}); ctx.Err() == nil && isStopped(); {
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
	return errStillExecuting
}
