package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestSpanWriterSearchVisitsOneSpanOfALaterTransaction(t *testing.T) {
	const spanCount = 4
	buildKey := func(id int64) txn.Key { return txn.NewKey(0, 100).AppendInt(id) }
	earlier, later := &transaction{}, &transaction{}
	earlier.position, later.position = txn.Position{Era: 1}, txn.Position{Era: 2}
	e := &homeEngine{spanWriters: spanWriters{}}
	for _, writer := range []*transaction{earlier, later} {
		for id := range int64(spanCount) {
			e.spanWriters.addWriter(spanWriter{span: txn.Span{Start: buildKey(id), End: buildKey(id + 1)}, writer: writer})
		}
	}
	for id := range int64(spanCount) {
		require.Same(t, later, e.findSpanWriter(txn.Span{Start: buildKey(id)}, later.position))
	}
	// A visit of one of these elements panics.
	list := e.spanWriters[getRelationKey(buildKey(0))]
	clear(list[spanCount : len(list)-1])
	for id := range int64(spanCount) {
		require.Same(t, earlier, e.findSpanWriter(txn.Span{Start: buildKey(id)}, earlier.position))
	}
	require.Nil(t, e.findSpanWriter(txn.Span{Start: buildKey(spanCount)}, earlier.position))
}
