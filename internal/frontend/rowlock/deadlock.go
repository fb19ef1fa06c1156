package rowlock

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

type rowStrength struct {
	row      *lockedRow
	strength txn.LockStrength
}

// listBlockers returns the owners that w waits for at r, directly or through others. It examines each holder of a row once for each strength.
func (t *table) listBlockers(r *lockedRow, w waiter) (blockers []*ownerState) {
	isVisited, isScanned := map[*ownerState]bool{}, map[rowStrength]bool{}
	visitHolders := func(r *lockedRow, w waiter) {
		key := rowStrength{r, w.strength}
		if isScanned[key] {
			return
		}
		isScanned[key] = !w.isHolder // a holder's scan omits its own claim, so it stands for no other
		for _, holder := range r.holders {
			if t.examinedClaimCount++; holder.blocks(w.claim) && !isVisited[holder.owner] {
				blockers, isVisited[holder.owner] = append(blockers, holder.owner), true
			}
		}
	}
	visitHolders(r, w)
	for index := 0; index < len(blockers); index++ {
		if o := blockers[index]; o.awaited != nil {
			visitHolders(o.awaited, o.wait)
		}
	}
	return blockers
}

// causesDeadlock reports whether w, which is not in the queue of r yet, would wait for its own owner.
func (t *table) causesDeadlock(r *lockedRow, w waiter) bool {
	return w.owner.isAwaited() && slices.Contains(t.listBlockers(r, w), w.owner)
}

// isAwaited reports whether a row of o has a queue.
func (o *ownerState) isAwaited() bool {
	return slices.ContainsFunc(o.heldRows, func(r *lockedRow) bool { return len(r.waiters) > 0 })
}

// listFinalBlockers returns Result.Blockers for o, which is in a queue.
func (t *table) listFinalBlockers(o *ownerState) (ids []txn.ID) {
	for _, blocker := range t.listBlockers(o.awaited, o.wait) {
		if blocker.awaited == nil {
			ids = append(ids, blocker.owner)
		}
	}
	return ids
}
