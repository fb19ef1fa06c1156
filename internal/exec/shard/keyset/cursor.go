package keyset

import (
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Cursor iterates over the distinct keys that several Sets have in a span.
type Cursor struct {
	span      txn.Span
	isReverse bool
	// ranges holds the items that remain. None is empty.
	ranges []itemRange
	key    txn.Key
}

type itemRange struct {
	set   *Set
	items []item
}

// NewCursor returns a Cursor without Sets.
func NewCursor(span txn.Span, isReverse bool) Cursor { return Cursor{span: span, isReverse: isReverse} }

// AddSet adds a Set of the span's relation, before the first Next. isFinal says that s gets no more keys.
func (c *Cursor) AddSet(s *Set, isFinal bool) {
	start, startSuffix := newItem(c.span.Start)
	end, endSuffix := newItem(c.span.End)
	compareWithStart := func(x, _ item) int { return s.compareWithKey(x, start, startSuffix) }
	compareWithEnd := func(x, _ item) int { return s.compareWithKey(x, end, endSuffix) }
	runs, unsorted := s.getRuns(isFinal)
	for _, run := range runs {
		first, _ := slices.BinarySearchFunc(run, start, compareWithStart)
		// Most spans are short, so the search for the end starts near first.
		run, limit := run[first:], 1
		for limit < len(run) && compareWithEnd(run[limit-1], end) < 0 {
			limit *= 4
		}
		if count, _ := slices.BinarySearchFunc(run[:min(limit, len(run))], end, compareWithEnd); count > 0 {
			c.ranges = append(c.ranges, itemRange{s, run[:count]})
		}
	}
	var selected []item
	for _, x := range unsorted {
		if x.High >= start.High && x.High <= end.High && compareWithStart(x, start) >= 0 && compareWithEnd(x, end) < 0 {
			selected = append(selected, x)
		}
	}
	if selected != nil {
		c.ranges = append(c.ranges, itemRange{s, s.sortItems(selected)})
	}
}

func (c *Cursor) getFront(r *itemRange) item {
	if c.isReverse {
		return r.items[len(r.items)-1]
	}
	return r.items[0]
}

// Next returns the next key, which is valid until the next call, or nil at the end.
func (c *Cursor) Next() txn.Key {
	var next item
	var suffix []byte
	for i := range c.ranges {
		r := &c.ranges[i]
		if front := c.getFront(r); i == 0 || (r.set.compareWithKey(front, next, suffix) > 0) == c.isReverse {
			next, suffix = front, r.set.getSuffix(front)
		}
	}
	if len(c.ranges) == 0 {
		return nil
	}
	for i := len(c.ranges) - 1; i >= 0; i-- {
		switch r := &c.ranges[i]; {
		case r.set.compareWithKey(c.getFront(r), next, suffix) != 0:
		case len(r.items) == 1:
			c.ranges = slices.Delete(c.ranges, i, i+1)
		case c.isReverse:
			r.items = r.items[:len(r.items)-1]
		default:
			r.items = r.items[1:]
		}
	}
	c.key = append(slices.Grow(c.key[:0], txn.KeyPrefixLength+inlineLength+1), c.span.Start[:txn.KeyPrefixLength]...)
	c.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(c.key, next.High), next.Low)
	c.key = append(c.key[:txn.KeyPrefixLength+min(int(byte(next.Low)), inlineLength)], suffix...)
	return c.key
}
