package workspace

import (
	"bytes"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Counter describes keys that a program draws from one counter in a row, such as the next order ID of a district.
// Every concurrent run of the program moves them, so it needs a range of their values in its footprint.
type Counter struct {
	// elementIndexes holds, by relation, the index of the key element that has the counter's value. It is never the partition value.
	elementIndexes map[txn.RelationID]int
	// Step is how far the counter moved between the two guesses that revealed it.
	Step int64
}

// FindCounter returns nil unless one counter explains all that moved between two guesses of one transaction: each key
// that latest has dropped is back in it, with one integer element raised by the same step.
func FindCounter(earlier, latest *Accesses) *Counter {
	if !slices.EqualFunc(earlier.spans, latest.spans, func(a, b txn.SpanAccess) bool {
		return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
	}) {
		return nil
	}
	destinations := latest.listKeysMissingFrom(earlier)
	var counter *Counter
	for prefix, origins := range earlier.listKeysMissingFrom(latest) {
		if len(origins) != len(destinations[prefix]) {
			return nil
		}
		for i, origin := range origins {
			index, step := measureMove(origin, destinations[prefix][i])
			if counter == nil {
				counter = &Counter{elementIndexes: map[txn.RelationID]int{}, Step: step}
			}
			if known := counter.elementIndexes[origin.GetRelation()]; index == 0 || step != counter.Step || known != 0 && known != index {
				return nil
			}
			counter.elementIndexes[origin.GetRelation()] = index
		}
	}
	return counter
}

// listKeysMissingFrom returns the keys of a that other lacks, in order, by home and relation.
func (a *Accesses) listKeysMissingFrom(other *Accesses) map[string][]txn.Key {
	missing := map[string][]txn.Key{}
	for _, access := range a.sortKeys() {
		if other.keys.findKey(access.Key) == nil {
			relation := string(access.Key[:txn.KeyPrefixLength])
			missing[relation] = append(missing[relation], access.Key)
		}
	}
	return missing
}

// measureMove returns the index of the one element in which two keys differ, and by how much it rose. The index is 0
// if they differ in any other way.
func measureMove(origin, destination txn.Key) (index int, step int64) {
	from, to := origin[txn.KeyPrefixLength:], destination[txn.KeyPrefixLength:]
	for ; ; index++ {
		fromLength, toLength := txn.MeasureElement(from), txn.MeasureElement(to)
		if fromLength == 0 || toLength == 0 {
			return 0, 0
		}
		if !bytes.Equal(from[:fromLength], to[:toLength]) {
			low, isLowInt := txn.DecodeIntElement(from)
			high, isHighInt := txn.DecodeIntElement(to)
			if !isLowInt || !isHighInt || high <= low || high-low < 0 || !bytes.Equal(from[fromLength:], to[toLength:]) {
				return 0, 0
			}
			return index, high - low
		}
		from, to = from[fromLength:], to[toLength:]
	}
}

// CoverCounter extends a by valueCount values of counter, from the one that each key of latest has.
func (a *Accesses) CoverCounter(latest *Accesses, counter *Counter, valueCount int64) {
	for _, access := range latest.keys.accesses {
		index, start := counter.elementIndexes[access.Key.GetRelation()], txn.KeyPrefixLength
		for range index {
			start += txn.MeasureElement(access.Key[start:])
		}
		value, isInt := txn.DecodeIntElement(access.Key[start:])
		if index == 0 || !isInt || value > math.MaxInt64-valueCount || access.Mode == txn.Add {
			continue
		}
		prefix := access.Key[:start:start]
		a.declareSpan(txn.Span{Start: prefix.AppendInt(value), End: prefix.AppendInt(value + valueCount)}, access.Mode)
	}
}
