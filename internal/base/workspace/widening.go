package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Widening says how far a retry extends its footprint beyond the keys that it has guessed. Each
// level includes the previous ones and makes more transactions wait.
type Widening uint8

const (
	// WidenTail turns bounded adds into writes, and covers everything from a moved key to the end of
	// the prefix that it shares with its nearest earlier guess. That suffices for keys drawn from a counter.
	// It covers all of that prefix if the key has moved backwards.
	WidenTail Widening = iota + 1
	// WidenPrefix covers the prefix that a moved key shares with all earlier guesses in its relation.
	WidenPrefix
)

// Widen extends a, the accesses of earlier attempts, around each access of latest that a does not
// have yet. Unless mayCrossPartitions is set, no new span covers more than one partition value.
func (a *Accesses) Widen(latest *Accesses, level Widening, mayCrossPartitions bool) {
	// Earlier guesses that latest no longer makes, by relation. Each is where a key moved from.
	abandoned := a.listKeysMissingFrom(latest)
	earlier := a.BuildFootprint()
	for _, access := range earlier.Spans {
		relation := string(access.Start[:txn.KeyPrefixLength])
		abandoned[relation] = append(abandoned[relation], access.Start)
	}
	for _, origins := range abandoned {
		slices.SortFunc(origins, compareKeys)
	}
	widenAround := func(key txn.Key, mode txn.Mode) {
		origins := abandoned[string(key[:txn.KeyPrefixLength])]
		if len(origins) == 0 || key.IsOrderedChange() {
			return
		}
		prefix, isTail := findWidestSharedPrefix(key, origins), false
		if level == WidenTail {
			prefix, isTail = findNearestSharedPrefix(key, origins)
		}
		if !mayCrossPartitions && len(prefix) == txn.KeyPrefixLength {
			prefix = key.PartitionPrefix()
		}
		span := txn.NewPrefixSpan(prefix)
		if isTail {
			span.Start = key
		}
		a.declareSpan(span, mode)
	}
	for _, access := range latest.sortKeys() {
		if access.Mode == txn.Add {
			access.Mode = txn.Write
			a.declareKey(access.Key, txn.Write)
		}
		if _, wasGuessed := earlier.FindKey(access.Key); !wasGuessed {
			widenAround(access.Key, access.Mode)
		}
	}
	for _, access := range latest.spans {
		if index, isCovered := earlier.FindSpan(access.Start); !isCovered || bytes.Compare(earlier.Spans[index].End, access.End) < 0 {
			widenAround(access.Start, access.Mode)
		}
	}
}

// listKeysMissingFrom returns the keys of a that other lacks, by home and relation.
func (a *Accesses) listKeysMissingFrom(other *Accesses) map[string][]txn.Key {
	missing := map[string][]txn.Key{}
	for _, access := range a.keys.accesses {
		if !other.hasKey(access.Key) {
			relation := string(access.Key[:txn.KeyPrefixLength])
			missing[relation] = append(missing[relation], access.Key)
		}
	}
	return missing
}

// CopyAsReads returns the keys and spans of a in mode txn.Read. Widening around them makes no writer wait.
func (a *Accesses) CopyAsReads() *Accesses {
	reads := &Accesses{}
	for _, access := range a.sortKeys() {
		reads.declareKey(access.Key, txn.Read)
	}
	for _, access := range a.spans {
		reads.declareSpan(access.Span, txn.Read)
	}
	return reads
}

func compareKeys(a, b txn.Key) int { return bytes.Compare(a, b) }

// findNearestSharedPrefix returns the most whole elements that key shares with one of others, which is sorted, and
// whether that one is at or below key.
func findNearestSharedPrefix(key txn.Key, others []txn.Key) (prefix txn.Key, isForward bool) {
	above, _ := slices.BinarySearchFunc(others, key.GetSuccessor(), compareKeys)
	if above > 0 {
		prefix, isForward = findWidestSharedPrefix(key, others[above-1:above]), true
	}
	if above < len(others) {
		if other := findWidestSharedPrefix(key, others[above:above+1]); len(other) > len(prefix) {
			return other, false
		}
	}
	return prefix, isForward
}

// findWidestSharedPrefix returns the whole elements that key shares with the first and the last of
// others, and therefore with all keys between those two.
func findWidestSharedPrefix(key txn.Key, others []txn.Key) txn.Key {
	length := txn.KeyPrefixLength
	for {
		next := length + txn.MeasureElement(key[length:])
		if next == length || !bytes.HasPrefix(others[0], key[:next]) || !bytes.HasPrefix(others[len(others)-1], key[:next]) {
			return key[:length:length]
		}
		length = next
	}
}
