package rangecache

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func listPages(index *pageIndex) (pages []*page) {
	for p := index.findNext(nil); p != nil; p = index.findNext(p.span.Start.GetSuccessor()) {
		pages = append(pages, p)
	}
	return pages
}

func TestIndexMatchesSortedList(t *testing.T) {
	var index pageIndex
	var expected []*page
	random := rand.New(rand.NewPCG(4, 4))
	searchPages := func(key txn.Key) (int, bool) {
		return slices.BinarySearchFunc(expected, key, func(p *page, key txn.Key) int { return bytes.Compare(p.span.Start, key) })
	}
	getPage := func(offset int) *page {
		if offset < 0 || offset == len(expected) {
			return nil
		}
		return expected[offset]
	}
	for step := range 12_000 {
		// The set alternately grows to many chunks and shrinks to none.
		if step/2000%2 == 0 {
			added := &page{span: txn.Span{Start: generateKey(random)}}
			offset, isFound := searchPages(added.span.Start)
			if !isFound {
				expected = slices.Insert(expected, offset, nil)
			}
			require.Same(t, expected[offset], index.setPage(added.span.Start, added))
			expected[offset] = added
		} else if len(expected) > 0 {
			offset := random.IntN(len(expected))
			require.Same(t, expected[offset], index.setPage(expected[offset].span.Start, nil))
			expected = slices.Delete(expected, offset, offset+1)
		}
		key := generateKey(random)
		offset, isFound := searchPages(key)
		require.Same(t, getPage(offset), index.findNext(key))
		require.Same(t, getPage(offset-1), index.findPrevious(key, false))
		if isFound {
			offset++
		}
		require.Same(t, getPage(offset-1), index.findPrevious(key, true))
	}
}

// Apply depends on this: a page that it misses would keep its old entries.
func TestSearchFindsUnchangedPagesDuringChanges(t *testing.T) {
	const pageCount, unchangedStep = 2000, 200
	var index pageIndex
	for number := 0; number < pageCount; number += unchangedStep {
		index.setPage(newKey(number), &page{span: txn.NewPrefixSpan(newKey(number))})
	}
	unchanged := listPages(&index)
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for step := 0; !isDone.Load() && !t.Failed(); step++ {
			p := unchanged[step%len(unchanged)]
			assert.Same(t, p, index.findPage(p.span.Start.AppendInt(0), false))
			assert.Same(t, p, index.findNext(p.span.Start))
		}
	})
	for step := range 10 * pageCount {
		if key := newKey(step % pageCount); step%unchangedStep != 0 {
			index.setPage(key, []*page{{span: txn.NewPrefixSpan(key)}, nil}[step/pageCount%2])
		}
	}
	isDone.Store(true)
	reader.Wait()
}
