package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func buildSearchKey(id int) txn.Key { return txn.NewKey(0, 100).AppendInt(int64(id)) }

func buildSearchSpan(start, end int) txn.Span {
	return txn.Span{Start: buildSearchKey(start), End: buildSearchKey(end)}
}

// addRandomSpanWriter adds spans that are mostly sorted and disjoint, but also overlapping, empty and inverted ones.
func addRandomSpanWriter(writers spanWriters, random *rand.Rand, keyCount int) *transaction {
	writer := &transaction{}
	writer.position = txn.Position{Era: 1, Time: txn.Time(random.IntN(8))}
	writer.record.Footprint.Spans = []txn.SpanAccess{{Span: buildSearchSpan(0, keyCount), Mode: txn.Write, IsBlind: random.IntN(2) == 0}}
	writer.isInstalled = true
	for id := random.IntN(4); id < keyCount; id += 1 + random.IntN(6) {
		access := txn.KeyAccess{Key: buildSearchKey(id), Mode: []txn.Mode{txn.Read, txn.Write, txn.Add}[random.IntN(3)]}
		writer.record.Footprint.Keys = append(writer.record.Footprint.Keys, access)
	}
	end := 0
	for range random.IntN(12) {
		start := end + random.IntN(6)
		if end = start + random.IntN(4); random.IntN(8) == 0 {
			start, end = random.IntN(keyCount), random.IntN(keyCount)
		}
		writers.addWriter(spanWriter{span: buildSearchSpan(start, end), writer: writer, coversKeys: random.IntN(3) == 0})
	}
	return writer
}

func TestSpanWriterSearchEqualsLinearSearch(t *testing.T) {
	const keyCount = 48
	for seed := range uint64(1000) {
		random, e := rand.New(rand.NewPCG(seed, 0)), &homeEngine{spanWriters: spanWriters{}, rows: &versionStore{}}
		var writers []*transaction
		for range 6 {
			if writers = append(writers, addRandomSpanWriter(e.spanWriters, random, keyCount)); random.IntN(3) == 0 {
				e.removeSpanWriter(writers[random.IntN(len(writers))])
			}
			for start := range keyCount {
				span := buildSearchSpan(start, start-1+random.IntN(12))
				if random.IntN(2) == 0 {
					span.End = nil
				}
				position, skipped := writers[random.IntN(len(writers))].position, txn.Position{Era: 1, Time: txn.Time(random.IntN(8))}
				var expectedWriter, expectedSweep *transaction
				for _, w := range e.spanWriters[getRelationKey(span.Start)] {
					if w.mayWrite(span) && !position.Less(w.writer.position) && w.writer.position != skipped {
						expectedWriter = w.writer
					}
					if w.mayWrite(span) && w.writer.isSweep() && expectedSweep == nil {
						expectedSweep = w.writer
					}
				}
				require.Same(t, expectedWriter, e.findSpanWriter(span, position, skipped), "seed %d", seed)
				require.Same(t, expectedSweep, e.findSweep(span), "seed %d", seed)
			}
		}
	}
}

func TestSpanWriterSearchSkipsDistantSpansOfAnEarlierTransaction(t *testing.T) {
	const spanCount = 1000
	e, writer := &homeEngine{spanWriters: spanWriters{}}, &transaction{}
	writer.record.Footprint.Spans = []txn.SpanAccess{{IsBlind: true}}
	for id := range spanCount {
		e.spanWriters.addWriter(spanWriter{span: buildSearchSpan(2*id, 2*id+1), writer: writer})
	}
	// A visit of the first or the last tenth finds the writer.
	list := e.spanWriters[getRelationKey(buildSearchKey(0))]
	for index := range spanCount / 10 {
		list[index].span, list[spanCount-1-index].span = buildSearchSpan(0, 2*spanCount), buildSearchSpan(0, 2*spanCount)
	}
	for _, gap := range []txn.Span{{Start: buildSearchKey(spanCount + 1)}, buildSearchSpan(spanCount+1, spanCount+2)} {
		require.Nil(t, e.findSpanWriter(gap, writer.position))
		require.Nil(t, e.findSweep(gap))
	}
}
