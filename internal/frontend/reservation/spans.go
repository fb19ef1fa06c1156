package reservation

import (
	"bytes"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Scope says how far a reservation extends around a footprint.
type Scope uint8

const (
	// ScopeKeys covers the keys and spans, except for bounded adds, on which no other key depends.
	ScopeKeys Scope = iota
	// ScopePartitions covers the partition values of all keys and spans.
	ScopePartitions
	// ScopeRelations covers their tables and indexes.
	ScopeRelations
)

// maxRelationSpanCount bounds the spans in one relation of one home. More are replaced by one from the first to the last.
const maxRelationSpanCount = 32

// BuildSpans returns sorted, disjoint spans that cover footprint.
func BuildSpans(footprint *txn.Footprint, scope Scope) []txn.Span {
	var spans []txn.Span
	addSpan := func(span txn.Span) {
		if _, isOnePartition := span.GetBucket(); scope >= ScopeRelations {
			span = txn.NewPrefixSpan(span.Start[:txn.KeyPrefixLength])
		} else if scope == ScopePartitions && isOnePartition {
			span = txn.NewPrefixSpan(span.Start.PartitionPrefix())
		}
		spans = append(spans, span)
	}
	for _, access := range footprint.Keys {
		if _, isInSpan := footprint.FindSpan(access.Key); !isInSpan && !access.Key.IsOrderedChange() && (access.Mode != txn.Add || scope != ScopeKeys) {
			addSpan(txn.Span{Start: access.Key, End: access.Key.GetSuccessor()})
		}
	}
	for _, access := range footprint.Spans {
		addSpan(access.Span)
	}
	return mergeSpans(spans)
}

func mergeSpans(spans []txn.Span) (merged []txn.Span) {
	slices.SortFunc(spans, func(a, b txn.Span) int { return bytes.Compare(a.Start, b.Start) })
	relationStart, isRelationFull := 0, false
	for _, span := range spans {
		if len(merged) == 0 || !bytes.HasPrefix(span.Start, merged[relationStart].Start[:txn.KeyPrefixLength]) {
			merged, relationStart, isRelationFull = append(merged, span), len(merged), false
			continue
		}
		last := &merged[len(merged)-1]
		switch {
		case bytes.Compare(span.End, last.End) <= 0:
		case isRelationFull || bytes.Compare(span.Start, last.End) <= 0:
			last.End = span.End
		case len(merged)-relationStart < maxRelationSpanCount:
			merged = append(merged, span)
		default:
			merged, isRelationFull = merged[:relationStart+1], true
			merged[relationStart].End = span.End
		}
	}
	return merged
}

func mayWriteIn(footprint *txn.Footprint, spans []txn.Span) bool {
	for _, span := range spans {
		keys, declared := footprint.Keys, footprint.Spans
		for i, _ := footprint.FindKey(span.Start); i < len(keys) && span.Contains(keys[i].Key); i++ {
			if keys[i].Mode != txn.Read {
				return true
			}
		}
		i := sort.Search(len(declared), func(i int) bool { return bytes.Compare(span.Start, declared[i].End) < 0 })
		for ; i < len(declared) && declared[i].Overlaps(span); i++ {
			if declared[i].Mode != txn.Read {
				return true
			}
		}
	}
	return false
}
