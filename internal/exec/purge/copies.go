package purge

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxCopyCount bounds the copies that a Tracker tells apart while a node does not purge.
const maxCopyCount = 1024

// Copy stands for transactions that read personal values at or after From, and may have put those in the log
// again at or before To. An erasure in between is not purged until that part of the log is.
type Copy struct{ From, To txn.Seal }

func (c Copy) merge(other Copy) Copy {
	return Copy{From: txn.MinSeal(c.From, other.From), To: txn.MaxSeal(c.To, other.To)}
}

// copyQueue holds the copies that some node may still store.
type copyQueue struct {
	copies []Copy
	// isLastOpen is set until the next tick, so that each tick adds at most one element.
	isLastOpen bool
}

// AddCopy records a transaction that has ended. Until then, Config.FindOldestCopy must cover it.
func (t *Tracker) AddCopy(added Copy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if q := &t.copies; q.isLastOpen || len(q.copies) == maxCopyCount {
		q.copies[len(q.copies)-1] = q.copies[len(q.copies)-1].merge(added)
	} else {
		q.copies, q.isLastOpen = append(q.copies, added), true
	}
}

// findCopyFloor returns the seal above which no erasure may be confirmed because of this node's transactions,
// or the zero Seal if there is none.
func (t *Tracker) findCopyFloor() txn.Seal {
	floor := t.config.FindOldestCopy()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	purgedThrough := t.statuses[0].Point.Through
	for _, status := range t.statuses {
		purgedThrough = txn.MinSeal(purgedThrough, status.Point.Through)
	}
	remaining := t.copies.copies[:0]
	for _, c := range t.copies.copies {
		if !purgedThrough.Less(c.To) {
			continue
		}
		if remaining = append(remaining, c); floor == (txn.Seal{}) || c.From.Less(floor) {
			floor = c.From
		}
	}
	t.copies = copyQueue{copies: remaining}
	return floor
}

// listCopyingNodes returns the nodes whose transactions delay an erasure that started at startedAt.
func (t *Tracker) listCopyingNodes(startedAt txn.Time) (names []string) {
	for _, status := range t.ListNodeStatuses() {
		if status.CopyFloor != (txn.Seal{}) && status.CopyFloor.Time <= startedAt && !slices.Contains(names, status.Name) {
			names = append(names, status.Name)
		}
	}
	return names
}
