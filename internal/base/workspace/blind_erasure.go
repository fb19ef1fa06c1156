package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// BlindPolicy lets the dry runs of one transaction erase spans blindly. Reads do not see such an erasure, so a span that
// the transaction also touches in another way is excluded, and the dry run repeated. The zero value excludes none.
type BlindPolicy struct {
	// isExcluded is indexed by the start of a span.
	isExcluded map[string]bool
}

// blindErasures is the state of one Recorder under a BlindPolicy.
type blindErasures struct {
	policy *BlindPolicy
	spans  map[string]txn.Span
	// untracked holds the reads with kv.Untracked.
	untracked Accesses
}

// AllowBlindErasures precedes the use of r, whose footprint must then pass through TryDeclareBlindSpans.
func (r *Recorder) AllowBlindErasures(policy *BlindPolicy) {
	if policy.isExcluded == nil {
		policy.isExcluded = map[string]bool{}
	}
	r.blind = &blindErasures{policy: policy, spans: map[string]txn.Span{}}
}

// TryEraseBlindly implements kv.BlindEraser.
func (r *Recorder) TryEraseBlindly(span txn.Span) bool {
	if r.blind == nil || r.blind.policy.isExcluded[string(span.Start)] {
		return false
	}
	r.blind.spans[string(span.Start)] = span
	return true
}

// TryDeclareBlindSpans adds the spans that r has erased blindly to footprint, which is otherwise complete. If it returns
// false, it has excluded some of them instead, and the dry run is void.
func (r *Recorder) TryDeclareBlindSpans(footprint *txn.Footprint) bool {
	if r.blind == nil {
		return true
	}
	if r.blind.excludeTouchedSpans(footprint) {
		return false
	}
	spans := slices.Clone(footprint.Spans)
	for _, span := range r.blind.spans {
		spans = append(spans, txn.SpanAccess{Span: span, Mode: txn.Write, IsBlind: true})
	}
	slices.SortFunc(spans, func(a, b txn.SpanAccess) int { return bytes.Compare(a.Start, b.Start) })
	footprint.Spans = spans
	return true
}

// ExcludeAccessedBlindSpans excludes the spans that r has both erased blindly and accessed, and reports whether there were
// any. The dry run may then have read unerased rows, so its results and its error are void. It requires AllowBlindErasures.
func (r *Recorder) ExcludeAccessedBlindSpans() bool {
	footprint := r.accesses.BuildFootprint()
	return r.blind.excludeTouchedSpans(&footprint)
}

// excludeTouchedSpans excludes the spans that footprint or an untracked read touches, and reports whether there were any.
func (b *blindErasures) excludeTouchedSpans(footprint *txn.Footprint) bool {
	untracked, hasExcluded := b.untracked.BuildFootprint(), false
	for start, span := range b.spans {
		if touchesSpan(footprint, span) || touchesSpan(&untracked, span) {
			b.policy.isExcluded[start], hasExcluded = true, true
		}
	}
	return hasExcluded
}

func touchesSpan(footprint *txn.Footprint, span txn.Span) bool {
	keyIndex, _ := footprint.FindKey(span.Start)
	spanIndex, _ := footprint.FindSpan(span.Start)
	return keyIndex < len(footprint.Keys) && span.Contains(footprint.Keys[keyIndex].Key) ||
		spanIndex < len(footprint.Spans) && footprint.Spans[spanIndex].Overlaps(span)
}

// TryEraseBlindly implements kv.BlindEraser for the spans that the footprint declares as blind.
func (r *Replay) TryEraseBlindly(span txn.Span) bool {
	footprint := &r.declared.record.Footprint
	index, isDeclared := footprint.FindSpan(span.Start)
	if !isDeclared || !footprint.Spans[index].IsBlind ||
		!bytes.Equal(footprint.Spans[index].Start, span.Start) || !bytes.Equal(footprint.Spans[index].End, span.End) {
		return false
	}
	r.BlindSpanIndexes = append(r.BlindSpanIndexes, index)
	return true
}

// findInputSpan is Footprint.FindSpan without the blind spans.
func findInputSpan(footprint *txn.Footprint, key txn.Key) (int, bool) {
	index, isDeclared := footprint.FindSpan(key)
	return index, isDeclared && !footprint.Spans[index].IsBlind
}
