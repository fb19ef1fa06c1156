package workspace

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxComparedKeyCount bounds the work of Learn. A larger footprint gains more from a reservation.
	maxComparedKeyCount = 2048
	// These bound the rows that concurrent transactions can have appended above a guess by the time of Learn. A tail of
	// partition values makes unrelated rows wait, so it needs more evidence.
	maxAppendedRowCount, maxAppendedPartitionRowCount = 1024, 32
	// A window covers minWindowLength values, plus windowFactor times the step that was seen. An element that
	// moves by more than maxWindowStep is taken to be random.
	minWindowLength, windowFactor, maxWindowStep = 16, 4, 256
	// scatteredGuessCount is the number of other stale guesses after which one with scattered keys no longer counts.
	scatteredGuessCount = 16
)

// accessRole tells apart the accesses of one program to one relation, such as the index entry that it deletes and the
// one that it inserts.
type accessRole uint8

const (
	roleRow accessRole = iota
	roleInsert
	roleDelete
	roleScanEnd
)

type accessGroup struct {
	relation txn.RelationID
	role     accessRole
}

// counter is a rising integer in the key element with elementIndex. If windowLength is 0, it numbers the rows at the end of
// its prefix, as an order ID does, and gets a tail. Otherwise, as at the head of a queue, it gets a span of that many values.
type counter struct {
	elementIndex int
	windowLength int64
}

// Movement describes how the keys of one program depend on rows that concurrent transactions write. It is immutable, and
// the zero value describes no dependence.
type Movement struct {
	counters map[accessGroup]counter
	// ShortGuessKeyCount is the size of the largest stale guess whose retry had more keys. A guess up to that size may lack a branch.
	ShortGuessKeyCount int
	// HasSufficed is set once counters and branches alone have explained a stale guess.
	HasSufficed bool
	// scatteredCountdown falls from scatteredGuessCount.
	scatteredCountdown int
}

// HasCounters reports whether AddTails or AddWindows can change a footprint.
func (m Movement) HasCounters() bool { return len(m.counters) > 0 }

// IsScattered reports whether keys have recently been replaced by others that no counter explains, such as the customer of the next order.
func (m Movement) IsScattered() bool { return m.scatteredCountdown > 0 }

// Learn returns m, updated by the difference between two guesses of one transaction. isExplained is set if they
// differ, and only by counters and branches. scan reads the current rows.
func (m Movement) Learn(earlier, latest *Accesses, scan ScanFunc) (_ Movement, isExplained bool) {
	if max(earlier.CountKeys()+len(earlier.spans), latest.CountKeys()+len(latest.spans)) > maxComparedKeyCount {
		return m, false
	}
	next := Movement{counters: map[accessGroup]counter{}, ShortGuessKeyCount: m.ShortGuessKeyCount, scatteredCountdown: m.scatteredCountdown}
	maps.Copy(next.counters, m.counters)
	removed, added := earlier.groupKeysMissingFrom(latest), latest.groupKeysMissingFrom(earlier)
	if isExplained = len(added) > 0; isExplained {
		next.scatteredCountdown = max(m.scatteredCountdown-1, 0)
	}
	// The simulation must be able to repeat the order of the scans.
	for _, group := range slices.SortedFunc(maps.Keys(added), func(a, b accessGroup) int {
		return cmp.Or(cmp.Compare(a.relation, b.relation), cmp.Compare(a.role, b.role))
	}) {
		moves := matchKeys(removed[group], added[group])
		learned, isCounter := m.counters[group]
		switch {
		case len(removed[group]) == 0:
			continue
		case moves.count < min(len(removed[group]), len(added[group])):
			isCounter = false
		case moves.elementIndex == 0 && latest.hasGroup(accessGroup{group.relation, roleDelete}):
			isCounter = false // an update of an indexed column has moved an entry to another partition
		case isCounter && learned == (counter{elementIndex: moves.elementIndex}) && group.role == roleInsert && !raisesIndexedColumn(group.relation, removed, added):
		case (group.role == roleRow || group.role == roleInsert) && moves.isAtEndOfPrefix(group.role, scan):
			learned, isCounter = counter{elementIndex: moves.elementIndex}, true
		default:
			isCounter = moves.elementIndex > 0 && moves.maxStep <= maxWindowStep
			learned = counter{moves.elementIndex, max(learned.windowLength*3/4, minWindowLength+windowFactor*int64(moves.maxStep))}
		}
		if next.counters[group] = learned; !isCounter {
			delete(next.counters, group)
			next.scatteredCountdown, isExplained = scatteredGuessCount, false
		}
	}
	if latest.CountKeys() > earlier.CountKeys() {
		next.ShortGuessKeyCount = max(m.ShortGuessKeyCount, earlier.CountKeys())
	}
	isExplained = isExplained && !hasOtherBounds(earlier, latest)
	next.HasSufficed = m.HasSufficed || isExplained
	return next, isExplained
}

// OmitRelations returns m without the counters of the relations for which isOmitted is true.
func (m Movement) OmitRelations(isOmitted func(txn.RelationID) bool) Movement {
	m.counters = maps.Clone(m.counters)
	maps.DeleteFunc(m.counters, func(group accessGroup, _ counter) bool { return isOmitted(group.relation) })
	return m
}

// raisesIndexedColumn reports whether the deleted and the inserted key of relation have risen in the same element, which the primary
// key follows. An update then moves one index entry, which need not stay the highest.
func raisesIndexedColumn(relation txn.RelationID, removed, added map[accessGroup][]txn.Key) bool {
	deletions, insertions := accessGroup{relation, roleDelete}, accessGroup{relation, roleInsert}
	from, to := matchKeys(removed[deletions], added[deletions]), matchKeys(removed[insertions], added[insertions])
	return min(from.count, to.count) > 0 && from.elementIndex == to.elementIndex && hasElementAfter(to.destination, to.elementIndex)
}

// hasOtherBounds reports whether two guesses add different amounts to one key.
func hasOtherBounds(earlier, latest *Accesses) bool {
	return slices.ContainsFunc(latest.keys.accesses, func(access txn.KeyAccess) bool {
		index := earlier.keys.findKey(access.Key)
		return index >= 0 && !slices.Equal(earlier.keys.accesses[index].Bounds, access.Bounds)
	})
}

// iterateGroupedKeys yields the keys of a other than ordered changes, and the ends of its scans.
func (a *Accesses) iterateGroupedKeys(yield func(accessGroup, txn.KeyAccess) bool) {
	for i, access := range a.keys.accesses {
		if !access.Key.IsOrderedChange() && !yield(accessGroup{access.Key.GetRelation(), a.roles[i]}, access) {
			return
		}
	}
	for _, access := range a.spans {
		if !yield(accessGroup{access.End.GetRelation(), roleScanEnd}, txn.KeyAccess{Key: access.End}) {
			return
		}
	}
}

func (a *Accesses) hasGroup(expected accessGroup) bool {
	for group := range a.iterateGroupedKeys {
		if group == expected {
			return true
		}
	}
	return false
}

// groupKeysMissingFrom returns the sorted results of a.iterateGroupedKeys that other lacks.
func (a *Accesses) groupKeysMissingFrom(other *Accesses) map[accessGroup][]txn.Key {
	isScanEnd := make(map[string]bool, len(other.spans))
	for _, access := range other.spans {
		isScanEnd[string(access.End)] = true
	}
	groups := map[accessGroup][]txn.Key{}
	for group, access := range a.iterateGroupedKeys {
		if group.role == roleScanEnd && !isScanEnd[string(access.Key)] || group.role != roleScanEnd && !other.hasKey(access.Key) {
			groups[group] = append(groups[group], access.Key)
		}
	}
	for _, keys := range groups {
		slices.SortFunc(keys, compareKeys)
	}
	return groups
}

// counterMoves is count keys whose integer element with elementIndex has risen. destination is the last of them.
type counterMoves struct {
	count, elementIndex int
	maxStep             uint64
	destination         txn.Key
}

// matchKeys pairs each of added with the nearest unpaired key of removed below it, and returns the pairs that first
// differ in the deepest integer element. Both lists are sorted.
func matchKeys(removed, added []txn.Key) (moves counterMoves) {
	var origins []txn.Key
	for _, destination := range added {
		for ; len(removed) > 0 && bytes.Compare(removed[0], destination) < 0; removed = removed[1:] {
			origins = append(origins, removed[0])
		}
		if len(origins) == 0 {
			continue
		}
		elementIndex, step := findChangedElement(origins[len(origins)-1], destination)
		if step == 0 || elementIndex < moves.elementIndex {
			continue
		} else if elementIndex > moves.elementIndex {
			moves = counterMoves{}
		}
		moves, origins = counterMoves{moves.count + 1, elementIndex, max(moves.maxStep, step), destination}, origins[:len(origins)-1]
	}
	return moves
}

// findChangedElement returns the index of the first element in which two keys of one relation differ. step is 0 unless
// that is an integer. origin is below destination.
func findChangedElement(origin, destination txn.Key) (elementIndex int, step uint64) {
	from, to := origin[txn.KeyPrefixLength:], destination[txn.KeyPrefixLength:]
	for length := txn.MeasureElement(from); length > 0 && bytes.HasPrefix(to, from[:length]); length = txn.MeasureElement(from) {
		from, to = from[length:], to[length:]
		elementIndex++
	}
	low, isOriginInteger := txn.DecodeIntElement(from)
	high, isDestinationInteger := txn.DecodeIntElement(to)
	if isOriginInteger && isDestinationInteger && origin.GetHome() == destination.GetHome() {
		step = uint64(high) - uint64(low)
	}
	return elementIndex, step
}

// isAtEndOfPrefix reports whether few enough rows have a higher counter value than m.destination.
func (m counterMoves) isAtEndOfPrefix(role accessRole, scan ScanFunc) bool {
	remainingCount := maxAppendedRowCount
	if role != roleInsert {
		remainingCount = 0 // the head of a short queue would pass otherwise
	} else if m.elementIndex == 0 {
		remainingCount = maxAppendedPartitionRowCount
	}
	tail, _ := counter{elementIndex: m.elementIndex}.buildSpan(m.destination)
	return hasFewRowsAbove(tail, remainingCount, scan)
}

// hasFewRowsAbove reports whether span, the result of counter.buildSpan, has at most maxRowCount rows above its first value.
func hasFewRowsAbove(span txn.Span, maxRowCount int, scan ScanFunc) bool {
	span.Start = span.Start.GetPrefixEnd()
	rowCount := 0
	err := scan(span, 0, func(txn.Key, row.Row) (bool, error) {
		rowCount++
		return rowCount <= maxRowCount, nil
	})
	return err == nil && rowCount <= maxRowCount
}
