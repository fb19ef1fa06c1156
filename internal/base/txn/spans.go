package txn

import (
	"bytes"
	"slices"
)

// SubtractSpans returns the keys in a that are not in b. All three lists are sorted and disjoint.
func SubtractSpans(a, b []Span) (rest []Span) {
	for _, span := range a {
		for ; len(b) > 0 && bytes.Compare(b[0].Start, span.End) < 0; b = b[1:] {
			if bytes.Compare(span.Start, b[0].Start) < 0 {
				rest = append(rest, Span{Start: span.Start, End: b[0].Start})
			}
			if span.Start = slices.MaxFunc([]Key{span.Start, b[0].End}, slices.Compare); span.IsEmpty() {
				break
			}
		}
		if !span.IsEmpty() {
			rest = append(rest, span)
		}
	}
	return rest
}
