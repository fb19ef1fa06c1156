package resolver

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func encodeAssignment(key txn.Key, value row.Row) []byte {
	writes := txn.WriteSet{Keys: []txn.KeyAccess{{Key: key, Mode: txn.Write}}}
	txn.Assignment{Row: value}.Encode(&writes.Assignments)
	return new(txn.Record).BuildResolved(&writes, 0).Encode()
}

// The small history has colliding slots, and a ring that wraps every few rows.
func TestNewerRowIsTheLastWriteOfItsKey(t *testing.T) {
	for historyBytes, minFoundCount := range map[int]int{512: 100, DefaultHistoryBytes: 1000} {
		random, r := rand.New(rand.NewPCG(1, 0)), New(txn.Seal{}, txn.Seal{}, historyBytes)
		knownRows, foundCount := map[string]row.Row{}, 0
		for batch := txn.Time(1); batch < 10_000; batch++ {
			r.StartBatch(txn.Seal{Time: batch})
			for range 3 {
				key, value := buildKey(1, random.Int64N(4), random.Int64N(3)), row.Row(nil)
				value = append(value, bytes.Repeat([]byte{byte(batch)}, random.IntN([]int{3, 1200}[random.IntN(2)]))...)
				r.RecordWrites(encodeAssignment(key, value))
				knownRows[string(key)] = value
			}
			declared := drawFootprint(random, txn.Write, 10)
			r.RecordWrites((&txn.Record{Footprint: declared}).Encode())
			for key := range knownRows {
				if getOnlySpan(declared).Contains(txn.Key(key)) {
					delete(knownRows, key)
				}
			}
			read := txn.KeyAccess{Key: buildKey(1, random.Int64N(4), random.Int64N(3))}
			newerRows, _ := r.FindNewerRows(encodeReads(txn.Seal{Time: max(batch-1-txn.Time(random.IntN(4)), 0)}, read))
			for _, newer := range newerRows {
				require.Contains(t, knownRows, string(read.Key), "batch %d", batch)
				require.Equal(t, NewerRow{read.Key, knownRows[string(read.Key)]}, newer, "batch %d", batch)
				foundCount++
			}
		}
		require.Greater(t, foundCount, minFoundCount, "historyBytes %d", historyBytes)
	}
}
