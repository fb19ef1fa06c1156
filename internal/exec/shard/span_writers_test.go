package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// searchPartitionLength is the number of consecutive IDs that share a partition.
const searchPartitionLength = 8

func buildSearchKey(id int) txn.Key {
	return txn.NewKey(0, 100).AppendInt(int64(id / searchPartitionLength)).AppendInt(int64(id))
}

func buildSearchSpan(start, end int) txn.Span {
	return txn.Span{Start: buildSearchKey(start), End: buildSearchKey(end)}
}

func newSearchEngine() *homeEngine {
	return NewEngine(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1)}).homes[0]
}

func newSearchWriter(time int, spans ...txn.SpanAccess) *transaction {
	writer := &transaction{}
	writer.position, writer.record.Footprint.Spans, writer.phase = txn.Position{Time: txn.Time(time)}, spans, phaseInstalled
	return writer
}

func generateSearchWriter(random *rand.Rand, time, keyCount int) *transaction {
	var spans []txn.SpanAccess
	isBlind := random.IntN(2) == 0
	for start := random.IntN(keyCount); start < keyCount; start += random.IntN(6) {
		end := start + 1 + random.IntN(4)
		spans = append(spans, txn.SpanAccess{Span: buildSearchSpan(start, end), Mode: []txn.Mode{txn.Read, txn.Write, txn.Write}[random.IntN(3)], IsBlind: isBlind})
		start = end
	}
	writer := newSearchWriter(time, spans...)
	if random.IntN(3) == 0 {
		writer.record.Footprint.Spans, writer.coveringSpans = nil, spans
	}
	for id := random.IntN(4); id < keyCount; id += 1 + random.IntN(6) {
		access := txn.KeyAccess{Key: buildSearchKey(id), Mode: []txn.Mode{txn.Read, txn.Write, txn.Add}[random.IntN(3)]}
		writer.record.Footprint.Keys = append(writer.record.Footprint.Keys, access)
	}
	return writer
}

func mayWriteByLinearSearch(writer *transaction, span txn.Span) bool {
	if span.End == nil {
		span.End = span.Start.GetSuccessor()
	}
	isWritten := func(access txn.SpanAccess) bool { return access.Mode == txn.Write && access.Overlaps(span) }
	return slices.ContainsFunc(writer.record.Footprint.Spans, isWritten) || slices.ContainsFunc(writer.coveringSpans, isWritten) &&
		slices.ContainsFunc(writer.record.Footprint.Keys, func(access txn.KeyAccess) bool { return access.Mode != txn.Read && span.Contains(access.Key) })
}

func TestSpanWriterSearchEqualsLinearSearch(t *testing.T) {
	const keyCount, writerCount = 48, 8
	for seed := range uint64(500) {
		random, e := rand.New(rand.NewPCG(seed, 0)), newSearchEngine()
		// writers is indexed by time.
		writers := make([]*transaction, writerCount)
		removeWriter := func(time int) {
			if writers[time] != nil {
				e.removeSpanWriter(writers[time])
				writers[time] = nil
			}
		}
		for _, time := range random.Perm(writerCount) {
			writers[time] = generateSearchWriter(random, time, keyCount)
			e.installSpanWriter(writers[time])
			removeWriter(random.IntN(writerCount))
			for start := range keyCount {
				span := buildSearchSpan(start, start+1+random.IntN(12))
				if random.IntN(2) == 0 {
					span.End = nil
				}
				position, skipped := txn.Position{Time: txn.Time(random.IntN(writerCount))}, txn.Position{Time: txn.Time(random.IntN(writerCount))}
				var expectedWriter, expectedSweep *transaction
				for _, writer := range writers {
					if writer == nil || !mayWriteByLinearSearch(writer, span) {
						continue
					}
					if !position.Less(writer.position) && writer.position != skipped {
						expectedWriter = writer
					}
					if writer.isSweep() && expectedSweep == nil {
						expectedSweep = writer
					}
				}
				require.Same(t, expectedWriter, e.findSpanWriter(span, position, skipped), "seed %d", seed)
				require.Same(t, expectedSweep, e.findSweep(span), "seed %d", seed)
			}
		}
		for time := range writers {
			removeWriter(time)
		}
		require.Empty(t, e.spanWriters)
	}
}

func TestSpanWriterSearchVisitsOnlyTheNearestWriterOfItsPartition(t *testing.T) {
	const writerCount = 100
	e, hot, other := newSearchEngine(), buildSearchSpan(0, 4), buildSearchSpan(8, 12)
	for time := range writerCount {
		e.installSpanWriter(newSearchWriter(2*time, txn.SpanAccess{Span: hot, Mode: txn.Write}))
		e.installSpanWriter(newSearchWriter(2*time+1, txn.SpanAccess{Span: other, Mode: txn.Write}))
	}
	for _, list := range e.spanWriters[getRelationKey(hot.Start)] {
		for index := range list {
			if list[index].position.Time != writerCount {
				list[index].spans = nil // a visit panics
			}
		}
	}
	for _, span := range []txn.Span{hot, {Start: hot.Start}} {
		require.Equal(t, txn.Time(writerCount), e.findSpanWriter(span, txn.Position{Time: writerCount + 1}).position.Time)
	}
}

func TestSpanWriterSearchSkipsDistantSpansOfAnEarlierTransaction(t *testing.T) {
	const spanCount, stride = 1000, 2 * searchPartitionLength
	var spans []txn.SpanAccess
	for id := range spanCount {
		spans = append(spans, txn.SpanAccess{Span: buildSearchSpan(stride*id, stride*id+searchPartitionLength), Mode: txn.Write, IsBlind: true})
	}
	e, writer := newSearchEngine(), newSearchWriter(1, spans...)
	e.installSpanWriter(writer)
	// A visit of the first or the last tenth finds the writer.
	for index := range spanCount / 10 {
		spans[index].Span, spans[spanCount-1-index].Span = buildSearchSpan(0, stride*spanCount), buildSearchSpan(0, stride*spanCount)
	}
	const gapID = stride*spanCount/2 - 2
	for _, gap := range []txn.Span{{Start: buildSearchKey(gapID)}, buildSearchSpan(gapID, gapID+1)} {
		require.Nil(t, e.findSpanWriter(gap, writer.position))
		require.Nil(t, e.findSweep(gap))
	}
}
