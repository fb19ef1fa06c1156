package shard_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// submitWithTail sequences p, of whose keys only the first target is declared, with a written tail after its spans.
func (z *zone) submitWithTail(p tally, tail txn.Span, limit txn.InputLimit) shard.Outcome {
	batch := z.buildBatch(limit, tally{Spans: p.Spans, Targets: p.Targets[:1]})
	record, err := txn.DecodeRecord(batch.Entries[0].Record)
	require.NoError(z, err)
	record.Footprint.Spans = append(record.Footprint.Spans, txn.SpanAccess{Span: tail, Mode: txn.Write, IsTail: true})
	record.Program, err = json.Marshal(p)
	require.NoError(z, err)
	batch.Entries[0].Record = record.Encode()
	for _, engine := range z.engines {
		require.NoError(z, engine.Append(txn.Stream{Home: eu}, batch, nil))
	}
	z.runTicks(3)
	return z.outcomes[z.serial]
}

func TestOnlyTheLastRowOfATailIsAnInput(t *testing.T) {
	const rowCount, limitOf512Bytes, limitOf16KiB = 2000, 9, 14
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		for _, isStorageSlow := range []bool{false, true} {
			t.Run(fmt.Sprint(nodeCount, isStorageSlow), func(t *testing.T) {
				z := newZone(t, nodeCount, shard.Limits{})
				for _, engine := range z.engines {
					engine.SetStorageSlow(isStorageSlow)
				}
				var keys []txn.Key
				for partition := range int64(8) {
					prefix := txn.NewKey(eu, 3).AppendInt(partition)
					keys = z.storeRows(prefix[:len(prefix):len(prefix)], rowCount/8)
				}
				tail, last, counter := txn.NewPrefixSpan(txn.NewKey(eu, 3)), keys[len(keys)-1], z.findPartition(1, 0)
				appended := txn.NewKey(eu, 3).AppendInt(9)
				outcome := z.submitWithTail(tally{Keys: []txn.Key{last, appended}, Targets: []txn.Key{counter, appended}}, tail, limitOf512Bytes)
				z.requireRowCount(1, outcome.ID.Serial)
				require.Less(t, z.maxMessageBytes, 2*testRowBytes)

				outcome = z.submitWithTail(tally{Keys: []txn.Key{last}, Targets: []txn.Key{counter}}, tail, limitOf512Bytes)
				require.Equal(t, shard.StatusStaleGuess, outcome.Status)

				// Each owner in turn streams its rows.
				for index := range nodeCount {
					scanned := z.findPartition(2, index)
					z.storeRows(scanned, 10)
					p := tally{Spans: []txn.Span{txn.NewPrefixSpan(scanned)}, Keys: []txn.Key{appended}, Targets: []txn.Key{counter}}
					z.requireRowCount(11, z.submitWithTail(p, tail, limitOf16KiB).ID.Serial)
				}
			})
		}
	}
}

func TestTailWaitsOnlyForPendingKeysFromItsLastRow(t *testing.T) {
	buildEntryKey := func(number int64) txn.Key { return txn.NewKey(eu, 2).AppendInt(1).AppendInt(number) }
	for pendingNumber, expected := range map[int64]shard.Status{4: shard.StatusCommitted, 5: shard.StatusCommitted, 7: shard.StatusStaleGuess} {
		h := newHarness(t)
		h.submitLocal(step{Key: buildEntryKey(5), Row: buildBalance(1)})
		pending := h.submitCrossBorder(step{Key: buildEntryKey(pendingNumber), Row: buildBalance(2)})
		record := h.newRecord(step{Key: buildEntryKey(6), Row: buildBalance(3)})
		tail := txn.Span{Start: buildEntryKey(1), End: buildEntryKey(100)}
		record.Footprint = txn.Footprint{Spans: []txn.SpanAccess{{Span: tail, Mode: txn.Write, IsTail: true}}}
		h.seal(eu, record, nil)
		require.Equal(t, pendingNumber < 5, h.outcomes[record.ID.Serial] != 0, pendingNumber)

		h.checkpoint()
		h.start()
		h.seal(br, pending, nil)
		require.Equal(t, expected, h.outcomes[record.ID.Serial], pendingNumber)
	}
}
