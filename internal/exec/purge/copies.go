package purge

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// maxCopyCount bounds the copies that a Tracker tells apart while a node does not purge.
const maxCopyCount = 1024

// Copy stands for transactions that read personal values at or after From, and may have put those in the log
// again at or before To. An erasure in between is not purged until that part of the log is.
type Copy struct{ From, To txn.Seal }

func (c Copy) merge(other Copy) Copy {
	return Copy{From: txn.MinSeal(c.From, other.From), To: txn.MaxSeal(c.To, other.To)}
}

// Contains reports whether the transactions of c may hold the values of an erasure at position.
func (c Copy) Contains(position txn.Position) bool {
	return !c.From.Covers(position) && c.To.Covers(position)
}

// mergeCopies returns at most maxCopyCount disjoint copies that contain all of copies, which it reorders.
func mergeCopies(copies []Copy) (merged []Copy) {
	slices.SortFunc(copies, func(a, b Copy) int { return a.From.GetLastPosition().Compare(b.From.GetLastPosition()) })
	for _, c := range copies {
		if last := len(merged) - 1; last >= 0 && (!merged[last].To.Less(c.From) || len(merged) == maxCopyCount) {
			merged[last] = merged[last].merge(c)
		} else {
			merged = append(merged, c)
		}
	}
	return merged
}

// copyFloorReference names the element of a personal section that holds its Copy.From, and then the references that
// its record requires. No row has this reference.
var copyFloorReference = txn.Reference{}

// AppendCopyFloor marks section, unless it is empty, as one that may derive from values that were read at or after floor.
// Its record cannot commit without each of required.
func AppendCopyFloor(section personal.Values, floor txn.Seal, required ...txn.Reference) personal.Values {
	if len(section) == 0 {
		return section
	}
	var w codec.Writer
	floor.Encode(&w)
	for _, reference := range required {
		reference.Encode(&w)
	}
	return section.Append(copyFloorReference, w)
}

// FindCopy returns the Copy of the record at position, if AppendCopyFloor has marked its section.
func FindCopy(section personal.Values, position txn.Position) (Copy, bool) {
	encoded, isFound := section.Find(copyFloorReference)
	r := codec.NewReader(encoded)
	return Copy{From: txn.DecodeSeal(&r), To: position.GetSeal()}, isFound
}

// DecodeRequiredReferences returns the references that AppendCopyFloor has added to section, which it has marked.
func DecodeRequiredReferences(section personal.Values) (required []txn.Reference, _ error) {
	encoded, _ := section.Find(copyFloorReference)
	r := codec.NewReader(encoded)
	txn.DecodeSeal(&r)
	for len(r.GetRemaining()) > 0 && r.Err() == nil {
		required = append(required, txn.DecodeReference(&r))
	}
	return required, r.Finish()
}

// RemoveCopiedValues returns section without the values in dead. If no value remains, it delays no erasure any more.
func RemoveCopiedValues(section personal.Values, dead ReferenceSet) (kept personal.Values) {
	hasValue := false
	for reference, value := range section.All() {
		if !dead[reference] {
			kept, hasValue = kept.Append(reference, value), hasValue || reference != copyFloorReference
		}
	}
	if !hasValue {
		return nil
	}
	return kept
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
	purgedThrough := t.statuses[t.config.Self].Point.Through
	for _, node := range t.listNodes() {
		if !t.isKeylessLocked(node) {
			purgedThrough = txn.MinSeal(purgedThrough, t.statuses[node].Point.Through)
		}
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
