package shard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// Two readers stay in doubt while a row is overwritten in each round.
func TestReadersInDoubtKeepOnlyTheVersionsThatTheyRead(t *testing.T) {
	const roundCount, rowBytes = 200, 32 << 10
	h, padding := newHarness(t), strings.Repeat("x", rowBytes)
	h.engine.CacheBytes = 1 << 20
	h.engine.YieldCache(0)
	var readers []txn.Entry
	var betweenReaders txn.Time
	for round := range int64(roundCount) {
		h.submitLocal(step{Key: account, Row: buildBalance(round)})
		switch round {
		case 1, 20:
			record := h.newRecord(step{Key: account})
			record.Footprint.Keys[0].Mode, record.Program = txn.Read, []byte("read")
			record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
			record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, record.ID)
			h.seal(eu, record, nil)
			readers = append(readers, txn.Entry{Index: uint32(len(readers)), Record: record.Encode()})
		case 10:
			betweenReaders = h.now
		}
		h.engine.Evaluate = func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
			return nil, true, store.Put(account, buildBalance(-1).AppendString(padding))
		}
		h.submitLocal(step{Key: account})
		h.engine.Evaluate = evaluateStep
		h.advanceTime(5*time.Second, 0)
	}
	require.Less(t, h.engine.GetStatistics().CacheBytes, roundCount*rowBytes/2)

	// A node of br restores the checkpoint, because one of eu would refuse every old snapshot anyway.
	h.startAs(4)
	require.Equal(t, shard.ReadTooOld, h.read(account, betweenReaders).Status)
	var balances []int64
	h.engine.Evaluate = func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
		value, err := store.Get(account, 0)
		balances = append(balances, getBalance(value))
		return nil, true, err
	}
	batch := txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: readers}
	require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &batch, nil))
	h.engine.AddCertificate(txn.Stream{Home: br}, txn.Certificate{Witness: eu, Seal: batch.Seal})
	require.NoError(t, h.engine.Run(h.now))
	require.ElementsMatch(t, []int64{1, 20}, balances)
}
