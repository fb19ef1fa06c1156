package rowlock

import "github.com/domicile-db/domicile/internal/base/txn"

// deadlockSearch looks for target among the owners that a claim waits for. It examines each claim of a row once for each strength.
type deadlockSearch struct {
	target    *ownerState
	isVisited map[*ownerState]bool
	// pending has the visited owners whose own waits are not examined yet.
	pending []*ownerState
	// scannedCounts has the length of the prefix of a row's holders and waiters whose conflicts with a strength are visited.
	scannedCounts map[rowStrength]int
	// stepCount counts the examined claims.
	stepCount int
}

type rowStrength struct {
	row      *lockedRow
	strength txn.LockStrength
}

// causesDeadlock reports whether w, which is not in the queue of r yet, would wait for its own owner.
func (t *table) causesDeadlock(r *lockedRow, w waiter) bool {
	if !w.owner.isAwaited() {
		return false
	}
	s := deadlockSearch{target: w.owner, isVisited: map[*ownerState]bool{}, scannedCounts: map[rowStrength]int{}}
	s.visitBlockers(r, w)
	for index := 0; index < len(s.pending) && !s.isVisited[s.target]; index++ {
		s.visitBlockers(s.pending[index].awaited, s.pending[index].wait)
	}
	t.examinedClaimCount += s.stepCount
	return s.isVisited[s.target]
}

// isAwaited reports whether a row of o has a queue.
func (o *ownerState) isAwaited() bool {
	for _, r := range o.heldRows {
		if len(r.waiters) > 0 {
			return true
		}
	}
	return false
}

func (s *deadlockSearch) visitBlockers(r *lockedRow, w waiter) {
	key, index := rowStrength{r, w.strength}, 0
	if !w.isHolder { // a holder's scan omits its own claim, so it stands for no other
		index = s.scannedCounts[key]
		defer func() { s.scannedCounts[key] = index }()
	}
	for ; ; index++ {
		other, exists := r.getClaimAhead(w, index)
		if !exists {
			return
		}
		if s.stepCount++; other.blocks(w.claim) && !s.isVisited[other.owner] {
			if s.isVisited[other.owner] = true; other.owner.awaited != nil {
				s.pending = append(s.pending, other.owner)
			}
		}
	}
}
