package rowlock

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// recoveryTimeout is how long a new leader waits for a node that does not answer its recall.
const recoveryTimeout = 1500 * time.Millisecond

// recoveryState is that of a table that has yet to learn which locks the previous leader has granted. It only stores requests.
type recoveryState struct {
	// pendingNodes have not answered the recall.
	pendingNodes         []txn.NodeID
	deadline, recalledAt time.Time
}

// listNodesToRecall returns the nodes to which a recall is due.
func (t *table) listNodesToRecall(now time.Time) []txn.NodeID {
	if t.recovery == nil || now.Sub(t.recovery.recalledAt) < repeatInterval/2 {
		return nil
	}
	t.recovery.recalledAt = now
	return slices.Clone(t.recovery.pendingNodes)
}

// handleRecallReply follows the requests that node has repeated for the recall. lastCommit covers the owners that it has released.
func (t *table) handleRecallReply(now time.Time, node txn.NodeID, lastCommit txn.Position) {
	t.commitFloor = txn.MaxPosition(t.commitFloor, lastCommit)
	if t.recovery != nil {
		t.recovery.pendingNodes = slices.DeleteFunc(t.recovery.pendingNodes, func(pending txn.NodeID) bool { return pending == node })
		t.tryFinishRecovery(now)
	}
}

// tryFinishRecovery restores the locks that were held, and only then serves the others.
func (t *table) tryFinishRecovery(now time.Time) {
	if t.recovery == nil || len(t.recovery.pendingNodes) > 0 && now.Before(t.recovery.deadline) {
		return
	}
	t.recovery = nil
	for _, o := range t.expiryOrder {
		for _, lock := range o.locks[:o.heldCount] {
			if r, c := t.openRow(lock), (claim{o, lock.Strength}); r != nil && !t.isBlocked(r, c) {
				r.addHolder(c)
			}
		}
	}
	for _, o := range t.expiryOrder {
		t.acquireLocks(o)
	}
}
