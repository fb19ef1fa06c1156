package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The log of eu accepts a cross-border record of recordEra in a batch of era 1, which the node does not know yet (F651).
func TestCrossBorderRecordInABatchOfAnUnknownEraCommits(t *testing.T) {
	for recordEra := range txn.Era(2) {
		h := newHarness(t)
		record := h.newRecord(step{Key: account, Row: buildBalance(7)})
		record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
		record.Position = txn.NewCrossBorderPosition(txn.Seal{Era: recordEra, Time: h.now + 5}, record.ID)
		entries := []txn.Entry{{Record: record.Encode()}}
		appendBatch := func(home txn.Home, batch txn.Batch) {
			require.NoError(t, h.engine.Append(txn.Stream{Home: home}, &batch, nil))
			require.NoError(t, h.engine.Run(h.now))
		}
		lastSeal := txn.Seal{Era: 1, Time: h.now + 20}
		appendBatch(br, txn.Batch{Seal: txn.Seal{Time: h.now + 1}, Entries: entries})
		appendBatch(eu, txn.Batch{Seal: txn.Seal{Era: 1, Time: h.now + 10}, Entries: entries})
		appendBatch(br, txn.Batch{Seal: txn.Seal{Time: h.now + 10}})
		appendBatch(br, txn.Batch{Seal: lastSeal, Certificates: []txn.Certificate{{Witness: eu, Seal: lastSeal}}})
		appendBatch(eu, txn.Batch{Seal: lastSeal, Certificates: []txn.Certificate{{Witness: br, Seal: lastSeal}}})

		h.newestEra = 1
		require.NoError(t, h.engine.SetBucketMaps(placement.NewBucketMaps(h.engine.Topology)))
		require.NoError(t, h.engine.Run(h.now))
		require.Equal(t, shard.StatusCommitted, h.outcomes[h.serial], "the record is in era %d", recordEra)
	}
}
