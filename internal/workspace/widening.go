package workspace

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/txn"
)

// Widening says how far a retry extends its footprint beyond the keys that it has guessed. Each
// level includes the previous ones and makes more transactions wait.
type Widening uint8

const (
	// WidenTail turns bounded adds into writes, and covers everything from a moved key to the end of
	// the prefix that it shares with its earlier guess. That suffices for keys drawn from a counter.
	WidenTail Widening = iota + 1
	// WidenPrefix covers all of that prefix.
	WidenPrefix
)

// Widen extends a, the accesses of earlier attempts, around each access of latest that a does not
// have yet. Unless mayCrossPartitions is set, no new span covers more than one partition value.
func (a *Accesses) Widen(latest *Accesses, level Widening, mayCrossPartitions bool) {
	// Earlier guesses that latest no longer makes, by relation. Each is where a key moved from.
	abandoned := map[string][]txn.Key{}
	abandon := func(key txn.Key) {
		relation := string(key[:txn.KeyPrefixLength])
		abandoned[relation] = append(abandoned[relation], key)
	}
	for _, access := range a.sortKeys() {
		if _, isKept := latest.keys[string(access.Key)]; !isKept {
			abandon(access.Key)
		}
	}
	earlier := a.BuildFootprint()
	for _, access := range earlier.Spans {
		abandon(access.Start)
	}
	widenAround := func(key txn.Key, mode txn.Mode) {
		origins := abandoned[string(key[:txn.KeyPrefixLength])]
		if len(origins) == 0 {
			return
		}
		prefix := findWidestSharedPrefix(key, origins)
		if !mayCrossPartitions && len(prefix) == txn.KeyPrefixLength {
			prefix = key.PartitionPrefix()
		}
		span := txn.NewPrefixSpan(prefix)
		if level == WidenTail {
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
