package resolver

import (
	"container/heap"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxFragmentBytes bounds the fragments that wait for their positions.
const maxFragmentBytes = 32 << 20

// Fragment is an accepted cross-border record.
type Fragment struct {
	// Verdict is logged if ReadSet, which may be empty, holds at Verdict.Position.
	Verdict txn.Verdict
	// These are an encoded txn.Record, and an encoded txn.ReadSet with its reads in this home.
	Record, ReadSet []byte
	// IsConfirmed is nil unless another region has read those rows. Verdict then also requires that this one has found them equal.
	IsConfirmed *atomic.Bool
}

func (f *Fragment) measureBytes() int { return len(f.Record) + len(f.ReadSet) + len(f.Verdict.Writes) }

// fragmentHeap implements heap.Interface, in order of position.
type fragmentHeap []*Fragment

func (h fragmentHeap) Len() int           { return len(h) }
func (h fragmentHeap) Less(i, j int) bool { return h[i].Verdict.Position.Less(h[j].Verdict.Position) }
func (h fragmentHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *fragmentHeap) Push(added any)    { *h = append(*h, added.(*Fragment)) }

func (h *fragmentHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

// AddFragment must precede the StartBatch of the batch that accepts fragment.
func (r *Resolver) AddFragment(fragment *Fragment) {
	if r.fragmentBytes+fragment.measureBytes() > maxFragmentBytes {
		r.floor = txn.MaxSeal(r.floor, fragment.Verdict.Position.GetSeal())
		return
	}
	r.fragmentBytes += fragment.measureBytes()
	heap.Push(&r.fragments, fragment)
}

// passFragments validates and records the fragments through limit. Another home may still invalidate or abort a valid
// one, so all that it declares counts as written, with unknown rows.
func (r *Resolver) passFragments(limit txn.Position) {
	for len(r.fragments) > 0 && !limit.Less(r.fragments[0].Verdict.Position) {
		fragment := heap.Pop(&r.fragments).(*Fragment)
		r.fragmentBytes -= fragment.measureBytes()
		r.enterEra(fragment.Verdict.Position.Era)
		isConfirmed := fragment.IsConfirmed == nil || fragment.IsConfirmed.Load()
		if newerRows, areKnown := r.FindNewerRows(fragment.ReadSet); areKnown && newerRows == nil && isConfirmed {
			r.verdicts = append(r.verdicts, fragment.Verdict)
		}
		r.RecordWrites(fragment.Record)
	}
}

// FinishBatch follows the last single-home record of a batch, as do the fragments with the time of its seal. It returns
// the verdicts of the batch.
func (r *Resolver) FinishBatch() (verdicts []txn.Verdict) {
	r.passFragments(r.getSeal().GetLastPosition())
	verdicts, r.verdicts = r.verdicts, nil
	return verdicts
}
