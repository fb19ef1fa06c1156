package node

import (
	"context"
	"errors"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

const scrubPageBytes = 256 << 10

var errCheckpointChanged = errors.New("this node has replaced its checkpoint")

// scanCheckpoint implements purge.QueryConfig.ScanCheckpoint.
func (n *node) scanCheckpoint(ctx context.Context, requester txn.NodeID, maxSeal txn.Seal, visit func(txn.Reference)) txn.Seal {
	mapVersion, seal := n.getMapState().Version, n.getCheckpointedSeal()
	isOwnHistory := requester == n.self
	n.executor.View(func(x *executor.Executor) { isOwnHistory = isOwnHistory || x.IsCheckpointOfOwnHistory() })
	if seal == (txn.Seal{}) || !isOwnHistory {
		return txn.Seal{}
	}
	err := n.visitCheckpointedReferences(ctx, seal, maxSeal, visit)
	// Around a switch, the checkpoint may have the rows of neither the old nor the new buckets.
	if state := n.getMapState(); state.Phase == placement.Switched || seal.Era < state.SwitchEra || state.Version != mapVersion {
		return txn.Seal{}
	}
	if err == nil {
		return seal
	}
	if !errors.Is(err, errCheckpointChanged) {
		n.logger.Warn("failed to scan the checkpoint for live personal values", "error", err)
	}
	return txn.Seal{}
}

// getCheckpointedSeal returns a seal through which each record of the node's home is executed or pending in the
// checkpoint. It is zero while the node awaits a snapshot.
func (n *node) getCheckpointedSeal() (seal txn.Seal) {
	n.executor.View(func(x *executor.Executor) { seal = x.GetPurgePoint().Through })
	return seal
}

// visitCheckpointedReferences visits a checkpoint between seal and maxSeal, with the values that its pending transactions
// may store. A recovery from the requester's zone could lose the transactions above maxSeal, and so revive a value.
func (n *node) visitCheckpointedReferences(ctx context.Context, seal, maxSeal txn.Seal, visit func(txn.Reference)) error {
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
	if watcher.GetCheckpointCount() > 0 || string(state) == storage.IncompleteState || maxSeal.Less(n.getCheckpointedSeal()) {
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
