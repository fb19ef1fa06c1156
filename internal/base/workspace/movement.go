package workspace

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// A window covers minWindowLength values, plus windowFactor times the step that was seen. An element that
	// moves by more than maxStep is taken to be random.
	minWindowLength, windowFactor, maxStep = 16, 4, 1024
	// maxWindowRowCount bounds the rows in a window when it is learned, since every replay reads them.
	// A window of partition values makes unrelated rows wait, so it must be nearly empty.
	maxWindowRowCount, maxPartitionWindowRowCount = 1024, 8
)

// accessRole tells apart the accesses of one program to one relation, such as the index entry that it deletes and the
// one that it inserts.
type accessRole uint8

const (
	roleRow accessRole = iota
	roleInsert
	roleDelete
	roleScanStart
	roleScanEnd
)

type accessGroup struct {
	relation txn.RelationID
	role     accessRole
}

// window is the values around a guessed one that the key element with elementIndex may have.
type window struct {
	elementIndex int
	below, above int64
	// isRefused is set permanently once the partition value has moved backwards or at random.
	isRefused bool
}

// Movement describes how concurrent transactions move the keys of one program. It is immutable, and the zero value
// describes no movement.
type Movement struct {
	// windows is for keys that hold a counter, such as the next order ID or the head of a queue.
	windows map[accessGroup]window
	// IsScattered is set if keys have moved outside those windows, and HasSufficed if the windows alone have explained a stale guess.
	IsScattered, HasSufficed bool
}

// move is the first element in which two guesses of one key differ. step is 0 unless it is an integer near origin.
type move struct {
	group        accessGroup
	elementIndex int
	origin, step int64
	destination  txn.Key
	// isAnchor is set if the key is inserted or is the stop of a scan, which a random key rarely is.
	isAnchor bool
}

// Learn returns m, updated by the difference between two guesses of one transaction. isExplained is set if keys have
// moved, and the result's windows cover all differences. scan reads the current rows.
func (m Movement) Learn(earlier, latest *Accesses, scan ScanFunc) (_ Movement, isExplained bool) {
	moves := listMoves(earlier, latest)
	anchors := slices.DeleteFunc(slices.Clone(moves), func(other move) bool { return !other.isAnchor || other.step == 0 })
	isUniform := !slices.ContainsFunc(moves, func(other move) bool { return other.step != moves[0].step })
	// The longest step of each group sets its window.
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(max(b.step, -b.step), max(a.step, -a.step)) })
	learned, isMeasured := map[accessGroup]window{}, map[accessGroup]bool{}
	for _, moved := range moves {
		isCounter := isUniform && moved.step > 0 && moved.elementIndex > 0 || slices.ContainsFunc(anchors, func(anchor move) bool {
			return anchor.step == moved.step && (moved.elementIndex > 0 || anchor.origin == moved.origin)
		})
		switch {
		case m.windows[moved.group].isRefused || learned[moved.group].isRefused || moved.elementIndex == 0 && moved.step <= 0:
			learned[moved.group] = window{isRefused: true}
		case isCounter && !isMeasured[moved.group]:
			isMeasured[moved.group] = true
			next := m.windows[moved.group].adaptTo(moved)
			if !next.hasTooManyRows(moved.destination, scan) {
				learned[moved.group] = next
			}
		}
	}
	next := Movement{windows: map[accessGroup]window{}, IsScattered: m.IsScattered}
	maps.Copy(next.windows, m.windows)
	isExplained = len(moves) > 0 && !hasOtherBounds(earlier, latest)
	for _, moved := range moves {
		if w := learned[moved.group]; w.elementIndex != moved.elementIndex || moved.step == 0 || moved.step < -w.below || moved.step > w.above {
			delete(next.windows, moved.group)
			next.IsScattered, isExplained = true, false
		}
	}
	maps.Copy(next.windows, learned)
	next.HasSufficed = m.HasSufficed || isExplained
	return next, isExplained
}

// hasOtherBounds reports whether two guesses add different amounts to one key.
func hasOtherBounds(earlier, latest *Accesses) bool {
	return slices.ContainsFunc(latest.keys.accesses, func(access txn.KeyAccess) bool {
		index := earlier.keys.findKey(access.Key)
		return index >= 0 && !slices.Equal(earlier.keys.accesses[index].Bounds, access.Bounds)
	})
}

// buildSpan returns the keys of w around key, or false if there are none.
func (w window) buildSpan(key txn.Key) (txn.Span, bool) {
	start := txn.KeyPrefixLength
	for range w.elementIndex {
		start += txn.MeasureElement(key[start:])
	}
	value, isCounter := decodeCounter(key[start:])
	if !isCounter || w.below+w.above == 0 {
		return txn.Span{}, false
	}
	prefix := key[:start:start]
	return txn.Span{Start: prefix.AppendInt(value - w.below), End: prefix.AppendInt(value + w.above).GetPrefixEnd()}, true
}

func (w window) hasTooManyRows(key txn.Key, scan ScanFunc) bool {
	span, exists := w.buildSpan(key)
	remainingCount := maxWindowRowCount
	if w.elementIndex == 0 {
		remainingCount = maxPartitionWindowRowCount
	}
	return !exists || scan(span, 0, func(txn.Key, row.Row) (bool, error) {
		remainingCount--
		return remainingCount >= 0, nil
	}) != nil || remainingCount < 0
}

// adaptTo returns a window that covers moved with a margin, and most of w.
func (w window) adaptTo(moved move) window {
	next := window{elementIndex: moved.elementIndex}
	if w.elementIndex == moved.elementIndex {
		next.below, next.above = w.below*3/4, w.above*3/4
	}
	if moved.step > 0 {
		next.above = max(next.above, minWindowLength+windowFactor*moved.step)
	} else {
		next.below = max(next.below, minWindowLength-windowFactor*moved.step)
	}
	return next
}

// maxComparedAccessCount bounds the work of Learn. A larger footprint gains more from a reservation.
const maxComparedAccessCount = 2048

// listMoves pairs the keys of each group in key order, and the scans in the order of their execution.
func listMoves(earlier, latest *Accesses) (moves []move) {
	if latest.CountKeys()+len(latest.spans) > maxComparedAccessCount {
		return nil
	}
	origins, destinations := earlier.groupKeys(), latest.groupKeys()
	// The order of moves is that of Learn's scans, which the simulation must be able to repeat.
	groups := slices.SortedFunc(maps.Keys(destinations), func(a, b accessGroup) int {
		return cmp.Or(cmp.Compare(a.relation, b.relation), cmp.Compare(a.role, b.role))
	})
	for _, group := range groups {
		others, keys := origins[group], destinations[group]
		if len(others) != len(keys) {
			others, keys = slices.DeleteFunc(others, latest.hasKey), slices.DeleteFunc(keys, earlier.hasKey)
		}
		others, keys = alignPartitions(others, keys, func(key txn.Key) txn.Key { return key })
		for i := range min(len(others), len(keys)) {
			moves = appendMove(moves, group.role, others[i], keys[i], group.role == roleInsert)
		}
	}
	earlierSpans, latestSpans := earlier.spans, latest.spans
	if len(earlierSpans) != len(latestSpans) {
		earlierSpans, latestSpans = earlier.listSpansMissingFrom(latest), latest.listSpansMissingFrom(earlier)
	}
	earlierSpans, latestSpans = alignPartitions(earlierSpans, latestSpans, func(access txn.SpanAccess) txn.Key { return access.Start })
	for i := range min(len(earlierSpans), len(latestSpans)) {
		if origin, destination := earlierSpans[i], latestSpans[i]; origin.Start.GetRelation() == destination.Start.GetRelation() {
			moves = appendMove(moves, roleScanStart, origin.Start, destination.Start, bytes.Equal(origin.End, destination.End))
			moves = appendMove(moves, roleScanEnd, origin.End, destination.End, bytes.Equal(origin.Start, destination.Start))
		}
	}
	return moves
}

// alignPartitions returns the accesses to pair. If one guess touches all partitions of the other and more, it has
// taken a longer branch, and the further partitions are no evidence of a move.
func alignPartitions[Access any](earlier, latest []Access, getKey func(Access) txn.Key) (_, _ []Access) {
	if len(earlier) == len(latest) {
		return earlier, latest
	}
	keepShared := func(accesses, others []Access) []Access {
		isTouched := make(map[string]bool, len(others))
		for _, access := range others {
			isTouched[string(getKey(access).PartitionPrefix())] = true
		}
		return slices.DeleteFunc(slices.Clone(accesses), func(access Access) bool { return !isTouched[string(getKey(access).PartitionPrefix())] })
	}
	sharedEarlier, sharedLatest := keepShared(earlier, latest), keepShared(latest, earlier)
	if len(sharedEarlier) < len(earlier) && len(sharedLatest) < len(latest) {
		return earlier, latest
	}
	return sharedEarlier, sharedLatest
}

func (a *Accesses) listSpansMissingFrom(other *Accesses) []txn.SpanAccess {
	isShared := make(map[[2]string]bool, len(other.spans))
	for _, access := range other.spans {
		isShared[[2]string{string(access.Start), string(access.End)}] = true
	}
	return slices.DeleteFunc(slices.Clone(a.spans), func(access txn.SpanAccess) bool { return isShared[[2]string{string(access.Start), string(access.End)}] })
}

func (a *Accesses) groupKeys() map[accessGroup][]txn.Key {
	groups := map[accessGroup][]txn.Key{}
	for i, access := range a.keys.accesses {
		group := accessGroup{access.Key.GetRelation(), a.roles[i]}
		groups[group] = append(groups[group], access.Key)
	}
	for _, keys := range groups {
		slices.SortFunc(keys, compareKeys)
	}
	return groups
}

func appendMove(moves []move, role accessRole, origin, destination txn.Key, isAnchor bool) []move {
	if bytes.Equal(origin, destination) {
		return moves
	}
	moved := move{group: accessGroup{origin.GetRelation(), role}, destination: destination, isAnchor: isAnchor}
	from, to := origin[txn.KeyPrefixLength:], destination[txn.KeyPrefixLength:]
	for length := txn.MeasureElement(from); length > 0 && bytes.HasPrefix(to, from[:length]); length = txn.MeasureElement(from) {
		from, to = from[length:], to[length:]
		moved.elementIndex++
	}
	low, isLowCounter := decodeCounter(from)
	high, isHighCounter := decodeCounter(to)
	if isLowCounter && isHighCounter && origin.GetHome() == destination.GetHome() && max(high-low, low-high) <= maxStep {
		moved.origin, moved.step = low, high-low
	}
	return append(moves, moved)
}

// decodeCounter returns the first of elements, unless it is no integer or a window or difference could overflow.
func decodeCounter(elements []byte) (value int64, isCounter bool) {
	value, isInt := txn.DecodeIntElement(elements)
	return value, isInt && value > math.MinInt64/2 && value < math.MaxInt64/2
}

// Cover extends a by the windows of movement around the keys and scans of latest.
func (a *Accesses) Cover(latest *Accesses, movement Movement) {
	coverKey := func(key txn.Key, role accessRole, mode txn.Mode) {
		span, exists := movement.windows[accessGroup{key.GetRelation(), role}].buildSpan(key)
		if exists && mode != txn.Add {
			a.declareSpan(span, mode)
		}
	}
	for i, access := range latest.keys.accesses {
		coverKey(access.Key, latest.roles[i], access.Mode)
	}
	for _, access := range latest.spans {
		coverKey(access.Start, roleScanStart, txn.Read)
		coverKey(access.End, roleScanEnd, txn.Read)
	}
}
