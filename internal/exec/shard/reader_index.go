package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// readerIndex answers homeEngine.listReaders for many keys with one scan of the pending transactions, which must not change meanwhile.
type readerIndex struct {
	home *homeEngine
	// byKey is nil until the first call. others is the transactions that are not installed, or declare spans or many keys.
	byKey  map[string][]txn.Position
	others []*transaction
}

func (x *readerIndex) listReaders(key txn.Key) []txn.Position {
	if x.byKey == nil {
		x.build()
	}
	positions := slices.Clone(x.byKey[key.ViewString()])
	for _, t := range x.others {
		if !t.isInstalled() || t.declaresKey(key) {
			positions = append(positions, t.position)
		}
	}
	slices.SortFunc(positions, txn.Position.Compare)
	return positions
}

func (x *readerIndex) build() {
	x.byKey = map[string][]txn.Position{}
	for t := range x.home.iteratePending {
		if !t.isInstalled() || len(t.record.Footprint.Spans) > 0 || x.home.hasManyKeys(t) {
			x.others = append(x.others, t)
			continue
		}
		for _, access := range t.record.Footprint.Keys {
			x.byKey[access.Key.ViewString()] = append(x.byKey[access.Key.ViewString()], t.position)
		}
	}
}
