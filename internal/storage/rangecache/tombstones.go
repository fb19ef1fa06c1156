package rangecache

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// deletionsPerFill is the number of consecutive deletions for which CoverDeletions allows one fill.
const deletionsPerFill = 1024

// CoverDeletions follows the Apply of writes. It caches the spans of their long runs of deletions, so that no reader has to
// pass the source's tombstones.
func (c *Cache) CoverDeletions(writes Writes) error {
	for first, count := 0, writes.GetEntryCount(); first < count; {
		start, _ := writes.GetEntry(first)
		end, last := first, start
		for ; end < count; end++ {
			key, value := writes.GetEntry(end)
			if len(value) > 0 || !isCacheable(txn.Span{Start: start, End: key}) {
				break
			}
			last = key
		}
		if err := c.coverKeys(start, last, (end-first)/deletionsPerFill); err != nil {
			return err
		}
		first = max(end, first+1)
	}
	return nil
}

// coverKeys fills up to maxFillCount gaps between the pages from bound through last.
func (c *Cache) coverKeys(bound, last txn.Key, maxFillCount int) error {
	for maxFillCount > 0 && bytes.Compare(bound, last) <= 0 {
		if found := c.index.findPage(bound, false); found != nil {
			bound = found.span.End
			continue
		}
		maxFillCount--
		if err := c.fillPages(bound); err != nil {
			return err
		}
	}
	return nil
}
