package salvage

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// doubtKind says why a source may not have the current version of a key. A higher one overrides the lower ones.
type doubtKind uint8

const (
	noDoubt doubtKind = iota
	// missedWrite follows a record that could not be applied, and that is no erasure.
	missedWrite
	// missedBatches follows batches that no file holds, and so may hide an erasure.
	missedBatches
	missedErasure
	unreadable
)

// doubt covers the keys of span that have not been assigned after through.
type doubt struct {
	span    txn.Span
	kind    doubtKind
	through txn.Position
}

// doubtIndex holds each doubt under the prefix of its partition, or else of its relation, or else of its home.
type doubtIndex struct{ byPrefix btree.Map[string, []doubt] }

func newHomeSpan(home txn.Home) txn.Span {
	return txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}
}

func listPrefixes(key txn.Key) [3]txn.Key {
	return [...]txn.Key{key.PartitionPrefix(), key[:txn.KeyPrefixLength], key[:1]}
}

func (x *doubtIndex) add(added doubt) {
	var prefix txn.Key
	for _, prefix = range listPrefixes(added.span.Start) {
		if bytes.HasPrefix(added.span.End, prefix) {
			break
		}
	}
	doubts, _ := x.byPrefix.Get(string(prefix))
	x.byPrefix.Set(string(prefix), append(slices.DeleteFunc(doubts, func(d doubt) bool {
		return d.kind == added.kind && d.through.Less(added.through) && bytes.Equal(d.span.Start, added.span.Start) && bytes.Equal(d.span.End, added.span.End)
	}), added))
}

func (x *doubtIndex) findForKey(key txn.Key, assignedAt txn.Position) (kind doubtKind) {
	for _, prefix := range listPrefixes(key) {
		doubts, _ := x.byPrefix.Get(string(prefix))
		for _, d := range doubts {
			if assignedAt.Less(d.through) && d.span.Contains(key) {
				kind = max(kind, d.kind)
			}
		}
	}
	return kind
}

// visitOverlapping calls visit for the doubts that overlap span, and returns false as soon as visit does.
func (x *doubtIndex) visitOverlapping(span txn.Span, visit func(*doubt) bool) (proceed bool) {
	proceed = true
	visitList := func(prefix string, doubts []doubt) bool {
		for i := 0; i < len(doubts) && proceed; i++ {
			proceed = !doubts[i].span.Overlaps(span) || visit(&doubts[i])
		}
		return proceed && prefix < string(span.End)
	}
	for _, prefix := range listPrefixes(span.Start) {
		doubts, _ := x.byPrefix.Get(string(prefix))
		visitList("", doubts)
	}
	x.byPrefix.Ascend(string(span.Start), visitList)
	return proceed
}
